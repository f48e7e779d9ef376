//! Recent blobs, bounded by the memory that they retain.
//!
//! The attachments of one Interest are slices of one frame. They enter and leave the cache together,
//! so that no blob retains a frame that is no longer accounted for.

use std::collections::HashMap;

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::unsync::Cache;
use quick_cache::{Lifecycle, OptionsBuilder, Weighter};

use crate::{SegmentedBytes, Sha256Digest};

/// What a blob is charged on top of its content.
const ENTRY_BYTES: u64 = 256;
/// A blob is copied out of a frame whose other bytes exceed its length divided by this.
const MAX_SLACK_DIVISOR: usize = 16;

/// The caller that has uploaded a blob, and its digest. A digest is no secret, so it alone finds nothing.
pub type BlobKey = (u64, Sha256Digest);

/// The blobs that were inserted together. Its key is that of its first blob.
#[derive(Debug)]
struct BlobGroup {
    blobs: Vec<(Sha256Digest, SegmentedBytes)>,
    /// The length of the frame that they are slices of, or zero.
    frame_bytes: usize,
}

#[derive(Clone)]
struct GroupPolicy;

impl Weighter<BlobKey, BlobGroup> for GroupPolicy {
    fn weight(&self, _key: &BlobKey, group: &BlobGroup) -> u64 {
        let content_bytes: usize = group.blobs.iter().map(|(_, content)| content.len()).sum();
        content_bytes.max(group.frame_bytes) as u64 + ENTRY_BYTES * group.blobs.len() as u64
    }
}

impl Lifecycle<BlobKey, BlobGroup> for GroupPolicy {
    /// The evicted groups.
    type RequestState = Vec<(BlobKey, BlobGroup)>;

    fn begin_request(&self) -> Self::RequestState {
        Vec::new()
    }

    fn on_evict(&self, evicted: &mut Self::RequestState, key: BlobKey, group: BlobGroup) {
        evicted.push((key, group));
    }
}

/// It verifies no digest.
#[derive(Debug)]
pub struct BlobCache {
    groups: Cache<BlobKey, BlobGroup, GroupPolicy, FixedState, GroupPolicy>,
    /// The digest in the key of each blob's group.
    group_digests: HashMap<BlobKey, Sha256Digest, FixedState>,
    max_blob_bytes: u64,
}

impl BlobCache {
    /// `reused_share` of the capacity is for blobs that were used again, and limits one blob's length.
    /// The rest holds the most recent ones.
    pub fn new(capacity_bytes: u64, reused_share: f64, seed: u64) -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity((capacity_bytes / (64 << 10)) as usize)
            .weight_capacity(capacity_bytes)
            .hot_allocation(reused_share)
            .build()
            .expect("both capacities are set");
        let hasher = FixedState::with_seed(seed);
        let reused_bytes = (capacity_bytes as f64 * reused_share) as u64;
        Self {
            groups: Cache::with_options(options, GroupPolicy, hasher.clone(), GroupPolicy),
            group_digests: HashMap::with_hasher(hasher),
            max_blob_bytes: reused_bytes.saturating_sub(ENTRY_BYTES),
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.groups.weight()
    }

    /// Returns the length above which a blob is not kept.
    pub fn get_max_blob_bytes(&self) -> u64 {
        self.max_blob_bytes
    }

    pub fn contains_blob(&self, key: &BlobKey) -> bool {
        self.group_digests.contains_key(key)
    }

    /// Returns a blob to send at once. It may be a slice of a larger frame.
    pub fn find_blob(&self, key: &BlobKey) -> Option<&SegmentedBytes> {
        self.find_with_group(key).map(|(content, _)| content)
    }

    /// Returns a blob to retain, which is a copy if the cached one is a slice of a larger frame.
    pub fn extract_blob(&self, key: &BlobKey) -> Option<SegmentedBytes> {
        let (content, group) = self.find_with_group(key)?;
        let slack_bytes = group.frame_bytes.saturating_sub(content.len());
        Some(match slack_bytes > content.len() / MAX_SLACK_DIVISOR {
            true => Bytes::from(content.get_segments().concat()).into(),
            false => content.clone(),
        })
    }

    /// Inserts a blob that owns its buffers.
    pub fn insert_blob(&mut self, (caller, digest): BlobKey, content: SegmentedBytes) {
        self.insert_group(caller, [(digest, content)], 0);
    }

    /// Inserts `blobs` that are slices of one frame of `frame_bytes`, or that own their buffers if it
    /// is zero. The first content for a key stays, so a transfer never mixes two.
    pub fn insert_group(
        &mut self,
        caller: u64,
        blobs: impl IntoIterator<Item = (Sha256Digest, SegmentedBytes)>,
        frame_bytes: usize,
    ) {
        let mut new_blobs: Vec<(Sha256Digest, SegmentedBytes)> = Vec::new();
        for (digest, content) in blobs {
            if content.len() as u64 <= self.max_blob_bytes && !self.contains_blob(&(caller, digest))
            {
                let group_digest = new_blobs.first().map_or(digest, |blob| blob.0);
                self.group_digests.insert((caller, digest), group_digest);
                new_blobs.push((digest, content));
            }
        }
        let Some(&(group_digest, _)) = new_blobs.first() else {
            return;
        };
        let group = BlobGroup {
            blobs: new_blobs,
            frame_bytes,
        };
        for evicted in (self.groups).insert_with_lifecycle((caller, group_digest), group) {
            self.remove_from_index(evicted);
        }
    }

    /// Removes a blob, and those that were inserted with it.
    pub fn remove_blob(&mut self, key: &BlobKey) {
        if let Some(&group_digest) = self.group_digests.get(key)
            && let Some(removed) = self.groups.remove(&(key.0, group_digest))
        {
            self.remove_from_index(removed);
        }
    }

    fn find_with_group(&self, key: &BlobKey) -> Option<(&SegmentedBytes, &BlobGroup)> {
        let group = self.groups.get(&(key.0, *self.group_digests.get(key)?))?;
        let (_, content) = group.blobs.iter().find(|(digest, _)| *digest == key.1)?;
        Some((content, group))
    }

    fn remove_from_index(&mut self, ((caller, _), group): (BlobKey, BlobGroup)) {
        for (digest, _) in group.blobs {
            self.group_digests.remove(&(caller, digest));
        }
    }
}
