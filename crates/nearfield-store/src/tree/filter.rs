//! A Bloom filter that answers from one word, and that one thread fills while another reads it.

use std::sync::atomic::{AtomicU64, Ordering};

/// At 12.8 bits per key, about 1% of absent keys pass a full filter.
const KEYS_PER_WORD: usize = 5;
const BITS_SET_PER_KEY: u32 = 5;

pub(super) struct KeyFilter {
    words: Box<[AtomicU64]>,
}

impl KeyFilter {
    pub fn with_capacity(key_count: usize) -> Self {
        let word_count = key_count / KEYS_PER_WORD + 1;
        Self {
            words: (0..word_count).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.words.len() * KEYS_PER_WORD
    }

    /// Returns whether `hash` was new. Only one thread may call this, and it must publish the
    /// insertion through a lock.
    pub fn insert(&self, hash: u32) -> bool {
        let (word, mask) = self.locate_bits(hash);
        let bits = word.load(Ordering::Relaxed);
        word.store(bits | mask, Ordering::Relaxed);
        bits & mask != mask
    }

    pub fn may_contain(&self, hash: u32) -> bool {
        let (word, mask) = self.locate_bits(hash);
        word.load(Ordering::Relaxed) & mask == mask
    }

    /// Words ascend with `hash`, so inserting sorted hashes accesses memory sequentially.
    fn locate_bits(&self, hash: u32) -> (&AtomicU64, u64) {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let index = (u64::from(hash) * self.words.len() as u64) >> u32::BITS;
        let mixed_hash = u64::from(hash).wrapping_mul(GOLDEN_RATIO) >> u32::BITS;
        let mask =
            (0..BITS_SET_PER_KEY).fold(0, |mask, bit| mask | 1 << (mixed_hash >> (6 * bit) & 63));
        (&self.words[index as usize], mask)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn a_full_filter_contains_its_keys_and_few_others() {
        let hash_index = |index: u32| xxh3_64(&index.to_le_bytes()) as u32;
        let filter = KeyFilter::with_capacity(100_000);
        for index in 0..100_000 {
            filter.insert(hash_index(index));
        }
        let passes = |index: &u32| filter.may_contain(hash_index(*index));
        assert_eq!((0..100_000).filter(passes).count(), 100_000);
        assert!((100_000..200_000).filter(passes).count() < 1200);
    }
}
