//! Reads one turn's bytes of a stream, without a buffer for each stream.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, ReadBuf};

use crate::BoxedStream;
use crate::yielding_stream::BYTES_PER_TURN;

/// The last read of a turn still has room for a whole TLS record.
const BUFFER_BYTES: usize = BYTES_PER_TURN + (32 << 10);

thread_local! {
    /// Shared by a thread's streams, so that it stays in the CPU's cache.
    static BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; BUFFER_BYTES].into());
}

/// Calls `handle_bytes` once, even if nothing was read. Becomes ready with `false` when `stream` has
/// ended, or `true` when it may have more.
pub(crate) fn poll_read_turn(
    context: &mut Context<'_>,
    stream: &mut BoxedStream,
    handle_bytes: impl FnOnce(&[u8]),
) -> Poll<io::Result<bool>> {
    BUFFER.with_borrow_mut(|buffer| {
        let mut input = ReadBuf::new(buffer);
        let outcome = loop {
            let byte_count = input.filled().len();
            match Pin::new(&mut *stream).poll_read(context, &mut input) {
                Poll::Ready(Ok(())) if input.filled().len() >= BYTES_PER_TURN => {
                    break Poll::Ready(Ok(true));
                }
                Poll::Ready(Ok(())) if input.filled().len() > byte_count => {}
                outcome => break outcome.map_ok(|()| false),
            }
        };
        handle_bytes(input.filled());
        outcome
    })
}
