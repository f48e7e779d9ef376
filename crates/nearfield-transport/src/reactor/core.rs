//! An endpoint with its faces and its timer. A reactor's tasks take turns on it.

use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use nearfield_wire::{Channel, Endpoint, FaceId, Outbox, Peer};

use super::Links;
use super::frame_reader::{FrameReader, Input, InputBatch};
use super::link_hasher::LinkHasher;
use super::partial_frames::PartialFrameUsage;
use super::remote::Connection;
use super::timer::Timer;
use crate::io_threads::Placement;
use crate::{BoxedStream, LastArrival, read_clock};

pub(super) struct Core<E> {
    pub endpoint: E,
    pub links: Links,
    pub timer: Timer,
    /// It is empty between events, and keeps its capacity.
    batch: InputBatch,
    partial_frames: Arc<Mutex<PartialFrameUsage>>,
}

#[derive(Default)]
pub(super) struct FaceOptions {
    /// Marks a link between nodes, and precedes the endpoint's frames.
    pub node_preamble: Option<Vec<u8>>,
    /// Set if the stream is a pipe that relays the input of that socket.
    pub last_arrival: Option<LastArrival>,
    /// Set if the connection may move to an I/O thread.
    pub placement: Option<Placement>,
}

impl<E: Endpoint> Core<E> {
    pub fn new(endpoint: E) -> Self {
        Self {
            endpoint,
            links: Links::default(),
            timer: Timer::new(),
            batch: InputBatch::default(),
            partial_frames: Arc::default(),
        }
    }

    pub fn open_face(&mut self, stream: BoxedStream, peer: &Peer, options: FaceOptions) -> FaceId {
        let is_node = options.node_preamble.is_some();
        let last_arrival = (options.last_arrival).or_else(|| {
            stream
                .get_socket()
                .map(|socket| socket.last_arrival.clone())
        });
        let hasher = E::VERIFIES_INPUTS.then(LinkHasher::default);
        let partial_frames = self.partial_frames.clone();
        let reader = FrameReader::new(peer, is_node, last_arrival, partial_frames, hasher);
        let (connection, node) = (Connection { stream, reader }, is_node.then(|| peer.clone()));
        let face = self.links.insert(connection, options.placement, node);
        (self.links).send(face, |buffer| {
            buffer.extend(options.node_preamble.unwrap_or_default())
        });
        (self.endpoint).handle_open(read_clock(), face, peer, &mut self.links);
        face
    }

    pub fn close_face(&mut self, face: FaceId) {
        self.links.remove_after_flush(face);
        (self.endpoint).handle_close(read_clock(), face, &mut self.links);
    }

    /// Becomes ready with `false` when the face has closed, or `true` when it has read its share.
    pub fn poll_input(
        &mut self,
        context: &mut Context<'_>,
        face: FaceId,
        handle_hello: impl Fn(&Peer, &[u8], &mut Links),
    ) -> Poll<bool> {
        let mut batch = std::mem::take(&mut self.batch);
        let outcome = self.links.poll_read(context, face, &mut batch);
        self.handle_input(face, &mut batch, handle_hello);
        self.batch = batch;
        match self.links.is_open(face) {
            true => outcome,
            false => Poll::Ready(false),
        }
    }

    /// Empties `batch`. `handle_hello` gets the Hello messages of nodes.
    pub fn handle_input(
        &mut self,
        face: FaceId,
        batch: &mut InputBatch,
        handle_hello: impl Fn(&Peer, &[u8], &mut Links),
    ) {
        let (
            Self {
                endpoint, links, ..
            },
            now,
        ) = (self, read_clock());
        for input in batch.inputs.drain(..) {
            match input {
                _ if !links.is_open(face) => {}
                Input::Frame(frame, _)
                    if frame[0] == Channel::Hello as u8
                        && let Some(peer) = links.get_node_peer(face) =>
                {
                    handle_hello(&peer.clone(), &frame, links)
                }
                Input::Frame(frame, start) => {
                    (links.input_delay, links.read_delay) = (now - start, now - batch.arrival);
                    endpoint.handle_frame(now, face, &frame, links);
                    (links.input_delay, links.read_delay) = Default::default();
                }
                Input::Refusal(_) if links.get_node_peer(face).is_some() => links.close(face),
                Input::Refusal(nack) => links.send(face, |buffer| buffer.extend(nack)),
                Input::SlowFrame => endpoint.handle_slow_frame(now, face, links),
            }
        }
    }

    pub fn deliver_timeout(&mut self) {
        let now = read_clock();
        if (self.endpoint.poll_timeout()).is_some_and(|timeout| timeout <= now) {
            self.endpoint.handle_timeout(now, &mut self.links);
        }
    }

    /// Writes the output and sets the timer. Returns the names to dial, with `None` to stop dialing.
    pub fn end_batch(&mut self) -> Vec<(String, Option<String>)> {
        let now = read_clock();
        self.endpoint.handle_batch_end(now, &mut self.links);
        self.links.flush(now);
        while let Some(face) = self.links.drained.pop() {
            self.endpoint.handle_drain(now, face, &mut self.links);
        }
        if self.links.needs_flush() {
            // The rest of a large transfer follows one poll of the sockets.
            self.timer.expire_by(now, now);
        }
        let deadlines = [self.endpoint.poll_timeout(), self.links.get_lazy_deadline()];
        if let Some(deadline) = deadlines.into_iter().flatten().min() {
            self.timer.expire_by(read_clock(), deadline);
        }
        std::mem::take(&mut self.links.dial_requests)
    }
}
