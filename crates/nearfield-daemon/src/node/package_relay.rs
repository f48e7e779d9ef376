//! Connects the [`Relay`] of package chunks to the links between compute nodes.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use nearfield_executor::FIRST_INPUT_TRANSFER_ID;
use nearfield_membership::Node;
use nearfield_package::{Relay, RelayEvent};
use nearfield_transport::create_work_spawner;
use nearfield_wire::link::LinkMessage;
use nearfield_wire::transfer::{FetchError, send_to};
use nearfield_wire::{Channel, FaceId, Outbox, Packet, Peer, Role, Sha256Digest, Time};
use tokio::sync::oneshot;

/// How many of a chunk's best sources are dialed if they have no link.
const MAX_DIALED_SOURCES: usize = 3;

type FetchResult = Result<Bytes, FetchError>;

pub(crate) struct PackageRelay {
    relay: Relay,
    /// Starts to read a chunk from the disk. Set before any frame arrives.
    pub(super) on_read_chunk: Option<Box<dyn Fn(Sha256Digest)>>,
    /// The name of the compute node behind each face.
    peers: BTreeMap<FaceId, String>,
    waiters: HashMap<Sha256Digest, Vec<oneshot::Sender<FetchResult>>>,
}

impl PackageRelay {
    pub fn new() -> Self {
        Self {
            relay: Relay::new(Some(create_work_spawner())),
            on_read_chunk: None,
            peers: BTreeMap::new(),
            waiters: HashMap::new(),
        }
    }

    pub fn handle_open(&mut self, face: FaceId, peer: &Peer) {
        if peer.role == Role::Compute {
            self.peers.insert(face, peer.name.clone());
        }
    }

    /// Returns whether the frame belongs to the transfer of a package. The executor owns every
    /// other frame, including the inputs and the progress of the jobs that it hands off.
    #[inline]
    pub fn handle_frame(
        &mut self,
        now: Time,
        face: FaceId,
        frame: &[u8],
        out: &mut impl Outbox,
    ) -> bool {
        if frame.first() == Some(&(Channel::Link as u8))
            && self.peers.contains_key(&face)
            && let Ok(Packet::Message(_, payload)) = Packet::parse(frame)
            && let Ok(LinkMessage::Transfer(message)) = LinkMessage::decode(payload)
            && message.get_transfer() < FIRST_INPUT_TRANSFER_ID
        {
            self.relay
                .handle_message(now, face, &message, &mut send_to(out));
            return true;
        }
        false
    }

    pub fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        if self.peers.remove(&face).is_some() {
            self.relay.handle_close(now, face, &mut send_to(out));
        }
    }

    pub fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.relay.handle_timeout(now, &mut send_to(out));
    }

    pub fn handle_batch_end(&mut self, now: Time, out: &mut impl Outbox) {
        while let Some(event) = self.relay.poll_event(now, &mut send_to(out)) {
            match event {
                RelayEvent::ReadChunk(digest) => {
                    (self.on_read_chunk.as_ref().expect("the host has started"))(digest)
                }
                RelayEvent::Fetched(digest, result) => {
                    for waiter in self.waiters.remove(&digest).unwrap_or_default() {
                        // The version may have been discarded meanwhile.
                        let _ = waiter.send(result.clone());
                    }
                }
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.relay.poll_timeout()
    }

    pub(super) fn set_expected(&mut self, package: &Sha256Digest, is_expected: bool) {
        self.relay.set_expected(package, is_expected);
    }

    pub(super) fn handle_chunk_read(
        &mut self,
        now: Time,
        digest: Sha256Digest,
        content: Option<Bytes>,
        out: &mut impl Outbox,
    ) {
        self.relay
            .handle_chunk_read(now, digest, content, &mut send_to(out));
    }

    /// Pulls `chunk` from the first of `sources` that has it. With no link to any of them, the
    /// returned channel is closed.
    pub(super) fn fetch_chunk(
        &mut self,
        now: Time,
        package: &Sha256Digest,
        chunk: Sha256Digest,
        sources: &[&Node],
        out: &mut impl Outbox,
    ) -> oneshot::Receiver<FetchResult> {
        let mut faces = Vec::new();
        for (index, node) in sources.iter().enumerate() {
            match self.peers.iter().rfind(|(_, name)| **name == node.name) {
                Some((face, _)) => faces.push(*face),
                None if index < MAX_DIALED_SOURCES => out.connect(&node.name, &node.address),
                None => {}
            }
        }
        let (sender, receiver) = oneshot::channel();
        if !faces.is_empty() {
            self.waiters.entry(chunk).or_default().push(sender);
            self.relay
                .fetch_chunk(now, package, chunk, faces, &mut send_to(out));
        }
        receiver
    }
}
