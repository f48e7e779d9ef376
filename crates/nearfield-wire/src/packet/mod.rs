//! NDN packets in NDNLPv2 envelopes. Parsing borrows from the frame and allocates nothing.

mod attachments;
mod data;
mod envelope;
mod interest;
mod message;
mod options;
mod trace;

pub use attachments::{Attachment, Attachments, RetainedAttachments};
pub use data::{ChunkedData, Content, Data, Nack, Signature};
pub use envelope::{Envelope, InterestFlags};
pub use interest::{Interest, OutgoingInterest, encode_name};
pub use message::{Channel, decode_message, encode_message};
pub use options::{InterestOptions, Method, Priority, compute_caller_id};
pub use trace::{Source, Stage, StageTimes, Trace};

use crate::Frame;
use crate::limits::MAX_TOKEN_BYTES;
use crate::packet_error::PacketError;
use crate::tlv::{self, types};

/// One parsed frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packet<'a> {
    Interest(Interest<'a>),
    Data(Data<'a>),
    Nack(Nack<'a>),
    /// A payload for [`decode_message`].
    Message(Channel, &'a [u8]),
    /// An LpPacket without a fragment, which some clients send as a keep-alive.
    Idle,
}

impl<'a> Packet<'a> {
    #[inline]
    pub fn parse(frame: &'a [u8]) -> Result<Self, PacketError> {
        let (envelope, fragment) = Envelope::parse(frame)?;
        if fragment.is_empty() {
            return Ok(Self::Idle);
        }
        match read_only_element(fragment)? {
            (types::INTEREST, value) => Interest::parse(envelope, value).map(Self::Interest),
            (types::DATA, value) => data::parse_data(envelope, value),
            (tlv_type, value) => Channel::from_tlv_type(tlv_type)
                .map(|channel| Self::Message(channel, value))
                .ok_or(PacketError::UnexpectedType(tlv_type)),
        }
    }

    /// Like [`Self::parse`], and lets an Interest's attachments be retained without a copy.
    #[inline]
    pub fn parse_frame(frame: &'a Frame) -> Result<Self, PacketError> {
        let mut packet = Self::parse(frame);
        if let Ok(Self::Interest(interest)) = &mut packet {
            interest.options.attachments.set_frame(frame);
        }
        packet
    }

    /// Reads the PIT token and the name from the `head` of a malformed or oversized Interest, so
    /// that it can be refused by a Nack. Whichever is unreadable is empty.
    pub fn recover_token_and_name(mut head: &'a [u8]) -> (&'a [u8], &'a [u8]) {
        let mut token: &[u8] = &[];
        while let Some((tlv_type, length, rest)) = tlv::split_header(head) {
            head = match (tlv_type, rest.split_at_checked(length)) {
                (types::LP_PACKET | types::FRAGMENT | types::INTEREST, _) => rest,
                (types::NAME, Some((name, _))) => return (token, name),
                (types::PIT_TOKEN, Some((value, rest))) if length <= MAX_TOKEN_BYTES => {
                    token = value;
                    rest
                }
                (_, Some((_, rest))) => rest,
                (_, None) => break,
            };
        }
        (token, &[])
    }
}

#[inline]
fn read_only_element(mut input: &[u8]) -> Result<(u64, &[u8]), PacketError> {
    let element = tlv::read_element(&mut input)?;
    if input.is_empty() {
        Ok(element)
    } else {
        Err(PacketError::TrailingBytes)
    }
}

/// Applies the evolvability rule of the packet format to an unrecognized element.
#[inline]
fn reject_critical_type(tlv_type: u64) -> Result<(), PacketError> {
    if tlv_type <= 31 || tlv_type % 2 == 1 {
        Err(PacketError::UnexpectedType(tlv_type))
    } else {
        Ok(())
    }
}
