//! Reads a request body within a size limit and the upload budget.

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nearfield_wire::{ErrorCode, Failure};

use super::budget::Reservation;

/// Every batch but the last is larger. Growing a larger buffer would copy for too long.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct BodyReader<'a, 'b> {
    body: &'a mut Incoming,
    reservation: &'a mut Reservation<'b>,
    max_bytes: usize,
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
        if let Some(length) = body.size_hint().exact() {
            let declared_bytes = length.try_into().unwrap_or(usize::MAX);
            check_size("the request body", declared_bytes, max_bytes)?;
            reservation.grow_to(declared_bytes)?;
            max_bytes = declared_bytes;
        }
        Ok(Self {
            body,
            reservation,
            max_bytes,
            received_bytes: 0,
            is_complete: false,
        })
    }

    pub async fn read_to_end(&mut self) -> Result<Bytes, Failure> {
        let mut buffer = BytesMut::new();
        while let Some(chunk) = self.read_chunk().await? {
            if buffer.is_empty() && self.body.is_end_stream() {
                return Ok(chunk);
            }
            self.append_chunk(&mut buffer, &chunk);
        }
        Ok(buffer.freeze())
    }

    /// Batches from one `buffer` are adjacent in one allocation, so `BytesMut::unsplit` joins them
    /// without a copy. The last batch owns the spare capacity.
    pub async fn read_batch(&mut self, buffer: &mut BytesMut) -> Result<BytesMut, Failure> {
        while buffer.len() <= BATCH_BYTES {
            let Some(chunk) = self.read_chunk().await? else {
                return Ok(std::mem::take(buffer));
            };
            self.append_chunk(buffer, &chunk);
        }
        Ok(buffer.split())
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

    fn append_chunk(&self, buffer: &mut BytesMut, chunk: &[u8]) {
        if self.received_bytes > BATCH_BYTES {
            // The capacity for the rest of the body costs no memory until it is written.
            buffer.reserve(chunk.len() + self.max_bytes - self.received_bytes);
        }
        buffer.extend_from_slice(chunk);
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
