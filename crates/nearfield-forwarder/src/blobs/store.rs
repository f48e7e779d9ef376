//! The blobs that have recently passed through an edge router, attached or relayed.
//!
//! Their digests are unverified, which saves the router a hash of every upload. The executor
//! verifies what it receives, and a blob that it reports as corrupt is removed.

use std::collections::BTreeMap;

use bytes::Bytes;
use nearfield_wire::limits::{MAX_ATTACHED_BYTES, MAX_ATTACHMENT_COUNT, MAX_REATTACHED_BYTES};
use nearfield_wire::link::{CloseReason, RangeRequest, Segment};
use nearfield_wire::transfer::{send_to, serve_shared_range};
use nearfield_wire::{
    Attachments, BlobCache, BlobKey, FaceId, Outbox, Role, SegmentedBytes, SegmentedBytesBuilder,
    Sha256Digest,
};

use crate::ForwarderConfig;
use crate::table::entry::Entry;

/// The share of the store for blobs that were used again. The rest holds the most recent ones.
const REUSED_SHARE: f64 = 0.25;

/// The inputs that travel with an entry's Interests.
#[derive(Debug, Default)]
pub struct Inputs {
    pub attachments: Vec<(Sha256Digest, Bytes)>,
    /// The other bytes of the frame that they retain.
    pub slack_bytes: usize,
}

/// A fetcher's face and transfer identifier.
type TransferKey = (FaceId, u64);

#[derive(Debug)]
pub struct BlobStore {
    store: BlobCache,
    capacity_bytes: usize,
    /// The blob of each transfer that the store serves, or that has filled it.
    blob_keys: BTreeMap<TransferKey, BlobKey>,
    /// The segments so far of each relayed blob that will be stored, its total length and its key.
    assemblies: BTreeMap<TransferKey, (SegmentedBytesBuilder, usize, BlobKey)>,
    /// The sum of those lengths. It may reach `capacity_bytes`.
    assembly_bytes: usize,
}

impl BlobStore {
    pub(super) fn new(config: &ForwarderConfig) -> Self {
        let capacity_bytes = match config.role {
            Role::Edge => config.limits.blob_store_bytes,
            _ => 0,
        };
        Self {
            store: BlobCache::new(capacity_bytes as u64, REUSED_SHARE, config.seed),
            capacity_bytes,
            blob_keys: BTreeMap::new(),
            assemblies: BTreeMap::new(),
            assembly_bytes: 0,
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.store.get_used_bytes()
    }

    /// Returns the inputs to attach to the Interests of a request with `attachments` or `uploads`,
    /// or `None` if the device has offered a blob that it must send first.
    #[inline]
    pub fn collect_attachments(
        &mut self,
        attachments: Attachments<'_>,
        uploads: &[(Sha256Digest, Bytes)],
        caller: u64,
        is_private: bool,
    ) -> Option<Inputs> {
        if attachments.is_empty() && uploads.is_empty() {
            return Some(Inputs::default());
        }
        let attached = attachments.retain_inputs();
        let mut inputs = Vec::from_iter(
            (uploads.iter()).map(|(digest, content)| (*digest, content.clone().into())),
        );
        for input in &attached.inputs {
            let content = match Attachments::is_offer(&input.digest, &input.content) {
                true => self.store.extract_blob(&(caller, input.digest))?,
                false => SegmentedBytes::from(input.content.clone()),
            };
            inputs.push((input.digest, content));
        }
        let byte_count: usize = inputs.iter().map(|(_, content)| content.len()).sum();
        let is_stored = |digest| self.store.find_blob(&(caller, digest)).is_some();
        let is_pulled = byte_count > MAX_ATTACHED_BYTES
            || inputs.len() > MAX_ATTACHMENT_COUNT
            || (byte_count > MAX_REATTACHED_BYTES && inputs.iter().all(|input| is_stored(input.0)));
        if !is_private {
            let (uploaded, received) = inputs.split_at(uploads.len());
            (self.store).insert_group(caller, received.iter().cloned(), attached.frame_bytes);
            for (digest, content) in uploaded {
                self.store.insert_blob((caller, *digest), content.clone());
            }
        }
        if is_pulled {
            return Some(Inputs::default());
        }
        Some(Inputs {
            attachments: (inputs.iter())
                .map(|(digest, content)| (*digest, content.to_contiguous()))
                .collect(),
            slack_bytes: attached.count_slack_bytes(),
        })
    }

    /// Returns whether a possible source has joined since the router answered that a blob is
    /// missing. That waiter must not get `missing-blob` without having been asked.
    pub fn reopen_blob_searches(&self, entry: &mut Entry) -> bool {
        let has_new_source = entry.extension.as_ref().is_some_and(|extension| {
            extension
                .inputs
                .blob_searches
                .iter()
                .any(|(digest, search)| {
                    search.is_exhausted
                        && (extension.inputs.uploads.contains_key(digest)
                            || self.find_blob(entry, digest).is_some()
                            || entry.select_blob_source(digest).is_some())
                })
        });
        if has_new_source {
            for search in entry.ensure_extension().inputs.blob_searches.values_mut() {
                search.is_exhausted = false;
            }
        }
        has_new_source
    }

    /// Returns the copy of `digest` that one of the callers of `entry` has uploaded.
    fn find_blob(&self, entry: &Entry, digest: &Sha256Digest) -> Option<(BlobKey, SegmentedBytes)> {
        let mut keys = entry.iter_waiters().map(|waiter| (waiter.caller, *digest));
        keys.find_map(|key| Some((key, self.store.find_blob(&key)?.clone())))
    }

    pub(super) fn discard_assembly(&mut self, key: TransferKey) -> Option<SegmentedBytesBuilder> {
        let (content, total_length, _) = self.assemblies.remove(&key)?;
        self.assembly_bytes -= total_length;
        Some(content)
    }

    pub(super) fn handle_close(&mut self, face: FaceId) {
        self.blob_keys.retain(|key, _| key.0 != face);
    }

    /// Returns false if the store lacks the blob.
    pub(super) fn serve_blob(
        &mut self,
        face: FaceId,
        entry: &Entry,
        request: &RangeRequest,
        out: &mut impl Outbox,
    ) -> bool {
        let key = (face, request.transfer);
        let Some((blob_key, content)) = self.find_blob(entry, &request.digest) else {
            self.blob_keys.remove(&key);
            return false;
        };
        self.blob_keys.insert(key, blob_key);
        serve_shared_range(face, request, Some(&content), &mut send_to(out));
        true
    }

    /// Retains a relayed segment of a blob, and stores the blob after its last one.
    pub(super) fn assemble_segment(
        &mut self,
        key: TransferKey,
        find_blob_key: impl FnOnce() -> Option<BlobKey>,
        segment: &Segment<'_>,
    ) {
        let total_length = segment.total_length as usize;
        if segment.offset == 0
            && segment.total_length <= self.store.get_max_blob_bytes()
            && self.assembly_bytes + total_length <= self.capacity_bytes
            && !self.assemblies.contains_key(&key)
            && let Some(blob_key) = find_blob_key()
        {
            self.assembly_bytes += total_length;
            self.assemblies.insert(
                key,
                (SegmentedBytesBuilder::default(), total_length, blob_key),
            );
        }
        let Some((content, total_length, blob_key)) = self.assemblies.get_mut(&key) else {
            return;
        };
        if segment.offset != content.get_length() as u64
            || content.get_length() + segment.bytes.len() > *total_length
        {
            self.discard_assembly(key);
            return;
        }
        content.append_payload(segment.bytes);
        let blob_key = *blob_key;
        if content.get_length() == *total_length
            && let Some(content) = self.discard_assembly(key)
        {
            self.blob_keys.insert(key, blob_key);
            self.store.insert_blob(blob_key, content.build());
        }
    }

    /// Removes a blob that the fetcher has found corrupt, so that its next transfer asks a device.
    pub(super) fn close_transfer(&mut self, key: TransferKey, reason: CloseReason) {
        if let Some(blob_key) = self.blob_keys.remove(&key)
            && reason == CloseReason::Corrupt
        {
            self.store.remove_blob(&blob_key);
        }
    }
}
