//! The bounds on the memory that inputs occupy: a budget for pending jobs, and a cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use foldhash::fast::FixedState;
use nearfield_wire::Sha256Digest;
use quick_cache::Weighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};

use crate::reply::Refusal;

/// What the blob cache charges for an entry, on top of its content.
const CACHE_ENTRY_BYTES: u64 = 256;

#[derive(Debug)]
pub(super) struct MemoryBudget {
    used_bytes: AtomicU64,
    pub capacity_bytes: u64,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            used_bytes: AtomicU64::new(0),
            capacity_bytes,
        })
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }
}

/// A part of a [`MemoryBudget`]. Dropping it returns the bytes.
#[derive(Debug)]
pub(super) struct Reservation {
    budget: Arc<MemoryBudget>,
    byte_count: u64,
}

impl Reservation {
    pub fn new(budget: &Arc<MemoryBudget>) -> Self {
        Self {
            budget: budget.clone(),
            byte_count: 0,
        }
    }

    pub fn add_bytes(&mut self, byte_count: usize) -> Result<(), Refusal> {
        let byte_count = byte_count as u64;
        if self.budget.get_used_bytes() + byte_count > self.budget.capacity_bytes {
            return Err(Refusal::NoInputMemory);
        }
        (self.budget.used_bytes).fetch_add(byte_count, Ordering::Relaxed);
        self.byte_count += byte_count;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        (self.budget.used_bytes).fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

/// The caller that has uploaded a blob, and its digest. A digest is no secret, so it alone finds nothing.
pub(super) type BlobKey = (u64, Sha256Digest);

#[derive(Clone)]
pub(super) struct BlobWeighter;

impl Weighter<BlobKey, Bytes> for BlobWeighter {
    fn weight(&self, _key: &BlobKey, content: &Bytes) -> u64 {
        CACHE_ENTRY_BYTES + content.len() as u64
    }
}

/// Verified blobs, bounded by their total size.
pub(super) type BlobCache = Cache<BlobKey, Bytes, BlobWeighter, FixedState>;

pub(super) fn create_blob_cache(capacity_bytes: u64) -> BlobCache {
    let estimated_blob_count = (capacity_bytes / (64 << 10)) as usize;
    Cache::with(
        estimated_blob_count,
        capacity_bytes,
        BlobWeighter,
        FixedState::default(),
        DefaultLifecycle::default(),
    )
}
