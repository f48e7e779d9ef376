//! The changes of shards that the change log does not list by key: imports, deletions of whole shards, and
//! damage.
//!
//! A peer's cursor asserts that the peer has every outcome that this disk had ever had by then. Each such
//! change therefore takes a sequence number of the log, which orders it with the cursors.

use std::collections::VecDeque;
use std::ops::Range;

use nearfield_membership::NodeId;
use nearfield_wire::Shard;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::change_log::MARKER_KEY;
use super::{Database, MetadataTag, StorageResult};
use crate::limits::MAX_IMPORT_RECORDS;
use crate::listing::{ImportRecord, LogPosition};
use crate::rule::Rule;
use crate::topology::ShardSet;
use crate::{Ballot, Storage, Table};

const KEY: [u8; 1] = [MetadataTag::ShardHistory as u8];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ShardHistory {
    imports: VecDeque<ImportRecord>,
    /// A listing cannot start before this, because `imports` lacks the earlier records.
    first_sequence: u64,
    /// For each shard, the end of the log when the disk last lost outcomes that have not ended.
    loss_sequences: RangeMap<Shard, u64>,
    /// The shards in which the disk may lack results that it has had.
    damaged_shards: ShardSet,
    /// Those that the store listed at the last check. It may still drop records from them.
    #[serde(skip)]
    rewritten_shards: ShardSet,
}

impl<S: Storage> Database<S> {
    pub(super) fn load_shard_history(&mut self) -> StorageResult {
        self.shard_history = self.read(Table::Metadata, &KEY)?.unwrap_or_default();
        Ok(())
    }

    /// Must precede an import into `shards`. Returns the argument of [`Self::set_import_origin`].
    pub fn record_import(&mut self, shards: Range<Shard>) -> StorageResult<u64> {
        let sequence = self.append_marker()?;
        let history = &mut self.shard_history;
        history.imports.push_back(ImportRecord {
            sequence,
            shards,
            origin: None,
        });
        if history.imports.len() > MAX_IMPORT_RECORDS
            && let Some(oldest) = history.imports.pop_front()
        {
            history.first_sequence = oldest.sequence + 1;
        }
        self.write_shard_history()?;
        Ok(sequence)
    }

    pub fn set_import_origin(
        &mut self,
        sequence: u64,
        origin: (NodeId, LogPosition),
    ) -> StorageResult {
        let mut imports = self.shard_history.imports.iter_mut();
        if let Some(import) = imports.rfind(|import| import.sequence == sequence) {
            import.origin = Some(origin);
        }
        self.write_shard_history()
    }

    /// Lists the imports among `sequences`, or returns `None` if some of them are forgotten.
    pub(super) fn list_imports(&self, sequences: Range<u64>) -> Option<Vec<ImportRecord>> {
        let history = &self.shard_history;
        let imports =
            (history.imports.iter()).filter(|import| sequences.contains(&import.sequence));
        (sequences.start >= history.first_sequence).then(|| imports.cloned().collect())
    }

    /// Must precede the loss of any outcome in `shards` that has not ended.
    pub fn record_loss(&mut self, shards: &ShardSet) -> StorageResult {
        let sequence = self.append_marker()? + 1;
        let losses = shards.iter().map(|range| (range.clone(), sequence));
        self.shard_history.loss_sequences.extend(losses);
        self.write_shard_history()
    }

    pub fn get_loss_sequence(&self, shards: &Range<Shard>) -> u64 {
        let losses = self.shard_history.loss_sequences.overlapping(shards);
        losses.map(|(_, sequence)| *sequence).max().unwrap_or(0)
    }

    /// Returns whether this disk still has every outcome of `shards` that it had at `position`.
    pub fn has_retained(&self, shards: &Range<Shard>, position: LogPosition) -> bool {
        self.resolve_position(position) == Some(position.sequence)
            && position.sequence >= self.get_loss_sequence(shards)
    }

    /// It must follow the read that would have found the damage.
    pub fn is_damaged(&self, shard: Shard) -> bool {
        self.shard_history.damaged_shards.contains(&shard)
            || (self.storage.list_damaged_shards().iter()).any(|shards| shards.contains(&shard))
    }

    pub fn list_damaged_shards(&self) -> ShardSet {
        let mut shards = self.shard_history.damaged_shards.clone();
        shards.extend(self.storage.list_damaged_shards());
        shards
    }

    /// Records the damage that the store has found, and lets it drop the damaged records. Returns the
    /// damaged shards that it has finished with, whose digests therefore show what is missing.
    pub fn record_damage(&mut self) -> StorageResult<ShardSet> {
        let listed = self.storage.list_damaged_shards();
        let history = &mut self.shard_history;
        let previous = std::mem::replace(
            &mut history.rewritten_shards,
            listed.iter().cloned().collect(),
        );
        // The store may have dropped further records since the previous check.
        let shards = &previous | &history.rewritten_shards;
        let mut finished = history.damaged_shards.clone();
        if !shards.is_empty() {
            history.damaged_shards.extend(shards.iter().cloned());
            self.record_loss(&shards)?;
            self.schedule_sync();
        }
        for range in listed {
            self.storage.discard_damage(range);
        }
        shards.into_iter().for_each(|range| finished.remove(range));
        Ok(finished)
    }

    /// Ends the damage of `shards`, which this disk has copied from a peer that had `cursor` into its log.
    /// That peer had what is missing here only if the cursor is past the loss.
    pub fn record_refetch(&mut self, shards: Range<Shard>, cursor: LogPosition) -> StorageResult {
        let (history, sequence) = (&self.shard_history, self.resolve_position(cursor));
        let covered = (history.loss_sequences.overlapping(&shards))
            .filter(|(_, loss_sequence)| {
                sequence >= Some(**loss_sequence) || !Rule::RefetchFromInformedPeer.is_enforced()
            })
            .map(|(range, _)| range.start.max(shards.start)..range.end.min(shards.end))
            .flat_map(|range| Vec::from_iter(history.rewritten_shards.gaps(&range)));
        self.clear_damage(&covered.collect())
    }

    pub fn clear_damage(&mut self, shards: &ShardSet) -> StorageResult {
        let damaged_shards = &mut self.shard_history.damaged_shards;
        let cleared = &*damaged_shards & shards;
        if cleared.is_empty() {
            return Ok(());
        }
        (cleared.into_iter()).for_each(|range| damaged_shards.remove(range));
        self.write_shard_history()
    }

    /// Appends a change that no listing selects, and returns its sequence number.
    fn append_marker(&mut self) -> StorageResult<u64> {
        let sequence = self.next_sequence;
        self.append_change(MARKER_KEY, Ballot::ZERO)?;
        Ok(sequence)
    }

    fn write_shard_history(&mut self) -> StorageResult {
        self.write(Table::Metadata, &KEY, &self.shard_history.clone())
    }
}
