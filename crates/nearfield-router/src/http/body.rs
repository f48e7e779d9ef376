//! Reads a request body within a size limit and the upload budget.

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nearfield_server::grow_buffer;
use nearfield_wire::{ErrorCode, Failure};

use super::budget::Reservation;

/// Refuses a `Content-Length` above the limits before it reads anything.
pub(super) async fn read_body(
    body: &mut Incoming,
    reservation: &mut Reservation<'_>,
    max_bytes: usize,
) -> Result<Bytes, Failure> {
    let mut reserve_bytes = |byte_count| {
        check_size("the request body", byte_count, max_bytes)?;
        reservation.grow_to(byte_count)
    };
    let declared_bytes = body.size_hint().lower().try_into().unwrap_or(usize::MAX);
    reserve_bytes(declared_bytes)?;
    let final_bytes = body
        .size_hint()
        .exact()
        .map_or(max_bytes, |_| declared_bytes);
    let mut content = Vec::new();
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
        let byte_count = content.len() + chunk.len();
        reserve_bytes(byte_count)?;
        if content.is_empty() && body.is_end_stream() {
            return Ok(chunk);
        }
        grow_buffer(&mut content, chunk.len(), final_bytes);
        content.extend_from_slice(&chunk);
    }
    Ok(content.into())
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
