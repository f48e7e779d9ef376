//! Records how many of a pool's workers have been needed at once.
//!
//! Batches go to the workers in turn, so under light load no single one stays idle for long. A pool
//! therefore has a surplus worker for as long as it has not had all of its workers busy together.

use std::time::{Duration, Instant};

/// A worker that was needed more recently never stops. The requests that have waited for its start
/// must be able to reach it and claim, however short `idle_timeout` is.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) struct Surplus {
    pub idle_duration: Duration,
    pub has_timed_out: bool,
}

pub(super) struct PoolUsage {
    /// At index `n`, when more than `n` workers were last needed.
    needed_at: Vec<Instant>,
    idle_timeout: Duration,
    /// Until then, the pool's worker has only shown that the version can start.
    has_had_demand: bool,
}

impl PoolUsage {
    pub fn new(max_worker_count: usize, idle_timeout: Duration) -> Self {
        Self {
            needed_at: vec![Instant::now(); max_worker_count],
            idle_timeout,
            has_had_demand: false,
        }
    }

    pub fn record_demand(&mut self) {
        self.has_had_demand = true;
    }

    pub fn record_use(&mut self, worker_count: usize) {
        self.needed_at[..worker_count].fill(Instant::now());
    }

    /// A batch has ended while `busy_count` workers were busy, including its own.
    pub fn record_batch(&mut self, busy_count: usize) {
        self.record_demand();
        self.record_use(busy_count);
    }

    /// Returns whether one of `ready_count` workers, not all of which are busy, may stop.
    pub fn find_surplus(&self, ready_count: usize) -> Option<Surplus> {
        let idle_duration = self.needed_at[ready_count - 1].elapsed();
        (idle_duration >= MIN_IDLE_DURATION).then_some(Surplus {
            idle_duration,
            has_timed_out: idle_duration >= self.idle_timeout || !self.has_had_demand,
        })
    }
}
