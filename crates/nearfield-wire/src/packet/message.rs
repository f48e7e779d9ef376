//! Messages between neighbours: one TLV whose type is the channel and whose value is postcard.

use serde::{Deserialize, Serialize};

use crate::packet_error::PacketError;
use crate::tlv::{self, types};

/// The protocol that a message belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u64)]
pub enum Channel {
    /// The connection handshake, which endpoints never see.
    Hello = types::HELLO_MESSAGE,
    /// Announcements, probes, progress and blob segments.
    Link = types::LINK_MESSAGE,
    /// Claims, stores and catch-up between compute nodes.
    Replica = types::REPLICA_MESSAGE,
    /// The cluster map and leases.
    Control = types::CONTROL_MESSAGE,
    /// Backlogs, lookups and cancellations between compute nodes.
    Executor = types::EXECUTOR_MESSAGE,
}

impl Channel {
    pub(super) fn from_tlv_type(tlv_type: u64) -> Option<Self> {
        [
            Self::Hello,
            Self::Link,
            Self::Replica,
            Self::Control,
            Self::Executor,
        ]
        .into_iter()
        .find(|&channel| channel as u64 == tlv_type)
    }
}

/// Appends `message` to `buffer` as one frame.
pub fn encode_message(buffer: &mut Vec<u8>, channel: Channel, message: &impl Serialize) {
    // The length is known only after serializing, so the header is appended and rotated to the front.
    let start = buffer.len();
    postcard::to_io(message, &mut *buffer).expect("message types have sequences of known length");
    let payload_end = buffer.len();
    tlv::write_header(buffer, channel as u64, payload_end - start);
    let header_size = buffer.len() - payload_end;
    buffer[start..].rotate_right(header_size);
}

/// Decodes the payload of a [`Packet::Message`](super::Packet::Message). Trailing bytes are
/// ignored, so a later release can append fields.
pub fn decode_message<'a, T: Deserialize<'a>>(payload: &'a [u8]) -> Result<T, PacketError> {
    postcard::from_bytes(payload).map_err(|_| PacketError::InvalidMessage)
}
