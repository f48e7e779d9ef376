//! Reads a request body within a size limit and the upload budget.

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nearfield_transport::http::check_size;
use nearfield_transport::{grow_buffer, offload_work};
use nearfield_wire::{ErrorCode, Failure, Sha256Digest};
use sha2::{Digest, Sha256};

use crate::router::upload_budget::Reservation;

/// The event loop copies this much of a body. In a virtual machine, the page faults of more would delay
/// its replies past their deadlines during a burst of uploads.
const MAX_EVENT_LOOP_BYTES: usize = 256 << 10;
/// Another thread copies and hashes the rest in batches of this size, each while the next arrives.
const BATCH_BYTES: usize = 512 << 10;
/// A chunk of any length retains one of hyper's buffers, which the budget does not count.
const MAX_BATCH_CHUNK_COUNT: usize = 32;

struct ChunkReader<'a, 'b> {
    body: &'a mut Incoming,
    reservation: &'a mut Reservation<'b>,
    max_bytes: usize,
    received_bytes: usize,
    has_ended: bool,
}

impl ChunkReader<'_, '_> {
    async fn read_chunk(&mut self) -> Result<Option<Bytes>, Failure> {
        if self.has_ended || self.body.is_end_stream() {
            return Ok(None);
        }
        let frame = self.body.frame().await.transpose().map_err(|error| {
            Failure::new(
                ErrorCode::InvalidParams,
                format!("incomplete request body: {error}"),
            )
        })?;
        self.has_ended = frame.is_none();
        let chunk = frame.map(|frame| frame.into_data().unwrap_or_default());
        self.received_bytes += chunk.as_ref().map_or(0, Bytes::len);
        check_size("the request body", self.received_bytes, self.max_bytes)?;
        self.reservation.grow_to(self.received_bytes)?;
        Ok(chunk)
    }

    /// The batch is empty at the end of the body.
    async fn read_batch(&mut self) -> Result<Vec<Bytes>, Failure> {
        let (mut chunks, end) = (Vec::new(), self.received_bytes + BATCH_BYTES);
        while self.received_bytes < end
            && chunks.len() < MAX_BATCH_CHUNK_COUNT
            && let Some(chunk) = self.read_chunk().await?
        {
            chunks.push(chunk);
        }
        Ok(chunks)
    }
}

/// Refuses a `Content-Length` above the limits before anything is read. With `needs_digest`, a large
/// body is hashed while it arrives, and returned with its digest.
pub(super) async fn read_body(
    body: &mut Incoming,
    reservation: &mut Reservation<'_>,
    mut max_bytes: usize,
    needs_digest: bool,
) -> Result<(Bytes, Option<Sha256Digest>), Failure> {
    let declared_bytes = body.size_hint().exact();
    if let Some(declared_bytes) = declared_bytes {
        let declared_bytes = declared_bytes.try_into().unwrap_or(usize::MAX);
        check_size("the request body", declared_bytes, max_bytes)?;
        reservation.grow_to(declared_bytes)?;
        max_bytes = declared_bytes;
    }
    let mut reader = ChunkReader {
        body,
        reservation,
        max_bytes,
        received_bytes: 0,
        has_ended: false,
    };
    let mut buffer = Vec::new();
    while buffer.len() < MAX_EVENT_LOOP_BYTES
        && let Some(chunk) = reader.read_chunk().await?
    {
        if buffer.is_empty() && reader.body.is_end_stream() {
            return Ok((chunk, None));
        }
        match declared_bytes {
            // The reservation covers it, and growing in steps would copy the body once more.
            Some(_) => buffer.reserve_exact(max_bytes - buffer.len()),
            None => grow_buffer(&mut buffer, chunk.len(), max_bytes),
        }
        buffer.extend_from_slice(&chunk);
    }
    let mut batch = reader.read_batch().await?;
    let mut hasher = (needs_digest && !batch.is_empty()).then(Sha256::new);
    let mut hashed_bytes = 0;
    while !batch.is_empty() {
        let append_batch = move || {
            (batch.into_iter()).for_each(|chunk| buffer.extend_from_slice(&chunk));
            (hasher.iter_mut()).for_each(|hasher| hasher.update(&buffer[hashed_bytes..]));
            (buffer, hasher)
        };
        let append = async { Ok(offload_work(BATCH_BYTES, append_batch).await) };
        ((buffer, hasher), batch) = tokio::try_join!(append, reader.read_batch())?;
        hashed_bytes = buffer.len();
    }
    Ok((buffer.into(), hasher.map(|hasher| hasher.finalize().into())))
}
