//! What a node tells its peers about the outcomes that it has stored, and positions in its change log.

use std::ops::Range;

use nearfield_membership::NodeId;
use nearfield_wire::{Key, Shard};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::Ballot;
use crate::message::ShardSet;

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
