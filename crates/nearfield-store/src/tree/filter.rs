//! A Bloom filter of the tree's outcomes, with which a new request needs no read of the tree.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use nearfield_replication::Table;

use super::Tree;
use crate::bloom::BloomFilter;
use crate::error::Result;
use crate::key::{get_prefix, has_table};
use crate::threads::NO_PANIC;

/// At 12.8 bits per key, about 1% of absent keys pass a full filter.
const BITS_PER_10_KEYS: u64 = 128;
const MIN_CAPACITY: u64 = 1 << 20;
const KEYS_PER_BUILD_STEP: usize = 1 << 16;

struct CountingFilter {
    bits: BloomFilter,
    capacity: u64,
    insertion_count: AtomicU64,
}

impl CountingFilter {
    fn insert_key(&self, key: &[u8]) {
        self.bits.insert_key(key);
        self.insertion_count.fetch_add(1, Ordering::Relaxed);
    }
}

#[derive(Default)]
struct Filters {
    complete: Option<Arc<CountingFilter>>,
    /// The insertion count at which `complete` is replaced.
    rebuild_count: u64,
    /// Receives flushed keys while a [`FilterBuild`] adds the older ones.
    partial: Option<Arc<CountingFilter>>,
}

pub(crate) struct OutcomeFilter {
    max_bytes: u64,
    /// Held only to read or replace a pointer.
    filters: Mutex<Filters>,
}

impl OutcomeFilter {
    pub(super) fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            filters: Mutex::default(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.lock_filters().complete.is_some()
    }

    /// Returns whether `key` is certainly absent from the tree, apart from a flush in progress.
    pub fn excludes_key(&self, key: &[u8]) -> bool {
        has_table(key, Table::Outcomes)
            && (self.lock_filters().complete.as_ref())
                .is_some_and(|filter| !filter.bits.may_contain(key))
    }

    /// `keys` must be in the tree already, so that a build that starts later finds them there.
    pub(super) fn insert_keys<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let filters = self.lock_filters();
        let targets = [filters.complete.clone(), filters.partial.clone()];
        drop(filters);
        keys.for_each(|key| {
            targets
                .iter()
                .flatten()
                .for_each(|filter| filter.insert_key(key))
        });
    }

    fn lock_filters(&self) -> MutexGuard<'_, Filters> {
        self.filters.lock().expect(NO_PANIC)
    }
}

/// A scan of the tree's outcomes into a new filter.
pub(crate) struct FilterBuild {
    filter: Arc<CountingFilter>,
    next_key: Vec<u8>,
}

impl FilterBuild {
    /// Starts a build if the tree has no filter, or has outgrown it.
    pub fn start_if_due(tree: &Tree) -> Result<Option<Self>> {
        let filters = tree.filter.lock_filters();
        let insertion_count = (filters.complete.as_ref())
            .map(|filter| filter.insertion_count.load(Ordering::Relaxed));
        if insertion_count.is_some_and(|count| count < filters.rebuild_count) {
            return Ok(None);
        }
        drop(filters);
        let key_count = MIN_CAPACITY.max(2 * tree.get_statistics()?.entry_count);
        let byte_count = (key_count * BITS_PER_10_KEYS / 80).min(tree.filter.max_bytes);
        let filter = Arc::new(CountingFilter {
            bits: BloomFilter::new(byte_count, key_count / 2),
            capacity: byte_count * 80 / BITS_PER_10_KEYS,
            insertion_count: 0.into(),
        });
        tree.filter.lock_filters().partial = Some(filter.clone());
        Ok(Some(Self {
            filter,
            next_key: vec![get_prefix(Table::Outcomes)],
        }))
    }

    /// Adds the next keys. Returns the build unless it has finished.
    pub fn run_step(self, tree: &Tree) -> Result<Option<Self>> {
        let Self { filter, next_key } = self;
        let end = [get_prefix(Table::Outcomes) + 1];
        let insert_key = |key: &[u8]| filter.insert_key(key);
        if let Some(next_key) = tree.visit_keys(&next_key, &end, KEYS_PER_BUILD_STEP, insert_key)? {
            return Ok(Some(Self { filter, next_key }));
        }
        // A filter at its size limit still sheds deleted keys, each time its insertions double.
        let key_count = filter.insertion_count.load(Ordering::Relaxed);
        let filters = Filters {
            rebuild_count: filter.capacity.max(2 * key_count).max(MIN_CAPACITY),
            complete: Some(filter),
            partial: None,
        };
        let previous_filters = std::mem::replace(&mut *tree.filter.lock_filters(), filters);
        // This unmaps memory, so it happens outside the lock.
        drop(previous_filters);
        Ok(None)
    }
}
