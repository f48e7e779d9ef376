//! Serves a compute node's pulls from the blob store, and fills the store from relayed transfers.

use std::collections::BTreeMap;

use bytes::Bytes;
use nearfield_wire::link::{CloseReason, RangeRequest, Segment};
use nearfield_wire::transfer::{send_to, serve_range};
use nearfield_wire::{FaceId, Outbox, Sha256Digest};

use super::Forwarder;
use crate::Observer;

/// A fetcher's face and transfer identifier.
type TransferKey = (FaceId, u64);

#[derive(Debug, Default)]
pub struct BlobTransfers {
    /// The blob of each transfer that the store serves, or that has filled it.
    digests: BTreeMap<TransferKey, Sha256Digest>,
    /// The segments so far of each relayed blob that will be stored, and its total length.
    assemblies: BTreeMap<TransferKey, (Vec<u8>, usize)>,
    /// The sum of those lengths. It may reach the capacity of the store.
    assembly_bytes: usize,
}

impl BlobTransfers {
    pub fn discard_assembly(&mut self, key: TransferKey) -> Option<Vec<u8>> {
        let (content, total_length) = self.assemblies.remove(&key)?;
        self.assembly_bytes -= total_length;
        Some(content)
    }

    pub fn handle_close(&mut self, face: FaceId) {
        self.digests.retain(|key, _| key.0 != face);
    }
}

impl<O: Observer> Forwarder<O> {
    /// Returns false if the store lacks the blob.
    pub(super) fn serve_stored_blob(
        &mut self,
        face: FaceId,
        request: &RangeRequest,
        out: &mut impl Outbox,
    ) -> bool {
        let key = (face, request.transfer);
        let Some(content) = self.blob_store.find(&request.digest) else {
            self.blob_transfers.digests.remove(&key);
            return false;
        };
        self.blob_transfers.digests.insert(key, request.digest);
        serve_range(face, request, Some(content), &mut send_to(out));
        true
    }

    /// Copies a relayed segment of the blob `digest`, and stores the blob after its last one.
    pub(super) fn assemble_segment(
        &mut self,
        key: TransferKey,
        digest: Sha256Digest,
        segment: &Segment<'_>,
    ) {
        let transfers = &mut self.blob_transfers;
        let total_length = segment.total_length as usize;
        if segment.offset == 0
            && segment.total_length <= self.blob_store.get_max_blob_bytes()
            && transfers.assembly_bytes + total_length <= self.config.limits.blob_store_bytes
            && !transfers.assemblies.contains_key(&key)
        {
            transfers.assembly_bytes += total_length;
            transfers
                .assemblies
                .insert(key, (Vec::with_capacity(total_length), total_length));
        }
        let Some((content, total_length)) = transfers.assemblies.get_mut(&key) else {
            return;
        };
        if segment.offset != content.len() as u64
            || content.len() + segment.bytes.len() > *total_length
        {
            transfers.discard_assembly(key);
            return;
        }
        content.extend_from_slice(segment.bytes);
        if content.len() == *total_length
            && let Some(content) = transfers.discard_assembly(key)
        {
            transfers.digests.insert(key, digest);
            self.blob_store.insert(digest, &Bytes::from(content));
        }
    }

    /// Removes a blob that the fetcher has found corrupt, so that its next transfer asks a device.
    pub(super) fn close_stored_transfer(&mut self, key: TransferKey, reason: CloseReason) {
        if let Some(digest) = self.blob_transfers.digests.remove(&key)
            && reason == CloseReason::Corrupt
        {
            self.blob_store.remove(&digest);
        }
    }
}
