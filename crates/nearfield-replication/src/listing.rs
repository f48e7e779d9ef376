//! What a node tells its peers about the outcomes that it has stored, and positions in its change log.

use std::ops::Range;

use nearfield_membership::{GENERATION_GAP, NodeId};
use nearfield_wire::{Key, Shard};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::Ballot;
use crate::topology::ShardSet;

/// A position in one node's change log.
///
/// A crash or an old disk makes the node reuse sequence numbers, so a position names the generation
/// that issued it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub generation: u32,
    pub sequence: u64,
}

impl LogPosition {
    pub fn has_reached(self, target: Self) -> bool {
        self.generation == target.generation && self.sequence >= target.sequence
    }
}

/// The position at which each of the latest generations has opened one log, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct LogLineage(pub Vec<LogPosition>);

impl LogLineage {
    /// Returns the end of the prefix that this log, up to `cursor`, shares with an old copy of it that has
    /// `other`. Returns `None` if they share no generation, or if `other` has that of `cursor`.
    pub fn find_shared_prefix(&self, cursor: LogPosition, other: &Self) -> Option<LogPosition> {
        let has_generation = |start: &LogPosition| start.generation == cursor.generation;
        if other.0.iter().any(has_generation) {
            return None;
        }
        let starts = &self.0[..=self.0.iter().position(has_generation)?];
        let pair = starts.windows(2).rfind(|pair| other.0.contains(&pair[0]))?;
        // Two forks may have issued the same generation, but only before a recovery of the map.
        (cursor.generation - pair[0].generation < GENERATION_GAP).then(|| LogPosition {
            generation: pair[0].generation,
            sequence: cursor.sequence.min(pair[1].sequence),
        })
    }
}

/// For each shard, a position in a peer's change log. This disk has every outcome that the peer had
/// ever had by then, or one with a higher ballot.
pub(crate) type Cursors = RangeMap<Shard, LogPosition>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub entries: Vec<(Key, Ballot)>,
    pub extent: Extent,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Extent {
    Changes(ChangeExtent),
    Outcomes {
        /// The key at which an incomplete listing continues.
        resume_key: Option<Key>,
        state: SourceState,
    },
}

#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub(crate) struct ChangeExtent {
    /// Where the listing ends.
    pub position: LogPosition,
    /// The number of changes that follow.
    pub backlog: u64,
    pub imports: Vec<ImportRecord>,
    /// The end of the log when the disk last lost outcomes of any shard.
    pub loss_sequence: u64,
    pub lineage: LogLineage,
}

/// Stands in the change log for the results of one bulk copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ImportRecord {
    pub sequence: u64,
    pub shards: Range<Shard>,
    /// The source, and a position by which it had had all of those results. It is set one round trip
    /// after the import.
    pub origin: Option<(NodeId, LogPosition)>,
}

/// What a node knows about the completeness of some shards on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SourceState {
    pub log_end: LogPosition,
    /// It changes whenever the disk loses outcomes of these shards.
    pub loss_sequence: u64,
    pub damaged_shards: ShardSet,
    pub may_have_results: bool,
    /// The node's cursors into the logs of its peers.
    pub cursors: Vec<(NodeId, Cursors)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_position((generation, sequence): (u32, u64)) -> LogPosition {
        LogPosition {
            generation,
            sequence,
        }
    }

    #[test]
    fn a_cursor_moves_back_only_to_a_prefix_that_both_logs_have() {
        let create_lineage =
            |starts: &[_]| LogLineage(starts.iter().copied().map(create_position).collect());
        let lineage = create_lineage(&[(1, 0), (2, 100), (4, 200), (1005, 300)]);
        for (cursor, other, expected) in [
            ((4, 250), &[(1, 0), (2, 100), (9, 150)][..], Some((2, 200))),
            ((4, 250), &[(1, 0), (3, 120), (9, 150)], Some((1, 100))),
            // A listing that ends before the start of its generation.
            ((4, 30), &[(1, 0), (9, 80)], Some((1, 30))),
            // The ring has overwritten the position.
            ((2, 150), &[(1, 0), (2, 100)], None),
            // An empty disk.
            ((4, 250), &[(9, 0)], None),
            // A cursor into another copy of the disk.
            ((3, 250), &[(1, 0), (9, 80)], None),
            ((1005, 350), &[(1, 0), (2, 100), (1006, 150)], None),
        ] {
            let prefix =
                lineage.find_shared_prefix(create_position(cursor), &create_lineage(other));
            assert_eq!(
                prefix,
                expected.map(create_position),
                "{cursor:?}, {other:?}"
            );
        }
    }
}
