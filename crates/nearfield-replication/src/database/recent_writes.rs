//! The tail of the change log: the outcomes written in the last second or two.
//!
//! Every peer polls for these, and lists mostly the same ones. Keeping them in memory saves a storage
//! read for each, and lets reads of older outcomes skip the sync in progress.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashTable};
use nearfield_wire::Key;

use crate::limits::MAX_RECENT_WRITES;
use crate::{Ballot, SyncId};

#[derive(Clone, Copy, Debug)]
struct Write {
    key: Key,
    ballot: Ballot,
    sync: SyncId,
    is_deleted: bool,
}

/// The writes between two rotations.
#[derive(Clone, Debug, Default)]
struct Interval {
    writes: Vec<Write>,
    /// The index in `writes` of each key's latest write.
    indexes: HashTable<u32>,
}

impl Interval {
    fn find_index(&self, hash: u64, key: Key) -> Option<usize> {
        let has_key = |index: &u32| self.writes[*index as usize].key == key;
        self.indexes
            .find(hash, has_key)
            .map(|index| *index as usize)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RecentWrites {
    current: Interval,
    previous: Interval,
    hasher: DefaultHashBuilder,
    /// The change log sequence number of the first write in `previous`.
    first_sequence: u64,
    /// The sync that covers every older write.
    evicted_sync: SyncId,
    /// The sync that covers every import.
    import_sync: SyncId,
}

impl RecentWrites {
    pub fn new(first_sequence: u64, evicted_sync: SyncId) -> Self {
        Self {
            first_sequence,
            evicted_sync,
            ..Self::default()
        }
    }

    pub fn push(&mut self, key: Key, ballot: Ballot, sync: SyncId) {
        if self.current.writes.len() == MAX_RECENT_WRITES {
            self.rotate();
        }
        let Interval { writes, indexes } = &mut self.current;
        let get_key = |index: &u32| writes[*index as usize].key;
        indexes
            .entry(
                self.hasher.hash_one(key),
                |index| get_key(index) == key,
                |index| self.hasher.hash_one(get_key(index)),
            )
            .insert(writes.len() as u32);
        writes.push(Write {
            key,
            ballot,
            sync,
            is_deleted: false,
        });
    }

    /// Notes that the outcome of `key` is no longer stored.
    pub fn mark_deleted(&mut self, key: Key) {
        let hash = self.hasher.hash_one(key);
        for interval in [&mut self.current, &mut self.previous] {
            if let Some(index) = interval.find_index(hash, key) {
                interval.writes[index].is_deleted = true;
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.current.writes.is_empty() && self.previous.writes.is_empty()
    }

    /// Returns whether `key` was recently written under `ballot` or a higher one, and is still stored.
    pub fn contains(&self, key: Key, ballot: Ballot) -> bool {
        self.find_write(key)
            .is_some_and(|write| write.ballot >= ballot && !write.is_deleted)
    }

    /// Returns a sync after which the outcome of `key` is durable.
    pub fn get_sync(&self, key: Key) -> SyncId {
        self.find_write(key)
            .map_or(self.evicted_sync, |write| write.sync)
            .max(self.import_sync)
    }

    /// Notes that any outcome may be durable only after `sync`.
    pub fn record_import(&mut self, sync: SyncId) {
        self.import_sync = sync;
    }

    /// Iterates over the writes from `sequence` on, unless that one is forgotten.
    pub fn iter_from(&self, sequence: u64) -> Option<impl Iterator<Item = (Key, Ballot)>> {
        let offset = sequence.checked_sub(self.first_sequence)?;
        let writes = self.previous.writes.iter().chain(&self.current.writes);
        Some(
            writes
                .skip(offset as usize)
                .map(|write| (write.key, write.ballot)),
        )
    }

    /// Rotates unless that would forget a write after `completed_sync`. Every read of an older
    /// outcome would then wait for that write's sync, which a full disk delays indefinitely.
    pub fn rotate_if_synced(&mut self, completed_sync: SyncId) {
        let last_write = self.previous.writes.last();
        if last_write.is_none_or(|write| write.sync <= completed_sync) {
            self.rotate();
        }
    }

    /// Forgets the writes from before the previous rotation.
    fn rotate(&mut self) {
        std::mem::swap(&mut self.current, &mut self.previous);
        let Interval { writes, indexes } = &mut self.current;
        self.first_sequence += writes.len() as u64;
        self.evicted_sync = writes.last().map_or(self.evicted_sync, |write| write.sync);
        writes.clear();
        indexes.clear();
    }

    fn find_write(&self, key: Key) -> Option<&Write> {
        let hash = self.hasher.hash_one(key);
        [&self.current, &self.previous]
            .into_iter()
            .find_map(|interval| Some(&interval.writes[interval.find_index(hash, key)?]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pending_sync_delays_only_reads_of_its_own_writes() {
        let [synced_key, unsynced_key] = [1, 2].map(|byte| Key([byte; 32]));
        let mut writes = RecentWrites::default();
        writes.push(synced_key, Ballot::default(), SyncId(1));
        writes.push(unsynced_key, Ballot::default(), SyncId(2));
        (0..3).for_each(|_| writes.rotate_if_synced(SyncId(1)));
        assert_eq!(writes.get_sync(synced_key), SyncId(1));
        assert_eq!(writes.get_sync(unsynced_key), SyncId(2));
        writes.rotate_if_synced(SyncId(2));
        assert!(!writes.contains(unsynced_key, Ballot::default()));
    }
}
