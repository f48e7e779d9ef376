//! Accepts segments, and verifies the completed content.

use super::{FetchEvent, Fetcher};
use crate::link::{CloseReason, Segment, TransferMessage};
use crate::transfer::{Assembly, FetchError};
use crate::{Sha256Digest, Time};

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
        let (length, max_length) = (segment.total_length, fetch.max_length);
        if length > max_length {
            return self.discard_content(
                now,
                id,
                FetchError::TooLarge { length, max_length },
                send,
            );
        }
        if !fetch.is_continued_by(segment) {
            return self.discard_content(now, id, FetchError::Corrupt, send);
        }
        if fetch.total_length.is_none() && !self.try_reserve_memory(&id, length, send) {
            return self.finish_fetch(id, Err(FetchError::OutOfMemory { length }), send);
        }
        let fetch = self.fetches.get_mut(&id).expect("the fetch is running");
        fetch.append_segment(now, segment, self.spawner.as_ref());
        if !fetch.is_fully_received() {
            let key = id.0.clone();
            self.events.push_back(FetchEvent::Advanced { key });
        }
        self.continue_fetch(now, id, send);
    }

    fn try_reserve_memory(
        &mut self,
        id: &(K, Sha256Digest),
        length: u64,
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) -> bool {
        let (caller, free_bytes) = (
            self.get_fetch(id).caller,
            self.capacity_bytes - self.reserved_bytes,
        );
        let Some(evictions) = self.shares.select_evictions(caller, length, free_bytes) else {
            return false;
        };
        for (_, evicted_id) in evictions {
            let length = self.get_fetch(&evicted_id).total_length.unwrap_or(0);
            self.finish_fetch(evicted_id, Err(FetchError::OutOfMemory { length }), send);
        }
        self.reserved_bytes += length;
        let charge = self.shares.insert(caller, id.clone(), length);
        let fetch = self.get_fetch(id);
        (fetch.total_length, fetch.charge) = (Some(length), Some(charge));
        true
    }

    pub(super) fn release_memory(&mut self, id: &(K, Sha256Digest)) {
        let fetch = self.get_fetch(id);
        if let Some((length, charge)) = fetch.total_length.take().zip(fetch.charge.take()) {
            self.reserved_bytes -= length;
            self.shares.remove(charge);
        }
    }

    /// Verifies complete content, or requests more unless the assembly is behind.
    pub(super) fn continue_fetch(
        &mut self,
        now: Time,
        id: (K, Sha256Digest),
        send: &mut impl FnMut(L, TransferMessage<'_>),
    ) {
        let fetch = self.get_fetch(&id);
        match fetch.poll_content() {
            Some((content, digest)) if digest == id.1 => self.finish_fetch(id, Ok(content), send),
            Some(_) => self.discard_content(now, id, FetchError::Corrupt, send),
            None if fetch.is_waiting_for_assembly() => {
                self.schedule_sweep(now + Assembly::POLL_INTERVAL)
            }
            None => self.request_ranges(&id, send),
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
        self.release_memory(&id);
        let fetch = self.fetches.get_mut(&id).expect("the fetch is running");
        fetch.discard_content();
        fetch.final_error = error;
        fetch.discard_count += 1;
        if fetch.discard_count > self.max_discard_count {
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
