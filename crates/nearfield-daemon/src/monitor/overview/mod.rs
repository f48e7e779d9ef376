//! Combines the nodes' statuses into one view, for `nearfield status` and the dashboard.

mod health;
mod repairs;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use nearfield_membership::{FaultTolerance, HEARTBEAT_INTERVAL, QUORUM, REPLICA_COUNT};
use nearfield_transport::AdminError;
use nearfield_wire::config::NodeConfig;
use nearfield_wire::{NO_ROUTE_REASON, Role};
use serde::Serialize;

use self::health::{find_degradation, list_failing_versions, list_outages};
pub use self::repairs::Repair;
use crate::monitor::redundancy::RedundancyReports;
use crate::monitor::requests::{RequestRecord, read_unix_ms};
use crate::monitor::status::{
    ControllerStatus, NodeStatus, RECENT_FAILURES_PER_FUNCTION, RoleStatus, RunningExecution,
};
use crate::monitor::versions::{VersionSummary, summarize_versions};

const MAX_RECENT_FAILURE_COUNT: usize = 100;
const SLOW_REQUESTS_PER_FUNCTION: usize = 5;
const SECONDS_PER_DAY: f64 = 86_400.0;

pub type StatusResponse<'a> = (&'a NodeConfig, Result<NodeStatus, AdminError>);

#[derive(Debug, Default, Serialize)]
pub struct Overview {
    pub unix_ms: i64,
    pub outages: Vec<String>,
    /// Describes each serving version whose runs or calls fail. The cluster itself may be healthy.
    pub failing_versions: Vec<String>,
    /// PIT entries, over all routers.
    pub pending_entries: u64,
    pub device_connections: u64,
    /// The shard counts are `None` when no controller answered.
    pub under_replicated_shards: Option<u64>,
    pub unavailable_shards: Option<u64>,
    /// Shards without a quorum of replicas that answer. The map does not show them until it evicts the
    /// nodes, which it cannot do while most are down.
    #[serde(skip)]
    unreachable_shards: u64,
    /// Each cause for which shards wait, with the command that ends the wait.
    pub shard_waits: Vec<String>,
    /// Describes the packages that lack synced copies, and the shards that lack one in a second zone.
    pub copy_waits: Vec<String>,
    /// The bulk copies of a repair, a join or a removal, by receiver.
    pub repairs: Vec<Repair>,
    /// The controller that reports that it leads a quorum.
    pub leader: Option<String>,
    /// Why the controllers do not act on their map. The shard counts are then `None`.
    pub map_problem: Option<String>,
    /// From the cluster map, or from routers for a function that was never activated explicitly.
    pub function_versions: BTreeMap<String, String>,
    /// That of the cluster file's layout, with every node running. Only `nearfield status` sets it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fault_tolerance: Option<FaultTolerance>,
    pub totals: Totals,
    pub nodes: Vec<NodeSummary>,
    pub versions: Vec<VersionSummary>,
    /// Slowest first.
    pub slow_requests: Vec<RequestRecord>,
    /// Longest first.
    pub executions: Vec<Execution>,
    /// Newest first.
    pub recent_failures: Vec<RequestRecord>,
}

#[derive(Debug, Serialize)]
pub struct NodeSummary {
    pub name: String,
    pub role: Role,
    pub zone: String,
    pub state: NodeState,
    pub reason: Option<String>,
    /// PIT entries on a router, and pending identities on a compute node.
    pub pending_entries: u64,
    pub used_slots: u64,
    pub total_slots: u64,
    /// `None` unless the node has a store that is growing.
    pub disk_days_left: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    Ready,
    NotReady,
    Unreachable,
    /// The cluster file still has the node, but it no longer counts.
    Removed,
}

#[derive(Debug, Serialize)]
pub struct Execution {
    pub node: String,
    #[serde(flatten)]
    pub detail: RunningExecution,
}

/// Counters summed over nodes. Only edge routers count requests and replies, so each counts once.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Totals {
    pub requests: u64,
    pub results: u64,
    pub busy: u64,
    pub failures: u64,
    pub merged: u64,
    pub cache_hits: u64,
    pub storage_hits: u64,
    pub executions: u64,
}

impl Totals {
    pub fn from_status(role: Role, status: &NodeStatus) -> Self {
        let mut totals = Self::default();
        match &status.detail {
            RoleStatus::Router(router) => {
                for traffic in &router.traffic {
                    totals.merged += traffic.results.merged;
                    totals.cache_hits += traffic.results.cached;
                    totals.storage_hits += traffic.results.stored;
                }
                if role == Role::Edge {
                    totals.requests = router.counters.requests;
                    totals.results = router.counters.results;
                    totals.busy = router.counters.busy;
                    totals.failures = router.counters.failures;
                }
            }
            RoleStatus::Compute(compute) => {
                totals.executions = compute.counters.executions_started;
            }
            RoleStatus::Controller(_) => {}
        }
        totals
    }

    /// Adds what one node counted between `earlier` and `later`.
    pub fn add_difference(&mut self, later: Self, earlier: Self) {
        self.requests += later.requests.saturating_sub(earlier.requests);
        self.results += later.results.saturating_sub(earlier.results);
        self.busy += later.busy.saturating_sub(earlier.busy);
        self.failures += later.failures.saturating_sub(earlier.failures);
        self.merged += later.merged.saturating_sub(earlier.merged);
        self.cache_hits += later.cache_hits.saturating_sub(earlier.cache_hits);
        self.storage_hits += later.storage_hits.saturating_sub(earlier.storage_hits);
        self.executions += later.executions.saturating_sub(earlier.executions);
    }
}

/// Keeps the first `max_count` records of each function.
fn limit_per_function(records: &mut Vec<RequestRecord>, max_count: usize) {
    let mut counts = BTreeMap::<String, usize>::new();
    records.retain(|record| {
        let count = counts.entry(record.function.clone()).or_default();
        *count += 1;
        *count <= max_count
    });
}

/// Returns each function's newest failures and newest refusals, newest first. Refusals are the first to
/// be omitted past [`MAX_RECENT_FAILURE_COUNT`].
fn select_recent_failures(mut records: Vec<RequestRecord>) -> Vec<RequestRecord> {
    records.sort_by_key(|record| Reverse(record.unix_ms));
    let (mut refusals, mut failures) = records.into_iter().partition(RequestRecord::is_refusal);
    limit_per_function(&mut failures, RECENT_FAILURES_PER_FUNCTION);
    limit_per_function(&mut refusals, RECENT_FAILURES_PER_FUNCTION);
    failures.append(&mut refusals);
    failures.truncate(MAX_RECENT_FAILURE_COUNT);
    failures.sort_by_key(|record| Reverse(record.unix_ms));
    failures
}

/// Returns whether compute nodes answer, and none of them has `function`.
fn is_uninstalled(function: &str, responses: &[StatusResponse<'_>]) -> bool {
    let mut nodes = (responses.iter())
        .filter(|(node, _)| node.role == Role::Compute)
        .filter_map(|(_, response)| match &response.as_ref().ok()?.detail {
            RoleStatus::Compute(compute) => Some(&compute.functions.versions),
            _ => None,
        })
        .peekable();
    nodes.peek().is_some() && nodes.flatten().all(|status| status.function != function)
}

fn list_copy_waits(responses: &[StatusResponse<'_>], controller: &ControllerStatus) -> Vec<String> {
    let statuses = (responses.iter())
        .filter(|(node, _)| node.role == Role::Compute)
        .filter_map(|(_, response)| response.as_ref().ok());
    let mut waits =
        RedundancyReports::new(statuses.clone()).describe_map_waits(controller.map_version);
    let active = statuses.filter(|status| !controller.inactive_nodes.contains_key(&status.name));
    let reports = RedundancyReports::new(active);
    waits.extend(reports.iter_packages().filter_map(|(digest, version)| {
        reports.describe_package_wait(digest, version, REPLICA_COUNT)
    }));
    waits.extend(describe_single_zone_shards(responses, controller));
    waits
}

/// After a zone's return, every shard has three replicas long before it can lose the other zone again.
fn describe_single_zone_shards(
    responses: &[StatusResponse<'_>],
    controller: &ControllerStatus,
) -> Option<String> {
    let active_nodes = (responses.iter().map(|(node, _)| node)).filter(|node| {
        node.role == Role::Compute && !controller.inactive_nodes.contains_key(&node.name)
    });
    let zones = BTreeMap::from_iter(active_nodes.map(|node| (&node.name, &node.zone)));
    let shard_count: u64 = (controller.live_replicas.iter())
        .filter(|(names, _)| {
            let replica_zones = BTreeSet::from_iter(names.iter().map(|name| zones.get(name)));
            names.len() == REPLICA_COUNT && replica_zones.len() == 1
        })
        .map(|(_, shard_count)| shard_count)
        .sum();
    (shard_count > 0 && BTreeSet::from_iter(zones.values()).len() > 1).then(|| {
        format!("{shard_count} shards have all their replicas in one zone until they have moved.")
    })
}

impl Overview {
    pub fn new(responses: &[StatusResponse<'_>]) -> Self {
        Self::with_earlier_failures(responses, Vec::new())
    }

    /// `failures` are those of edge routers that no longer answer.
    pub fn with_earlier_failures(
        responses: &[StatusResponse<'_>],
        recent_failures: Vec<RequestRecord>,
    ) -> Self {
        let mut overview = Self {
            unix_ms: read_unix_ms(),
            recent_failures,
            ..Self::default()
        };
        for (node, response) in responses {
            overview.add_node(node, response);
        }
        let controllers =
            responses
                .iter()
                .filter_map(|(node, response)| match &response.as_ref().ok()?.detail {
                    RoleStatus::Controller(controller) => {
                        Some((controller.leader.as_ref() == Some(&node.name), controller))
                    }
                    _ => None,
                });
        overview.map_problem = controllers
            .clone()
            .find_map(|(_, controller)| controller.map_problem.clone());
        let leaders = controllers.clone().filter(|(is_leader, _)| *is_leader);
        overview.leader = leaders
            .max_by_key(|(_, controller)| controller.map_version)
            .and_then(|(_, controller)| controller.leader.clone());
        let controller = controllers
            .clone()
            .max_by_key(|(is_leader, controller)| (controller.map_version, *is_leader))
            .map(|(_, controller)| controller);
        if let Some(controller) = controller {
            overview.apply_cluster_map(controller, responses);
            for node in (overview.nodes.iter_mut()).filter(|node| node.state != NodeState::Removed)
            {
                if let Some(reason) = controller.refused_nodes.get(&node.name) {
                    node.reason = Some(reason.clone());
                }
            }
            overview.copy_waits = list_copy_waits(responses, controller);
        }
        overview
            .executions
            .sort_by_key(|execution| Reverse(execution.detail.elapsed_ms));
        overview.add_failed_runs(responses);
        overview.recent_failures = select_recent_failures(overview.recent_failures);
        (overview.slow_requests).sort_by_key(|record| Reverse(record.latency_us));
        limit_per_function(&mut overview.slow_requests, SLOW_REQUESTS_PER_FUNCTION);
        let statuses = responses
            .iter()
            .filter_map(|(_, response)| response.as_ref().ok());
        let downtimes_ms = controllers.flat_map(|(_, controller)| &controller.downtimes_ms);
        let downtime_ms = overview.find_shortest_downtime_ms(downtimes_ms);
        overview.versions = summarize_versions(statuses, &overview.function_versions, downtime_ms);
        overview.failing_versions = list_failing_versions(&overview);
        if let Some(controller) = controller {
            (overview.failing_versions).extend_from_slice(&controller.missing_callees);
        }
        overview.outages = list_outages(&overview);
        overview
    }

    fn add_node(&mut self, node: &NodeConfig, response: &Result<NodeStatus, AdminError>) {
        let (state, reason) = match response {
            Ok(NodeStatus {
                not_ready_reason: None,
                ..
            }) => (NodeState::Ready, None),
            Ok(status) => (NodeState::NotReady, status.not_ready_reason.clone()),
            Err(AdminError::Unreachable {
                address, reason, ..
            }) => (NodeState::Unreachable, Some(format!("{address}: {reason}"))),
            Err(error) => (NodeState::Unreachable, Some(error.to_string())),
        };
        let mut summary = NodeSummary {
            name: node.name.clone(),
            role: node.role,
            zone: node.zone.clone(),
            state,
            reason,
            pending_entries: 0,
            used_slots: 0,
            total_slots: 0,
            disk_days_left: None,
        };
        if let Ok(status) = response {
            self.totals
                .add_difference(Totals::from_status(node.role, status), Totals::default());
            match &status.detail {
                RoleStatus::Router(router) => {
                    summary.pending_entries = router.pit_entries;
                    self.pending_entries += router.pit_entries;
                    let versions = router
                        .functions
                        .iter()
                        .map(|route| (route.function.to_string(), route.version.clone()));
                    self.function_versions.extend(versions);
                    self.device_connections += router.device_connections;
                    self.slow_requests.extend_from_slice(&router.slow_requests);
                    self.recent_failures
                        .extend_from_slice(&router.recent_failures);
                }
                RoleStatus::Compute(compute) => {
                    if summary.reason.is_none()
                        && let Some(reason) = find_degradation(compute)
                    {
                        (summary.state, summary.reason) = (NodeState::NotReady, Some(reason));
                    }
                    summary.disk_days_left = compute
                        .disk_seconds_left
                        .map(|seconds| seconds as f64 / SECONDS_PER_DAY);
                    (self.repairs).extend(
                        compute
                            .repair
                            .map(|progress| Repair::new(&node.name, progress)),
                    );
                    summary.pending_entries = compute.pending_identities;
                    summary.used_slots = compute.short_slots.used + compute.long_slots.used;
                    if node.role == Role::Compute {
                        summary.total_slots = compute.short_slots.total + compute.long_slots.total;
                    }
                    self.executions
                        .extend(compute.executions.iter().map(|detail| Execution {
                            node: node.name.clone(),
                            detail: detail.clone(),
                        }));
                }
                RoleStatus::Controller(_) => {}
            }
        }
        self.nodes.push(summary);
    }

    /// Adds the failures that no edge router lists, such as those of submitted jobs.
    fn add_failed_runs(&mut self, responses: &[StatusResponse<'_>]) {
        let create_key = |record: &RequestRecord| {
            (
                record.function.clone(),
                record.params_sha256.clone(),
                record.code.clone(),
            )
        };
        let mut listed = BTreeSet::from_iter(self.recent_failures.iter().map(create_key));
        let mut records = Vec::new();
        for (_, response) in responses {
            if let Ok(RoleStatus::Compute(compute)) = response.as_ref().map(|status| &status.detail)
            {
                records.extend(&compute.recent_failures);
            }
        }
        // Several nodes may have run a job, and only its last run is listed.
        records.sort_by_key(|record| Reverse(record.unix_ms));
        records.retain(|record| listed.insert(create_key(record)));
        self.recent_failures.extend(records.into_iter().cloned());
    }

    /// Returns the least time for which any compute node that does not answer has run nothing.
    fn find_shortest_downtime_ms<'a>(
        &self,
        downtimes_ms: impl Iterator<Item = (&'a String, &'a u64)>,
    ) -> Option<u64> {
        let nodes = self.nodes.iter();
        let silent_nodes = nodes.filter(|node| node.state == NodeState::Unreachable);
        let silent_names = BTreeSet::from_iter(silent_nodes.map(|node| &node.name));
        let downtimes_ms = downtimes_ms.filter(|(name, _)| silent_names.contains(name));
        let downtime_ms = downtimes_ms.map(|(_, downtime_ms)| *downtime_ms).min()?;
        Some(downtime_ms.saturating_sub(HEARTBEAT_INTERVAL.as_millis() as u64))
    }

    fn apply_cluster_map(
        &mut self,
        controller: &ControllerStatus,
        responses: &[StatusResponse<'_>],
    ) {
        if self.map_problem.is_some() {
            return;
        }
        self.under_replicated_shards = Some(controller.under_replicated_shards);
        self.unavailable_shards = Some(controller.unavailable_shards);
        let unreachable_nodes =
            (self.nodes.iter()).filter(|node| node.state == NodeState::Unreachable);
        let unreachable_names = BTreeSet::from_iter(unreachable_nodes.map(|node| &node.name));
        self.unreachable_shards = (controller.live_replicas.iter())
            .filter(|(names, _)| {
                names
                    .iter()
                    .filter(|name| !unreachable_names.contains(name))
                    .count()
                    < QUORUM
            })
            .map(|(_, shard_count)| shard_count)
            .sum();
        self.shard_waits.clone_from(&controller.shard_waits);
        self.function_versions
            .extend(controller.function_versions.clone());
        (self.function_versions).retain(|name, _| {
            !controller.stand_ins.contains(name) || !is_uninstalled(name, responses)
        });
        for node in &mut self.nodes {
            // Only the map shows that there is no function to which a router could have a route.
            if self.function_versions.is_empty() && node.reason.as_deref() == Some(NO_ROUTE_REASON)
            {
                (node.state, node.reason) = (NodeState::Ready, None);
            }
            let Some(map_state) = controller.inactive_nodes.get(&node.name) else {
                continue;
            };
            if map_state == "removed" {
                (node.state, node.reason) = (NodeState::Removed, None);
                continue;
            }
            let own_reason = node
                .reason
                .take()
                .map_or(String::new(), |reason| format!("; {reason}"));
            node.reason = Some(format!("{map_state} in the cluster map{own_reason}"));
            if node.state == NodeState::Ready {
                node.state = NodeState::NotReady;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_of_many_functions_do_not_displace_failures() {
        let create_record = |unix_ms: i64, function_index: i64, code: &str| RequestRecord {
            unix_ms,
            function: format!("/function-{function_index}"),
            code: code.into(),
            ..RequestRecord::default()
        };
        let failures = (0..32).map(|time| create_record(time, 0, "function-error"));
        let refusals = (32..500).map(|time| create_record(time, time % 20, "busy"));
        let overview = Overview::with_earlier_failures(&[], failures.chain(refusals).collect());
        let times = Vec::from_iter(overview.recent_failures.iter().map(|record| record.unix_ms));
        assert_eq!(times, Vec::from_iter((22..32).chain(410..500).rev()));
    }

    mod known_issues {
        use super::*;

        /// `limit_per_function` counts equal records separately.
        #[test]
        #[should_panic(expected = "the earlier failure is missing")]
        fn repetitions_of_one_failure_do_not_displace_another() {
            let records = (0..=10).map(|unix_ms| RequestRecord {
                unix_ms,
                function: "/function".into(),
                params_sha256: Some(unix_ms.min(1).to_string()),
                code: "function-error".into(),
                ..RequestRecord::default()
            });
            let failures = select_recent_failures(records.collect());
            assert!(
                failures.iter().any(|record| record.unix_ms == 0),
                "the earlier failure is missing"
            );
        }
    }
}
