//! The state of one fetch: its buffer, window and candidate sources.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::link::{RangeRequest, Segment};
use crate::transfer::assembly::{Assembly, WorkSpawner};
use crate::transfer::{MAX_UNASSEMBLED_BYTES, REFILL_BYTES, WINDOW_BYTES};
use crate::{Sha256Digest, Time};

/// Why a fetch failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    /// Every source answered that it lacks the content.
    #[error("no source has the content")]
    Missing,
    /// A source sent other bytes than the digest names, and no other source has the content.
    #[error("the received bytes do not match the SHA-256")]
    Corrupt,
    /// No source sent a segment for several seconds.
    #[error("the transfer stalled")]
    Stalled,
    /// The only content on offer is longer than the fetch allows.
    #[error("the content has {length} bytes, above the limit of {max_length}")]
    TooLarge {
        /// The length that the source reported.
        length: u64,
        /// The fetch's limit.
        max_length: u64,
    },
    /// Other fetches hold the fetcher's memory. The caller should answer busy.
    #[error("no transfer memory is free for {length} bytes")]
    OutOfMemory {
        /// The length that the source reported.
        length: u64,
    },
}

/// One attempt to pull the rest of the content from one source.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transfer<L> {
    pub id: u64,
    pub link: L,
    pub token: u64,
    /// The buffer's length when the transfer began. Earlier bytes came from other transfers.
    pub start_offset: u64,
    pub requested_end: u64,
    pub last_activity: Time,
}

#[derive(Debug)]
pub(crate) struct Fetch<L> {
    pub max_length: u64,
    /// Sources to try after the current transfer's, each a link and a PIT token.
    pub sources: VecDeque<(L, u64)>,
    pub transfer: Option<Transfer<L>>,
    /// Known, and reserved in the fetcher's budget, from the first segment.
    pub total_length: Option<u64>,
    pub last_advance: Time,
    /// Reported if the sources run out.
    pub final_error: FetchError,
    pub discard_count: u32,
    received_length: u64,
    /// Present from the first segment.
    assembly: Option<Assembly>,
}

impl<L: Copy> Fetch<L> {
    pub fn new(now: Time, max_length: u64, sources: VecDeque<(L, u64)>) -> Self {
        Self {
            max_length,
            sources,
            transfer: None,
            total_length: None,
            last_advance: now,
            final_error: FetchError::Missing,
            discard_count: 0,
            received_length: 0,
            assembly: None,
        }
    }

    pub fn get_received_length(&self) -> u64 {
        self.received_length
    }

    pub fn is_fully_received(&self) -> bool {
        self.total_length == Some(self.received_length)
    }

    /// Whether the fetch waits for another thread, and not for its source.
    pub fn is_waiting_for_assembly(&self) -> bool {
        self.is_fully_received() || self.get_credit_bytes() < REFILL_BYTES
    }

    /// How many bytes may be in flight, given the segments that await their assembly.
    fn get_credit_bytes(&self) -> u32 {
        let queued_bytes = self.assembly.as_ref().map_or(0, Assembly::get_queued_bytes);
        (MAX_UNASSEMBLED_BYTES as usize).saturating_sub(queued_bytes) as u32
    }

    /// Returns the request that refills the window. There is one if none is outstanding.
    pub fn poll_request(&mut self, digest: Sha256Digest) -> Option<(L, RangeRequest)> {
        let credit_bytes = self.get_credit_bytes();
        let transfer = self.transfer.as_mut()?;
        let offset = transfer.requested_end;
        let window_bytes = u64::from(credit_bytes.clamp(REFILL_BYTES, WINDOW_BYTES));
        let free_bytes = (self.received_length + window_bytes).saturating_sub(offset);
        let end = (offset + free_bytes - free_bytes % u64::from(REFILL_BYTES))
            .min(self.total_length.unwrap_or(u64::MAX));
        if end <= offset {
            return None;
        }
        transfer.requested_end = end;
        let length = (end - offset) as u32;
        Some((
            transfer.link,
            RangeRequest {
                transfer: transfer.id,
                token: transfer.token,
                digest,
                offset,
                length,
            },
        ))
    }

    /// Whether `segment` was requested and continues the buffer.
    pub fn is_continued_by(&self, transfer: &Transfer<L>, segment: &Segment<'_>) -> bool {
        let end = self.get_received_length() + segment.bytes.len() as u64;
        segment.offset == self.get_received_length()
            && self
                .total_length
                .is_none_or(|length| length == segment.total_length)
            && end <= segment.total_length.min(transfer.requested_end)
            && (!segment.bytes.is_empty() || segment.total_length == 0)
    }

    pub fn append_segment(
        &mut self,
        now: Time,
        segment: &Segment<'_>,
        spawner: Option<&WorkSpawner>,
    ) {
        self.assembly
            .get_or_insert_with(|| Assembly::new(segment.total_length as usize, spawner))
            .append_segment(segment.bytes);
        self.received_length += segment.bytes.len() as u64;
        self.last_advance = now;
        if let Some(transfer) = &mut self.transfer {
            transfer.last_activity = now;
        }
    }

    /// Takes the whole content and its SHA-256 once they are ready.
    pub fn poll_content(&mut self) -> Option<(Bytes, Sha256Digest)> {
        if !self.is_fully_received() {
            return None;
        }
        self.assembly.as_mut()?.poll_content()
    }

    pub fn discard_content(&mut self) {
        (self.received_length, self.assembly) = (0, None);
    }
}
