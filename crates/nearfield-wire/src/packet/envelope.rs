//! The NDNLPv2 headers around a packet.

use super::{InterestOptions, Trace, read_only_element};
use crate::Payload;
use crate::limits::MAX_TOKEN_BYTES;
use crate::packet_error::PacketError;
use crate::tlv::{self, types};

bitflags::bitflags! {
    /// Hop-by-hop options of an Interest. An unmodified NDN client sets none.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
    pub struct InterestFlags: u16 {
        /// The sender speaks the Link channel and needs no signature on Data.
        const NATIVE = 1;
        /// The sender wants progress reports.
        const PROGRESS = 1 << 1;
        /// The Interest has crossed a zone boundary and must not cross another.
        const CROSSED_ZONE = 1 << 2;
        /// The compute node may queue the request when it has no free slot.
        const MAY_QUEUE = 1 << 3;
        /// Queued work is kept after its callers have left.
        const DETACH = 1 << 4;
        /// A running function made the call. An edge router checks a device's claim against its token.
        const CHILD = 1 << 5;
        /// More than one caller has requested the work, so no device may cancel it.
        const SHARED = 1 << 6;
        /// No waiter remains behind the sender.
        const ABANDONED = 1 << 7;
        /// The caller may cancel running work and other callers' work. Only an edge router sets it.
        const MAY_CANCEL_RUNNING = 1 << 8;
        /// A node had admitted the request before its drain, so a full queue does not refuse it.
        const ADMITTED = 1 << 9;
        /// To a zone router: the edge router suspects the identity's replica in the zone.
        const SUSPECTED = 1 << 10;
        /// An edge router is shedding load. The node answers from a pending job or from its own copy
        /// of a saved result, and otherwise with busy, without asking any other node.
        const NO_NEW_WORK = 1 << 11;
        /// The device answers [`CheckWaiter`](crate::link::LinkMessage::CheckWaiter) for this call.
        /// Routers pass it on for a cancellation.
        const CONFIRMS_CALL = 1 << 12;
        /// The sender needs only the result's SHA-256 and length. The Data has a
        /// [`Content::Reference`](crate::Content::Reference), which cannot be pulled.
        const NO_CONTENT = 1 << 13;
        /// The inputs may include a referenced result, so no router or compute node may cache them.
        /// A blob cache serves any request that knows a digest, even after the result's deletion.
        const PRIVATE_INPUTS = 1 << 14;
        /// The device has named no version, so its lookup or cancellation also finds pending work
        /// of the function's other versions and bindings.
        const ANY_VERSION = 1 << 15;
        /// In a hand-off: only a submitted job needs the work, so it runs only while that is pending.
        /// No hand-off passes a router, so it shares a bit.
        const SUBMITTED = Self::SUSPECTED.bits();
    }
}

impl serde::Serialize for InterestFlags {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.bits().serialize(serializer)
    }
}

impl<'de> serde::Deserialize<'de> for InterestFlags {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        u16::deserialize(deserializer).map(Self::from_bits_truncate)
    }
}

/// The link-layer headers of one frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Envelope<'a> {
    /// Empty when absent.
    pub token: &'a [u8],
    pub flags: InterestFlags,
    pub options: InterestOptions<'a>,
    pub load: Option<u32>,
    pub trace: Option<Trace<'a>>,
}

impl<'a> Envelope<'a> {
    /// Returns the headers and the enclosed packet. A bare packet has default headers.
    #[inline]
    pub fn parse(frame: &'a [u8]) -> Result<(Self, &'a [u8]), PacketError> {
        let mut envelope = Self::default();
        let (types::LP_PACKET, mut fields) = read_only_element(frame)? else {
            return Ok((envelope, frame));
        };
        while !fields.is_empty() {
            match tlv::read_element(&mut fields)? {
                (types::FRAGMENT, fragment) if fields.is_empty() => {
                    return Ok((envelope, fragment));
                }
                (types::FRAGMENT, _) => return Err(PacketError::TrailingBytes),
                (types::PIT_TOKEN, token) if token.len() > MAX_TOKEN_BYTES => {
                    return Err(PacketError::TokenLength(token.len()));
                }
                (types::PIT_TOKEN, token) => envelope.token = token,
                (types::INTEREST_FLAGS, value) => {
                    envelope.flags =
                        InterestFlags::from_bits_truncate(tlv::read_integer(value)? as u16);
                }
                (types::LOAD, value) => envelope.load = tlv::read_integer(value)?.try_into().ok(),
                (types::TRACE, value) => envelope.trace = Trace::parse(value),
                (types::RESULT_AGE, value) if let Some(trace) = &mut envelope.trace => {
                    trace.age_seconds = tlv::read_integer(value)?.try_into().ok();
                }
                (types::SEQUENCE, _)
                | (types::FRAGMENT_INDEX, [0])
                | (types::FRAGMENT_COUNT, [1]) => {}
                // A forwarder returns an Interest that it was never sent, so there is nothing to do.
                (types::NETWORK_NACK, _) => return Ok((envelope, &[])),
                (tlv_type, value) if envelope.options.parse_header(tlv_type, value)? => {}
                (tlv_type @ 800..=959, _) if tlv_type % 4 == 0 => {}
                (tlv_type, _) => return Err(PacketError::UnexpectedType(tlv_type)),
            }
        }
        Ok((envelope, &[]))
    }

    /// Writes everything that precedes the `length` value bytes of a packet of type `packet_type`.
    #[inline(always)]
    pub fn encode_headers(&self, buffer: &mut Vec<u8>, packet_type: u64, length: usize) {
        self.encode_headers_with(buffer, packet_type, length, |buffer, content| {
            buffer.extend_from_slice(&content)
        });
    }

    /// Like [`Self::encode_headers`], but passes each attachment's content to `append_content`.
    #[inline(always)]
    pub(super) fn encode_headers_with(
        &self,
        buffer: &mut Vec<u8>,
        packet_type: u64,
        length: usize,
        append_content: impl FnMut(&mut Vec<u8>, Payload<'_>),
    ) {
        let packet_size = tlv::get_element_size(packet_type, length);
        let token = Some(self.token).filter(|token| !token.is_empty());
        let flags = Some(u64::from(self.flags.bits())).filter(|&bits| bits != 0);
        let headers_size = token.map_or(0, |token| {
            tlv::get_element_size(types::PIT_TOKEN, token.len())
        }) + flags
            .map_or(0, |bits| tlv::get_integer_size(types::INTEREST_FLAGS, bits))
            + self
                .load
                .map_or(0, |load| tlv::get_integer_size(types::LOAD, load.into()))
            + self.trace.as_ref().map_or(0, Trace::get_encoded_size)
            + self.options.get_encoded_size();
        let fields_size = headers_size + tlv::get_element_size(types::FRAGMENT, packet_size);
        let content_size = self.options.attachments.count_bytes();
        buffer.reserve(tlv::get_element_size(types::LP_PACKET, fields_size) - content_size);
        if headers_size > 0 {
            tlv::write_header(buffer, types::LP_PACKET, fields_size);
            if let Some(token) = self.token.as_array::<8>() {
                tlv::write_element(buffer, types::PIT_TOKEN, token);
            } else if let Some(token) = token {
                tlv::write_element(buffer, types::PIT_TOKEN, token);
            }
            if let Some(bits) = flags {
                tlv::write_integer(buffer, types::INTEREST_FLAGS, bits);
            }
            if let Some(load) = self.load {
                tlv::write_integer(buffer, types::LOAD, load.into());
            }
            if let Some(trace) = &self.trace {
                trace.encode(buffer);
            }
            self.options.encode(buffer, append_content);
            tlv::write_header(buffer, types::FRAGMENT, packet_size);
        }
        tlv::write_header(buffer, packet_type, length);
    }
}
