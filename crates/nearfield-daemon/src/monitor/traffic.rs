//! The replies that an edge router has sent to devices, by function version.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::monitor::LatencyHistogram;

/// A version counts as failing after this many recent failed calls with no newly computed result among them.
pub const FAILED_CALL_COUNT: usize = 10;

/// The times since an edge router's last replies for one version.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplyAges {
    pub function: String,
    pub version: String,
    /// Of the last result that came from a new execution.
    pub run_age_ms: Option<u64>,
    /// Of at most [`FAILED_CALL_COUNT`] recent failed calls that followed that result, each after
    /// the first bytes of its `params_sha256`. Identical calls count once.
    pub failure_ages_ms: Vec<(u32, u64)>,
}

/// Results by where they came from. Each result counts once, however often it was forwarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ResultSources {
    pub run: u64,
    pub merged: u64,
    pub cached: u64,
    pub stored: u64,
}

impl ResultSources {
    pub(crate) fn list_counts(self) -> [(&'static str, u64); 4] {
        [
            ("run", self.run),
            ("merged", self.merged),
            ("cached", self.cached),
            ("stored", self.stored),
        ]
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct VersionTraffic {
    pub function: String,
    pub version: String,
    pub results: ResultSources,
    /// Failure notices and busy refusals.
    pub failures_by_code: BTreeMap<String, u64>,
    /// Time from a device's request to its result.
    pub latency: LatencyHistogram,
    /// Time in each stage, for the requests that started an execution.
    pub stage_latency: BTreeMap<String, LatencyHistogram>,
}

impl VersionTraffic {
    pub(crate) fn count_replies(&self) -> u64 {
        self.latency.get_count() + self.failures_by_code.values().sum::<u64>()
    }

    pub(crate) fn add_traffic(&mut self, other: &Self) {
        self.add_difference(other, &Self::default());
    }

    /// Adds what one router counted between `earlier` and `later`.
    pub(crate) fn add_difference(&mut self, later: &Self, earlier: &Self) {
        let (after, before) = (later.results, earlier.results);
        self.results.run += after.run.saturating_sub(before.run);
        self.results.merged += after.merged.saturating_sub(before.merged);
        self.results.cached += after.cached.saturating_sub(before.cached);
        self.results.stored += after.stored.saturating_sub(before.stored);
        for (code, count) in &later.failures_by_code {
            let earlier_count = earlier.failures_by_code.get(code).copied().unwrap_or(0);
            *self.failures_by_code.entry(code.clone()).or_default() +=
                count.saturating_sub(earlier_count);
        }
        self.latency
            .add_difference(&later.latency, &earlier.latency);
        let empty_histogram = LatencyHistogram::default();
        for (stage, histogram) in &later.stage_latency {
            let earlier_histogram = earlier.stage_latency.get(stage).unwrap_or(&empty_histogram);
            let sum = self.stage_latency.entry(stage.clone()).or_default();
            sum.add_difference(histogram, earlier_histogram);
        }
    }
}
