//! Tells the callers that ask for little from one that floods.

use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// A light caller sends less than the mean divided by this, so all such callers together send less
/// than that fraction of the requests.
const LIGHT_CALLER_DIVISOR: usize = 4;
/// The heaviest caller sends at least this many times as much as a light one. Callers that have just moved
/// from another edge router would otherwise count as light for long enough to sustain a backlog.
const MIN_FLOOD_RATIO: usize = 32;
/// All counts are halved when their mean reaches this, so that they follow recent requests.
const MAX_MEAN_COUNT: usize = 256;

#[derive(Debug, Default)]
pub struct RequestCounts {
    by_caller: HashMap<u64, usize, FixedState>,
    total_count: usize,
    max_count: usize,
}

impl RequestCounts {
    /// Counts a request, and returns whether `caller` is light.
    pub fn record_request(&mut self, caller: u64) -> bool {
        if self.total_count > MAX_MEAN_COUNT * self.by_caller.len() {
            self.by_caller.retain(|_, count| {
                *count /= 2;
                *count > 0
            });
            self.total_count = self.by_caller.values().sum();
            self.max_count /= 2;
        }
        let count = self.by_caller.entry(caller).or_default();
        *count += 1;
        self.total_count += 1;
        let count = *count;
        self.max_count = self.max_count.max(count);
        MIN_FLOOD_RATIO * count <= self.max_count
            && LIGHT_CALLER_DIVISOR * count * self.by_caller.len() < self.total_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_requests(caller_count: u64, request_count: u64) -> RequestCounts {
        let mut counts = RequestCounts::default();
        for index in 0..request_count {
            counts.record_request(index % caller_count);
        }
        counts
    }

    #[test]
    fn new_caller_is_light_only_beside_a_much_heavier_one() {
        assert!(!record_requests(20, 400).record_request(99));
        assert!(record_requests(1, 400).record_request(99));
    }
}
