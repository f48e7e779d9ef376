//! Measurements of one function on this node: how long it runs, and how many slots it uses.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_wire::Time;

/// After a change of runtime, the median follows within half as many runs.
const SAMPLE_COUNT: usize = 16;

/// The time constant of the load average.
const LOAD_PERIOD: Duration = Duration::from_secs(2);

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
        self.load * (-(now - self.load_updated_at).div_duration_f64(LOAD_PERIOD)).exp()
    }

    pub fn record_run(&mut self, now: Time, duration: Duration) {
        self.load = self.get_load(now) + 1.0 - (-duration.div_duration_f64(LOAD_PERIOD)).exp();
        self.load_updated_at = now;
        self.add_sample(duration);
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
