//! Reads a request body within a size limit and the upload budget.

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nearfield_server::grow_buffer;
use nearfield_wire::{ErrorCode, Failure};

use super::append_buffer::AppendBuffer;
use super::budget::Reservation;

/// Every batch but the last is larger.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct BodyReader<'a, 'b> {
    body: &'a mut Incoming,
    reservation: &'a mut Reservation<'b>,
    max_bytes: usize,
    /// The `Content-Length`.
    pub declared_bytes: Option<usize>,
    pub received_bytes: usize,
    pub is_complete: bool,
}

impl<'a, 'b> BodyReader<'a, 'b> {
    /// Refuses a `Content-Length` above the limits before anything is read.
    pub fn new(
        body: &'a mut Incoming,
        reservation: &'a mut Reservation<'b>,
        mut max_bytes: usize,
    ) -> Result<Self, Failure> {
        let declared_bytes =
            (body.size_hint().exact()).map(|length| length.try_into().unwrap_or(usize::MAX));
        if let Some(declared_bytes) = declared_bytes {
            check_size("the request body", declared_bytes, max_bytes)?;
            reservation.grow_to(declared_bytes)?;
            max_bytes = declared_bytes;
        }
        Ok(Self {
            body,
            reservation,
            max_bytes,
            declared_bytes,
            received_bytes: 0,
            is_complete: false,
        })
    }

    pub async fn read_to_end(&mut self) -> Result<Bytes, Failure> {
        let mut buffer = Vec::new();
        while let Some(chunk) = self.read_chunk().await? {
            if buffer.is_empty() && self.body.is_end_stream() {
                return Ok(chunk);
            }
            grow_buffer(&mut buffer, chunk.len(), self.max_bytes);
            buffer.extend_from_slice(&chunk);
        }
        Ok(buffer.into())
    }

    /// Appends the next batch to `buffer`, and returns the whole body so far.
    pub async fn read_batch(&mut self, buffer: &mut AppendBuffer) -> Result<Bytes, Failure> {
        let batch_end = self.received_bytes + BATCH_BYTES;
        while self.received_bytes <= batch_end
            && let Some(chunk) = self.read_chunk().await?
        {
            buffer.append_chunk(&chunk, self.max_bytes);
        }
        Ok(buffer.share_content())
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>, Failure> {
        let frame = if self.body.is_end_stream() {
            None
        } else {
            self.body.frame().await
        };
        let Some(frame) = frame else {
            self.is_complete = true;
            return Ok(None);
        };
        let frame = frame.map_err(|error| {
            Failure::new(
                ErrorCode::InvalidParams,
                format!("incomplete request body: {error}"),
            )
        })?;
        let chunk = frame.into_data().unwrap_or_default();
        self.received_bytes += chunk.len();
        check_size("the request body", self.received_bytes, self.max_bytes)?;
        self.reservation.grow_to(self.received_bytes)?;
        Ok(Some(chunk))
    }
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
