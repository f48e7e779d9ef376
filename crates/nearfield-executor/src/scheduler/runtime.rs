//! Measurements of one function on this node: how long it runs, and how many slots it uses.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_wire::Time;
use smallvec::SmallVec;

/// After a change of runtime, the median follows within half as many runs.
const SAMPLE_COUNT: usize = 16;

/// The slowest run counts as at most this many times the second slowest, so that one large input
/// does not make the next requests seem late.
const MAX_OUTLIER_RATIO: u32 = 4;

/// Runs that are this long, and end within the spread of each other, may have met the same stall.
const MIN_STALL: Duration = Duration::from_millis(200);
const STALL_END_SPREAD: Duration = Duration::from_millis(25);

/// A longer first call of a worker may have loaded a model.
const MAX_PLAIN_FIRST_RUN: Duration = Duration::from_millis(100);

/// The weight of the assumption that a batch saves nothing, as a sum of squared size deviations.
const PRIOR_VARIANCE: f64 = 0.5;

/// The time constant of the load average, in median runtimes and at least.
const LOAD_PERIOD_IN_RUNTIMES: u32 = 8;
const MIN_LOAD_PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Runtime {
    /// Predicts one run. A single slow run does not move it.
    pub median: Duration,
    /// Predicts a series of runs.
    pub mean: Duration,
    /// Three quarters of the runs are within this of the median.
    pub deviation: Duration,
    /// The mean number of jobs in a run.
    pub mean_size: f64,
    /// The seconds that one more job adds to a batch.
    job_seconds: f64,
}

impl Runtime {
    /// Predicts a run of `size` jobs.
    pub fn predict_batch(&self, size: usize) -> Duration {
        let seconds = self.mean.as_secs_f64() + self.job_seconds * (size as f64 - self.mean_size);
        // `Duration::from_secs_f64` rounds exactly, which takes several times as long.
        Duration::from_nanos((seconds * 1e9 + 0.5) as u64)
    }
}

#[derive(Debug, Default)]
pub(super) struct RuntimeEstimator {
    /// The duration and the size of each recent run.
    samples: VecDeque<(Duration, usize)>,
    runtime: Option<Runtime>,
    /// How many more runs may be the first call of a worker.
    warm_up_count: usize,
    /// The samples are from such runs, and one of them was slow.
    is_provisional: bool,
    load: f64,
    load_updated_at: Time,
}

impl RuntimeEstimator {
    pub fn new(warm_up_count: usize) -> Self {
        Self {
            warm_up_count,
            ..Self::default()
        }
    }

    pub fn is_reliable(&self) -> bool {
        !self.is_provisional
    }

    /// Replaces the samples with another node's measurement.
    pub fn adopt_runtime(&mut self, runtime: Duration) {
        self.samples.clear();
        (self.warm_up_count, self.is_provisional) = (0, false);
        self.add_sample(runtime, 1);
    }

    /// Returns `None` until a run has been measured.
    pub fn get_runtime(&self) -> Option<Runtime> {
        self.runtime
    }

    /// Returns the average number of slots that the function has recently used.
    pub fn get_load(&self, now: Time) -> f64 {
        self.load * self.compute_decay(now - self.load_updated_at)
    }

    pub fn record_run(&mut self, now: Time, duration: Duration, size: usize) {
        if self.is_repeated_stall(now, duration) {
            return;
        } else if self.warm_up_count > 0 {
            self.warm_up_count -= 1;
            self.is_provisional |= duration > MAX_PLAIN_FIRST_RUN;
        } else if std::mem::take(&mut self.is_provisional) {
            self.samples.retain(|(sample, _)| *sample <= 2 * duration);
        }
        self.add_sample(duration, size);
        self.load = self.get_load(now) + 1.0 - self.compute_decay(duration);
        self.load_updated_at = now;
    }

    /// A stall of the node delays all its runs, and they end together. They count as one outlier.
    fn is_repeated_stall(&self, now: Time, duration: Duration) -> bool {
        let Some(runtime) = self.runtime else {
            return false;
        };
        let is_outlier =
            |duration: Duration| duration > MIN_STALL.max(MAX_OUTLIER_RATIO * runtime.median);
        let mut earlier = self.samples.iter().rev().map(|sample| is_outlier(sample.0));
        is_outlier(duration)
            && now - self.load_updated_at <= STALL_END_SPREAD
            && (earlier.next(), earlier.next()) == (Some(true), Some(false))
    }

    fn compute_decay(&self, duration: Duration) -> f64 {
        let median = self
            .runtime
            .map_or(Duration::ZERO, |runtime| runtime.median);
        let period = MIN_LOAD_PERIOD.max(median * LOAD_PERIOD_IN_RUNTIMES);
        (-duration.div_duration_f64(period)).exp()
    }

    fn add_sample(&mut self, duration: Duration, size: usize) {
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back((duration, size));
        let count = self.samples.len();
        let mut durations =
            SmallVec::<[_; SAMPLE_COUNT]>::from_iter(self.samples.iter().map(|sample| sample.0));
        durations.sort_unstable();
        let (median, limit) = (
            durations[(count - 1) / 2],
            durations[count.saturating_sub(2)] * MAX_OUTLIER_RATIO,
        );
        durations[count - 1] = limit.min(durations[count - 1]);
        let mean = durations.iter().sum::<Duration>() / count as u32;
        let mean_size =
            self.samples.iter().map(|sample| sample.1).sum::<usize>() as f64 / count as f64;

        // A least-squares slope. Until sizes have varied, a batch is assumed to save nothing.
        let max_slope = mean.as_secs_f64() / mean_size;
        let (mut covariance, mut variance) = (max_slope * PRIOR_VARIANCE, PRIOR_VARIANCE);
        for (duration, size) in &self.samples {
            let deviation = *size as f64 - mean_size;
            covariance += deviation * limit.min(*duration).as_secs_f64();
            variance += deviation * deviation;
        }
        (durations.iter_mut()).for_each(|duration| *duration = duration.abs_diff(median));
        self.runtime = Some(Runtime {
            median,
            deviation: *durations.select_nth_unstable((count - 1) * 3 / 4).1,
            mean,
            mean_size,
            job_seconds: (covariance / variance).clamp(0.0, max_slope),
        });
    }
}
