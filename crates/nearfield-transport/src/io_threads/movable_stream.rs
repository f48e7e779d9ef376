//! A byte stream whose system calls and TLS move to an I/O thread, while its user stays where it is.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::yield_now;

use super::{IoThread, Placement};
use crate::socket::{OutputState, QueuedOutput};
use crate::yielding_stream::BYTES_PER_TURN;
use crate::{BoxedStream, Socket, Stream, lock_mutex};

/// A read of this size is part of an upload, whose stream may never run empty.
const LARGE_READ_BYTES: usize = 8 << 10;

/// While it is on an I/O thread, a flush only hands the output over, and it has no
/// [`Socket`]. It is back on the user's thread when a read reports the end or a shutdown completes.
pub(crate) struct MovableStream {
    location: Location,
    /// `None` once the stream has ended in either direction.
    placement: Option<Placement>,
    /// What the I/O thread has read.
    input: VecDeque<Bytes>,
    /// Follows `input`.
    read_end: Option<io::Result<()>>,
    write_error: Option<io::Error>,
}

enum Location {
    Local(BoxedStream),
    Remote(RemoteStream),
}

/// Dropping it closes the stream after one more attempt to write.
struct RemoteStream {
    shared: Arc<Mutex<Shared>>,
    thread: Arc<IoThread>,
    output_state: Weak<OutputState>,
}

#[derive(Default)]
struct Shared {
    input: VecDeque<Bytes>,
    /// The memory of `input`.
    input_bytes: usize,
    /// The I/O thread has skipped a read.
    is_input_full: bool,
    output: Vec<u8>,
    /// Makes a drain wait for `output`.
    output_guard: Option<QueuedOutput>,
    is_recalled: bool,
    is_dropped: bool,
    returned: Option<ReturnedStream>,
    user_task: Option<Waker>,
    io_task: Option<Waker>,
}

struct ReturnedStream {
    stream: BoxedStream,
    read_end: Option<io::Result<()>>,
    write_error: Option<io::Error>,
}

impl RemoteStream {
    fn wake_io_task(&self, mut shared: MutexGuard<'_, Shared>) {
        let task = shared.io_task.take();
        drop(shared);
        (task.into_iter()).for_each(|task| self.thread.wake_task(task));
    }
}

impl Drop for RemoteStream {
    fn drop(&mut self) {
        let mut shared = lock_mutex(&self.shared);
        shared.is_dropped = true;
        self.wake_io_task(shared);
    }
}

impl MovableStream {
    pub fn new(stream: BoxedStream, placement: Option<Placement>) -> Self {
        Self {
            location: Location::Local(stream),
            placement,
            input: VecDeque::new(),
            read_end: None,
            write_error: None,
        }
    }

    fn move_if_assigned(&mut self, context: &mut Context<'_>) {
        if let Location::Local(stream) = &self.location
            && let Some(placement) = &self.placement
            && let Some(thread) = placement.get_thread()
            && let Some(socket) = stream.get_socket()
        {
            let (shared, output_state) = (
                Arc::<Mutex<Shared>>::default(),
                Arc::downgrade(&socket.output),
            );
            lock_mutex(&shared).user_task = Some(context.waker().clone());
            // TLS may hold earlier output.
            let output_guard = Some(QueuedOutput::new(output_state.clone()));
            let remote = RemoteStream {
                shared: shared.clone(),
                thread: thread.clone(),
                output_state,
            };
            if let Location::Local(stream) =
                std::mem::replace(&mut self.location, Location::Remote(remote))
            {
                let task = StreamTask {
                    shared,
                    output: Bytes::new(),
                    output_guard,
                    read_end: None,
                    write_error: None,
                };
                thread.spawn_connection(task.run(stream, placement.clone(), thread.clone()));
            }
        }
    }

    /// Takes what the I/O thread has delivered, and has the task of `context` woken for more.
    fn receive_updates(&mut self, context: &mut Context<'_>) {
        let Location::Remote(remote) = &self.location else {
            return;
        };
        let mut shared = lock_mutex(&remote.shared);
        shared.user_task = Some(context.waker().clone());
        let returned = shared.returned.take();
        if self.input.is_empty() || returned.is_some() {
            self.input.append(&mut shared.input);
            shared.input_bytes = 0;
        }
        match shared.input.is_empty() && std::mem::take(&mut shared.is_input_full) {
            true => remote.wake_io_task(shared),
            false => drop(shared),
        }
        if let Some(mut returned) = returned {
            returned.stream.move_to_current_runtime();
            (self.read_end, self.write_error) = (returned.read_end, returned.write_error);
            (self.placement).take_if(|_| self.read_end.is_some() || self.write_error.is_some());
            self.location = Location::Local(returned.stream);
            // The task may also await the other direction, which the socket has no waker for yet.
            context.waker().wake_by_ref();
        }
    }

    fn poll_local<R>(
        &mut self,
        context: &mut Context<'_>,
        poll: impl FnOnce(Pin<&mut BoxedStream>, &mut Context<'_>) -> Poll<R>,
    ) -> Poll<R> {
        match (&mut self.location, &self.placement) {
            (Location::Remote(_), _) => Poll::Pending,
            (Location::Local(stream), None) => poll(Pin::new(stream), context),
            (Location::Local(stream), Some(placement)) => {
                placement.measure_turn(|| poll(Pin::new(stream), context))
            }
        }
    }

    fn check_write_error(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.receive_updates(context);
        self.write_error.take().map_or(Ok(()), Err)
    }
}

impl Stream for MovableStream {
    fn get_socket(&self) -> Option<&Socket> {
        match &self.location {
            Location::Local(stream) => stream.get_socket(),
            Location::Remote(_) => None,
        }
    }
}

impl AsyncRead for MovableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.receive_updates(context);
        if let Some(chunk) = self.input.front_mut() {
            let count = chunk.len().min(output.remaining());
            output.put_slice(&chunk[..count]);
            chunk.advance(count);
            self.input.pop_front_if(|chunk| chunk.is_empty());
            return Poll::Ready(Ok(()));
        }
        if let Some(end) = self.read_end.take() {
            return Poll::Ready(end);
        }
        let byte_count = output.filled().len();
        let poll = self.poll_local(context, |stream, context| stream.poll_read(context, output));
        match output.filled().len() - byte_count {
            0 if poll.is_ready() => self.placement = None,
            // A move after a short request would hide an end that has already arrived behind it.
            1..LARGE_READ_BYTES => {}
            _ => self.move_if_assigned(context),
        }
        poll
    }
}

impl AsyncWrite for MovableStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check_write_error(context)?;
        let Location::Remote(remote) = &self.location else {
            return self.poll_local(context, |stream, context| {
                stream.poll_write_vectored(context, slices)
            });
        };
        let mut shared = lock_mutex(&remote.shared);
        // The I/O thread wakes this task after either.
        if shared.returned.is_some() || shared.output.len() >= BYTES_PER_TURN {
            return Poll::Pending;
        }
        let initial_length = shared.output.len();
        for slice in slices {
            let count = slice.len().min(BYTES_PER_TURN - shared.output.len());
            shared.output.extend_from_slice(&slice[..count]);
        }
        let count = shared.output.len() - initial_length;
        (shared.output_guard).get_or_insert_with(|| QueuedOutput::new(remote.output_state.clone()));
        remote.wake_io_task(shared);
        Poll::Ready(Ok(count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.check_write_error(context)?;
        match &mut self.location {
            Location::Local(stream) => Pin::new(stream).poll_flush(context),
            Location::Remote(_) => Poll::Ready(Ok(())),
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.placement = None;
        self.check_write_error(context)?;
        if let Location::Remote(remote) = &self.location {
            let mut shared = lock_mutex(&remote.shared);
            shared.is_recalled = true;
            remote.wake_io_task(shared);
        }
        self.poll_local(context, |stream, context| stream.poll_shutdown(context))
    }
}

/// The I/O thread's side. It returns the stream only with its output written, or failed.
struct StreamTask {
    shared: Arc<Mutex<Shared>>,
    output: Bytes,
    output_guard: Option<QueuedOutput>,
    read_end: Option<io::Result<()>>,
    write_error: Option<io::Error>,
}

impl StreamTask {
    async fn run(mut self, mut stream: BoxedStream, placement: Placement, thread: Arc<IoThread>) {
        stream.move_to_current_runtime();
        let mut stream = Some(stream);
        while stream.is_some() {
            poll_fn(|context| {
                let is_assigned = placement.is_assigned_to(&thread);
                placement.measure_turn(|| self.poll_turn(context, &mut stream, is_assigned))
            })
            .await;
            yield_now().await;
        }
    }

    /// Becomes ready when there is more to do at once, or when it has taken `slot` to end the task.
    fn poll_turn(
        &mut self,
        context: &mut Context<'_>,
        slot: &mut Option<BoxedStream>,
        is_assigned: bool,
    ) -> Poll<()> {
        let stream = slot.as_mut().expect("the task ends without a stream");
        let mut shared = lock_mutex(&self.shared);
        shared.io_task = Some(context.waker().clone());
        shared.is_input_full = shared.input_bytes >= BYTES_PER_TURN;
        let (is_dropped, may_read) = (shared.is_dropped, !shared.is_input_full);
        let mut has_news = false;
        if self.output.is_empty() && !shared.output.is_empty() {
            has_news = shared.output.len() >= BYTES_PER_TURN;
            self.output = std::mem::take(&mut shared.output).into();
            self.output_guard = shared.output_guard.take();
        }
        drop(shared);

        let write = self.poll_write(context, stream);
        let is_written = matches!(write, Poll::Ready(Ok(())));
        if let Poll::Ready(outcome) = write {
            (self.output_guard, self.write_error) = (None, outcome.err());
        }
        let (mut chunk, mut has_more_input) = (Vec::new(), false);
        if may_read && self.read_end.is_none() {
            let read = stream.poll_read_turn(context, &mut |bytes| {
                // Several records are an upload, which doubling the capacity would copy again.
                if !chunk.is_empty() && chunk.len() + bytes.len() > 2 * LARGE_READ_BYTES {
                    chunk.reserve_exact(
                        (BYTES_PER_TURN + 2 * LARGE_READ_BYTES).saturating_sub(chunk.len()),
                    );
                }
                chunk.extend_from_slice(bytes)
            });
            match read {
                Poll::Ready(Ok(true)) => has_more_input = true,
                Poll::Ready(end) => self.read_end = Some(end.map(drop)),
                Poll::Pending => {}
            }
        }

        // One update delivers a request together with the end that follows it.
        let mut shared = lock_mutex(&self.shared);
        if !chunk.is_empty() {
            // Tiny chunks must not escape the limit.
            shared.input_bytes += chunk.capacity().max(BYTES_PER_TURN / 64);
            shared.input.push_back(chunk.into());
            has_news = true;
        }
        let has_more_output = is_written && !shared.output.is_empty();
        let must_return = !is_assigned || shared.is_recalled || self.read_end.is_some();
        if self.write_error.is_some()
            || !has_more_output && (is_dropped || must_return && is_written)
        {
            shared.returned = slot.take().map(|stream| ReturnedStream {
                stream,
                read_end: self.read_end.take(),
                write_error: self.write_error.take(),
            });
            (shared.output_guard, has_news) = (None, true);
        }
        let user_task = shared.user_task.take_if(|_| has_news);
        drop(shared);
        user_task.into_iter().for_each(Waker::wake);
        match slot.is_none() || has_more_input || has_more_output {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    }

    fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut BoxedStream,
    ) -> Poll<io::Result<()>> {
        while !self.output.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, &self.output))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.output.advance(count),
            }
        }
        self.output = Bytes::new();
        Pin::new(stream).poll_flush(context)
    }
}
