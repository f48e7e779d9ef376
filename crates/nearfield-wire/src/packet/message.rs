//! Messages between neighbours: one TLV whose type is the channel.
//!
//! The value is postcard, which is positional. On the control channel it is MessagePack with the
//! fields' names, so that two releases can share a cluster map. See `journal/tagged-control-messages.md`.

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
    /// Decodes the payload of a [`Packet::Message`](super::Packet::Message) on this channel.
    pub fn decode_message<'a, T: Deserialize<'a>>(
        self,
        payload: &'a [u8],
    ) -> Result<T, PacketError> {
        match self {
            Self::Control => {
                rmp_serde::from_slice(payload).map_err(|_| PacketError::InvalidMessage)
            }
            _ => decode_message(payload),
        }
    }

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
    if channel == Channel::Control {
        rmp_serde::encode::write_named(buffer, message).expect("writing to a Vec cannot fail");
    } else {
        postcard::to_io(message, &mut *buffer)
            .expect("message types have sequences of known length");
    }
    let payload_end = buffer.len();
    tlv::write_header(buffer, channel as u64, payload_end - start);
    let header_size = buffer.len() - payload_end;
    buffer[start..].rotate_right(header_size);
}

/// Decodes the payload of a [`Packet::Message`](super::Packet::Message) on any channel but
/// [`Channel::Control`]. Trailing bytes are ignored, so a later release can append fields.
pub fn decode_message<'a, T: Deserialize<'a>>(payload: &'a [u8]) -> Result<T, PacketError> {
    postcard::from_bytes(payload).map_err(|_| PacketError::InvalidMessage)
}
