//! Maps short hashes to PIT slots by linear probing.
//!
//! An operation touches one cache line whose address the hash gives, so it can be prefetched. A
//! general hash table touches two or three, each found through the one before.

use super::prefetch::prefetch_value;

const MIN_BUCKET_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(align(8))]
struct Bucket {
    hash: u32,
    value: u32,
}

const EMPTY: Bucket = Bucket {
    hash: 0,
    value: u32::MAX,
};

/// A hash may have several values. At most half of the buckets are in use.
#[derive(Debug)]
pub struct HashIndex {
    buckets: Vec<Bucket>,
    count: usize,
}

impl Default for HashIndex {
    fn default() -> Self {
        Self {
            buckets: vec![EMPTY; MIN_BUCKET_COUNT],
            count: 0,
        }
    }
}

impl HashIndex {
    pub fn get_count(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u32) {
        prefetch_value(&self.buckets[self.wrap_position(hash as usize)]);
    }

    #[inline]
    pub fn find_value(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let position =
            self.find_position(hash, |bucket| bucket.hash == hash && is_match(bucket.value));
        let bucket = self.buckets[position];
        (bucket != EMPTY).then_some(bucket.value)
    }

    #[inline]
    pub fn insert(&mut self, hash: u32, value: u32) {
        self.count += 1;
        if 2 * self.count > self.buckets.len() {
            self.double_buckets();
        }
        self.store_bucket(Bucket { hash, value });
    }

    #[inline]
    pub fn remove(&mut self, hash: u32, value: u32) {
        let mut gap = self.find_position(hash, |bucket| bucket.value == value);
        assert!(self.buckets[gap] != EMPTY, "value {value} is not indexed");
        self.count -= 1;
        // Later buckets move back if a search for them passes the gap.
        let mut position = self.wrap_position(gap + 1);
        while self.buckets[position] != EMPTY {
            let get_distance = |start| self.wrap_position(position.wrapping_sub(start));
            if get_distance(self.buckets[position].hash as usize) >= get_distance(gap) {
                self.buckets[gap] = self.buckets[position];
                gap = position;
            }
            position = self.wrap_position(position + 1);
        }
        self.buckets[gap] = EMPTY;
    }

    /// Returns the position of the first bucket for `hash` that matches or is empty.
    #[inline]
    fn find_position(&self, hash: u32, is_match: impl Fn(Bucket) -> bool) -> usize {
        let mut position = self.wrap_position(hash as usize);
        while self.buckets[position] != EMPTY && !is_match(self.buckets[position]) {
            position = self.wrap_position(position + 1);
        }
        position
    }

    #[inline]
    fn store_bucket(&mut self, bucket: Bucket) {
        let position = self.find_position(bucket.hash, |_| false);
        self.buckets[position] = bucket;
    }

    #[cold]
    fn double_buckets(&mut self) {
        let empty_buckets = vec![EMPTY; 2 * self.buckets.len()];
        for bucket in std::mem::replace(&mut self.buckets, empty_buckets) {
            if bucket != EMPTY {
                self.store_bucket(bucket);
            }
        }
    }

    #[inline]
    fn wrap_position(&self, position: usize) -> usize {
        position & (self.buckets.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The hashes collide, and their buckets wrap around the end of the table.
        #[test]
        fn index_agrees_with_a_map(steps in prop::collection::vec((-20..20i32, 0..150u32), 1..300)) {
            let (mut index, mut model) = (HashIndex::default(), BTreeMap::new());
            for (hash, value) in steps {
                if let Some(hash) = model.remove(&value) {
                    index.remove(hash, value);
                    prop_assert_eq!(index.find_value(hash, |found| found == value), None);
                } else {
                    index.insert(hash as u32, value);
                    model.insert(value, hash as u32);
                }
                prop_assert_eq!(index.get_count(), model.len());
                for (&value, &hash) in &model {
                    prop_assert_eq!(index.find_value(hash, |found| found == value), Some(value));
                }
            }
        }
    }
}
