//! A Bloom filter of the tree's outcomes, with which a new request needs no read of the tree.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use nearfield_replication::Table;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Tree;
use crate::error::Result;
use crate::key::{get_prefix, has_table};
use crate::threads::NO_PANIC;

/// At 12.8 bits per key, about 1% of absent keys pass a full filter.
const KEYS_PER_WORD: u64 = 5;
const BITS_SET_PER_KEY: u32 = 5;
const MIN_CAPACITY: u64 = 1 << 20;
const KEYS_PER_BUILD_STEP: usize = 1 << 16;

/// Answers from one word, so a lookup has one cache miss. Any thread may insert at any time.
struct BloomFilter {
    seed: u64,
    words: Box<[AtomicU64]>,
    insertion_count: AtomicU64,
}

impl BloomFilter {
    fn new(word_count: u64) -> Self {
        Self {
            seed: rand::random(),
            words: (0..word_count.max(1)).map(|_| AtomicU64::new(0)).collect(),
            insertion_count: AtomicU64::new(0),
        }
    }

    fn insert_key(&self, key: &[u8]) {
        let (word, mask) = self.locate_bits(key);
        word.fetch_or(mask, Ordering::Relaxed);
        self.insertion_count.fetch_add(1, Ordering::Relaxed);
    }

    fn may_contain(&self, key: &[u8]) -> bool {
        let (word, mask) = self.locate_bits(key);
        word.load(Ordering::Relaxed) & mask == mask
    }

    fn locate_bits(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = xxh3_64_with_seed(key, self.seed);
        let index = (u128::from(hash) * self.words.len() as u128) >> u64::BITS;
        let mask = (0..BITS_SET_PER_KEY).fold(0, |mask, bit| mask | 1 << (hash >> (6 * bit) & 63));
        (&self.words[index as usize], mask)
    }
}

#[derive(Default)]
struct Filters {
    complete: Option<Arc<BloomFilter>>,
    /// The insertion count at which `complete` is replaced.
    rebuild_count: u64,
    /// Receives flushed keys while a [`FilterBuild`] adds the older ones.
    partial: Option<Arc<BloomFilter>>,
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
                .is_some_and(|filter| !filter.may_contain(key))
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
    filter: Arc<BloomFilter>,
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
        let capacity = MIN_CAPACITY.max(2 * tree.get_statistics()?.entry_count);
        let max_word_count = tree.filter.max_bytes / size_of::<u64>() as u64;
        let filter = Arc::new(BloomFilter::new(
            max_word_count.min(capacity / KEYS_PER_WORD),
        ));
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
        let capacity = filter.words.len() as u64 * KEYS_PER_WORD;
        let filters = Filters {
            rebuild_count: capacity.max(2 * key_count).max(MIN_CAPACITY),
            complete: Some(filter),
            partial: None,
        };
        let previous_filters = std::mem::replace(&mut *tree.filter.lock_filters(), filters);
        // This unmaps memory, so it happens outside the lock.
        drop(previous_filters);
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_filter_contains_its_keys_and_few_others() {
        let filter = BloomFilter::new(100_000 / KEYS_PER_WORD);
        (0..100_000_u32).for_each(|index| filter.insert_key(&index.to_le_bytes()));
        let passes = |index: &u32| filter.may_contain(&index.to_le_bytes());
        assert_eq!((0..100_000).filter(passes).count(), 100_000);
        assert!((100_000..200_000).filter(passes).count() < 1200);
    }
}
