//! Why bytes are not a packet.

use crate::limits::{MAX_ATTACHED_BYTES, MAX_ATTACHMENT_COUNT, MAX_TOKEN_BYTES};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PacketError {
    #[error("a TLV element is longer than its container")]
    Truncated,
    #[error("bytes follow the end of the packet")]
    TrailingBytes,
    #[error("TLV type {0} is critical, and unknown, repeated or out of order here")]
    UnexpectedType(u64),
    #[error("the HopLimit is 0, so the Interest may not be forwarded")]
    HopLimitReached,
    #[error("the packet lacks its {0}")]
    MissingField(&'static str),
    #[error("an integer has {0} bytes; it must have 1, 2, 4 or 8")]
    IntegerLength(usize),
    #[error("the PIT token has {0} bytes; the limit is {MAX_TOKEN_BYTES}")]
    TokenLength(usize),
    #[error("the message payload does not match its channel's schema")]
    InvalidMessage,
    #[error(
        "the attachments are malformed, or exceed {MAX_ATTACHMENT_COUNT} inputs or {MAX_ATTACHED_BYTES} bytes"
    )]
    InvalidAttachments,
}
