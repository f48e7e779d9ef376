//! A set that keeps only its latest members.

use std::collections::{HashSet, VecDeque};
use std::hash::Hash;

use foldhash::fast::FixedState;

const MAX_MEMBER_COUNT: usize = 65_536;

#[derive(Debug)]
pub(crate) struct RecentSet<T> {
    members: HashSet<T, FixedState>,
    insertion_order: VecDeque<T>,
}

impl<T> Default for RecentSet<T> {
    fn default() -> Self {
        Self {
            members: HashSet::default(),
            insertion_order: VecDeque::new(),
        }
    }
}

impl<T: Copy + Eq + Hash> RecentSet<T> {
    pub fn contains(&self, value: T) -> bool {
        self.members.contains(&value)
    }

    pub fn insert(&mut self, value: T) {
        if self.members.insert(value) {
            self.insertion_order.push_back(value);
        }
        if self.members.len() > MAX_MEMBER_COUNT
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.members.remove(&oldest);
        }
    }
}
