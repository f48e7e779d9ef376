//! The output queues of a reactor's faces.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use nearfield_wire::{ChunkedData, FaceId, Outbox, Time};
use slotmap::SlotMap;
use tokio::io::AsyncWrite;

use crate::yielding_stream::BYTES_PER_TURN;
use crate::{BoxedStream, Socket};

/// A frame from [`Outbox::send_lazy`] waits one to two of these periods for another frame.
const LAZY_PERIOD: Duration = Duration::from_millis(25);
/// A face whose peer leaves this much unread is closed. Endpoints apply lower limits first.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// Written buffers up to this capacity are reused.
const MAX_SPARE_BUFFER_BYTES: usize = 512 << 10;
const MAX_SPARE_BUFFERS: usize = 64;

thread_local! {
    /// Shared by a thread's faces, so that an idle face holds no buffer and a busy one gets a cached one.
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

fn take_buffer() -> Vec<u8> {
    let spare_buffer = SPARE_BUFFERS.try_with(|buffers| buffers.borrow_mut().pop());
    spare_buffer.ok().flatten().unwrap_or_default()
}

fn recycle_buffer(mut buffer: Vec<u8>) {
    // A thread that is exiting has no spare buffers.
    let _ = SPARE_BUFFERS.try_with(|buffers| {
        let mut buffers = buffers.borrow_mut();
        if (1..=MAX_SPARE_BUFFER_BYTES).contains(&buffer.capacity())
            && buffers.len() < MAX_SPARE_BUFFERS
        {
            buffer.clear();
            buffers.push(buffer);
        }
    });
}

/// The [`Outbox`] of a [`Reactor`](super::Reactor).
#[derive(Default)]
pub struct Links {
    links: SlotMap<FaceId, Link>,
    /// The faces that lead to other nodes.
    node_faces: BTreeSet<FaceId>,
    /// The faces to write at the end of this batch.
    dirty: Vec<FaceId>,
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

/// Output of low priority.
enum Bulk {
    Frames(Vec<u8>),
    Chunked(Box<ChunkedData>),
}

struct Link {
    stream: BoxedStream,
    /// The face's task, which also wakes when a blocked write can continue.
    task: Waker,
    /// The output of which `written_count` bytes are in the socket.
    writing: Vec<u8>,
    written_count: usize,
    /// Earlier contents of `queued`. A single buffer would copy a whole backlog each time it grew.
    full_buffers: VecDeque<Vec<u8>>,
    full_buffer_bytes: usize,
    queued: Vec<u8>,
    bulk: VecDeque<Bulk>,
    /// The first of `bulk` is partly written, so nothing may overtake it.
    is_inside_frame: bool,
    bulk_bytes: usize,
    state: LinkState,
    is_dirty: bool,
    is_blocked: bool,
    /// This end dialed another node.
    sends_keepalives: bool,
    /// Nothing was written since the last [`Links::send_keepalives`].
    is_idle: bool,
}

impl Link {
    fn get_queued_bytes(&self) -> usize {
        let waiting_bytes = self.full_buffer_bytes + self.queued.len() + self.bulk_bytes;
        self.writing.len() - self.written_count + waiting_bytes
    }

    fn mark_dirty(&mut self, face: FaceId, dirty: &mut Vec<FaceId>) {
        if !std::mem::replace(&mut self.is_dirty, true) {
            dirty.push(face);
        }
    }

    fn get_queue(&mut self) -> &mut Vec<u8> {
        if self.queued.len() >= MAX_SPARE_BUFFER_BYTES / 2 {
            self.full_buffer_bytes += self.queued.len();
            self.full_buffers
                .push_back(std::mem::take(&mut self.queued));
        }
        if self.queued.capacity() == 0 {
            self.queued = take_buffer();
        }
        &mut self.queued
    }

    fn begin_close(&mut self) {
        self.state = LinkState::Closing;
        self.task.wake_by_ref();
    }

    /// Unless the face has closed, this leaves in `bulk` what exceeds one turn's share.
    fn poll_write(&mut self) -> Poll<io::Result<()>> {
        let context = &mut Context::from_waker(&self.task);
        let initial_bulk_bytes = self.bulk_bytes;
        loop {
            while self.written_count < self.writing.len() {
                match ready!(
                    Pin::new(&mut self.stream)
                        .poll_write(context, &self.writing[self.written_count..])
                )? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    count => self.written_count += count,
                }
            }
            recycle_buffer(std::mem::take(&mut self.writing));
            self.written_count = 0;
            if let Some(buffer) = self.full_buffers.pop_front_if(|_| !self.is_inside_frame) {
                self.full_buffer_bytes -= buffer.len();
                self.writing = buffer;
                continue;
            }
            if !self.queued.is_empty() && !self.is_inside_frame {
                self.writing = std::mem::take(&mut self.queued);
                continue;
            }
            let may_continue = initial_bulk_bytes - self.bulk_bytes < BYTES_PER_TURN
                || self.state == LinkState::Closed;
            match self.bulk.pop_front_if(|_| may_continue) {
                Some(Bulk::Frames(frames)) => self.writing = frames,
                Some(Bulk::Chunked(mut data)) => {
                    self.writing = take_buffer();
                    data.write_chunk(&mut self.writing);
                    self.is_inside_frame = data.get_remaining_bytes() > 0;
                    if self.is_inside_frame {
                        self.bulk.push_front(Bulk::Chunked(data));
                    }
                }
                None => return Pin::new(&mut self.stream).poll_flush(context),
            }
            self.bulk_bytes -= self.writing.len();
        }
    }
}

fn find_open_link(links: &mut SlotMap<FaceId, Link>, face: FaceId) -> Option<&mut Link> {
    links
        .get_mut(face)
        .filter(|link| link.state == LinkState::Open)
}

impl Links {
    /// Returns whether any face is waiting to write the rest of its output.
    pub fn has_unwritten_output(&self) -> bool {
        self.links.iter().any(|(face, link)| {
            link.is_blocked
                || link.bulk_bytes > 0
                || link.is_dirty && !self.node_faces.contains(&face)
        })
    }

    pub(super) fn insert(&mut self, stream: BoxedStream, is_node: bool) -> FaceId {
        let face = self.links.insert(Link {
            stream,
            task: Waker::noop().clone(),
            writing: Vec::new(),
            written_count: 0,
            full_buffers: VecDeque::new(),
            full_buffer_bytes: 0,
            queued: Vec::new(),
            bulk: VecDeque::new(),
            is_inside_frame: false,
            bulk_bytes: 0,
            state: LinkState::Open,
            is_dirty: false,
            is_blocked: false,
            sends_keepalives: false,
            is_idle: false,
        });
        if is_node {
            self.node_faces.insert(face);
        }
        face
    }

    /// Records the task of `face`, which is running, and retries a blocked write.
    pub(super) fn register_task(&mut self, face: FaceId, task: &Waker) {
        let link = &mut self.links[face];
        link.task.clone_from(task);
        if link.is_blocked {
            link.mark_dirty(face, &mut self.dirty);
        }
    }

    pub(super) fn get_open_stream(&mut self, face: FaceId) -> Option<&mut BoxedStream> {
        find_open_link(&mut self.links, face).map(|link| &mut link.stream)
    }

    pub(super) fn list_node_faces(&self) -> Vec<FaceId> {
        self.node_faces.iter().copied().collect()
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

    /// Returns whether a face could write more after the next poll.
    pub(super) fn flush(&mut self, now: Time) -> bool {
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
            let Some(link) = self.links.get_mut(face) else {
                return false;
            };
            let outcome = link.poll_write();
            link.is_idle = false;
            if link.state == LinkState::Closed {
                // TLS sends its close_notify here, if the socket accepts it at once.
                let _ = Pin::new(&mut link.stream)
                    .poll_shutdown(&mut Context::from_waker(Waker::noop()));
                self.links.remove(face);
                return false;
            }
            link.is_dirty = matches!(outcome, Poll::Ready(Ok(()))) && link.bulk_bytes > 0;
            link.is_blocked = outcome.is_pending();
            if matches!(outcome, Poll::Ready(Err(_))) || link.get_queued_bytes() > MAX_QUEUED_BYTES
            {
                link.begin_close();
            }
            link.is_dirty
        });
        !self.dirty.is_empty()
    }
}

impl Outbox for Links {
    #[inline]
    fn send(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(link) = find_open_link(&mut self.links, face) else {
            return;
        };
        write(link.get_queue());
        link.mark_dirty(face, &mut self.dirty);
    }

    fn send_lazy(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(link) = find_open_link(&mut self.links, face) else {
            return;
        };
        if link.queued.is_empty() {
            self.lazy.push((face, None));
        }
        write(link.get_queue());
    }

    fn send_bulk(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(link) = find_open_link(&mut self.links, face) else {
            return;
        };
        let mut frames = take_buffer();
        write(&mut frames);
        link.bulk_bytes += frames.len();
        link.bulk.push_back(Bulk::Frames(frames));
        link.mark_dirty(face, &mut self.dirty);
    }

    fn send_chunked(&mut self, face: FaceId, data: ChunkedData) {
        if let Some(link) = find_open_link(&mut self.links, face) {
            link.bulk_bytes += data.get_remaining_bytes();
            link.bulk.push_back(Bulk::Chunked(data.into()));
            link.mark_dirty(face, &mut self.dirty);
        }
    }

    #[inline]
    fn get_queued_bytes(&self, face: FaceId) -> usize {
        self.links.get(face).map_or(0, Link::get_queued_bytes)
    }

    fn get_unacknowledged_bytes(&self, face: FaceId) -> usize {
        let socket = (self.links.get(face)).and_then(|link| link.stream.get_socket());
        self.get_queued_bytes(face) + socket.map_or(0, Socket::get_unacknowledged_bytes)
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
            (link.stream.get_socket()).inspect(|socket| socket.discard_output_on_close());
            (link.writing, link.full_buffers, link.queued, link.bulk) = Default::default();
            (link.written_count, link.full_buffer_bytes, link.bulk_bytes) = (0, 0, 0);
            link.begin_close();
        }
    }

    fn close(&mut self, face: FaceId) {
        if let Some(link) = find_open_link(&mut self.links, face) {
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
