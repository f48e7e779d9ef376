//! Bounds the time for which copying large content occupies the event loop.

use std::cell::Cell;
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
/// While that many wait, any other stream waits after this much. A write of this size never waits.
const SMALL_MESSAGE_BYTES: usize = 8 << 10;

thread_local! {
    static WAITING_STREAM_COUNT: Cell<usize> = const { Cell::new(0) };
}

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
    /// The bytes read and written since the last yield or small reply.
    byte_count: usize,
    /// The stream has waited for the turn in which it copies those bytes.
    has_turn: bool,
    /// The next small write is a reply.
    has_read: bool,
    /// A task, so that a stream that is no longer polled holds no other stream back.
    next_turn: Option<JoinHandle<()>>,
}

/// Counts the stream at once, since the task starts only after every other ready stream has run.
fn spawn_turn_task() -> JoinHandle<()> {
    static PERMITS: Semaphore = Semaphore::const_new(STREAMS_PER_TURN);
    WAITING_STREAM_COUNT.with(|count| count.update(|count| count + 1));
    tokio::spawn(async {
        let _permit = PERMITS.acquire().await;
        yield_now().await;
        WAITING_STREAM_COUNT.with(|count| count.update(|count| count.saturating_sub(1)));
    })
}

impl<S: Unpin> YieldingStream<S> {
    pub fn new(stream: S) -> Self {
        Self {
            stream,
            byte_count: 0,
            has_turn: false,
            has_read: false,
            next_turn: None,
        }
    }

    fn get_byte_limit(&self) -> usize {
        match self.has_turn || WAITING_STREAM_COUNT.get() < STREAMS_PER_TURN {
            true => BYTES_PER_TURN,
            false => SMALL_MESSAGE_BYTES,
        }
    }

    /// `copy` gets the most bytes that it may copy.
    fn poll_copy(
        &mut self,
        context: &mut Context<'_>,
        copy: impl FnOnce(Pin<&mut S>, &mut Context<'_>, usize) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if self.next_turn.is_some() || self.byte_count >= self.get_byte_limit() {
            let next_turn = self.next_turn.get_or_insert_with(spawn_turn_task);
            ready!(Pin::new(next_turn).poll(context))?;
            (self.byte_count, self.has_turn, self.next_turn) = (0, true, None);
        }
        let max_bytes = self.get_byte_limit();
        let count = ready!(copy(Pin::new(&mut self.stream), context, max_bytes))?;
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
        self.has_read = true;
        self.poll_copy(context, |stream, context, max_bytes| {
            let start = buffer.filled().len();
            ready!(pin!(stream.take(max_bytes as u64)).poll_read(context, buffer))?;
            Poll::Ready(Ok(buffer.filled().len() - start))
        })
        .map_ok(drop)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for YieldingStream<S> {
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
        let total_bytes: usize = slices.iter().map(|slice| slice.len()).sum();
        // A reply may be close to its deadline, and ends the request whose bytes were counted.
        if total_bytes <= SMALL_MESSAGE_BYTES {
            if std::mem::take(&mut self.has_read) {
                (self.byte_count, self.has_turn) = (0, false);
            }
            return Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        }
        self.poll_copy(context, |stream, context, max_bytes| {
            if total_bytes <= max_bytes {
                return stream.poll_write_vectored(context, slices);
            }
            let mut remaining_bytes = max_bytes;
            let prefix = slices.iter().map_while(|slice| {
                let length = (remaining_bytes > 0).then(|| slice.len().min(remaining_bytes))?;
                remaining_bytes -= length;
                Some(IoSlice::new(&slice[..length]))
            });
            stream.poll_write_vectored(context, &Vec::from_iter(prefix))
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
    use std::task::Waker;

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
        let content = Vec::from_iter((0..9 * BYTES_PER_TURN).map(|index| (index % 251) as u8));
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
    async fn one_vectored_write_fills_a_turn() {
        let parts = [0, 1, 2, 3].map(|byte| vec![byte; 48 << 10]);
        let slices = parts.each_ref().map(|part| IoSlice::new(part));
        let mut stream = YieldingStream::new(Vec::new());
        assert_eq!(
            stream.write_vectored(&slices).await.unwrap(),
            BYTES_PER_TURN
        );
        assert!(stream.stream == parts.concat()[..BYTES_PER_TURN]);
    }

    /// Starts `count` streams that each write `byte_count` bytes to a buffer of their own.
    fn start_writes(count: usize, byte_count: usize) -> Vec<YieldingStream<Vec<u8>>> {
        let (content, context) = (vec![0; byte_count], &mut Context::from_waker(Waker::noop()));
        let start_write = |_| {
            let mut stream = YieldingStream::new(Vec::new());
            assert!(pin!(stream.write_all(&content)).poll(context).is_pending());
            stream
        };
        Vec::from_iter((0..count).map(start_write))
    }

    #[tokio::test]
    async fn burst_of_new_streams_copies_little_more_than_one_turn_allows() {
        let streams = start_writes(80, 3 << 20);
        let byte_count: usize = streams.iter().map(|stream| stream.stream.len()).sum();
        assert!(byte_count <= 3 * STREAMS_PER_TURN * BYTES_PER_TURN);
    }

    #[tokio::test]
    async fn small_write_does_not_wait_for_a_turn() {
        let context = &mut Context::from_waker(Waker::noop());
        for mut stream in start_writes(80, 3 << 20) {
            assert!(pin!(stream.write_all(b"reply")).poll(context).is_ready());
        }
    }

    #[tokio::test]
    async fn many_long_copies_take_turns() {
        let copy_stream = |_| {
            tokio::spawn(async {
                let content = vec![0; 2 * BYTES_PER_TURN];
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
