//! Turns rustls's 4 KiB reads into one system call per arrival.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

/// Holds an Interest with a 64 KiB image, and stays below the allocators' size for direct mapping.
const READ_AHEAD_BYTES: usize = 80 << 10;

thread_local! {
    /// Shared by a thread's streams, so that it stays in the CPU's cache.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Unlike a `BufReader`, it holds no buffer while idle, which most of a router's connections are.
pub(crate) struct ReadAhead<S> {
    stream: S,
    buffer: Vec<u8>,
    consumed_count: usize,
}

impl<S> ReadAhead<S> {
    pub fn new(stream: S) -> Self {
        Self {
            stream,
            buffer: Vec::new(),
            consumed_count: 0,
        }
    }

    pub fn get_inner(&self) -> &S {
        &self.stream
    }

    pub fn get_inner_mut(&mut self) -> &mut S {
        &mut self.stream
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self {
            stream,
            buffer,
            consumed_count,
        } = self.get_mut();
        let mut outcome = Poll::Ready(Ok(()));
        if buffer.is_empty() {
            *buffer = SPARE_BUFFER.take();
            buffer.reserve(READ_AHEAD_BYTES);
            outcome = pin!(stream.read_buf(buffer)).poll(context).map_ok(drop);
        }
        let count = output.remaining().min(buffer.len() - *consumed_count);
        output.put_slice(&buffer[*consumed_count..][..count]);
        *consumed_count += count;
        if *consumed_count == buffer.len() {
            buffer.clear();
            *consumed_count = 0;
            SPARE_BUFFER.set(std::mem::take(buffer));
        }
        outcome
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAhead<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
