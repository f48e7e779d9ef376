//! Lets an executor pull a blob that a local caller is still receiving.
//!
//! The request is forwarded in an entry without a waiter, so an outcome that precedes the end of the
//! upload is reported to nobody. The caller then submits the request as usual, which merges into
//! that entry or replaces it. See `journal/http-uploads.md`.

use bytes::Bytes;
use nearfield_transfer::{PartialSource, send_to};
use nearfield_wire::limits::MAX_INLINE_PARAMS_BYTES;
use nearfield_wire::link::RangeRequest;
use nearfield_wire::{BlobReference, FaceId, Outbox, Peer, Time};

use super::Forwarder;
use crate::params::canonicalize;
use crate::replier::Request;
use crate::table::pit::EntryId;
use crate::{Observer, PartialUploadId};

impl<O: Observer> Forwarder<O> {
    /// Forwards the request that `peer` will [`submit`](Self::submit) once `blob` has arrived. A
    /// wrong digest or length in `blob` costs only a second transfer.
    ///
    /// Returns `None` if the request is pending, cached, invalid or near a limit, or if its
    /// parameters are not inline. The caller accounts for the blob's memory.
    pub fn start_partial_upload(
        &mut self,
        now: Time,
        peer: &Peer,
        function: &str,
        encoded_params: &[u8],
        blob: BlobReference,
        out: &mut impl Outbox,
    ) -> Option<PartialUploadId> {
        let face = self.faces.create_face(None, peer, None);
        let function = self.fib.parse_function_name(function).ok()?;
        let request = Request {
            target: &self
                .authorize_function(now, &face, function.as_bytes())
                .ok()?,
            params: &canonicalize(encoded_params).ok()?,
        };
        let (identity, scope) = (request.get_identity(), crate::table::entry::Scope::Origin);
        let short_hash = self.prepare_lookup(identity);
        // The entry and its later waiter each count as a request.
        let limits = &self.config.limits;
        if request.params.len() > MAX_INLINE_PARAMS_BYTES
            || face.get_usage().requests >= limits.max_device_requests / 2
            || self.faces.get_total_usage().requests >= limits.max_pending_requests / 2
            || (self.find_exceeded_limit(&face, None, request.params.len() + blob.length as usize))
                .is_some()
            || (self.pit.find_identity(short_hash, identity, scope)).is_some()
            || self.content_store.find(now, short_hash, identity).is_some()
        {
            return None;
        }
        let id = self.create_entry(now, face, None, request, short_hash, scope);
        let extension = self.pit.get_mut(id).ensure_extension();
        extension.partial_upload = Some(PartialSource::new(blob).into());
        extension.awaits_first_waiter = true;
        self.schedule_expiry(now, id);
        self.forward_new_entry(now, id, out);
        Some(PartialUploadId(id.to_token()))
    }

    /// Serves `prefix`, which is all of the blob that has arrived.
    pub fn extend_partial_upload(
        &mut self,
        upload: PartialUploadId,
        prefix: Bytes,
        out: &mut impl Outbox,
    ) {
        if let Some(id) = self.pit.find_token(upload.0)
            && let Some(source) = self.find_partial_upload(id)
        {
            source.set_prefix(prefix, &mut send_to(out));
        }
    }

    /// Releases the prefix. The executor continues from any other source of the blob.
    pub fn end_partial_upload(&mut self, upload: PartialUploadId, out: &mut impl Outbox) {
        if let Some(id) = self.pit.find_token(upload.0) {
            self.interrupt_partial_upload(id, out);
        }
    }

    /// Returns false if another source must answer `request`.
    pub(super) fn serve_partial_upload(
        &mut self,
        id: EntryId,
        face: FaceId,
        request: &RangeRequest,
        out: &mut impl Outbox,
    ) -> bool {
        let is_accepted = (self.find_partial_upload(id))
            .is_some_and(|source| source.accept_request(face, request, &mut send_to(out)));
        if !is_accepted {
            // A second transfer follows a stall, which must not delay the other waiters again.
            self.interrupt_partial_upload(id, out);
        }
        is_accepted
    }

    pub(super) fn interrupt_partial_upload(&mut self, id: EntryId, out: &mut impl Outbox) {
        let extension = self.pit.get_mut(id).extension.as_mut();
        if let Some(source) = extension.and_then(|extension| extension.partial_upload.take()) {
            source.interrupt_transfer(&mut send_to(out));
        }
    }

    fn find_partial_upload(&mut self, id: EntryId) -> Option<&mut PartialSource<FaceId>> {
        let extension = self.pit.get_mut(id).extension.as_mut()?;
        extension.partial_upload.as_deref_mut()
    }
}
