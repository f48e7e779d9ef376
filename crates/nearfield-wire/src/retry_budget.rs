//! Limits what a sender repeats to a fixed share of what it sends for the first time.

/// Each first transmission earns `1 / RETRY_SHARE_DIVISOR` of its cost.
const RETRY_SHARE_DIVISOR: usize = 5;
/// The cost of an Interest beyond its input bytes.
const INTEREST_COST_BYTES: usize = 1 << 10;

/// A token bucket that one sender shares among all its requests and next hops.
///
/// The caller exempts a request whose link has closed, since its earlier bytes are not in flight.
#[derive(Clone, Copy, Debug)]
pub struct RetryBudget {
    balance_bytes: usize,
    capacity_bytes: usize,
}

impl RetryBudget {
    /// Creates a full budget. `capacity_bytes` bounds a burst of retries.
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            balance_bytes: capacity_bytes,
            capacity_bytes,
        }
    }

    /// Records the first transmission of a request with `input_bytes` of inputs.
    #[inline]
    pub fn record_request(&mut self, input_bytes: usize) {
        let deposit_bytes = (input_bytes + INTEREST_COST_BYTES) / RETRY_SHARE_DIVISOR;
        self.balance_bytes = (self.balance_bytes + deposit_bytes).min(self.capacity_bytes);
    }

    /// Pays for sending a request with `input_bytes` of inputs again, or returns `false`. A cost
    /// above the capacity takes a full budget, so that no request is too large to repeat.
    pub fn try_resend(&mut self, input_bytes: usize) -> bool {
        let cost_bytes = (input_bytes + INTEREST_COST_BYTES).min(self.capacity_bytes);
        let remainder = self.balance_bytes.checked_sub(cost_bytes);
        self.balance_bytes = remainder.unwrap_or(self.balance_bytes);
        remainder.is_some()
    }

    /// Like [`try_resend`](Self::try_resend), for a request that leaves a silent next hop for one
    /// that [has just answered](crate::SilenceDetector::has_just_answered). Its first such move is
    /// free. `has_moved` belongs to the request.
    pub fn try_move(&mut self, input_bytes: usize, has_moved: &mut bool) -> bool {
        !std::mem::replace(has_moved, true) || self.try_resend(input_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IMAGE_BYTES: usize = 64 << 10;

    #[test]
    fn resends_are_a_fifth_of_the_requests_after_one_burst() {
        let mut budget = RetryBudget::new(10 * (IMAGE_BYTES + INTEREST_COST_BYTES));
        (0..1000).for_each(|_| budget.record_request(IMAGE_BYTES));
        let burst_count = (0..100).filter(|_| budget.try_resend(IMAGE_BYTES)).count();
        assert_eq!(burst_count, 10);
        let resends = (0..1000).filter(|_| {
            budget.record_request(IMAGE_BYTES);
            budget.try_resend(IMAGE_BYTES)
        });
        assert_eq!(resends.count(), 200);
    }

    #[test]
    fn only_the_first_move_of_a_request_is_free() {
        let (mut budget, mut has_moved) = (RetryBudget::new(IMAGE_BYTES), false);
        let moves = [(); 3].map(|()| budget.try_move(IMAGE_BYTES, &mut has_moved));
        assert_eq!(moves, [true, true, false]);
    }
}
