//! Bounds the time for which copying large content occupies the event loop.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, yield_now};

/// The most that one stream copies before the event loop polls its sockets and timers again.
pub(crate) const BYTES_PER_TURN: usize = 128 << 10;
/// The most streams that continue a long copy in one turn. Timers and replies wait for whole turns.
const STREAMS_PER_TURN: usize = 4;

/// Makes room for `additional_bytes` in a buffer that will hold at most `max_bytes`. A buffer
/// above 128 KiB gets that capacity at once, which costs no memory until it is written.
/// Doubling it would copy more than a turn allows.
pub fn grow_buffer(buffer: &mut Vec<u8>, additional_bytes: usize, max_bytes: usize) {
    if buffer.len() + additional_bytes > BYTES_PER_TURN {
        buffer.reserve_exact(max_bytes.saturating_sub(buffer.len()));
    } else {
        buffer.reserve(additional_bytes);
    }
}

/// A stream whose task yields after each 128 KiB, even if the peer keeps up with it.
pub struct YieldingStream<S> {
    stream: S,
    /// The bytes read and written since the last yield.
    byte_count: usize,
    /// A task, so that a stream that is no longer polled holds no other stream back.
    next_turn: Option<JoinHandle<()>>,
}

async fn wait_for_turn() {
    static PERMITS: Semaphore = Semaphore::const_new(STREAMS_PER_TURN);
    let _permit = PERMITS.acquire().await;
    yield_now().await;
}

impl<S: Unpin> YieldingStream<S> {
    pub fn new(stream: S) -> Self {
        Self {
            stream,
            byte_count: 0,
            next_turn: None,
        }
    }

    fn poll_copy(
        &mut self,
        context: &mut Context<'_>,
        copy: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if self.byte_count >= BYTES_PER_TURN {
            let next_turn = (self.next_turn).get_or_insert_with(|| tokio::spawn(wait_for_turn()));
            ready!(Pin::new(next_turn).poll(context))?;
            (self.byte_count, self.next_turn) = (0, None);
        }
        let count = ready!(copy(Pin::new(&mut self.stream), context))?;
        self.byte_count += count;
        Poll::Ready(Ok(count))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for YieldingStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_copy(context, |stream, context| {
            let start = buffer.filled().len();
            ready!(pin!(stream.take(BYTES_PER_TURN as u64)).poll_read(context, buffer))?;
            Poll::Ready(Ok(buffer.filled().len() - start))
        })
        .map_ok(drop)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for YieldingStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let bytes = &bytes[..bytes.len().min(BYTES_PER_TURN)];
        self.poll_copy(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if slices.iter().map(|slice| slice.len()).sum::<usize>() > BYTES_PER_TURN
            && let Some(first) = slices.iter().find(|slice| !slice.is_empty())
        {
            return self.poll_write(context, first);
        }
        self.poll_copy(context, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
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

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::io::AsyncWriteExt;

    use super::*;

    fn count_polls(future: impl Future) -> usize {
        let (mut future, mut poll_count) = (pin!(future), 0);
        crate::create_runtime()
            .unwrap()
            .block_on(poll_fn(|context| {
                poll_count += 1;
                future.as_mut().poll(context)
            }));
        poll_count
    }

    #[test]
    fn stream_that_is_always_ready_yields_after_each_turn_and_loses_nothing() {
        let content = Vec::from_iter((0..8 * BYTES_PER_TURN + 1).map(|index| (index % 251) as u8));
        let (mut written, mut read) = (Vec::new(), vec![0; content.len()]);
        assert_eq!(
            count_polls(YieldingStream::new(&mut written).write_all(&content)),
            9
        );
        assert_eq!(
            count_polls(YieldingStream::new(&written[..]).read_exact(&mut read)),
            9
        );
        assert!(read == content);
    }

    #[tokio::test]
    async fn many_long_copies_take_turns() {
        let copy_stream = |_| {
            tokio::spawn(async {
                let content = vec![0; BYTES_PER_TURN + 1];
                YieldingStream::new(tokio::io::sink())
                    .write_all(&content)
                    .await
            })
        };
        let copies = Vec::from_iter((0..20 * STREAMS_PER_TURN).map(copy_stream));
        let mut turn_count = 0;
        while !copies.iter().all(JoinHandle::is_finished) {
            yield_now().await;
            turn_count += 1;
        }
        assert!(turn_count >= 19, "{turn_count}");
    }
}
