//! Summarizes each version's recent traffic, over a window that is longer when requests are rare.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::Serialize;

use crate::LatencyHistogram;
use crate::traffic::{ResultSources, VersionTraffic};

/// A window grows until it has this many replies, which a p99 needs, or reaches [`MAX_WINDOW`].
const MIN_REPLY_COUNT: u64 = 200;
const MAX_WINDOW: Duration = Duration::from_secs(300);

/// By function and version.
pub(crate) type Traffic = BTreeMap<(String, String), VersionTraffic>;

/// The traffic of consecutive intervals, newest first.
#[derive(Default)]
pub(crate) struct History(VecDeque<(Duration, Traffic)>);

#[derive(Debug, Serialize)]
pub(crate) struct RecentTraffic {
    function: String,
    version: String,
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
        let mut windows = BTreeMap::<_, (Option<Duration>, VersionTraffic)>::new();
        let mut age = Duration::ZERO;
        for (duration, traffic) in &self.0 {
            age += *duration;
            for (key, interval) in traffic {
                if let (window @ None, sum) = windows.entry(key).or_default() {
                    sum.add_traffic(interval);
                    *window = (sum.count_replies() >= MIN_REPLY_COUNT).then_some(age);
                }
            }
        }
        windows.retain(|_, (_, sum)| sum.count_replies() > 0);
        let summaries = windows
            .into_iter()
            .map(|((function, version), (window, mut sum))| RecentTraffic {
                function: function.clone(),
                version: version.clone(),
                window_seconds: window.unwrap_or(age).as_secs_f64(),
                results: sum.results,
                busy: sum.failures_by_code.remove("busy").unwrap_or(0),
                failures: sum.failures_by_code.values().sum(),
                latency: summarize_latency(&sum.latency),
                stage_latency: (sum.stage_latency.iter())
                    .filter_map(|(stage, histogram)| {
                        Some((stage.clone(), summarize_latency(histogram)?))
                    })
                    .collect(),
            });
        summaries.collect()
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
}
