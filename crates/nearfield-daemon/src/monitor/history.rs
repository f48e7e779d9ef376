//! Summarizes each version's recent traffic, over a window that is longer when requests are rare.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::Serialize;

use crate::monitor::LatencyHistogram;
use crate::monitor::traffic::{ResultSources, VersionTraffic};

/// A window grows until it has this many replies, which a p99 needs, or reaches [`MAX_WINDOW`].
const MIN_REPLY_COUNT: u64 = 200;
pub(crate) const MAX_WINDOW: Duration = Duration::from_secs(300);
/// A rate describes at most this period, or else the last interval.
const MAX_RATE_WINDOW: Duration = Duration::from_secs(10);

/// A function and its version.
type VersionKey = (String, String);
pub(crate) type Traffic = BTreeMap<VersionKey, VersionTraffic>;

/// The traffic of consecutive intervals, newest first.
#[derive(Default)]
pub(crate) struct History(VecDeque<(Duration, Traffic)>);

#[derive(Debug, Serialize)]
pub(crate) struct RecentTraffic {
    function: String,
    version: String,
    replies_per_second: f64,
    /// Of the last interval alone.
    current_latency: Option<LatencySummary>,
    /// The period that the remaining fields describe.
    window_seconds: f64,
    results: ResultSources,
    busy: u64,
    failures: u64,
    latency: Option<LatencySummary>,
    stage_latency: BTreeMap<String, LatencySummary>,
}

#[derive(Debug, Serialize)]
struct LatencySummary {
    p50_ms: f64,
    p99_ms: f64,
}

fn summarize_latency(histogram: &LatencyHistogram) -> Option<LatencySummary> {
    (histogram.get_count() > 0).then(|| LatencySummary {
        p50_ms: histogram.estimate_quantile_ms(0.5),
        p99_ms: histogram.estimate_quantile_ms(0.99),
    })
}

impl History {
    pub fn add_interval(&mut self, duration: Duration, traffic: Traffic) {
        self.0.push_front((duration, traffic));
        let mut age = Duration::ZERO;
        self.0.retain(|(duration, _)| {
            age += *duration;
            age <= MAX_WINDOW
        });
    }

    /// Returns the versions that had a reply.
    pub fn summarize_versions(&self) -> Vec<RecentTraffic> {
        let keys = BTreeSet::from_iter(self.0.iter().flat_map(|(_, traffic)| traffic.keys()));
        let summaries = keys.into_iter().filter_map(|key| {
            let (window, mut sum) = self.sum_window(key, MAX_WINDOW)?;
            let (rate_window, rate_sum) = self.sum_window(key, MAX_RATE_WINDOW)?;
            let current = self.0.front()?.1.get(key);
            Some(RecentTraffic {
                function: key.0.clone(),
                version: key.1.clone(),
                replies_per_second: rate_sum.count_replies() as f64 / rate_window.as_secs_f64(),
                current_latency: current.and_then(|traffic| summarize_latency(&traffic.latency)),
                window_seconds: window.as_secs_f64(),
                results: sum.results,
                busy: sum.failures_by_code.remove("busy").unwrap_or(0),
                failures: sum.failures_by_code.values().sum(),
                latency: summarize_latency(&sum.latency),
                stage_latency: (sum.stage_latency.iter())
                    .filter_map(|(stage, histogram)| {
                        Some((stage.clone(), summarize_latency(histogram)?))
                    })
                    .collect(),
            })
        });
        summaries.collect()
    }

    /// Sums a version's newest intervals until they have [`MIN_REPLY_COUNT`] replies, reach
    /// `max_window`, include its first reply, or precede an interval longer than `max_window`.
    /// Returns `None` if it has no reply at all.
    fn sum_window(
        &self,
        key: &VersionKey,
        max_window: Duration,
    ) -> Option<(Duration, VersionTraffic)> {
        let oldest_index = self.0.iter().rposition(|(_, traffic)| {
            traffic
                .get(key)
                .is_some_and(|traffic| traffic.count_replies() > 0)
        })?;
        let (mut window, mut sum) = (Duration::ZERO, VersionTraffic::default());
        for (duration, traffic) in self.0.range(..=oldest_index) {
            if !window.is_zero() && *duration > max_window {
                break;
            }
            window += *duration;
            if let Some(traffic) = traffic.get(key) {
                sum.add_traffic(traffic);
            }
            if sum.count_replies() >= MIN_REPLY_COUNT || window >= max_window {
                break;
            }
        }
        Some((window, sum))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_traffic(function: &str, result_count: u64, latency: Duration) -> Traffic {
        let mut traffic = VersionTraffic::default();
        (0..result_count).for_each(|_| traffic.latency.record_latency(latency));
        Traffic::from([((function.into(), "1".into()), traffic)])
    }

    #[test]
    fn a_rare_function_keeps_its_samples_while_a_busy_one_shows_the_present() {
        let (mut history, interval) = (History::default(), Duration::from_secs(2));
        history.add_interval(
            interval,
            create_traffic("/plan", 1, Duration::from_secs(20)),
        );
        history.add_interval(
            interval,
            create_traffic("/ocr", 500, Duration::from_secs(1)),
        );
        history.add_interval(
            interval,
            create_traffic("/ocr", 500, Duration::from_millis(20)),
        );
        let [ocr, plan] = &history.summarize_versions()[..] else {
            panic!("expected two versions");
        };
        assert_eq!((ocr.window_seconds, plan.window_seconds), (2.0, 6.0));
        assert!(ocr.latency.as_ref().unwrap().p99_ms <= 20.0);

        history.add_interval(MAX_WINDOW, Traffic::new());
        assert!(history.summarize_versions().is_empty());
    }

    #[test]
    fn a_rate_describes_the_present_after_an_idle_period() {
        let (mut history, interval) = (History::default(), Duration::from_secs(2));
        let mut add_intervals = |interval_count, function, result_count| {
            for _ in 0..interval_count {
                history.add_interval(interval, create_traffic(function, result_count, interval));
            }
            let summaries = history.summarize_versions().into_iter();
            Vec::from_iter(summaries.map(|summary| summary.replies_per_second))
        };
        add_intervals(1, "/old", 1);
        assert_eq!(add_intervals(60, "/old", 0), [0.0]);
        assert_eq!(add_intervals(1, "/new", 10), [5.0, 0.0]);
        assert_eq!(add_intervals(5, "/old", 2), [0.0, 1.0]);
    }

    #[test]
    fn a_rate_describes_the_present_after_a_gap_between_polls() {
        let (mut history, interval) = (History::default(), Duration::from_secs(2));
        history.add_interval(
            Duration::from_secs(120),
            create_traffic("/idle", 550, interval),
        );
        history.add_interval(interval, create_traffic("/idle", 0, interval));
        let summaries = history.summarize_versions();
        assert!(
            summaries
                .iter()
                .all(|summary| summary.replies_per_second == 0.0),
            "the rate includes replies from before its window"
        );
    }
}
