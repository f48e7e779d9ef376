//! A latency histogram with fixed buckets, so that histograms add up across nodes and subtract over time.

use std::sync::LazyLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The inclusive upper bounds that Prometheus gets, since each is a time series per edge router.
const METRIC_BOUNDS_US: [u64; 31] = [
    100,
    300,
    1_000,
    2_000,
    5_000,
    10_000,
    15_000,
    20_000,
    21_000,
    22_000,
    23_000,
    25_000,
    30_000,
    40_000,
    50_000,
    75_000,
    100_000,
    150_000,
    200_000,
    300_000,
    500_000,
    1_000_000,
    2_000_000,
    3_000_000,
    5_000_000,
    10_000_000,
    20_000_000,
    40_000_000,
    60_000_000,
    90_000_000,
    120_000_000,
];

const MAX_BOUND_US: u64 = 24 * 3600 * 1_000_000;
/// A bucket's bound is at most this many times the previous one.
const MAX_BUCKET_RATIO: f64 = 1.08;

/// The metrics' bounds, with each gap divided into equal ratios.
static BUCKET_BOUNDS_US: LazyLock<Vec<u64>> = LazyLock::new(|| {
    let mut bounds = vec![0, 20];
    for end in METRIC_BOUNDS_US.into_iter().chain([MAX_BOUND_US]) {
        let start = bounds[bounds.len() - 1] as f64;
        let step_count = (end as f64 / start).log(MAX_BUCKET_RATIO).ceil();
        let ratio = (end as f64 / start).powf(1.0 / step_count);
        bounds.extend((1..step_count as i32).map(|step| (start * ratio.powi(step)) as u64));
        bounds.push(end);
    }
    bounds
});

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LatencyHistogram {
    /// The upper bound and the count of each bucket that has samples, in ascending order.
    counts_by_bound_us: Vec<(u64, u64)>,
    pub(crate) sum_us: u64,
}

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        let index = BUCKET_BOUNDS_US.partition_point(|&bound| bound < latency_us.min(MAX_BOUND_US));
        self.add_count(BUCKET_BOUNDS_US[index], 1);
        self.sum_us += latency_us;
    }

    fn find_bucket(&self, bound_us: u64) -> Result<usize, usize> {
        (self.counts_by_bound_us).binary_search_by_key(&bound_us, |(bound, _)| *bound)
    }

    fn add_count(&mut self, bound_us: u64, count: u64) {
        match self.find_bucket(bound_us) {
            Ok(index) => self.counts_by_bound_us[index].1 += count,
            Err(_) if count == 0 => {}
            Err(index) => self.counts_by_bound_us.insert(index, (bound_us, count)),
        }
    }

    pub fn get_count(&self) -> u64 {
        self.counts_by_bound_us.iter().map(|(_, count)| count).sum()
    }

    /// Adds the samples that one node recorded between `earlier` and `later`.
    pub fn add_difference(&mut self, later: &Self, earlier: &Self) {
        for &(bound_us, count) in &later.counts_by_bound_us {
            let earlier_count = (earlier.find_bucket(bound_us))
                .map_or(0, |index| earlier.counts_by_bound_us[index].1);
            self.add_count(bound_us, count.saturating_sub(earlier_count));
        }
        self.sum_us += later.sum_us.saturating_sub(earlier.sum_us);
    }

    /// Interpolates linearly within a bucket. Samples above the last bound count as that bound.
    pub fn estimate_quantile_ms(&self, quantile: f64) -> f64 {
        let mut rank = quantile * self.get_count() as f64;
        for &(upper_us, count) in &self.counts_by_bound_us {
            if rank <= count as f64 {
                let index = BUCKET_BOUNDS_US.partition_point(|&bound| bound < upper_us);
                let lower_us = BUCKET_BOUNDS_US[index.saturating_sub(1)];
                return (lower_us as f64 + (upper_us - lower_us) as f64 * rank / count as f64)
                    / 1000.0;
            }
            rank -= count as f64;
        }
        0.0
    }

    /// Returns the upper bound in seconds and the count of each bucket of a metric.
    pub(crate) fn list_metric_buckets(&self) -> Vec<(f64, u64)> {
        let bounds = METRIC_BOUNDS_US.iter().map(|&bound| bound as f64 / 1e6);
        let mut buckets = Vec::from_iter(bounds.chain([f64::MAX]).map(|bound| (bound, 0)));
        for &(bound_us, count) in &self.counts_by_bound_us {
            buckets[METRIC_BOUNDS_US.partition_point(|&bound| bound < bound_us)].1 += count;
        }
        buckets
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_a_difference_ignore_earlier_samples() {
        let mut earlier = LatencyHistogram::default();
        (0..1000).for_each(|_| earlier.record_latency(Duration::from_secs(5)));
        let mut later = earlier.clone();
        (0..98).for_each(|_| later.record_latency(Duration::from_micros(20_500)));
        (0..2).for_each(|_| later.record_latency(Duration::from_millis(45)));

        let mut difference = LatencyHistogram::default();
        difference.add_difference(&later, &earlier);

        assert_eq!(difference.get_count(), 100);
        assert!((20.0..21.0).contains(&difference.estimate_quantile_ms(0.5)));
        assert!((43.0..47.0).contains(&difference.estimate_quantile_ms(0.99)));
    }

    #[test]
    fn a_single_sample_is_estimated_within_a_tenth() {
        for latency_us in (0..330).map(|step| 100.0 * 1.06_f64.powi(step)) {
            let mut histogram = LatencyHistogram::default();
            histogram.record_latency(Duration::from_micros(latency_us as u64));
            for quantile in [0.5, 0.99] {
                let ratio = 1000.0 * histogram.estimate_quantile_ms(quantile) / latency_us;
                assert!((0.9..1.1).contains(&ratio), "{latency_us} µs: {ratio}");
            }
        }
    }

    #[test]
    fn samples_above_the_last_bound_count_in_the_last_bucket() {
        let mut histogram = LatencyHistogram::default();
        histogram.record_latency(Duration::from_secs(1 << 20));
        assert_eq!(histogram.estimate_quantile_ms(1.0), 86_400_000.0);
        assert_eq!(histogram.list_metric_buckets().last(), Some(&(f64::MAX, 1)));
    }
}
