//! Reads one turn's bytes of a stream, without a buffer for each stream.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, ReadBuf};

use crate::yielding_stream::BYTES_PER_TURN;

thread_local! {
    /// Shared by a thread's streams, so that it stays in the CPU's cache.
    static BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; BYTES_PER_TURN].into());
}

/// Gets the bytes of a turn in one or more pieces, none of them empty.
pub type BytesHandler<'a> = &'a mut dyn FnMut(&[u8]);

/// Implements [`Stream::poll_read_turn`](crate::Stream::poll_read_turn) for any stream.
pub(crate) fn poll_unbuffered_turn(
    context: &mut Context<'_>,
    stream: &mut (impl AsyncRead + Unpin + ?Sized),
    handle_bytes: BytesHandler<'_>,
) -> Poll<io::Result<bool>> {
    BUFFER.with_borrow_mut(|buffer| {
        let mut input = ReadBuf::new(buffer);
        let outcome = loop {
            let byte_count = input.filled().len();
            match Pin::new(&mut *stream).poll_read(context, &mut input) {
                Poll::Ready(Ok(())) if input.remaining() == 0 => break Poll::Ready(Ok(true)),
                Poll::Ready(Ok(())) if input.filled().len() > byte_count => {}
                outcome => break outcome.map_ok(|()| false),
            }
        };
        if !input.filled().is_empty() {
            handle_bytes(input.filled());
        }
        outcome
    })
}

/// Implements it without a copy, for a stream that has a buffer of its own.
pub(crate) fn poll_buffered_turn(
    context: &mut Context<'_>,
    stream: &mut (impl AsyncBufRead + Unpin),
    handle_bytes: BytesHandler<'_>,
) -> Poll<io::Result<bool>> {
    let mut byte_count = 0;
    while byte_count < BYTES_PER_TURN {
        let bytes = ready!(Pin::new(&mut *stream).poll_fill_buf(context))?;
        if bytes.is_empty() {
            return Poll::Ready(Ok(false));
        }
        handle_bytes(bytes);
        let length = bytes.len();
        Pin::new(&mut *stream).consume(length);
        byte_count += length;
    }
    Poll::Ready(Ok(true))
}
