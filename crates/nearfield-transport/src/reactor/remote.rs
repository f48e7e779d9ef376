//! A face's connection while an I/O thread serves it.
//!
//! The thread never closes a connection. It returns it to the protocol thread, after its last input.

use std::future::poll_fn;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use nearfield_wire::{FaceId, Time};
use tokio::task::yield_now;

use super::frame_reader::{FrameReader, InputBatch};
use super::inbox::{Inbox, InboxEvent, InboxShare};
use super::output_queue::OutputQueue;
use crate::io_threads::{IoThread, Placement};
use crate::socket::get_unacknowledged_bytes;
use crate::yielding_stream::BYTES_PER_TURN;
use crate::{BoxedStream, lock_mutex};

/// The part of a face that moves between threads, together with its output queue.
pub(super) struct Connection {
    pub stream: BoxedStream,
    pub reader: FrameReader,
}

pub(super) struct ReturnedConnection {
    connection: Box<Connection>,
    output: OutputQueue,
    pub is_open: bool,
}

struct Shared {
    requests: Mutex<Requests>,
    /// The bytes in `requests` and in the I/O thread's queue.
    unwritten_bytes: AtomicUsize,
    /// [`OutputQueue::get_oldest_bulk_time`] of that queue after its last turn, in nanoseconds.
    oldest_bulk_time: AtomicU64,
}

#[derive(Default)]
struct Requests {
    output: OutputQueue,
    is_recalled: bool,
    /// `None` while the I/O thread's task is scheduled.
    task: Option<Waker>,
}

/// The protocol thread's handle.
pub(super) struct RemoteConnection {
    shared: Arc<Shared>,
    thread: Arc<IoThread>,
    descriptor: Option<RawFd>,
}

impl RemoteConnection {
    pub fn start(
        face: FaceId,
        connection: Box<Connection>,
        output: OutputQueue,
        (placement, thread): (&Placement, &Arc<IoThread>),
        inbox: &Arc<Inbox>,
    ) -> Self {
        let remote = Self {
            shared: Arc::new(Shared {
                requests: Mutex::default(),
                unwritten_bytes: output.get_byte_count().into(),
                oldest_bulk_time: output.get_oldest_bulk_time().as_nanos().into(),
            }),
            thread: thread.clone(),
            descriptor: (connection.stream.get_socket()).map(|socket| socket.as_fd().as_raw_fd()),
        };
        let task = ConnectionTask {
            face,
            connection,
            output,
            shared: remote.shared.clone(),
            thread: thread.clone(),
            inbox: inbox.clone(),
            inbox_share: InboxShare::default(),
        };
        thread.spawn_connection(task.run(placement.clone()));
        remote
    }

    #[inline]
    pub fn get_unwritten_bytes(&self) -> usize {
        self.shared.unwritten_bytes.load(Relaxed)
    }

    pub fn get_oldest_bulk_time(&self) -> Time {
        Time::from_nanos(self.shared.oldest_bulk_time.load(Relaxed))
    }

    /// Returns the bytes in the kernel that the peer's TCP has not acknowledged.
    pub fn get_unacknowledged_bytes(&self) -> usize {
        self.descriptor.map_or(0, get_unacknowledged_bytes)
    }

    /// Hands all of `output` to the I/O thread.
    pub fn send_output(&self, output: &mut OutputQueue) {
        (self.shared.unwritten_bytes).fetch_add(output.get_byte_count(), Relaxed);
        self.update_requests(|requests| requests.output.append(output));
    }

    /// Asks the I/O thread to return the connection.
    pub fn recall(&self) {
        self.update_requests(|requests| requests.is_recalled = true);
    }

    fn update_requests(&self, update: impl FnOnce(&mut Requests)) {
        let mut requests = lock_mutex(&self.shared.requests);
        update(&mut requests);
        let task = requests.task.take();
        drop(requests);
        if let Some(task) = task {
            self.thread.wake_task(task);
        }
    }

    /// Returns the connection, and puts its unwritten frames ahead of those in `output`.
    pub fn finish(
        &self,
        returned: ReturnedConnection,
        output: &mut OutputQueue,
    ) -> Box<Connection> {
        let mut later_output = std::mem::replace(output, returned.output);
        output.append(&mut lock_mutex(&self.shared.requests).output);
        output.append(&mut later_output);
        let mut connection = returned.connection;
        connection.stream.move_to_current_runtime();
        connection
    }
}

/// The I/O thread's side.
struct ConnectionTask {
    face: FaceId,
    connection: Box<Connection>,
    output: OutputQueue,
    shared: Arc<Shared>,
    thread: Arc<IoThread>,
    inbox: Arc<Inbox>,
    inbox_share: InboxShare,
}

enum TurnEnd {
    /// There is more to read or write, after the thread's other connections have had a turn.
    Yield,
    Return {
        is_open: bool,
    },
}

impl ConnectionTask {
    async fn run(mut self, placement: Placement) {
        self.connection.stream.move_to_current_runtime();
        if let Some(hasher) = &mut self.connection.reader.hasher {
            hasher.start_background(self.face, self.inbox.clone(), placement.get_hash_threads());
        }
        let is_open = loop {
            let turn =
                poll_fn(
                    |context| match placement.measure_turn(|| self.poll_turn(context)) {
                        end @ Poll::Ready(TurnEnd::Return { .. }) => end,
                        end if placement.is_assigned_to(&self.thread) => end,
                        _ => Poll::Ready(TurnEnd::Return { is_open: true }),
                    },
                );
            match turn.await {
                TurnEnd::Yield => yield_now().await,
                TurnEnd::Return { is_open } => break is_open,
            }
        };
        if let Some(hasher) = &mut self.connection.reader.hasher {
            hasher.stop_background().await;
        }
        let returned = ReturnedConnection {
            connection: self.connection,
            output: self.output,
            is_open,
        };
        (self.inbox).push_event(InboxEvent::Return(self.face, returned.into()), 0);
    }

    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<TurnEnd> {
        let mut requests = lock_mutex(&self.shared.requests);
        if requests.is_recalled {
            return Poll::Ready(TurnEnd::Return { is_open: true });
        }
        self.output.append(&mut requests.output);
        requests.task.get_or_insert_with(|| context.waker().clone());
        drop(requests);

        let Connection { stream, reader } = &mut *self.connection;
        let queued_bytes = self.output.get_byte_count();
        let write = self.output.poll_write(context, stream, BYTES_PER_TURN);
        let written_bytes = queued_bytes - self.output.get_byte_count();
        (self.shared.unwritten_bytes).fetch_sub(written_bytes, Relaxed);
        let oldest_bulk_time = self.output.get_oldest_bulk_time().as_nanos();
        (self.shared.oldest_bulk_time).store(oldest_bulk_time, Relaxed);

        let mut batch = InputBatch::default();
        let read = match (self.inbox).poll_capacity(context, &self.thread, &mut self.inbox_share) {
            Poll::Ready(()) => reader.poll_read(context, stream, &mut batch),
            Poll::Pending => Poll::Pending,
        };
        if !batch.inputs.is_empty() {
            (self.inbox).push_input(self.face, batch, &mut self.inbox_share);
        }
        match (write, read) {
            (Poll::Ready(Err(_)), _) | (_, Poll::Ready(false)) => {
                Poll::Ready(TurnEnd::Return { is_open: false })
            }
            (_, Poll::Ready(true)) => Poll::Ready(TurnEnd::Yield),
            (Poll::Ready(Ok(())), _) if self.output.has_bulk() => Poll::Ready(TurnEnd::Yield),
            _ => Poll::Pending,
        }
    }
}
