//! The interface between a protocol state machine and the driver of its connections.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::PROTOCOL_VERSION;
use crate::{Channel, ChunkedData, Frame, FunctionName, Time, encode_message};

slotmap::new_key_type! {
    /// One connection. A reconnection is a new face, and an identifier is never reused.
    pub struct FaceId;
}

/// What a peer is allowed to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Device,
    Edge,
    ZoneRouter,
    Compute,
    Controller,
    Admin,
    /// Counts in the quorums of compute nodes, but holds no shard and runs no function.
    Witness,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Device => "device",
            Self::Edge => "edge",
            Self::ZoneRouter => "zone-router",
            Self::Compute => "compute",
            Self::Controller => "controller",
            Self::Admin => "admin",
            Self::Witness => "witness",
        }
    }

    /// Returns whether nodes of this role are in the cluster map.
    pub fn is_member(self) -> bool {
        matches!(self, Self::Compute | Self::Witness)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// The authenticated other end of a face.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    /// The node's name, the name in the device's credential, or the device's socket address.
    pub name: String,
    pub role: Role,
    /// Empty for devices.
    pub zone: String,
    /// The name prefixes that a device may request. `None` allows every name.
    pub prefixes: Option<Vec<FunctionName>>,
    /// The device may ask for [`Priority::High`](crate::Priority::High).
    pub may_use_high_priority: bool,
    /// The device may cancel running work, and work that other devices have requested.
    pub may_cancel_running: bool,
    /// The device is a function that calls other functions.
    pub is_worker: bool,
    /// The device has connected over WebSocket.
    pub is_websocket: bool,
    /// A node's [`PROTOCOL_VERSION`], which may differ from this node's.
    pub protocol_version: u32,
}

impl Peer {
    pub fn new_node(name: impl Into<String>, role: Role, zone: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            role,
            zone: zone.into(),
            prefixes: None,
            may_use_high_priority: false,
            may_cancel_running: false,
            is_worker: false,
            is_websocket: false,
            protocol_version: PROTOCOL_VERSION,
        }
    }

    /// Creates a device that may request every name.
    pub fn new_device(name: impl Into<String>) -> Self {
        Self::new_node(name, Role::Device, "")
    }

    /// Returns whether the peer may request `function`, given as encoded name components.
    #[inline]
    pub fn may_request(&self, function: &[u8]) -> bool {
        self.prefixes.as_ref().is_none_or(|prefixes| {
            prefixes
                .iter()
                .any(|prefix| function.starts_with(prefix.as_bytes()))
        })
    }
}

/// The actions of a state machine on its connections. Sending on a closed face does nothing.
pub trait Outbox {
    /// Queues the whole frames that `write` appends to the buffer.
    fn send(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>));

    /// Like [`send`](Self::send) and in order with it, but the frames may wait up to 50 ms
    /// to share a later write.
    fn send_lazy(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        self.send(face, write);
    }

    /// Queues frames at low priority: later frames from [`send`](Self::send) may overtake them.
    fn send_bulk(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        self.send(face, write);
    }

    /// Like [`send`](Self::send), for one frame that is the concatenation of `parts`.
    fn send_parts(&mut self, face: FaceId, parts: Vec<Bytes>) {
        self.send(face, |buffer| append_parts(buffer, &parts));
    }

    /// Like [`send_bulk`](Self::send_bulk), for one frame that is the concatenation of `parts`.
    fn send_bulk_parts(&mut self, face: FaceId, parts: Vec<Bytes>) {
        self.send_bulk(face, |buffer| append_parts(buffer, &parts));
    }

    /// Queues a large packet at low priority.
    fn send_chunked(&mut self, face: FaceId, mut data: ChunkedData) {
        self.send_bulk(face, |buffer| {
            while data.get_remaining_bytes() > 0 {
                data.write_chunk(buffer);
            }
        });
    }

    /// Queues one [`Packet::Message`](crate::Packet::Message).
    fn send_message(&mut self, face: FaceId, channel: Channel, message: &impl Serialize) {
        self.send(face, |buffer| encode_message(buffer, channel, message));
    }

    /// Returns the number of bytes queued on `face` that the socket has not yet accepted.
    fn get_queued_bytes(&self, face: FaceId) -> usize;

    /// Returns the number of bytes sent on `face` that the peer's transport has not acknowledged,
    /// including the queued ones. It may cost a system call.
    fn get_unacknowledged_bytes(&self, face: FaceId) -> usize {
        self.get_queued_bytes(face)
    }

    /// Returns how long the oldest low-priority frame on `face` has been waiting for its turn.
    fn get_bulk_delay(&self, _face: FaceId) -> Duration {
        Duration::ZERO
    }

    /// Returns how long ago the frame that is being handled began to arrive at this host. That is a
    /// lower bound: the kernel keeps only the latest time for input that has waited together.
    fn get_input_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the part of that delay since the frame's end arrived. It excludes a slow upload.
    fn get_read_delay(&self) -> Duration {
        self.get_input_delay()
    }

    /// Like [`close`](Self::close), but discards the unacknowledged output.
    fn abort(&mut self, face: FaceId) {
        self.close(face);
    }

    /// Closes `face` after one attempt to write its queue. [`Endpoint::handle_close`] follows, and
    /// no frame arrives in between.
    fn close(&mut self, face: FaceId);

    /// Keeps a connection to the node `name` open, dialing again whenever it closes. Repeating the
    /// call does nothing unless `address` has changed.
    fn connect(&mut self, name: &str, address: &str);

    /// Undoes [`connect`](Self::connect) and closes that connection.
    fn disconnect(&mut self, name: &str);
}

fn append_parts(buffer: &mut Vec<u8>, parts: &[Bytes]) {
    buffer.reserve(parts.iter().map(Bytes::len).sum());
    for part in parts {
        buffer.extend_from_slice(part);
    }
}

/// A protocol state machine. It reads no clock and performs no I/O, so that the socket driver and
/// the simulator run the same code.
pub trait Endpoint {
    /// The endpoint verifies the inputs in its frames, so a driver with I/O threads should pass each
    /// connection's frames through an [`InputHasher`](crate::InputHasher) there.
    const VERIFIES_INPUTS: bool = false;

    /// A connection, dialed or accepted, has completed its handshake.
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox);

    /// One whole TLV has arrived.
    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox);

    /// More bytes of a frame have arrived, at least [`SLOW_FRAME_INTERVAL`](crate::limits::SLOW_FRAME_INTERVAL)
    /// after its first ones or after the last call.
    fn handle_slow_frame(&mut self, _now: Time, _face: FaceId, _out: &mut impl Outbox) {}

    /// The socket has accepted the last low-priority frame on `face`. Not every driver reports it.
    fn handle_drain(&mut self, _now: Time, _face: FaceId, _out: &mut impl Outbox) {}

    /// The connection has closed. Any suffix of the frames sent on it may be lost.
    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox);

    /// The time from [`poll_timeout`](Self::poll_timeout) has passed. Early calls are harmless.
    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox);

    /// A batch of events has ended. None of its output has reached a socket yet.
    fn handle_batch_end(&mut self, _now: Time, _out: &mut impl Outbox) {}

    /// Returns when to call [`handle_timeout`](Self::handle_timeout). It runs after every batch.
    fn poll_timeout(&self) -> Option<Time>;
}
