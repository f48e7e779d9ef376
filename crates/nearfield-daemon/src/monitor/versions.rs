//! Sums each function version's state over the nodes.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::monitor::functions::{FAILED_RUN_COUNT, VersionStatus};
use crate::monitor::status::{NodeStatus, RoleStatus};
use crate::monitor::traffic::{FAILED_CALL_COUNT, ReplyAges};

const FULL_SHARE_PPM: u32 = 1_000_000;

#[derive(Debug, Default, Serialize)]
pub struct VersionSummary {
    pub function: String,
    pub version: String,
    pub is_active: bool,
    /// The version is the active one, or the canary.
    pub gets_requests: bool,
    /// Its share, in parts per million, of the requests that name no version.
    pub share_ppm: u32,
    pub ready_workers: u32,
    pub expected_workers: u32,
    pub dead_workers: u32,
    /// Some node has no worker only because no request needs one.
    pub starts_on_demand: bool,
    pub running: u64,
    /// Includes the submitted jobs that are in no node's queue, as between retries.
    pub queued: u64,
    /// Its last [`FAILED_RUN_COUNT`] runs or [`FAILED_CALL_COUNT`] new calls in the cluster have failed.
    pub is_failing: bool,
    #[serde(skip)]
    pending_job_count: u64,
    #[serde(skip)]
    scheduled_job_count: u64,
    #[serde(skip)]
    runs: FailureSequence,
    #[serde(skip)]
    calls: FailureSequence,
    #[serde(skip)]
    failed_request_ids: std::collections::BTreeSet<u32>,
}

/// The failures on all nodes since the newest success on any.
#[derive(Debug, Default)]
struct FailureSequence {
    success_age_ms: Option<u64>,
    failure_ages_ms: Vec<u64>,
}

impl FailureSequence {
    fn add_ages(&mut self, success_age_ms: Option<u64>, failure_ages_ms: &[u64]) {
        self.success_age_ms = self.success_age_ms.into_iter().chain(success_age_ms).min();
        self.failure_ages_ms.extend(failure_ages_ms);
        let success_age_ms = self.success_age_ms.unwrap_or(u64::MAX);
        self.failure_ages_ms
            .retain(|&age_ms| age_ms < success_age_ms);
    }
}

impl VersionSummary {
    /// Describes the version's part in serving requests that name no version.
    pub fn describe_role(&self) -> String {
        match (self.is_active, self.gets_requests) {
            (true, _) => "active".into(),
            (false, true) => format!("canary, {}%", f64::from(self.share_ppm) / 10_000.0),
            (false, false) => "inactive".into(),
        }
    }

    fn add_status(&mut self, status: &VersionStatus) {
        self.ready_workers += status.ready_workers;
        self.expected_workers += status.expected_workers;
        self.dead_workers += status.dead_workers;
        self.starts_on_demand |= status.expected_workers == 0;
        self.running += status.running;
        self.queued += status.queued;
        self.runs
            .add_ages(status.success_age_ms, &status.failure_ages_ms);
        // The node may have had a success before it restarted.
        self.runs.add_ages(status.uptime_ms, &[]);
        self.is_failing = self.describe_failures().is_some();
    }

    fn add_reply_ages(&mut self, ages: &ReplyAges) {
        // The node of that run forgets it when it restarts.
        self.runs.add_ages(ages.run_age_ms, &[]);
        let failures =
            (ages.failure_ages_ms.iter()).filter(|(id, _)| self.failed_request_ids.insert(*id));
        let failure_ages_ms = Vec::from_iter(failures.map(|(_, age_ms)| *age_ms));
        self.calls.add_ages(ages.run_age_ms, &failure_ages_ms);
        self.is_failing = self.describe_failures().is_some();
    }

    /// Names what has failed, such as "3 runs", if the version is failing.
    pub fn describe_failures(&self) -> Option<String> {
        [
            (&self.runs, FAILED_RUN_COUNT, "runs"),
            (&self.calls, FAILED_CALL_COUNT, "new calls"),
        ]
        .into_iter()
        .find(|(sequence, min_count, _)| sequence.failure_ages_ms.len() >= *min_count)
        .map(|(_, min_count, noun)| format!("{min_count} {noun}"))
    }
}

/// Lists the versions that some node runs, and those that get requests or have jobs even if none does.
/// `active_versions` has each function's active version. A compute node that does not answer may have
/// had a success `downtime_ms` ago.
pub fn summarize_versions<'a>(
    statuses: impl Iterator<Item = &'a NodeStatus>,
    active_versions: &BTreeMap<String, String>,
    downtime_ms: Option<u64>,
) -> Vec<VersionSummary> {
    let mut summaries = BTreeMap::<(String, String), VersionSummary>::new();
    let mut newest_routes = BTreeMap::new();
    let (mut reply_ages, mut edge_uptimes_ms) = (Vec::new(), Vec::new());
    for status in statuses {
        let routes = match &status.detail {
            RoleStatus::Router(router) => {
                reply_ages.extend(router.reply_ages.iter().map(|ages| (&ages.version, ages)));
                let unrouted = router.unrouted_reply_ages.iter();
                reply_ages.extend(
                    unrouted.filter_map(|ages| Some((active_versions.get(&ages.function)?, ages))),
                );
                edge_uptimes_ms.extend(router.uptime_ms);
                &router.functions
            }
            RoleStatus::Compute(compute) => {
                for status in &compute.functions.versions {
                    let key = (status.function.clone(), status.version.clone());
                    summaries.entry(key).or_default().add_status(status);
                }
                for counts in &compute.submitted_jobs {
                    let key = (counts.function.clone(), counts.version.clone());
                    let summary = summaries.entry(key).or_default();
                    summary.pending_job_count += counts.pending;
                    summary.scheduled_job_count += counts.scheduled;
                }
                &compute.functions.routes
            }
            RoleStatus::Controller(_) => continue,
        };
        for route in routes {
            let newest = newest_routes
                .entry(route.function.to_string())
                .or_insert(route);
            *newest = std::cmp::max_by_key(*newest, route, |route| route.epoch);
        }
    }
    for (function, active_version) in active_versions {
        let route = newest_routes.get(function);
        let others = route.into_iter().flat_map(|route| &route.other_versions);
        let canary =
            { others }.find(|other| other.share_ppm > 0 && other.version != *active_version);
        let canary_share = canary.map(|canary| (&canary.version, canary.share_ppm));
        let active_share_ppm = FULL_SHARE_PPM - canary_share.map_or(0, |(_, share_ppm)| share_ppm);
        for (version, share_ppm) in canary_share
            .into_iter()
            .chain([(active_version, active_share_ppm)])
        {
            let summary = summaries
                .entry((function.clone(), version.clone()))
                .or_default();
            summary.is_active = version == active_version;
            (summary.gets_requests, summary.share_ppm) = (true, share_ppm);
        }
    }
    for (version, ages) in reply_ages {
        if let Some(summary) = summaries.get_mut(&(ages.function.clone(), version.clone())) {
            summary.add_reply_ages(ages);
        }
    }
    // An edge router may have sent a result before it restarted.
    let edge_uptime_ms = edge_uptimes_ms.into_iter().min();
    for summary in summaries.values_mut() {
        summary.queued += (summary.pending_job_count).saturating_sub(summary.scheduled_job_count);
        summary.runs.add_ages(downtime_ms, &[]);
        summary.calls.add_ages(edge_uptime_ms, &[]);
        summary.is_failing = summary.describe_failures().is_some();
    }
    let summaries = summaries
        .into_iter()
        .map(|((function, version), summary)| VersionSummary {
            function,
            version,
            ..summary
        });
    summaries.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_failing(nodes: &[(Option<u64>, &[u64])]) -> bool {
        let mut summary = VersionSummary::default();
        for &(success_age_ms, failure_ages_ms) in nodes {
            summary.add_status(&VersionStatus {
                success_age_ms,
                failure_ages_ms: failure_ages_ms.into(),
                ..VersionStatus::default()
            });
        }
        summary.is_failing
    }

    #[test]
    fn one_failed_request_of_many_edge_routers_is_no_outage() {
        let mut summary = VersionSummary::default();
        let ages = ReplyAges {
            failure_ages_ms: vec![(7, 10)],
            ..ReplyAges::default()
        };
        (0..FAILED_CALL_COUNT).for_each(|_| summary.add_reply_ages(&ages));
        assert!(!summary.is_failing);
    }

    #[test]
    fn only_failures_after_the_newest_success_of_any_node_count() {
        assert!(is_failing(&[(None, &[10]), (Some(900), &[20, 30])]));
        assert!(!is_failing(&[(None, &[10, 20, 30]), (Some(25), &[])]));
        assert!(!is_failing(&[(Some(25), &[]), (None, &[10, 20, 30])]));
    }
}
