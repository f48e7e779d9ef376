//! Accepts segments, and verifies the completed content.

use nearfield_wire::link::{CloseReason, Segment, TransferMessage};
use nearfield_wire::{Sha256Digest, Time};

use super::{FetchEvent, Fetcher};
use crate::FetchError;

/// A fetch fails after this many invalid copies, even if more sources remain.
const MAX_DISCARD_COUNT: u32 = 64;

impl<L: Copy + Ord, K: Clone + Ord> Fetcher<L, K> {
    pub(super) fn handle_segment(
        &mut self,
        now: Time,
        id: (K, Sha256Digest),
        segment: &Segment<'_>,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let fetch = self
            .fetches
            .get_mut(&id)
            .expect("a transfer belongs to a fetch");
        let transfer = fetch
            .transfer
            .expect("an indexed transfer is its fetch's current one");
        let (length, max_length) = (segment.total_length, fetch.max_length);
        if length > max_length {
            return self.discard_content(
                now,
                id,
                FetchError::TooLarge { length, max_length },
                send,
            );
        }
        if !fetch.is_continued_by(&transfer, segment) {
            return self.discard_content(now, id, FetchError::Corrupt, send);
        }
        if fetch.total_length.is_none() {
            if self.reserved_bytes + length > self.capacity_bytes {
                return self.finish_fetch(id, Err(FetchError::OutOfMemory { length }), send);
            }
            self.reserved_bytes += length;
            fetch.total_length = Some(length);
        }
        fetch.append_segment(now, segment);
        if fetch.get_received_length() < length {
            if let Some((link, request)) = fetch.poll_request(id.1) {
                send(link, TransferMessage::Request(request));
            }
            return self.events.push_back(FetchEvent::Advanced { key: id.0 });
        }
        match fetch.take_content() {
            (content, digest) if digest == id.1 => self.finish_fetch(id, Ok(content), send),
            _ => self.discard_content(now, id, FetchError::Corrupt, send),
        }
    }

    /// Restarts a fetch from its first byte after invalid content.
    fn discard_content(
        &mut self,
        now: Time,
        id: (K, Sha256Digest),
        error: FetchError,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let fetch = self.fetches.get_mut(&id).expect("the fetch is running");
        self.reserved_bytes -= fetch.total_length.take().unwrap_or(0);
        fetch.take_content();
        fetch.final_error = error;
        fetch.discard_count += 1;
        if fetch.discard_count > MAX_DISCARD_COUNT {
            return self.finish_fetch(id, Err(error), send);
        }
        // After a takeover the invalid bytes may have come from an earlier device.
        let is_only_source = fetch
            .transfer
            .is_some_and(|transfer| transfer.start_offset == 0);
        let reason = if is_only_source {
            CloseReason::Corrupt
        } else {
            CloseReason::Finished
        };
        self.rotate_source(now, &id, reason, send);
    }
}
