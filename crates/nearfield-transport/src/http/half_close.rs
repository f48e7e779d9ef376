//! Tells a client that has shut down only its sending side from one that has left.
//!
//! Both send the same FIN. Every response starts with the same bytes, so the server sends those early:
//! an open socket acknowledges them, and a closed one answers with a reset.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use http_body_util::Either;
use nearfield_wire::Lineage;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Sleep, sleep};

use super::{Request, Response};
use crate::BoxedStream;

/// Each check sends one more byte, since a TCP proxy notices the reset only at a later write.
const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";
/// The interval between checks for a reset starts here, and quadruples.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(1);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(256);

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    /// There is no request, or its whole response is ready.
    #[default]
    Idle,
    /// The request waits for the stream's check, so that one whose client has left starts no work.
    Received,
    Running,
    /// The response has begun, and its body may pause.
    Streaming,
}

/// The connection's current request, as its service and its [`HalfCloseStream`] share it. The server
/// requires a `Send` stream, although both run in one task.
#[derive(Default)]
pub(super) struct RequestState {
    phase: Mutex<Phase>,
    allows_half_close: AtomicBool,
}

impl RequestState {
    fn get_phase(&self) -> Phase {
        *self.phase.lock().expect("no holder panics")
    }

    fn set_phase(&self, phase: Phase) {
        *self.phase.lock().expect("no holder panics") = phase;
    }

    /// A cancellation must have no effect once its client has given up, which a TCP proxy could hide.
    /// A compute node never half-closes, and its calls must end together with their parent.
    pub fn begin_request(&self, request: &Request) {
        self.set_phase(Phase::Received);
        self.allows_half_close.store(
            !request.uri().path().starts_with("/v1/cancel/")
                && !request.headers().contains_key(Lineage::HEADER_NAME),
            Ordering::Relaxed,
        );
    }

    /// The stream wakes the connection's task, which also polls this future.
    pub async fn wait_until_running(&self) {
        poll_fn(|_| match self.get_phase() {
            Phase::Received => Poll::Pending,
            _ => Poll::Ready(()),
        })
        .await
    }

    pub fn begin_response(&self, response: &Response) {
        self.set_phase(match response.body() {
            Either::Left(_) => Phase::Idle,
            Either::Right(_) => Phase::Streaming,
        });
    }
}

/// Its flush fails once the client of a pending request has left. The HTTP server must ignore the end of
/// the input meanwhile. It flushes whenever it is polled, and only after writing all its buffered bytes.
pub(super) struct HalfCloseStream {
    stream: BoxedStream,
    request: Arc<RequestState>,
    /// Read while looking for the end of the input.
    next_byte: Option<u8>,
    /// Follows the byte that was returned last.
    read_error: Option<io::Error>,
    has_input_ended: bool,
    /// The bytes of the next response that have been sent early.
    prefix_length: usize,
    /// The next check, and the interval that precedes it.
    next_check: Option<(Pin<Box<Sleep>>, Duration)>,
}

impl HalfCloseStream {
    pub fn new(stream: BoxedStream, request: Arc<RequestState>) -> Self {
        Self {
            stream,
            request,
            next_byte: None,
            read_error: None,
            has_input_ended: false,
            prefix_length: 0,
            next_check: None,
        }
    }

    fn check_client(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        if !self.has_input_ended && self.next_byte.is_none() {
            self.read_ahead(context)?;
        }
        let may_run = !self.has_input_ended || self.probe_client(context)?;
        if may_run && self.request.get_phase() == Phase::Received {
            self.request.set_phase(Phase::Running);
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    fn read_ahead(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let mut bytes = [0];
        let mut buffer = ReadBuf::new(&mut bytes);
        match Pin::new(&mut *self).poll_read(context, &mut buffer) {
            Poll::Pending => return Ok(()),
            // TLS reports a FIN without `close_notify` so.
            Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {}
            Poll::Ready(result) => result?,
        }
        self.next_byte = buffer.filled().first().copied();
        self.has_input_ended = self.next_byte.is_none();
        // The server may be waiting for this input.
        context.waker().wake_by_ref();
        Ok(())
    }

    /// Returns whether the client has acknowledged a byte of the response.
    fn probe_client(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        if !self.request.allows_half_close.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while (self.next_check.as_mut())
            .is_none_or(|(timer, _)| timer.as_mut().poll(context).is_ready())
        {
            let interval = (self.next_check.as_ref())
                .map_or(MIN_CHECK_INTERVAL, |(_, interval)| {
                    MAX_CHECK_INTERVAL.min(4 * *interval)
                });
            self.next_check = Some((Box::pin(sleep(interval)), interval));
            let mut stream = Pin::new(&mut self.stream);
            if self.request.get_phase() != Phase::Streaming
                && let Some(&byte) = RESPONSE_PREFIX.get(self.prefix_length)
                && let Poll::Ready(byte_count) = stream.as_mut().poll_write(context, &[byte])?
            {
                self.prefix_length += byte_count;
                let _ = stream.poll_flush(context)?;
            }
        }
        let socket = self.stream.get_socket().expect("the stream was accepted");
        // A reset also empties the send queue, so the error is read second.
        let is_acknowledged = self.prefix_length > 0 && socket.get_unacknowledged_bytes() == 0;
        socket.stream.take_error()?.map_or(Ok(is_acknowledged), Err)
    }
}

impl AsyncRead for HalfCloseStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.has_input_ended || output.remaining() == 0 {
            return Poll::Ready(Ok(()));
        } else if let Some(error) = self.read_error.take() {
            return Poll::Ready(Err(error));
        }
        let Some(byte) = self.next_byte.take() else {
            return Pin::new(&mut self.stream).poll_read(context, output);
        };
        output.put_slice(&[byte]);
        // A flush precedes each read of a long body, which would otherwise arrive byte by byte.
        if let Poll::Ready(Err(error)) = Pin::new(&mut self.stream).poll_read(context, output) {
            self.read_error = Some(error);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for HalfCloseStream {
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
        if self.prefix_length == 0 {
            return Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        }
        let total_bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        let byte_count = total_bytes.min(self.prefix_length);
        self.prefix_length -= byte_count;
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        Poll::Ready(match self.request.get_phase() {
            Phase::Idle => Ok(()),
            _ => self.check_client(context),
        })
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
