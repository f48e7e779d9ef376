//! The state of one fetch: its buffer, window and candidate sources.

use std::collections::VecDeque;

use crate::link::{RangeRequest, Segment, TransferMessage};
use crate::transfer::assembly::{Assembly, WorkSpawner};
use crate::transfer::{Charge, MAX_UNASSEMBLED_BYTES, REFILL_BYTES, ReceiveWindow, WINDOW_BYTES};
use crate::{SegmentedBytes, Sha256Digest, Time};

/// Shorter content is assembled as it arrives, one read at a time. Another thread would cost its
/// wake-ups, and a timer tick before its result is seen.
const MIN_BACKGROUND_BYTES: usize = 4 << 20;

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
    pub last_activity: Time,
    /// It waits for its turn to request bytes on `link`.
    pub is_queued: bool,
    /// The outstanding bytes that count against the limit of `link`.
    pub charged_bytes: u64,
    /// The window that its source has asked for, or zero.
    pub window_bytes: u32,
}

#[derive(Debug)]
pub(crate) struct Fetch<L> {
    pub max_length: u64,
    /// Sources to try after the current transfer's, each a link and a PIT token.
    pub sources: VecDeque<(L, u64)>,
    pub transfer: Option<Transfer<L>>,
    /// Known, and reserved in the fetcher's budget, from the first segment.
    pub total_length: Option<u64>,
    pub caller: u64,
    /// Present with `total_length`.
    pub charge: Option<Charge>,
    pub last_advance: Time,
    /// Reported if the sources run out.
    pub final_error: FetchError,
    pub discard_count: u32,
    pub window: ReceiveWindow,
    pub window_bytes: u32,
    /// The content stays in its frames, and is not copied into one buffer.
    pub keeps_segments: bool,
    /// Present from the first segment.
    assembly: Option<Assembly>,
}

impl<L: Copy + Eq> Fetch<L> {
    pub fn new(now: Time, max_length: u64, sources: VecDeque<(L, u64)>) -> Self {
        Self {
            max_length,
            sources,
            transfer: None,
            total_length: None,
            caller: 0,
            charge: None,
            last_advance: now,
            final_error: FetchError::Missing,
            discard_count: 0,
            window: ReceiveWindow::default(),
            window_bytes: WINDOW_BYTES,
            keeps_segments: false,
            assembly: None,
        }
    }

    pub fn get_received_length(&self) -> u64 {
        self.window.get_received_end()
    }

    pub fn is_fully_received(&self) -> bool {
        self.total_length == Some(self.get_received_length())
    }

    /// Whether the fetch waits for another thread, and not for its source.
    pub fn is_waiting_for_assembly(&self) -> bool {
        self.is_fully_received() || self.get_credit_bytes() < REFILL_BYTES
    }

    fn get_window_bytes(&self) -> u32 {
        (self.window_bytes).max(self.transfer.map_or(0, |transfer| transfer.window_bytes))
    }

    /// How many bytes may be in flight, given the segments that await their assembly.
    fn get_credit_bytes(&self) -> u32 {
        let queued_bytes = self.assembly.as_ref().map_or(0, Assembly::get_queued_bytes);
        (MAX_UNASSEMBLED_BYTES.max(self.get_window_bytes()) as usize).saturating_sub(queued_bytes)
            as u32
    }

    /// Refills the window. It sends a request if none is outstanding.
    pub fn send_requests(
        &mut self,
        digest: Sha256Digest,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let window_bytes = self
            .get_credit_bytes()
            .clamp(REFILL_BYTES, self.get_window_bytes());
        let length = (self.total_length).unwrap_or(self.max_length.max(WINDOW_BYTES.into()));
        if let Some(transfer) = self.transfer
            && let Some(range) =
                (self.window).poll_range(window_bytes.into(), REFILL_BYTES.into(), length)
        {
            let request = RangeRequest {
                transfer: transfer.id,
                token: transfer.token,
                digest,
                offset: range.start,
                length: (range.end - range.start) as u32,
            };
            for request in request.split_windows() {
                send(transfer.link, TransferMessage::Request(request));
            }
        }
    }

    /// Replaces the transfer's part of `link_bytes` with the bytes that its source still owes.
    pub fn update_charge(&mut self, link_bytes: &mut u64) {
        let remaining_bytes = self.max_length - self.get_received_length();
        let owed_bytes = self.window.get_outstanding_length().min(remaining_bytes);
        if let Some(transfer) = &mut self.transfer {
            *link_bytes += owed_bytes;
            *link_bytes -= std::mem::replace(&mut transfer.charged_bytes, owed_bytes);
        }
    }

    /// Makes `source` the next one to try. Returns false if it is not among the candidates.
    pub fn try_prefer_source(&mut self, source: (L, u64)) -> bool {
        let index = self.sources.iter().position(|other| *other == source);
        (index.inspect(|&index| self.sources.swap(0, index))).is_some()
    }

    /// Whether `segment` was requested and continues the buffer.
    pub fn is_continued_by(&self, segment: &Segment<'_>) -> bool {
        let end = self.get_received_length() + segment.bytes.len() as u64;
        segment.offset == self.get_received_length()
            && self
                .total_length
                .is_none_or(|length| length == segment.total_length)
            && end <= segment.total_length
            && segment.bytes.len() as u64 <= self.window.get_outstanding_length()
            && (!segment.bytes.is_empty() || segment.total_length == 0)
    }

    pub fn append_segment(
        &mut self,
        now: Time,
        segment: &Segment<'_>,
        spawner: Option<&WorkSpawner>,
    ) {
        // The driver's hash covers one transfer, so it is the content's only if that has sent all of it.
        let is_only_transfer = (self.transfer).is_some_and(|transfer| transfer.start_offset == 0);
        let hasher = segment.bytes.get_hasher().filter(|_| is_only_transfer);
        let total_length = segment.total_length as usize;
        self.assembly
            .get_or_insert_with(|| {
                let spawner = spawner.filter(|_| total_length >= MIN_BACKGROUND_BYTES);
                Assembly::with_options(total_length, self.keeps_segments, hasher.is_some(), spawner)
            })
            .append_segment(segment.bytes, hasher);
        self.window.record_arrival(segment.bytes.len() as u64);
        self.record_activity(now);
    }

    pub fn record_activity(&mut self, now: Time) {
        self.last_advance = now;
        if let Some(transfer) = &mut self.transfer {
            transfer.last_activity = now;
        }
    }

    /// Takes the whole content and its SHA-256 once they are ready.
    pub fn poll_content(&mut self) -> Option<(SegmentedBytes, Sha256Digest)> {
        self.assembly.as_mut()?.poll_content()
    }

    pub fn discard_content(&mut self) {
        (self.window, self.assembly) = (ReceiveWindow::default(), None);
    }
}
