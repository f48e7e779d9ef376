//! Serves a compute node's pulls from the blob store, and fills the store from attachments and
//! relayed transfers.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::fast::FixedState;
use nearfield_wire::limits::MAX_REATTACHED_BYTES;
use nearfield_wire::link::{CloseReason, RangeRequest, Segment};
use nearfield_wire::transfer::{send_to, serve_range};
use nearfield_wire::{Attachments, FaceId, Outbox, Role, Sha256Digest};

use crate::ForwarderConfig;
use crate::table::blob_store::{BlobKey, BlobStore};
use crate::table::entry::Entry;

pub type Inputs = Vec<(Sha256Digest, Bytes)>;

/// A fetcher's face and transfer identifier.
type TransferKey = (FaceId, u64);

#[derive(Debug)]
pub struct BlobCache {
    store: BlobStore,
    capacity_bytes: usize,
    /// The blob of each transfer that the store serves, or that has filled it.
    blob_keys: BTreeMap<TransferKey, BlobKey>,
    /// The segments so far of each relayed blob that will be stored, its total length and its key.
    assemblies: BTreeMap<TransferKey, (Vec<u8>, usize, BlobKey)>,
    /// The sum of those lengths. It may reach `capacity_bytes`.
    assembly_bytes: usize,
}

impl BlobCache {
    pub(super) fn new(config: &ForwarderConfig) -> Self {
        let capacity_bytes = match config.role {
            Role::Edge => config.limits.blob_store_bytes,
            _ => 0,
        };
        Self {
            store: BlobStore::new(capacity_bytes, FixedState::with_seed(config.seed)),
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
        let mut inputs = uploads.to_vec();
        for (digest, content) in attachments.iter() {
            let content = match Attachments::is_offer(digest, content) {
                true => self.store.find(&(caller, *digest))?.clone(),
                false => Bytes::copy_from_slice(content),
            };
            inputs.push((*digest, content));
        }
        let is_pulled = Attachments::new(&inputs).is_none_or(|attachments| {
            attachments.count_bytes() > MAX_REATTACHED_BYTES
                && (inputs.iter())
                    .all(|(digest, content)| self.store.find(&(caller, *digest)) == Some(content))
        });
        for (digest, content) in inputs.iter().filter(|_| !is_private) {
            self.store.insert((caller, *digest), content);
        }
        if is_pulled {
            inputs.clear();
        }
        Some(inputs)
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
    fn find_blob(&self, entry: &Entry, digest: &Sha256Digest) -> Option<(BlobKey, Bytes)> {
        let mut keys = entry.iter_waiters().map(|waiter| (waiter.caller, *digest));
        keys.find_map(|key| Some((key, self.store.find(&key)?.clone())))
    }

    pub(super) fn discard_assembly(&mut self, key: TransferKey) -> Option<Vec<u8>> {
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
        serve_range(face, request, Some(&content), &mut send_to(out));
        true
    }

    /// Copies a relayed segment of a blob, and stores the blob after its last one.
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
                (Vec::with_capacity(total_length), total_length, blob_key),
            );
        }
        let Some((content, total_length, blob_key)) = self.assemblies.get_mut(&key) else {
            return;
        };
        if segment.offset != content.len() as u64
            || content.len() + segment.bytes.len() > *total_length
        {
            self.discard_assembly(key);
            return;
        }
        content.extend_from_slice(segment.bytes);
        let blob_key = *blob_key;
        if content.len() == *total_length
            && let Some(content) = self.discard_assembly(key)
        {
            self.blob_keys.insert(key, blob_key);
            self.store.insert(blob_key, &Bytes::from(content));
        }
    }

    /// Removes a blob that the fetcher has found corrupt, so that its next transfer asks a device.
    pub(super) fn close_transfer(&mut self, key: TransferKey, reason: CloseReason) {
        if let Some(blob_key) = self.blob_keys.remove(&key)
            && reason == CloseReason::Corrupt
        {
            self.store.remove(&blob_key);
        }
    }
}
