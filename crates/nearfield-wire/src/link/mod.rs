//! Messages between two neighbours: prefix announcements, probes, progress and segment transfer.
//!
//! They travel as postcard values on [`Channel::Link`]. Postcard identifies a variant by its index,
//! so new variants go at the end of an enum.

mod confirmation;
mod lineage;
mod load;
mod peer_clock;
mod routes;
mod sites;
mod transfer;

use serde::{Deserialize, Serialize};

pub use self::confirmation::{CallCutoff, PendingCall, convert_cutoff, subtract_drift};
pub use self::lineage::RouteLineage;
pub use self::load::{
    CANNOT_SERVE, FunctionLoad, FunctionShares, LoadReport, STARTS_ON_DEMAND, ZoneLoad,
};
pub use self::peer_clock::PeerClock;
pub use self::routes::{
    Announcement, CallsByVersion, FunctionClass, FunctionRoute, NodeAddress, RouteKey,
    UnlistedState, VERSION_TTL, VersionRoute,
};
pub use self::sites::{DeviceOrigin, EdgeSite, SiteStatus, VersionScope};
pub use self::transfer::{CloseReason, RangeRequest, Segment, TransferMessage};
use crate::packet_error::PacketError;
use crate::{Channel, FaceId, Frame, InterestFlags, Outbox, Priority};

/// Results above this size travel as a [`Content::Reference`](crate::Content::Reference) and are
/// pulled in segments.
pub const MAX_INLINE_RESULT_BYTES: usize = 32 << 10;

/// The value of a [`LinkMessage::Probe`] that does not carry its sender's time.
pub const UNTIMED_PROBE_VALUE: u64 = u64::MAX;

/// The most bytes that precede a segment's content in its frame.
pub(crate) const MAX_SEGMENT_HEADER_BYTES: usize = 64;

/// Decodes the PIT token of a node or a native device: a `u64` in eight big-endian bytes.
#[inline]
pub fn decode_token(token: &[u8]) -> Option<u64> {
    token.try_into().ok().map(u64::from_be_bytes)
}

/// One message on [`Channel::Link`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkMessage<'a> {
    /// Sent downstream when a face opens and after every change. It replaces the sender's previous
    /// announcement.
    Announcement(Announcement),
    /// Asks the neighbour for a [`LinkMessage::ProbeReply`] with the same value. From a sender of
    /// [timestamps](crate::InterestOptions::timestamp_ns) that is its time, or [`UNTIMED_PROBE_VALUE`].
    Probe(u64),
    /// Answers a [`LinkMessage::Probe`].
    ProbeReply(u64),
    /// Progress of Interests that the receiver has pending on this link.
    Progress(Vec<ProgressReport>),
    /// Part of the transfer of a blob or a large result.
    Transfer(#[serde(borrow)] TransferMessage<'a>),
    /// Sent upstream when the waiters of a pending Interest change.
    Update(InterestUpdate),
    /// Answers a lookup of pending work, or a cancellation or submission that has succeeded.
    Status(#[serde(borrow)] StatusReply<'a>),
    /// Precedes an edge router's [`LinkMessage::ProbeReply`] to a device while the router cannot
    /// serve requests. The device then prefers another edge router.
    NotReady,
    /// From a compute node to its zone routers, when a face opens and after a large change. It
    /// replaces the sender's previous report.
    Load(LoadReport),
    /// From a zone router to the other routers, when a face opens and after a change. It replaces the
    /// sender's previous one.
    ZoneLoad(ZoneLoad),
    /// Asks downstream whether a device still waits for the Interest with this PIT token. A device is
    /// asked only if it has set [`InterestFlags::CONFIRMS_CALL`].
    CheckWaiter(u64),
    /// Answers that it does. Otherwise there is no answer.
    ConfirmWaiter(u64),
    /// The same answer for a call. It travels as a [`LinkMessage::ConfirmWaiter`] followed by the
    /// call, which is an optional part of the device protocol.
    ConfirmCall(u64, #[serde(borrow)] PendingCall<'a>),
    /// Between a device and its edge router, on a slow link: the sender is still receiving the other's
    /// bytes, so the other's requests may be queued behind them.
    Receiving,
    /// Precedes an edge router's [`LinkMessage::ProbeReply`] to a device, if the cluster has several sites.
    EdgeSite(#[serde(borrow)] EdgeSite<'a>),
    /// From a device to each edge router but its first. It applies to the connection's later Interests.
    DeviceOrigin(#[serde(borrow)] DeviceOrigin<'a>),
    /// From a zone router to a router that has probed it: how current its last announcement is.
    VersionAge {
        /// The value of the [`LinkMessage::Probe`].
        probe: u64,
        /// The sender has every activation that had completed this long ago.
        age: std::time::Duration,
        /// The sender counts towards the majority of its zone.
        has_vote: bool,
    },
    /// A [`LinkMessage::CheckWaiter`] and its [`PendingCall::check_id`], which travels as an optional trailer.
    CheckCall(u64, u64),
}

impl<'a> LinkMessage<'a> {
    /// Decodes the payload of a message on [`Channel::Link`].
    pub fn decode(payload: &'a [u8]) -> Result<Self, PacketError> {
        let invalid = |_| PacketError::InvalidMessage;
        let (mut message, trailer) = postcard::take_from_bytes(payload).map_err(invalid)?;
        match &mut message {
            _ if trailer.is_empty() => {}
            Self::ConfirmWaiter(token) => {
                let (mut call, trailer): (PendingCall, _) =
                    postcard::take_from_bytes(trailer).map_err(invalid)?;
                if !trailer.is_empty() {
                    call.check_id = crate::decode_message(trailer)?;
                }
                message = Self::ConfirmCall(*token, call)
            }
            Self::CheckWaiter(token) => {
                message = Self::CheckCall(*token, crate::decode_message(trailer)?)
            }
            Self::Announcement(announcement) => {
                let (sites, trailer) = postcard::take_from_bytes(trailer).map_err(invalid)?;
                announcement.sites = sites;
                if !trailer.is_empty() {
                    announcement.unlisted = crate::decode_message(trailer)?;
                }
            }
            _ => {}
        }
        Ok(message)
    }

    /// Like [`Self::decode`] for the `payload` of `frame`, and lets a segment be retained without a copy.
    pub fn decode_in_frame(frame: &'a Frame, payload: &'a [u8]) -> Result<Self, PacketError> {
        let mut message = Self::decode(payload);
        if let Ok(Self::Transfer(TransferMessage::Segment(segment))) = &mut message {
            segment.bytes.set_frame(frame);
        }
        message
    }

    /// Appends the message to `buffer` as one frame.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        if let Self::ConfirmCall(token, call) = self {
            let message = (Self::ConfirmWaiter(*token), call, call.check_id);
            return crate::encode_message(buffer, Channel::Link, &message);
        } else if let Self::CheckCall(token, check_id) = self {
            let message = (Self::CheckWaiter(*token), check_id);
            return crate::encode_message(buffer, Channel::Link, &message);
        }
        if let Self::Announcement(Announcement {
            sites, unlisted, ..
        }) = self
        {
            if *unlisted != UnlistedState::default() {
                return crate::encode_message(buffer, Channel::Link, &(self, sites, unlisted));
            } else if *sites != SiteStatus::default() {
                return crate::encode_message(buffer, Channel::Link, &(self, sites));
            }
        }
        let Self::Transfer(TransferMessage::Segment(segment)) = self else {
            return crate::encode_message(buffer, Channel::Link, self);
        };
        encode_segment_header(buffer, segment);
        buffer.extend_from_slice(&segment.bytes);
    }

    /// Whether the message must queue behind small packets.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Transfer(TransferMessage::Segment(_)))
    }

    /// Sends the message on `face`, with low priority if it is a segment.
    pub fn send(&self, face: FaceId, out: &mut impl Outbox) {
        let Self::Transfer(TransferMessage::Segment(segment)) = self else {
            return out.send(face, |buffer| self.encode(buffer));
        };
        let Some(content) = segment.bytes.try_share() else {
            return out.send_bulk(face, |buffer| self.encode(buffer));
        };
        let mut header = Vec::with_capacity(MAX_SEGMENT_HEADER_BYTES);
        encode_segment_header(&mut header, segment);
        out.send_bulk_parts(face, vec![header.into(), content]);
    }
}

/// Appends the part of the frame of `segment` that precedes its bytes.
fn encode_segment_header(buffer: &mut Vec<u8>, segment: &Segment<'_>) {
    let empty_message = LinkMessage::Transfer(TransferMessage::Segment(Segment {
        bytes: [].as_slice().into(),
        ..*segment
    }));
    // The last byte of that message is the length of its bytes, which the real length replaces.
    let mut fields = [0; MAX_SEGMENT_HEADER_BYTES];
    let too_long = "a segment's fields fit in MAX_SEGMENT_HEADER_BYTES";
    let mut end = (postcard::to_slice(&empty_message, &mut fields).expect(too_long)).len() - 1;
    end += (postcard::to_slice(&segment.bytes.len(), &mut fields[end..]).expect(too_long)).len();
    crate::tlv::write_header(buffer, Channel::Link as u64, end + segment.bytes.len());
    buffer.extend_from_slice(&fields[..end]);
}

/// The latest progress of one pending Interest.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProgressReport {
    /// The PIT token of the receiver's Interest.
    pub token: u64,
    /// Milliseconds since the execution last advanced. The 3 s timeout counts from then, not from
    /// this report.
    pub age_ms: u32,
    /// The completed fraction, from 0 to 1, if the function reports one.
    pub fraction: Option<f32>,
}

/// Replaces the scheduling options of an Interest that the sender has pending on this link. The
/// Interest is still owed its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InterestUpdate {
    /// The PIT token of the Interest.
    pub token: u64,
    /// The time left until the latest deadline of its waiters.
    pub lifetime_ms: u64,
    /// The highest priority of its waiters.
    pub priority: Priority,
    /// Its `DETACH`, `CHILD`, `SHARED` and `ABANDONED` flags.
    pub flags: InterestFlags,
}

impl InterestUpdate {
    /// Tells the next hop that no caller waits for the Interest with `token`.
    pub fn new_withdrawal(token: u64) -> Self {
        Self {
            token,
            lifetime_ms: 0,
            priority: Priority::Low,
            flags: InterestFlags::ABANDONED,
        }
    }
}

/// The one reply to a lookup, a cancellation or a submission that has neither an outcome nor a failure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatusReply<'a> {
    /// The PIT token of the receiver's Interest.
    pub token: u64,
    /// The state of the work.
    pub state: RequestState,
    /// The completed fraction, from 0 to 1, if the function reports one.
    pub fraction: Option<f32>,
    /// The version of the work.
    pub version: &'a str,
}

/// The state of work that has no outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RequestState {
    /// The function has not started.
    Queued,
    /// The function has started.
    Running,
    /// The cancellation that this answers has ended the work.
    Cancelled,
}

impl RequestState {
    /// Returns the name that HTTP and the command line show.
    pub fn as_str(self) -> &'static str {
        ["queued", "running", "cancelled"][self as usize]
    }
}
