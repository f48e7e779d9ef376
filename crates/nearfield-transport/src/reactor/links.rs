//! A reactor's faces: their output, and the thread that serves each.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::{ChunkedData, FaceId, Outbox, Peer, Time};
use slotmap::SlotMap;
use tokio::io::AsyncWrite;

use super::frame_reader::InputBatch;
use super::inbox::Inbox;
use super::output_queue::OutputQueue;
use super::remote::{Connection, RemoteConnection, ReturnedConnection};
use crate::io_threads::Placement;
use crate::yielding_stream::BYTES_PER_TURN;
use crate::{Socket, read_clock};

/// A frame from [`Outbox::send_lazy`] waits one to two of these periods for another frame.
const LAZY_PERIOD: Duration = Duration::from_millis(25);
/// A face whose peer leaves this much unread is closed. Endpoints apply lower limits first.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// The [`Outbox`] of a [`Reactor`](super::Reactor).
#[derive(Default)]
pub struct Links {
    links: SlotMap<FaceId, Link>,
    /// The faces that lead to other nodes.
    node_faces: BTreeMap<FaceId, Peer>,
    /// The faces to write at the end of this batch.
    dirty: Vec<FaceId>,
    /// The faces whose last bulk the last flush has written.
    pub(super) drained: Vec<FaceId>,
    /// The faces that have only lazy frames, oldest first, with their deadlines once a batch ends.
    lazy: Vec<(FaceId, Option<Time>)>,
    /// See [`Outbox::get_input_delay`].
    pub(super) input_delay: Duration,
    pub(super) read_delay: Duration,
    pub(super) dial_requests: Vec<(String, Option<String>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum LinkState {
    Open,
    /// The face's task has yet to tell the endpoint.
    Closing,
    Closed,
}

enum Location {
    Local(Box<Connection>),
    Remote(RemoteConnection),
    /// Only within [`Links::move_to_io_thread`].
    Moving,
}

struct Link {
    location: Location,
    /// `None` if the connection stays on the protocol thread.
    placement: Option<Placement>,
    /// The face's task, which also wakes when a blocked write can continue.
    task: Waker,
    /// While the connection is remote, this has only the frames since the last flush.
    output: OutputQueue,
    state: LinkState,
    is_aborted: bool,
    is_dirty: bool,
    is_blocked: bool,
    /// It has had bulk since the endpoint last heard of a drain.
    has_had_bulk: bool,
    /// This end dialed another node.
    sends_keepalives: bool,
    /// Nothing was written since the last [`Links::send_keepalives`].
    is_idle: bool,
}

fn measure_turn<R>(placement: &Option<Placement>, turn: impl FnOnce() -> R) -> R {
    match placement {
        Some(placement) => placement.measure_turn(turn),
        None => turn(),
    }
}

impl Link {
    fn get_queued_bytes(&self) -> usize {
        match &self.location {
            Location::Remote(remote) => self.output.get_byte_count() + remote.get_unwritten_bytes(),
            _ => self.output.get_byte_count(),
        }
    }

    fn mark_dirty(&mut self, face: FaceId, dirty: &mut Vec<FaceId>) {
        if !std::mem::replace(&mut self.is_dirty, true) {
            dirty.push(face);
        }
    }

    fn begin_close(&mut self) {
        if self.state == LinkState::Open {
            self.state = LinkState::Closing;
            self.task.wake_by_ref();
        }
    }

    /// Writes the output or hands it to the I/O thread. Returns whether the link has ended.
    fn flush_output(&mut self) -> bool {
        (self.is_idle, self.is_dirty, self.is_blocked) = (false, false, false);
        let is_closed = self.state == LinkState::Closed;
        match &mut self.location {
            Location::Local(connection) if is_closed => {
                let stream = &mut connection.stream;
                if self.is_aborted {
                    self.output = OutputQueue::default();
                    (stream.get_socket()).inspect(|socket| socket.discard_output_on_close());
                }
                // TLS sends its close_notify last, if the socket accepts it at once.
                let context = &mut Context::from_waker(Waker::noop());
                let _ = self.output.poll_write(context, stream, usize::MAX);
                let _ = Pin::new(stream).poll_shutdown(context);
                return true;
            }
            _ if self.is_aborted && !is_closed => {}
            Location::Local(connection) => {
                self.has_had_bulk |= self.output.has_bulk();
                let (context, stream) =
                    (&mut Context::from_waker(&self.task), &mut connection.stream);
                let write = || self.output.poll_write(context, stream, BYTES_PER_TURN);
                match measure_turn(&self.placement, write) {
                    Poll::Ready(Ok(())) => self.is_dirty = self.output.has_bulk(),
                    Poll::Ready(Err(_)) => self.begin_close(),
                    Poll::Pending => self.is_blocked = true,
                }
            }
            Location::Remote(remote) if is_closed => remote.recall(),
            Location::Remote(remote) => remote.send_output(&mut self.output),
            Location::Moving => unreachable!("a move does not flush"),
        }
        if self.get_queued_bytes() > MAX_QUEUED_BYTES {
            self.begin_close();
        }
        false
    }
}

fn find_open_link(links: &mut SlotMap<FaceId, Link>, face: FaceId) -> Option<&mut Link> {
    links
        .get_mut(face)
        .filter(|link| link.state == LinkState::Open)
}

impl Links {
    /// Returns whether any face is waiting to write the rest of its output, or is on an I/O thread.
    pub fn has_unwritten_output(&self) -> bool {
        self.links.iter().any(|(face, link)| {
            link.is_blocked
                || matches!(link.location, Location::Remote(_))
                || link.output.has_bulk()
                || link.is_dirty && !self.node_faces.contains_key(&face)
        })
    }

    /// `node` is the peer, on a link between nodes.
    pub(super) fn insert(
        &mut self,
        connection: Connection,
        placement: Option<Placement>,
        node: Option<Peer>,
    ) -> FaceId {
        let face = self.links.insert(Link {
            location: Location::Local(connection.into()),
            placement,
            task: Waker::noop().clone(),
            output: OutputQueue::default(),
            state: LinkState::Open,
            is_aborted: false,
            is_dirty: false,
            is_blocked: false,
            has_had_bulk: false,
            sends_keepalives: false,
            is_idle: false,
        });
        self.node_faces.extend(node.map(|peer| (face, peer)));
        face
    }

    pub(super) fn is_open(&self, face: FaceId) -> bool {
        (self.links.get(face)).is_some_and(|link| link.state == LinkState::Open)
    }

    /// Reads one turn of `face` into `batch`, in the face's task, and retries a blocked write. Becomes
    /// ready with `false` when the face has closed, or `true` when it may have more input.
    pub(super) fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        face: FaceId,
        batch: &mut InputBatch,
    ) -> Poll<bool> {
        let link = &mut self.links[face];
        link.task.clone_from(context.waker());
        if link.is_blocked {
            link.mark_dirty(face, &mut self.dirty);
        }
        match &mut link.location {
            _ if link.state != LinkState::Open => Poll::Ready(false),
            Location::Local(connection) => {
                let Connection { stream, reader } = &mut **connection;
                measure_turn(&link.placement, || reader.poll_read(context, stream, batch))
            }
            _ => Poll::Pending,
        }
    }

    /// Moves the connection of `face` if its placement names an I/O thread.
    pub(super) fn move_to_io_thread(&mut self, face: FaceId, inbox: &Arc<Inbox>) {
        if let Some(link) = find_open_link(&mut self.links, face)
            && matches!(link.location, Location::Local(_))
            && let Some(placement) = &link.placement
            && let Some(thread) = placement.get_thread()
            && let Location::Local(connection) =
                std::mem::replace(&mut link.location, Location::Moving)
        {
            let output = std::mem::take(&mut link.output);
            let remote =
                RemoteConnection::start(face, connection, output, (placement, thread), inbox);
            (link.location, link.is_blocked) = (Location::Remote(remote), false);
        }
    }

    /// Resumes serving `face` on this thread.
    pub(super) fn accept_connection(&mut self, face: FaceId, returned: ReturnedConnection) {
        let link = &mut self.links[face];
        if !returned.is_open {
            link.begin_close();
        }
        if let Location::Remote(remote) = &link.location {
            link.location = Location::Local(remote.finish(returned, &mut link.output));
        }
        link.mark_dirty(face, &mut self.dirty);
        link.task.wake_by_ref();
    }

    /// Asks the I/O threads to return every connection, and returns whether they have any.
    pub(super) fn recall_connections(&self) -> bool {
        let remotes = self.links.values().filter_map(|link| match &link.location {
            Location::Remote(remote) => Some(remote),
            _ => None,
        });
        remotes.inspect(|remote| remote.recall()).count() > 0
    }

    pub(super) fn get_node_peer(&self, face: FaceId) -> Option<&Peer> {
        self.node_faces.get(&face)
    }

    pub(super) fn list_node_faces(&self) -> Vec<FaceId> {
        self.node_faces.keys().copied().collect()
    }

    pub(super) fn enable_keepalives(&mut self, face: FaceId) {
        self.links[face].sends_keepalives = true;
    }

    /// Sends `frame` on each face with keepalives that has written nothing since the last call.
    pub(super) fn send_keepalives(&mut self, frame: &[u8]) {
        for face in self.list_node_faces() {
            let link = &mut self.links[face];
            if link.sends_keepalives && std::mem::replace(&mut link.is_idle, true) {
                self.send(face, |buffer| buffer.extend_from_slice(frame));
            }
        }
    }

    pub(super) fn remove_after_flush(&mut self, face: FaceId) {
        self.node_faces.remove(&face);
        let link = &mut self.links[face];
        link.state = LinkState::Closed;
        link.mark_dirty(face, &mut self.dirty);
    }

    pub(super) fn get_lazy_deadline(&self) -> Option<Time> {
        self.lazy.first()?.1
    }

    pub(super) fn flush(&mut self, now: Time) {
        self.lazy.retain_mut(|(face, deadline)| {
            let Some(link) = self.links.get_mut(*face) else {
                return false;
            };
            if *deadline.get_or_insert((now + LAZY_PERIOD).round_up(LAZY_PERIOD)) <= now {
                link.mark_dirty(*face, &mut self.dirty);
            }
            !link.is_dirty
        });
        self.dirty.retain(|&face| {
            if self.links.get_mut(face).is_some_and(Link::flush_output) {
                self.links.remove(face);
            }
            if let Some(link) = find_open_link(&mut self.links, face)
                && link.has_had_bulk
                && link.get_queued_bytes() == 0
            {
                link.has_had_bulk = false;
                self.drained.push(face);
            }
            self.links.get(face).is_some_and(|link| link.is_dirty)
        });
    }

    /// Returns whether a face has output that its socket would accept.
    pub(super) fn needs_flush(&self) -> bool {
        !self.dirty.is_empty()
    }

    /// Adds to the output of `face`, which the end of the batch writes.
    #[inline]
    fn push_output(&mut self, face: FaceId, push: impl FnOnce(&mut OutputQueue)) {
        if let Some(link) = find_open_link(&mut self.links, face) {
            push(&mut link.output);
            link.mark_dirty(face, &mut self.dirty);
        }
    }
}

impl Outbox for Links {
    #[inline]
    fn send(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        self.push_output(face, |output| output.push_frames(write));
    }

    fn send_lazy(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(link) = find_open_link(&mut self.links, face) else {
            return;
        };
        if link.output.is_tail_empty() {
            self.lazy.push((face, None));
        }
        link.output.push_frames(write);
    }

    fn send_bulk(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        self.push_output(face, |output| output.push_bulk_frames(write));
    }

    fn send_parts(&mut self, face: FaceId, parts: Vec<Bytes>) {
        self.push_output(face, |output| output.push_parts(parts));
    }

    fn send_bulk_parts(&mut self, face: FaceId, parts: Vec<Bytes>) {
        self.push_output(face, |output| output.push_bulk_parts(parts));
    }

    fn send_chunked(&mut self, face: FaceId, data: ChunkedData) {
        self.push_output(face, |output| output.push_chunked(data));
    }

    #[inline]
    fn get_queued_bytes(&self, face: FaceId) -> usize {
        self.links.get(face).map_or(0, Link::get_queued_bytes)
    }

    fn get_unacknowledged_bytes(&self, face: FaceId) -> usize {
        let kernel_bytes = match self.links.get(face).map(|link| &link.location) {
            Some(Location::Local(connection)) => {
                (connection.stream.get_socket()).map_or(0, Socket::get_unacknowledged_bytes)
            }
            Some(Location::Remote(remote)) => remote.get_unacknowledged_bytes(),
            _ => 0,
        };
        self.get_queued_bytes(face) + kernel_bytes
    }

    fn get_bulk_delay(&self, face: FaceId) -> Duration {
        let oldest_time = self.links.get(face).map(|link| match &link.location {
            Location::Remote(remote) => remote.get_oldest_bulk_time(),
            _ => link.output.get_oldest_bulk_time(),
        });
        (oldest_time.filter(|time| *time != Time::MAX))
            .map_or(Duration::ZERO, |time| read_clock() - time)
    }

    #[inline]
    fn get_input_delay(&self) -> Duration {
        self.input_delay
    }

    #[inline]
    fn get_read_delay(&self) -> Duration {
        self.read_delay
    }

    fn abort(&mut self, face: FaceId) {
        if let Some(link) = find_open_link(&mut self.links, face) {
            if let Location::Local(connection) = &link.location {
                (connection.stream.get_socket()).inspect(|socket| socket.discard_output_on_close());
            }
            (link.output, link.is_aborted) = (OutputQueue::default(), true);
            link.begin_close();
        }
    }

    fn close(&mut self, face: FaceId) {
        if let Some(link) = self.links.get_mut(face) {
            link.begin_close();
        }
    }

    fn connect(&mut self, name: &str, address: &str) {
        self.dial_requests.push((name.into(), Some(address.into())));
    }

    fn disconnect(&mut self, name: &str) {
        self.dial_requests.push((name.into(), None));
    }
}
