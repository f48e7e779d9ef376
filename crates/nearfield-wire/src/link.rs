//! Messages between two neighbours: prefix announcements, probes, progress and segment transfer.
//!
//! They travel as postcard values on [`Channel::Link`]. Postcard identifies a variant by its index,
//! so new variants go at the end of an enum.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};

use crate::packet_error::PacketError;
use crate::{Channel, FaceId, FunctionName, InterestFlags, Outbox, Priority, Sha256Digest};

/// A router trusts the active versions that it knows for this long after a round trip to a next
/// hop.
pub const VERSION_TTL: Duration = Duration::from_secs(5);

/// Results above this size travel as a [`Content::Reference`](crate::Content::Reference) and are
/// pulled in segments.
pub const MAX_INLINE_RESULT_BYTES: usize = 32 << 10;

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
    /// Asks the neighbour for a [`LinkMessage::ProbeReply`] with the same value.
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
    /// replaces the sender's previous report. Requires
    /// [`Capabilities::LOAD_REPORTS`](crate::Capabilities::LOAD_REPORTS).
    Load(LoadReport),
    /// From a zone router to the other routers, when a face opens and after a change. It replaces the
    /// sender's previous one. Requires the same capability.
    ZoneLoad(ZoneLoad),
    /// Asks downstream whether a device still waits for the Interest with this PIT token. Requires
    /// [`Capabilities::REPLICA_QUERIES`](crate::Capabilities::REPLICA_QUERIES), or of a device
    /// [`InterestFlags::CONFIRMS_CALL`].
    CheckWaiter(u64),
    /// Answers that it does. Otherwise there is no answer.
    ConfirmWaiter(u64),
}

impl<'a> LinkMessage<'a> {
    /// Decodes the payload of a message on [`Channel::Link`].
    pub fn decode(payload: &'a [u8]) -> Result<Self, PacketError> {
        let invalid = |_| PacketError::InvalidMessage;
        let (mut message, trailer) = postcard::take_from_bytes(payload).map_err(invalid)?;
        if let Self::Announcement(announcement) = &mut message
            && !trailer.is_empty()
        {
            let calls: Vec<CallsByVersion> = crate::decode_message(trailer)?;
            for (route, calls) in announcement.functions.iter_mut().zip(calls) {
                route.calls = calls;
            }
        }
        if let Self::Status(status) = &mut message
            && !trailer.is_empty()
        {
            status.version = crate::decode_message(trailer)?;
        }
        Ok(message)
    }

    /// Appends the message to `buffer` as one frame.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        if let Self::Announcement(Announcement { functions, .. }) = self
            && functions.iter().any(|route| !route.calls.is_empty())
        {
            let calls = Vec::from_iter(functions.iter().map(|route| &route.calls));
            return crate::encode_message(buffer, Channel::Link, &(self, calls));
        }
        if let Self::Status(status) = self {
            return crate::encode_message(buffer, Channel::Link, &(self, status.version));
        }
        if !self.is_bulk() {
            return crate::encode_message(buffer, Channel::Link, self);
        }
        // Measuring a segment first is cheaper than moving it to make room for the header.
        let length = postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default());
        crate::tlv::write_header(
            buffer,
            Channel::Link as u64,
            length.expect("a segment has a known length"),
        );
        postcard::to_io(self, buffer).expect("writing to a Vec cannot fail");
    }

    /// Whether the message must queue behind small packets.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Transfer(TransferMessage::Segment(_)))
    }

    /// Sends the message on `face`, with low priority if it is a segment.
    pub fn send(&self, face: FaceId, out: &mut impl Outbox) {
        if self.is_bulk() {
            out.send_bulk(face, |buffer| self.encode(buffer));
        } else {
            out.send(face, |buffer| self.encode(buffer));
        }
    }
}

/// The functions that a compute node or router can reach.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// Every function that the sender knows, including those that it cannot reach.
    pub functions: Vec<FunctionRoute>,
    /// The shards that a compute node replicates. Empty from a router.
    pub shards: Vec<u16>,
    /// A compute node's total slots for short functions.
    pub short_slots: u32,
    /// A compute node's total slots for long functions.
    pub long_slots: u32,
    /// The sender is about to stop. It finishes its pending work; new Interests should go
    /// elsewhere.
    pub draining: bool,
    /// The address at which edge routers dial a compute node. Empty from a router.
    pub address: String,
    /// From a zone router to its edge routers: the compute nodes of the zone.
    pub next_hops: Vec<NodeAddress>,
}

/// The expected delay of a node that can start no run of a function at present. It still answers
/// from saved outcomes.
pub const CANNOT_SERVE: u32 = u32::MAX;

/// The expected delays of a compute node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// One entry for each version that the node runs.
    pub functions: Vec<FunctionLoad>,
}

/// One version in a [`LoadReport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionLoad {
    /// The function's name.
    pub function: FunctionName,
    /// The version.
    pub version: String,
    /// The time that a new request would spend in the queue, its claim and its store, or
    /// [`CANNOT_SERVE`].
    pub delay_ms: u32,
}

/// What a zone router concludes from the [`LoadReport`]s of its zone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneLoad {
    /// At least half of the zone's compute nodes can start work.
    pub can_serve: bool,
    /// The versions for which some node has less than its full share.
    pub functions: Vec<FunctionShares>,
}

impl Default for ZoneLoad {
    fn default() -> Self {
        Self {
            can_serve: true,
            functions: Vec::new(),
        }
    }
}

/// One version in a [`ZoneLoad`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionShares {
    /// The function's name.
    pub function: FunctionName,
    /// The version.
    pub version: String,
    /// Some node of the zone can start it.
    pub is_served: bool,
    /// The first eight bytes of the SHA-256 of a node's name, little-endian, and how many in 255 of
    /// its identities it takes. A node that is not listed takes all, and one with 0 cannot serve.
    pub shares: Vec<(u64, u8)>,
}

/// A node that the receiver of an [`Announcement`] may dial.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeAddress {
    /// The node's name.
    pub name: String,
    /// Its `HOST:PORT`.
    pub address: String,
}

/// One function in an [`Announcement`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionRoute {
    /// The function's name, such as `/port/ocr-container-id`.
    pub function: FunctionName,
    /// The active version.
    pub version: String,
    /// An epoch of the cluster map in which `version` is active. Routers adopt the version with the
    /// highest epoch.
    pub epoch: u64,
    /// The slots that the function uses.
    pub class: FunctionClass,
    /// Router hops to a node that runs the function: 0 from that node, `None` if the sender has no
    /// route.
    pub cost: Option<u8>,
    /// How long compute nodes retain a result, if an operator limits it.
    pub retention: Option<Duration>,
    /// The deployed versions other than `version`.
    pub other_versions: Vec<VersionRoute>,
    /// It follows the announcement's other fields, where release 0.4.0 ignores it.
    #[serde(skip)]
    pub calls: CallsByVersion,
}

/// The `calls` of each deployed version that has any.
pub type CallsByVersion = BTreeMap<String, Vec<FunctionName>>;

impl FunctionRoute {
    /// Describes a short function that the sender runs, in epoch 1.
    pub fn new(function: FunctionName, version: impl Into<String>) -> Self {
        Self {
            function,
            version: version.into(),
            epoch: 1,
            class: FunctionClass::Short,
            cost: Some(0),
            retention: None,
            other_versions: Vec::new(),
            calls: CallsByVersion::new(),
        }
    }
}

/// A deployed version that is not the active one. A caller may name it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRoute {
    /// The version.
    pub version: String,
    /// The slots that it uses.
    pub class: FunctionClass,
    /// As [`FunctionRoute::cost`].
    pub cost: Option<u8>,
    /// Its share, in parts per million, of the requests that name no version.
    pub share_ppm: u32,
}

/// Short and long functions have separate slots and queues.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum FunctionClass {
    /// Runs for milliseconds.
    #[default]
    Short,
    /// Runs for seconds or minutes.
    Long,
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

/// The one reply to a lookup, a cancellation or a submission that has neither an outcome nor a failure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatusReply<'a> {
    /// The PIT token of the receiver's Interest.
    pub token: u64,
    /// The state of the work.
    pub state: RequestState,
    /// The completed fraction, from 0 to 1, if the function reports one.
    pub fraction: Option<f32>,
    /// The version of the work, or empty from release 0.4.0. It follows the message's other fields,
    /// where that release ignores it.
    #[serde(skip)]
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

/// A step of one transfer. The fetching side chooses `transfer`, which is unique among its
/// transfers on the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferMessage<'a> {
    /// To the source: send a byte range.
    Request(RangeRequest),
    /// To the source: the transfer has ended.
    Close {
        /// The transfer that has ended.
        transfer: u64,
        /// Why it has ended.
        reason: CloseReason,
    },
    /// To the fetcher: the next bytes.
    Segment(#[serde(borrow)] Segment<'a>),
    /// To the fetcher: nobody behind this link has the content.
    Missing {
        /// The transfer that has ended.
        transfer: u64,
    },
    /// To the fetcher: the selected device has left or lacks the content. A new transfer selects
    /// another device.
    Interrupted {
        /// The transfer that has ended.
        transfer: u64,
    },
}

impl TransferMessage<'_> {
    /// Returns the transfer that the message belongs to.
    pub fn get_transfer(&self) -> u64 {
        match *self {
            Self::Request(RangeRequest { transfer, .. })
            | Self::Segment(Segment { transfer, .. })
            | Self::Close { transfer, .. }
            | Self::Missing { transfer }
            | Self::Interrupted { transfer } => transfer,
        }
    }
}

/// Asks for the part of the range `offset..offset + length` that lies within the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRequest {
    /// The transfer. All its requests reach the same device.
    pub transfer: u64,
    /// The PIT token, on this link, of the Interest that the content belongs to.
    pub token: u64,
    /// The SHA-256 of the whole content.
    pub digest: Sha256Digest,
    /// The first byte.
    pub offset: u64,
    /// The number of bytes.
    pub length: u32,
}

/// Consecutive bytes of the content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment<'a> {
    /// The transfer that asked for the bytes.
    pub transfer: u64,
    /// The position of `bytes` in the content.
    pub offset: u64,
    /// The length of the whole content.
    pub total_length: u64,
    /// The bytes.
    #[serde(serialize_with = "serialize_bytes")]
    pub bytes: &'a [u8],
}

/// Why a fetcher ended a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseReason {
    /// The content is complete or no longer needed.
    Finished,
    /// No segment arrived in time. The next transfer should prefer another device.
    Stalled,
    /// The device's bytes do not match the digest. It must not be selected for this digest again.
    Corrupt,
}

/// Serde's default for a slice writes one element at a time.
fn serialize_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
