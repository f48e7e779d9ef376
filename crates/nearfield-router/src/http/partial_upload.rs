//! Overlaps an HTTP upload with the executor's pull of its blob. See `journal/http-uploads.md`.

use hex::FromHex;
use nearfield_forwarder::PartialUploadId;
use nearfield_server::{MAX_EVENT_LOOP_BYTES, Reactor};
use nearfield_wire::limits::MAX_BLOB_BYTES;
use nearfield_wire::{BlobReference, Peer, Sha256Digest};

use super::multipart::PartialBlob;
use crate::endpoint::RouterEndpoint;

/// Dropping it withdraws the blob, so it must outlive the submission of the complete request.
pub(super) struct PartialUpload<'a> {
    reactor: &'a Reactor<RouterEndpoint>,
    peer: &'a Peer,
    function: &'a str,
    state: State,
}

enum State {
    NotStarted,
    Declined,
    Started(PartialUploadId),
}

impl<'a> PartialUpload<'a> {
    pub fn new(reactor: &'a Reactor<RouterEndpoint>, peer: &'a Peer, function: &'a str) -> Self {
        Self {
            reactor,
            peer,
            function,
            state: State::NotStarted,
        }
    }

    /// Lets the executor pull what has arrived of `blob`. The first call forwards the request.
    pub fn offer_blob(&mut self, blob: PartialBlob<'_>) {
        if let State::NotStarted = self.state {
            self.state = (self.forward_request(&blob)).map_or(State::Declined, State::Started);
        }
        if let State::Started(id) = self.state {
            self.reactor.with(|endpoint, _, links| {
                (endpoint.forwarder).extend_partial_upload(id, blob.prefix, links)
            });
        }
    }

    fn forward_request(&self, blob: &PartialBlob<'_>) -> Option<PartialUploadId> {
        if blob.params.len() > MAX_EVENT_LOOP_BYTES || blob.expected_length > MAX_BLOB_BYTES {
            return None;
        }
        let reference = BlobReference {
            sha256: find_only_digest(blob.params)?,
            length: blob.expected_length as u32,
        };
        self.reactor.with(|endpoint, now, links| {
            let (peer, function) = (self.peer, self.function);
            (endpoint.forwarder).start_partial_upload(
                now,
                peer,
                function,
                blob.params,
                reference,
                links,
            )
        })
    }
}

impl Drop for PartialUpload<'_> {
    fn drop(&mut self) {
        if let State::Started(id) = self.state {
            (self.reactor)
                .with(|endpoint, _, links| endpoint.forwarder.end_partial_upload(id, links));
        }
    }
}

/// A router does not know a function's blob fields, so any 64 hex digits count as a digest.
fn find_only_digest(encoded_params: &[u8]) -> Option<Sha256Digest> {
    let mut digests = encoded_params
        .split(|byte| !byte.is_ascii_hexdigit())
        .filter_map(|digits| Sha256Digest::from_hex(digits).ok());
    let first = digests.next()?;
    digests.all(|digest| digest == first).then_some(first)
}
