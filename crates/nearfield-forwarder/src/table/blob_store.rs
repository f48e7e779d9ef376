//! The blobs that have recently passed through an edge router.
//!
//! Their digests are unverified, which saves the router a hash of every upload. The executor
//! verifies what it receives, and a blob that it reports as corrupt is removed.

use bytes::Bytes;
use foldhash::fast::FixedState;
use nearfield_wire::Sha256Digest;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

/// What an entry is charged on top of its content.
const ENTRY_BYTES: u64 = 256;
/// The share of the store for blobs that were used again. The rest holds the most recent ones.
const REUSED_SHARE: f64 = 0.25;

/// The caller that has uploaded a blob, and its digest. A digest is no secret, so it alone finds nothing.
pub type BlobKey = (u64, Sha256Digest);

#[derive(Clone)]
struct BlobWeighter;

impl Weighter<BlobKey, Bytes> for BlobWeighter {
    fn weight(&self, _key: &BlobKey, content: &Bytes) -> u64 {
        ENTRY_BYTES + content.len() as u64
    }
}

#[derive(Debug)]
pub struct BlobStore(Cache<BlobKey, Bytes, BlobWeighter, FixedState>);

impl BlobStore {
    pub fn new(capacity_bytes: usize, hasher: FixedState) -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(capacity_bytes / (16 << 10))
            .weight_capacity(capacity_bytes as u64)
            .hot_allocation(REUSED_SHARE)
            .build()
            .expect("both capacities are set");
        Self(Cache::with_options(
            options,
            BlobWeighter,
            hasher,
            DefaultLifecycle::default(),
        ))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.weight()
    }

    /// Returns the length above which a blob is not kept.
    pub fn get_max_blob_bytes(&self) -> u64 {
        ((self.0.capacity() as f64 * REUSED_SHARE) as u64).saturating_sub(ENTRY_BYTES)
    }

    pub fn find(&self, key: &BlobKey) -> Option<&Bytes> {
        self.0.get(key)
    }

    /// The first content for a key stays, so a transfer never mixes two.
    pub fn insert(&mut self, key: BlobKey, content: &Bytes) {
        if content.len() as u64 <= self.get_max_blob_bytes() && self.0.peek(&key).is_none() {
            self.0.insert(key, content.clone());
        }
    }

    pub fn remove(&mut self, key: &BlobKey) {
        self.0.remove(key);
    }
}
