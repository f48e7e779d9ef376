//! Reads a request body within a size limit and the upload budget.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use nearfield_wire::{ErrorCode, Failure};

use super::budget::Reservation;

const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);
/// After a chunk above this size, the router's other connections run first.
const YIELD_THRESHOLD_BYTES: usize = 32 << 10;

pub(super) struct BodyReader<'a, 'budget> {
    body: &'a mut Incoming,
    reservation: &'a mut Reservation<'budget>,
    max_bytes: usize,
    byte_count: usize,
}

impl<'a, 'budget> BodyReader<'a, 'budget> {
    /// Refuses a `Content-Length` above the limits before any of the body is read.
    pub fn new(
        body: &'a mut Incoming,
        reservation: &'a mut Reservation<'budget>,
        max_bytes: usize,
    ) -> Result<Self, Failure> {
        let mut reader = Self {
            body,
            reservation,
            max_bytes,
            byte_count: 0,
        };
        reader.reserve_bytes(reader.get_declared_remainder())?;
        Ok(reader)
    }

    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, Failure> {
        if self.body.is_end_stream() {
            return Ok(None);
        }
        let frame = self.body.frame().await.transpose().map_err(|error| {
            Failure::new(
                ErrorCode::InvalidParams,
                format!("incomplete request body: {error}"),
            )
        })?;
        let Some(chunk) = frame.and_then(|frame| frame.into_data().ok()) else {
            return Ok(None);
        };
        self.byte_count += chunk.len();
        self.reserve_bytes(self.byte_count)?;
        if chunk.len() > YIELD_THRESHOLD_BYTES {
            tokio::task::yield_now().await;
        }
        Ok(Some(chunk))
    }

    /// A body that arrives in one chunk is not copied.
    pub async fn read_to_end(mut self) -> Result<Bytes, Failure> {
        let first_chunk = self.read_chunk().await?.unwrap_or_default();
        if self.body.is_end_stream() {
            return Ok(first_chunk);
        }
        let mut content = Vec::with_capacity(first_chunk.len() + self.get_declared_remainder());
        content.extend_from_slice(&first_chunk);
        while let Some(chunk) = self.read_chunk().await? {
            content.extend_from_slice(&chunk);
        }
        Ok(content.into())
    }

    fn get_declared_remainder(&self) -> usize {
        self.body
            .size_hint()
            .lower()
            .try_into()
            .unwrap_or(usize::MAX)
    }

    fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), Failure> {
        check_size("the request body", byte_count, self.max_bytes)?;
        self.reservation.grow_to(byte_count)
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

/// Discards the rest of a refused body. Closing the socket instead would reset the connection, and
/// a client that reads only after it has written would never see the refusal.
pub(super) fn discard_body(mut body: Incoming) {
    if !body.is_end_stream() {
        let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
        tokio::task::spawn_local(tokio::time::timeout(DISCARD_TIMEOUT, discard));
    }
}
