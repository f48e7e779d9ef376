//! Keeps background work from delaying the threads that wait for its core.
//!
//! A low priority limits a thread's share of a core, but not how long it runs at a time: that can
//! be a whole scheduler tick. `SCHED_IDLE` would starve the thread on a busy host.

use std::time::{Duration, Instant};

const MIN_RUN_TIME: Duration = Duration::from_micros(200);
/// After a yield the thread runs for at least this fraction of the time that the yield took.
const RUN_TIME_DIVISOR: u32 = 4;
const STEPS_PER_CLOCK_READ: u32 = 8;

/// Yields the core at short intervals. Call it only while holding no lock that the event loop takes.
pub(crate) struct Pacer {
    step_count: u32,
    next_yield_time: Instant,
}

impl Pacer {
    pub fn new() -> Self {
        Self {
            step_count: 0,
            next_yield_time: Instant::now(),
        }
    }

    pub fn yield_if_due(&mut self) {
        self.step_count = (self.step_count + 1) % STEPS_PER_CLOCK_READ;
        if self.step_count != 0 {
            return;
        }
        let start_time = Instant::now();
        if start_time >= self.next_yield_time {
            std::thread::yield_now();
            let end_time = Instant::now();
            let run_time = MIN_RUN_TIME.max((end_time - start_time) / RUN_TIME_DIVISOR);
            self.next_yield_time = end_time + run_time;
        }
    }
}
