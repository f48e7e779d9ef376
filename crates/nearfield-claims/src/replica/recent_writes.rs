//! The outcomes that a replica has written in the last second or two.

use hashbrown::HashMap;
use nearfield_wire::Key;

use crate::limits::MAX_RECENT_WRITES;
use crate::{Ballot, SyncId};

/// Peers list mostly outcomes that this replica has just written. Recognizing those here saves a
/// storage read for each, and lets reads of older outcomes skip the sync in progress.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecentWrites {
    current: HashMap<Key, (Ballot, SyncId)>,
    previous: HashMap<Key, (Ballot, SyncId)>,
    /// The sync that covers every write that is in neither table.
    forgotten_sync: SyncId,
}

impl RecentWrites {
    pub fn new(forgotten_sync: SyncId) -> Self {
        Self {
            forgotten_sync,
            ..Self::default()
        }
    }

    pub fn insert(&mut self, key: Key, ballot: Ballot, sync: SyncId) {
        if self.current.len() == MAX_RECENT_WRITES {
            self.rotate();
        }
        self.current.insert(key, (ballot, sync));
    }

    /// Returns whether `key` was recently written under `ballot` or a higher one.
    pub fn contains(&self, key: Key, ballot: Ballot) -> bool {
        self.get_write(key)
            .is_some_and(|(written, _)| written >= ballot)
    }

    /// Returns a sync after which the outcome of `key` is durable.
    pub fn get_sync(&self, key: Key) -> SyncId {
        self.get_write(key)
            .map_or(self.forgotten_sync, |(_, sync)| sync)
    }

    /// Forgets the writes from before the previous rotation.
    pub fn rotate(&mut self) {
        std::mem::swap(&mut self.current, &mut self.previous);
        self.forgotten_sync = self
            .current
            .drain()
            .map(|(_, (_, sync))| sync)
            .fold(self.forgotten_sync, SyncId::max);
    }

    fn get_write(&self, key: Key) -> Option<(Ballot, SyncId)> {
        self.current
            .get(&key)
            .or_else(|| self.previous.get(&key))
            .copied()
    }
}
