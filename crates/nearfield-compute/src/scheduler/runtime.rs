//! Measurements of one function on this node: how long it runs, and how many slots it uses.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_wire::Time;

/// After a change of runtime, the median follows within half as many runs.
const SAMPLE_COUNT: usize = 16;

/// The time constant of the load average, in median runtimes and at least.
const LOAD_PERIOD_IN_RUNTIMES: u32 = 8;
const MIN_LOAD_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Runtime {
    /// Predicts one run. A single slow run does not move it.
    pub median: Duration,
    /// Predicts a series of runs.
    pub mean: Duration,
}

#[derive(Debug, Default)]
pub(super) struct RuntimeEstimator {
    samples: VecDeque<Duration>,
    runtime: Option<Runtime>,
    load: f64,
    load_updated_at: Time,
}

impl RuntimeEstimator {
    /// Returns `None` until a run has been measured.
    pub fn get_runtime(&self) -> Option<Runtime> {
        self.runtime
    }

    /// Returns the average number of slots that the function has recently used.
    pub fn get_load(&self, now: Time) -> f64 {
        self.load * self.compute_decay(now - self.load_updated_at)
    }

    pub fn record_run(&mut self, now: Time, duration: Duration) {
        self.add_sample(duration);
        self.load = self.get_load(now) + 1.0 - self.compute_decay(duration);
        self.load_updated_at = now;
    }

    fn compute_decay(&self, duration: Duration) -> f64 {
        let median = self
            .runtime
            .map_or(Duration::ZERO, |runtime| runtime.median);
        let period = MIN_LOAD_PERIOD.max(median * LOAD_PERIOD_IN_RUNTIMES);
        (-duration.div_duration_f64(period)).exp()
    }

    pub fn add_sample(&mut self, duration: Duration) {
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(duration);
        let mut buffer = [Duration::ZERO; SAMPLE_COUNT];
        let samples = &mut buffer[..self.samples.len()];
        samples.copy_from_slice(self.samples.make_contiguous());
        self.runtime = Some(Runtime {
            mean: samples.iter().sum::<Duration>() / samples.len() as u32,
            median: *samples.select_nth_unstable((samples.len() - 1) / 2).1,
        });
    }
}
