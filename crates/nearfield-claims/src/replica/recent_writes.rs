//! The outcomes that a replica has written in the last second or two.

use hashbrown::HashMap;
use nearfield_wire::Key;

use crate::Ballot;
use crate::limits::MAX_RECENT_WRITES;

/// Peers list mostly outcomes that this replica has just written. Recognizing those here saves a
/// storage read for each.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecentWrites {
    current: HashMap<Key, Ballot>,
    previous: HashMap<Key, Ballot>,
}

impl RecentWrites {
    pub fn insert(&mut self, key: Key, ballot: Ballot) {
        if self.current.len() == MAX_RECENT_WRITES {
            self.rotate();
        }
        self.current.insert(key, ballot);
    }

    /// Returns whether `key` was recently written under `ballot` or a higher one.
    pub fn contains(&self, key: Key, ballot: Ballot) -> bool {
        self.current.get(&key).or_else(|| self.previous.get(&key)) >= Some(&ballot)
    }

    /// Forgets the writes from before the previous rotation.
    pub fn rotate(&mut self) {
        std::mem::swap(&mut self.current, &mut self.previous);
        self.current.clear();
    }
}
