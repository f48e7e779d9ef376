//! A latency histogram with fixed buckets, so that histograms add up across nodes and subtract over time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Inclusive upper bounds. They are densest around the 20 ms of a short function.
pub(crate) const BUCKET_BOUNDS_US: [u64; 31] = [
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

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LatencyHistogram {
    /// One count per bound, then the count above the last bound.
    pub(crate) buckets: [u64; BUCKET_BOUNDS_US.len() + 1],
    pub(crate) sum_us: u64,
}

impl LatencyHistogram {
    pub fn record_latency(&mut self, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        self.buckets[BUCKET_BOUNDS_US.partition_point(|&bound| bound < latency_us)] += 1;
        self.sum_us += latency_us;
    }

    pub fn get_count(&self) -> u64 {
        self.buckets.iter().sum()
    }

    /// Adds the samples that one node recorded between `earlier` and `later`.
    pub fn add_difference(&mut self, later: &Self, earlier: &Self) {
        for (index, bucket) in self.buckets.iter_mut().enumerate() {
            *bucket += later.buckets[index].saturating_sub(earlier.buckets[index]);
        }
        self.sum_us += later.sum_us.saturating_sub(earlier.sum_us);
    }

    /// Interpolates linearly within a bucket. Samples above the last bound count as that bound.
    pub fn estimate_quantile_ms(&self, quantile: f64) -> f64 {
        let mut rank = quantile * self.get_count() as f64;
        let mut lower_us = 0.0;
        for (&count, upper_us) in self.buckets.iter().zip(BUCKET_BOUNDS_US) {
            let (count, upper_us) = (count as f64, upper_us as f64);
            if count > 0.0 && rank <= count {
                return (lower_us + (upper_us - lower_us) * rank / count) / 1000.0;
            }
            rank -= count;
            lower_us = upper_us;
        }
        lower_us / 1000.0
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
        assert_eq!(difference.estimate_quantile_ms(0.99), 45.0);
    }

    #[test]
    fn samples_above_the_last_bound_report_that_bound() {
        let mut histogram = LatencyHistogram::default();
        histogram.record_latency(Duration::from_secs(600));
        assert_eq!(histogram.estimate_quantile_ms(0.99), 120_000.0);
    }
}
