//! The receiver's side of a sliding window.

use std::ops::Range;

/// Which part of some content has arrived, and which has been requested. The unit is the caller's:
/// bytes for a [`Fetcher`](crate::transfer::Fetcher), and stored segments for a replica.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReceiveWindow {
    received_end: u64,
    requested_end: u64,
}

impl ReceiveWindow {
    /// Everything before this offset has arrived.
    pub fn get_received_end(&self) -> u64 {
        self.received_end
    }

    /// Returns the length that has been requested and has not arrived.
    pub fn get_outstanding_length(&self) -> u64 {
        self.requested_end - self.received_end
    }

    /// Returns the next range to request, so that at most `window_size` is outstanding. Its length is
    /// a multiple of `refill_size`, unless it reaches `total_length`.
    pub fn poll_range(
        &mut self,
        window_size: u64,
        refill_size: u64,
        total_length: u64,
    ) -> Option<Range<u64>> {
        let (start, max_end) = (self.requested_end, self.received_end + window_size);
        let end = match total_length <= max_end {
            true => total_length,
            false => start + max_end.saturating_sub(start) / refill_size * refill_size,
        };
        self.requested_end = end.max(start);
        (start < end).then_some(start..end)
    }

    /// Records the arrival of the next `length` units.
    pub fn record_arrival(&mut self, length: u64) {
        self.received_end += length;
        self.requested_end = self.requested_end.max(self.received_end);
    }

    /// Treats the outstanding requests as lost, so that [`Self::poll_range`] repeats them.
    pub fn reset_requests(&mut self) {
        self.requested_end = self.received_end;
    }
}
