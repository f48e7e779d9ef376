//! Tracks a connection's output until the peer has acknowledged it.

use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::pin::Pin;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use nix::libc::{self, c_int};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::connection_table::list_outputs;

const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// It is dropped together with its socket.
#[derive(Default)]
pub(crate) struct OutputState {
    /// The bytes that the kernel has accepted.
    written_bytes: AtomicU64,
    /// A layer above the socket, such as TLS or the HTTP server, holds more.
    is_buffered: AtomicBool,
    /// The number of [`QueuedOutput`] values.
    queued_count: AtomicUsize,
}

impl OutputState {
    /// Returns `byte_count`.
    pub(super) fn record_write(&self, byte_count: usize) -> usize {
        self.written_bytes.fetch_add(byte_count as u64, Relaxed);
        byte_count
    }
}

/// Marks its connection's output as buffered while it exists. HTTP/2 queues output for each stream,
/// and flushes the connection without what flow control holds back.
pub(crate) struct QueuedOutput(Weak<OutputState>);

impl QueuedOutput {
    pub fn new(state: Weak<OutputState>) -> Self {
        if let Some(state) = state.upgrade() {
            state.queued_count.fetch_add(1, Relaxed);
        }
        Self(state)
    }
}

impl Drop for QueuedOutput {
    fn drop(&mut self) {
        if let Some(state) = self.0.upgrade() {
            state.queued_count.fetch_sub(1, Release);
        }
    }
}

/// Returns the bytes in the kernel that the peer's TCP has not acknowledged.
pub(crate) fn get_unacknowledged_bytes(descriptor: RawFd) -> usize {
    let mut byte_count: c_int = 0;
    // SAFETY: `TIOCOUTQ` writes one `c_int`. On an error it leaves the zero.
    unsafe { libc::ioctl(descriptor, libc::TIOCOUTQ, &raw mut byte_count) };
    byte_count as usize
}

struct PendingOutput {
    descriptor: RawFd,
    state: Weak<OutputState>,
    /// `written_bytes` when the connection was first seen without buffered output.
    end_offset: Option<u64>,
}

impl PendingOutput {
    /// Returns whether the output is acknowledged, or its connection has closed.
    fn check_completion(&mut self) -> bool {
        let Some(state) = self.state.upgrade() else {
            return true;
        };
        // An I/O thread counts its write before it drops its `QueuedOutput`.
        let is_flushed = !state.is_buffered.load(Relaxed) && state.queued_count.load(Acquire) == 0;
        let written_bytes = state.written_bytes.load(Relaxed);
        if is_flushed {
            self.end_offset.get_or_insert(written_bytes);
        }
        self.end_offset.is_some_and(|end_offset| {
            get_unacknowledged_bytes(self.descriptor) as u64 <= written_bytes - end_offset
        })
    }
}

/// Waits until each accepted connection has closed, or its peer has acknowledged the present output.
/// Later output is not awaited, because a peer that keeps sending requests would never leave none.
///
/// An earlier exit would lose buffered output, and the kernel's too if the peer then sent anything.
pub async fn wait_until_output_acknowledged() {
    let outputs = list_outputs().into_iter();
    let mut outputs = Vec::from_iter(outputs.map(|(descriptor, state)| PendingOutput {
        descriptor,
        state,
        end_offset: None,
    }));
    loop {
        outputs.retain_mut(|output| !output.check_completion());
        if outputs.is_empty() {
            return;
        }
        tokio::time::sleep(ACKNOWLEDGEMENT_POLL_INTERVAL).await;
    }
}

/// Marks its connection's output as buffered from each write until the next complete flush.
pub(crate) struct FlushTracker<S> {
    stream: S,
    state: Arc<OutputState>,
}

impl<S> FlushTracker<S> {
    /// `state` belongs to the socket underneath `stream`.
    pub fn new(stream: S, state: Arc<OutputState>) -> Self {
        Self { stream, state }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for FlushTracker<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, output)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for FlushTracker<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.state.is_buffered.store(true, Relaxed);
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.state.is_buffered.store(true, Relaxed);
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_flush(context);
        self.state.is_buffered.store(poll.is_pending(), Relaxed);
        poll
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_shutdown(context);
        self.state.is_buffered.store(poll.is_pending(), Relaxed);
        poll
    }
}
