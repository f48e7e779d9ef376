//! Keeps replies to stock clients within [`max_stock_packet_bytes`].
//!
//! [`max_stock_packet_bytes`]: crate::Limits::max_stock_packet_bytes

use nearfield_wire::{ErrorCode, Failure, IdentityRef};

use super::Replier;
use crate::Observer;
use crate::table::content_store::ResultContent;

/// An upper bound on a reply's TLV headers, PIT token, name digest and signature.
const FRAMING_BYTES: usize = 160;

impl<O: Observer> Replier<O> {
    /// Refuses a result whose packet would exceed the limit.
    pub(super) fn check_packet_size(
        &self,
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
        if FRAMING_BYTES + identity_bytes + content_bytes <= self.max_stock_packet_bytes {
            return Ok(());
        }
        let message = format!(
            "a result of {content_bytes} bytes with {} bytes of parameters does not fit in max_stock_packet_bytes ({}); it is saved, so request it over HTTP or with Nearfield's client",
            identity.params.len(),
            self.max_stock_packet_bytes
        );
        Err(self.create_failure(ErrorCode::TooLarge, message))
    }

    /// Encodes `failure`, with its message truncated to fit in a packet that has `name`.
    pub fn encode_limited_failure(&self, name: &[u8], failure: &Failure) -> Vec<u8> {
        let max_body_bytes =
            (self.max_stock_packet_bytes).saturating_sub(FRAMING_BYTES + name.len());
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
