//! A Bloom filter that answers from one word, so that a lookup has one cache miss.

use std::sync::atomic::{AtomicU64, Ordering};

use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAX_BITS_SET_PER_KEY: u64 = 5;

pub(crate) struct BloomFilter {
    seed: u64,
    words: Box<[AtomicU64]>,
    bits_set_per_key: u64,
}

impl BloomFilter {
    /// With 1.6 bytes for each of `key_count` keys, about 1% of absent keys pass.
    pub fn new(byte_count: u64, key_count: u64) -> Self {
        Self {
            seed: rand::random(),
            words: (0..(byte_count / 8).max(1)).map(|_| 0.into()).collect(),
            bits_set_per_key: (5 * byte_count / key_count.max(1)).clamp(1, MAX_BITS_SET_PER_KEY),
        }
    }

    /// Any thread may insert at any time.
    pub fn insert_key(&self, key: &[u8]) {
        let (index, mask) = self.locate_bits(key);
        self.words[index].fetch_or(mask, Ordering::Relaxed);
    }

    /// Unlike atomic insertions, consecutive ones overlap their cache misses.
    pub fn insert_key_exclusively(&mut self, key: &[u8]) {
        let (index, mask) = self.locate_bits(key);
        *self.words[index].get_mut() |= mask;
    }

    pub fn may_contain(&self, key: &[u8]) -> bool {
        let (index, mask) = self.locate_bits(key);
        self.words[index].load(Ordering::Relaxed) & mask == mask
    }

    fn locate_bits(&self, key: &[u8]) -> (usize, u64) {
        let hash = xxh3_64_with_seed(key, self.seed);
        let index = (u128::from(hash) * self.words.len() as u128) >> u64::BITS;
        let mask =
            (0..self.bits_set_per_key).fold(0, |mask, bit| mask | 1 << (hash >> (6 * bit) & 63));
        (index as usize, mask)
    }
}

#[test]
fn a_full_filter_contains_its_keys_and_few_others() {
    for (byte_count, max_false_count) in [(160_000, 1200), (20_000, 48_000)] {
        let filter = BloomFilter::new(byte_count, 100_000);
        (0..100_000_u32).for_each(|index| filter.insert_key(&index.to_le_bytes()));
        let passes = |index: &u32| filter.may_contain(&index.to_le_bytes());
        assert_eq!((0..100_000).filter(passes).count(), 100_000);
        assert!((100_000..200_000).filter(passes).count() < max_false_count);
    }
}
