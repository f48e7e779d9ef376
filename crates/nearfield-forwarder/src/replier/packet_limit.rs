//! Keeps replies to stock clients within [`max_stock_packet_bytes`].
//!
//! [`max_stock_packet_bytes`]: crate::Limits::max_stock_packet_bytes

use nearfield_wire::{ErrorCode, Failure, IdentityRef};

use super::Replier;
use crate::Observer;
use crate::table::content_store::ResultContent;
use crate::table::face::Face;
use crate::table::waiter::Waiter;

/// The largest packet that NFD and NDNd accept. They close a face that sends a larger one.
pub const STANDARD_PACKET_BYTES: usize = 8800;

/// An upper bound on a reply's TLV headers, PIT token, name digest and signature.
const FRAMING_BYTES: usize = 160;

impl<O: Observer> Replier<O> {
    /// Returns the limit for the reply to an Interest with the PIT token `token`. NDNd adds a token to
    /// every Interest, opens no WebSocket, and sends no packet above the standard size.
    fn get_packet_limit(&self, face: &Face, token: &[u8]) -> usize {
        let may_be_forwarder =
            !token.is_empty() && !face.peer.is_websocket && !face.has_sent_large_packet.get();
        let default = if may_be_forwarder {
            STANDARD_PACKET_BYTES
        } else {
            usize::MAX
        };
        self.max_stock_packet_bytes.unwrap_or(default)
    }

    /// Refuses a result whose packet would exceed the limit.
    pub(super) fn check_packet_size(
        &self,
        waiter: &Waiter,
        identity: IdentityRef<'_>,
        content: ResultContent<'_>,
    ) -> Result<(), Failure> {
        let content_bytes = match content {
            ResultContent::Inline(bytes) => bytes.len(),
            ResultContent::Large(_, bytes) => bytes.len(),
            ResultContent::Omitted(_) => 0,
        };
        // The function is in the name and in the identity.
        let identity_bytes =
            2 * identity.function.len() + identity.version.len() + identity.params.len();
        let limit = self.get_packet_limit(&waiter.face, waiter.get_token());
        if FRAMING_BYTES + identity_bytes + content_bytes <= limit {
            return Ok(());
        }
        let message = format!(
            "a result of {content_bytes} bytes with {} bytes of parameters does not fit in max_stock_packet_bytes ({limit}); it is saved, so request it over HTTP or with Nearfield's client",
            identity.params.len()
        );
        Err(self.create_failure(ErrorCode::TooLarge, message))
    }

    /// Encodes `failure`, with its message truncated to fit in a packet that has `name`.
    pub fn encode_limited_failure(
        &self,
        face: &Face,
        token: &[u8],
        name: &[u8],
        failure: &Failure,
    ) -> Vec<u8> {
        let max_body_bytes =
            (self.get_packet_limit(face, token)).saturating_sub(FRAMING_BYTES + name.len());
        let (mut body, mut message) = (failure.to_json(), &failure.message[..]);
        while body.len() > max_body_bytes && !message.is_empty() {
            message = &message[..message.floor_char_boundary(message.len() / 2)];
            let truncated = Failure {
                message: format!("{message}..."),
                ..failure.clone()
            };
            body = truncated.to_json();
        }
        body
    }
}
