//! A map that keeps only its latest keys.

use std::collections::VecDeque;
use std::hash::Hash;

use crate::HashMap;

pub(crate) const MAX_ENTRY_COUNT: usize = 65_536;

#[derive(Debug)]
pub(crate) struct RecentMap<K, V> {
    entries: HashMap<K, V>,
    insertion_order: VecDeque<K>,
}

impl<K, V> Default for RecentMap<K, V> {
    fn default() -> Self {
        Self {
            entries: HashMap::default(),
            insertion_order: VecDeque::new(),
        }
    }
}

impl<K: Copy + Eq + Hash, V> RecentMap<K, V> {
    pub fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key)
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.entries.get_mut(&key)
    }

    /// Returns the key that `key` has evicted.
    pub fn insert(&mut self, key: K, value: V) -> Option<K> {
        if self.entries.insert(key, value).is_none() {
            self.insertion_order.push_back(key);
        }
        let is_full = self.entries.len() > MAX_ENTRY_COUNT;
        let oldest = is_full.then(|| self.insertion_order.pop_front())??;
        self.entries.remove(&oldest);
        Some(oldest)
    }
}
