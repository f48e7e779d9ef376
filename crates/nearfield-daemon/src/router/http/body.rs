//! Reads a request body within a size limit and the upload budget.

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nearfield_transport::http::check_size;
use nearfield_transport::{grow_buffer, offload_work};
use nearfield_wire::{ErrorCode, Failure};

use crate::router::upload_budget::Reservation;

/// The event loop takes the page faults of this much of a body.
const MAX_UNMAPPED_BYTES: usize = 256 << 10;
/// Another thread maps the rest in steps of this size.
const MAPPING_STEP_BYTES: usize = 1 << 20;

/// Refuses a `Content-Length` above the limits before anything is read.
pub(super) async fn read_body(
    body: &mut Incoming,
    reservation: &mut Reservation<'_>,
    mut max_bytes: usize,
) -> Result<Bytes, Failure> {
    let declared_bytes = body.size_hint().exact();
    if let Some(declared_bytes) = declared_bytes {
        let declared_bytes = declared_bytes.try_into().unwrap_or(usize::MAX);
        check_size("the request body", declared_bytes, max_bytes)?;
        reservation.grow_to(declared_bytes)?;
        max_bytes = declared_bytes;
    }
    let (mut buffer, mut mapped_bytes) = (Vec::new(), MAX_UNMAPPED_BYTES);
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
        let received_bytes = buffer.len() + chunk.len();
        check_size("the request body", received_bytes, max_bytes)?;
        reservation.grow_to(received_bytes)?;
        if buffer.is_empty() && body.is_end_stream() {
            return Ok(chunk);
        }
        match declared_bytes {
            // The reservation covers it, and growing in steps would copy the body once more.
            Some(_) => buffer.reserve_exact(max_bytes - buffer.len()),
            None => grow_buffer(&mut buffer, chunk.len(), max_bytes),
        }
        if received_bytes > mapped_bytes {
            mapped_bytes = max_bytes.min(received_bytes + MAPPING_STEP_BYTES);
            buffer = offload_work(max_bytes, move || map_pages(buffer, mapped_bytes)).await;
        }
        buffer.extend_from_slice(&chunk);
    }
    Ok(buffer.into())
}

/// Writes to the spare capacity of `buffer` up to `end`. In a virtual machine, the page faults of a
/// burst of uploads would delay the event loop's replies past their deadlines.
fn map_pages(mut buffer: Vec<u8>, end: usize) -> Vec<u8> {
    let length = buffer.len();
    buffer.resize(end, 0);
    buffer.truncate(length);
    buffer
}
