//! The order in which outcomes were written, which lets a peer copy only what it has missed.

use std::ops::Range;

use nearfield_membership::SHARD_COUNT;
use nearfield_wire::{Key, Shard};
use serde::{Deserialize, Serialize};

use super::{Database, MetadataTag, StorageResult};
use crate::limits::{
    CHANGE_LOG_CAPACITY, CHANGE_LOG_CHECKPOINT_INTERVAL, LISTED_GENERATION_COUNT, LISTING_SIZE,
    MAX_LISTING_SCAN,
};
use crate::listing::{ChangeExtent, LogLineage, LogPosition};
use crate::{Ballot, Storage, Table};

const CHECKPOINT_KEY: [u8; 1] = [MetadataTag::ChangeLogCheckpoint as u8];
/// The key of a change that only takes a sequence number. An identity's key begins with a shard.
pub(super) const MARKER_KEY: Key = Key([u8::MAX; 32]);

/// The listed keys and ballots, and the part of the log that they cover.
type Changes = (Vec<(Key, Ballot)>, ChangeExtent);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Change {
    sequence: u64,
    key: Key,
    ballot: Ballot,
}

/// Returns how many of `writes` one listing covers, and those among them that are in `shards`.
fn select_writes(
    writes: impl Iterator<Item = (Key, Ballot)>,
    shards: &[Range<Shard>],
) -> (u64, Vec<(Key, Ballot)>) {
    let mut count = 0;
    let entries = writes
        .inspect(|_| count += 1)
        .filter(|(key, _)| *key != MARKER_KEY)
        .filter(|(key, _)| shards.iter().any(|range| range.contains(&key.get_shard())))
        .take(LISTING_SIZE)
        .collect();
    (count, entries)
}

impl<S: Storage> Database<S> {
    pub fn get_log_end(&self) -> LogPosition {
        let start = self
            .header
            .lineage
            .last()
            .expect("opening appends to the lineage");
        LogPosition {
            sequence: self.next_sequence,
            ..*start
        }
    }

    pub fn get_lineage(&self) -> LogLineage {
        let starts = &self.header.lineage;
        LogLineage(starts[starts.len().saturating_sub(LISTED_GENERATION_COUNT)..].to_vec())
    }

    /// Returns the sequence number after `position`, if a listing from there must read storage.
    pub fn find_stored_changes(&self, position: LogPosition) -> Option<u64> {
        (self.resolve_position(position))
            .filter(|start| self.recent_writes.iter_from(*start).is_none())
    }

    pub fn prefetch_changes(&mut self, position: LogPosition) -> bool {
        let Some(start) = self.find_stored_changes(position) else {
            return true;
        };
        let slot = start % CHANGE_LOG_CAPACITY;
        let [start, end] = [slot, slot + LISTING_SIZE as u64].map(u64::to_be_bytes);
        (self.storage).prefetch_range(Table::Changes, &start, &end, usize::MAX)
    }

    /// Lists the writes to `shards` that follow `position`, or returns `None` if the log cannot.
    pub fn list_changes(
        &self,
        shards: &[Range<Shard>],
        position: LogPosition,
    ) -> StorageResult<Option<Changes>> {
        let Some(start) = self.resolve_position(position) else {
            return Ok(None);
        };
        let (count, entries) = if let Some(writes) = self.recent_writes.iter_from(start) {
            select_writes(writes.take(MAX_LISTING_SCAN), shards)
        } else {
            let count = (self.next_sequence - start).min(LISTING_SIZE as u64);
            let changes = self.read_changes(start, count)?;
            if changes.is_empty() {
                return Ok(None);
            }
            select_writes(
                changes.iter().map(|change| (change.key, change.ballot)),
                shards,
            )
        };
        let sequence = start + count;
        Ok(self.list_imports(start..sequence).map(|imports| {
            let extent = ChangeExtent {
                position: LogPosition {
                    sequence,
                    ..self.get_log_end()
                },
                backlog: self.next_sequence - sequence,
                imports,
                loss_sequence: self.get_loss_sequence(&(0..SHARD_COUNT as Shard)),
                lineage: self.get_lineage(),
            };
            (entries, extent)
        }))
    }

    /// Must precede the write of the outcome, so that no crash leaves an unlisted outcome.
    pub(super) fn append_change(&mut self, key: Key, ballot: Ballot) -> StorageResult {
        let sequence = self.next_sequence;
        if sequence.is_multiple_of(CHANGE_LOG_CHECKPOINT_INTERVAL) {
            self.write(Table::Metadata, &CHECKPOINT_KEY, &sequence)?;
        }
        self.next_sequence += 1;
        let slot = sequence % CHANGE_LOG_CAPACITY;
        let change = Change {
            sequence,
            key,
            ballot,
        };
        self.recent_writes.push(key, ballot, self.get_next_sync());
        self.write(Table::Changes, &slot.to_be_bytes(), &change)
    }

    pub(super) fn find_log_end(&self) -> StorageResult<u64> {
        let checkpoint = self.read(Table::Metadata, &CHECKPOINT_KEY)?.unwrap_or(0);
        Ok(checkpoint
            + self
                .read_changes(checkpoint, CHANGE_LOG_CHECKPOINT_INTERVAL)?
                .len() as u64)
    }

    /// Returns the length of the prefix that this log shares with the log that issued `position`.
    pub(super) fn resolve_position(&self, position: LogPosition) -> Option<u64> {
        let lineage = &self.header.lineage;
        let index = lineage
            .iter()
            .rposition(|start| start.generation == position.generation)?;
        let generation_end = lineage
            .get(index + 1)
            .map_or(self.next_sequence, |next| next.sequence);
        Some(position.sequence.min(generation_end))
    }

    /// Reads up to `count` consecutive entries. It stops at the ring's end or an overwritten entry.
    fn read_changes(&self, start: u64, count: u64) -> StorageResult<Vec<Change>> {
        let slot = start % CHANGE_LOG_CAPACITY;
        let entries = self.read_range::<8, Change>(
            Table::Changes,
            &slot.to_be_bytes(),
            &(slot + count).to_be_bytes(),
            usize::MAX,
        )?;
        Ok(entries
            .into_iter()
            .zip(start..)
            .map_while(|((_, change), expected)| (change.sequence == expected).then_some(change))
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use nearfield_membership::{Incarnation, NodeId};

    use super::*;
    use crate::MemoryStorage;
    use crate::model::create_initial_map;

    fn open_database(
        storage: MemoryStorage,
        generation: u32,
        append_count: u64,
    ) -> Database<MemoryStorage> {
        let mut database = Database::open(
            storage,
            &create_initial_map(),
            Incarnation::new(NodeId(0), generation),
        )
        .unwrap();
        (0..append_count).for_each(|_| database.append_change(Key([0; 32]), Ballot::ZERO).unwrap());
        database
    }

    fn count_changes(
        database: &Database<MemoryStorage>,
        generation: u32,
        sequence: u64,
    ) -> Option<usize> {
        let (entries, extent) = database
            .list_changes(
                std::slice::from_ref(&(0..1)),
                LogPosition {
                    generation,
                    sequence,
                },
            )
            .unwrap()?;
        let LogPosition {
            generation,
            sequence,
        } = extent.position;
        let later_count = if extent.backlog == 0 {
            0
        } else {
            count_changes(database, generation, sequence)?
        };
        Some(entries.len() + later_count)
    }

    #[test]
    fn ring_lists_across_its_end_and_refuses_overwritten_positions() {
        let first = open_database(MemoryStorage::new(), 1, CHANGE_LOG_CAPACITY + 100);
        let second = open_database(first.storage, 2, 5);
        assert_eq!(
            count_changes(&second, 1, CHANGE_LOG_CAPACITY - 10),
            Some(115)
        );
        assert_eq!(
            count_changes(&second, 1, 105),
            Some(CHANGE_LOG_CAPACITY as usize)
        );
        assert_eq!(count_changes(&second, 1, 104), None);
    }

    #[test]
    fn old_disk_lists_reused_sequence_numbers_again() {
        let old_disk = open_database(MemoryStorage::new(), 1, 10).storage;
        let restored = open_database(old_disk, 3, 50);
        assert_eq!(count_changes(&restored, 1, 40), Some(50));
        assert_eq!(count_changes(&restored, 2, 45), None);
    }
}
