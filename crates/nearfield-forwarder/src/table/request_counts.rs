//! Tells the callers that ask for little from one that floods.

use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// A light caller sends less than the mean divided by this, so all such callers together send less
/// than that fraction of the requests.
const LIGHT_CALLER_DIVISOR: usize = 4;
/// All counts are halved when their mean reaches this, so that they follow recent requests.
const MAX_MEAN_COUNT: usize = 256;

#[derive(Debug, Default)]
pub struct RequestCounts {
    by_caller: HashMap<u64, usize, FixedState>,
    total_count: usize,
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
        }
        let count = self.by_caller.entry(caller).or_default();
        *count += 1;
        self.total_count += 1;
        LIGHT_CALLER_DIVISOR * *count * self.by_caller.len() < self.total_count
    }
}
