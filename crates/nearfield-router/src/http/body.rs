//! Reads a request body within a size limit and the upload budget.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nearfield_wire::{ErrorCode, Failure};

use super::budget::Reservation;

const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);
/// Smaller chunks are copied together, since each would keep one of hyper's buffers allocated.
const MIN_RETAINED_CHUNK_BYTES: usize = 256 << 10;

/// Returns the body in chunks, because joining a large body would stall the event loop. It refuses a
/// `Content-Length` above the limits before it reads anything.
pub(super) async fn read_body(
    body: &mut Incoming,
    reservation: &mut Reservation<'_>,
    max_bytes: usize,
) -> Result<Vec<Bytes>, Failure> {
    let mut reserve_bytes = |byte_count| {
        check_size("the request body", byte_count, max_bytes)?;
        reservation.grow_to(byte_count)
    };
    reserve_bytes(body.size_hint().lower().try_into().unwrap_or(usize::MAX))?;
    let (mut chunks, mut copied, mut byte_count) = (Vec::new(), Vec::new(), 0);
    while !body.is_end_stream()
        && let Some(frame) = body.frame().await
    {
        let frame = frame.map_err(|error| {
            Failure::new(
                ErrorCode::InvalidParams,
                format!("incomplete request body: {error}"),
            )
        })?;
        let chunk = frame.into_data().unwrap_or_default();
        byte_count += chunk.len();
        reserve_bytes(byte_count)?;
        let is_large = chunk.len() >= MIN_RETAINED_CHUNK_BYTES;
        if is_large || body.is_end_stream() {
            chunks.extend(take_chunk(&mut copied).into_iter().chain([chunk]));
        } else {
            copied.extend_from_slice(&chunk);
        }
        if is_large || copied.len() >= MIN_RETAINED_CHUNK_BYTES {
            chunks.extend(take_chunk(&mut copied));
            tokio::task::yield_now().await;
        }
    }
    chunks.extend(take_chunk(&mut copied));
    Ok(chunks)
}

fn take_chunk(buffer: &mut Vec<u8>) -> Option<Bytes> {
    (!buffer.is_empty()).then(|| std::mem::take(buffer).into_boxed_slice().into())
}

pub(super) fn check_size(
    subject: &str,
    byte_count: usize,
    max_bytes: usize,
) -> Result<(), Failure> {
    if byte_count <= max_bytes {
        return Ok(());
    }
    Err(Failure::new(
        ErrorCode::TooLarge,
        format!("{subject} has at least {byte_count} bytes; the limit is {max_bytes}"),
    ))
}

/// Discards the rest of a refused body. Closing the socket instead would reset the connection, and
/// a client that reads only after it has written would never see the refusal.
pub(super) fn discard_body(mut body: Incoming) {
    if !body.is_end_stream() {
        let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
        tokio::task::spawn_local(tokio::time::timeout(DISCARD_TIMEOUT, discard));
    }
}
