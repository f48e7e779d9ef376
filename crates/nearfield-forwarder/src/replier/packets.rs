//! Encodes a reply to a connection as Data or a Nack.

use nearfield_wire::{
    ChunkedData, Content, Data, FaceId, Failure, IdentityRef, Nack, Outbox, Signature, Trace,
    encode_name,
};

use super::{Replier, Request};
use crate::Observer;
use crate::table::content_store::ResultContent;
use crate::table::waiter::Waiter;

impl<O: Observer> Replier<O> {
    #[inline]
    pub(super) fn send_packet(
        &mut self,
        face: FaceId,
        waiter: &Waiter,
        request: Request<'_>,
        reply: Result<(ResultContent<'_>, Trace<'_>), &Failure>,
        out: &mut impl Outbox,
    ) {
        let trace = reply
            .ok()
            .map(|(_, trace)| trace)
            .filter(|_| !waiter.is_stock_client());
        let reply = reply.map(|(content, _)| content);
        let digest = waiter
            .get_name_digest()
            .expect("a connection's waiter has a name");
        // A device's name has no version component.
        let (identity, version) = if waiter.face.is_device() {
            (request.get_device_identity(), &[][..])
        } else {
            (request.get_identity(), request.get_identity().version)
        };
        self.name_buffer.clear();
        encode_name(
            &mut self.name_buffer,
            IdentityRef {
                version,
                ..identity
            },
            digest,
        );
        let (name, token, load) = (&self.name_buffer[..], waiter.get_token(), None);
        let signature = if waiter.is_stock_client() {
            Signature::DigestSha256
        } else {
            Signature::Null
        };
        let content = match reply {
            Err(failure) => {
                let body = if waiter.is_stock_client() {
                    &self.encode_limited_failure(&waiter.face, token, name, failure)
                } else {
                    self.last_failure.take_if(|(last, _)| last != failure);
                    let encode_failure = || (failure.clone(), failure.to_json());
                    &self.last_failure.get_or_insert_with(encode_failure).1
                };
                let nack = Nack {
                    token,
                    load,
                    name,
                    body,
                };
                return out.send(face, |buffer| nack.encode(buffer, signature));
            }
            Ok(content) if waiter.omits_content() => {
                Content::Reference(content.to_blob_reference())
            }
            Ok(ResultContent::Inline(bytes)) => Content::Inline(bytes),
            Ok(ResultContent::Large(_, bytes)) if waiter.is_stock_client() => {
                Content::Inline(bytes)
            }
            Ok(content) => Content::Reference(content.to_blob_reference()),
        };
        let data = Data {
            token,
            load,
            trace,
            name,
            identity,
            content,
        };
        match (reply, content) {
            (Ok(ResultContent::Large(_, bytes)), Content::Inline(_)) => {
                out.send_chunked(face, ChunkedData::new(data, bytes.clone()))
            }
            _ => out.send(face, |buffer| data.encode(buffer, signature)),
        }
    }
}
