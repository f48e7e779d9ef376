//! The state of each version that the node runs, from which its status is served.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use nearfield_executor::{ComputeNode, Execution};
use nearfield_membership::ClusterMap;
use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_package::{Assignment, Package};
use nearfield_replication::MAX_ATTEMPTS;
use nearfield_store::DiskStorage;
use nearfield_wire::binding::strip_digests;
use nearfield_wire::{ErrorCode, Identity, Sha256Digest, Time};
use nearfield_worker::{ExecutionResult, Runner};
use tokio::sync::Notify;

use super::hints::append_files_hint;
use super::warm_versions::WarmVersions;
use super::worker_pools::count_expected_workers;
use crate::monitor::functions::{FAILED_RUN_COUNT, FunctionsStatus, VersionPhase, VersionStatus};
use crate::monitor::requests::{MAX_MESSAGE_BYTES, RequestRecord, read_unix_ms};
use crate::monitor::status::RECENT_FAILURES_PER_FUNCTION;

pub(super) struct Entry {
    pub status: VersionStatus,
    /// Set once the runner has the function.
    pub function_index: Option<usize>,
    pub is_offered: bool,
    /// Only unconfirmed settings place the version on this node, and other nodes serve it.
    pub awaits_confirmation: bool,
    /// Names the copy of the version's files, once the runner has the function.
    pub config: FunctionConfig,
    /// The workers are kept until then, because of a request.
    pub demanded_until: Option<Time>,
    added_at: Time,
    last_success: Option<Time>,
    /// Newest first.
    last_failures: Vec<Time>,
    /// Each request's last run that has ended in an error, or in its last crash. Newest first.
    failure_records: VecDeque<RequestRecord>,
    /// Holding it keeps the version's files on the disk.
    pub package: Option<Arc<Package>>,
}

#[derive(Default)]
pub(crate) struct FunctionTable {
    /// Signals a new map, or a version that has become offered.
    pub(super) changed: Rc<Notify>,
    pub(super) entries: BTreeMap<u64, Entry>,
    pub(super) stored_packages: BTreeSet<Sha256Digest>,
    pub(super) warm_versions: WarmVersions,
    next_id: u64,
    seen_map_version: u64,
    /// The version of the map from which `entries` and `differences` follow, or 0 before the first.
    planned_map_version: u64,
    differences: Vec<String>,
    awaits_pinning: bool,
    /// The function index and start time of each running execution.
    executions: HashMap<u64, (usize, Time)>,
    /// The identity and attempt of each execution.
    requests: HashMap<u64, (Identity, u8)>,
}

impl FunctionTable {
    pub fn observe_map(&mut self, map: &ClusterMap) {
        if std::mem::replace(&mut self.seen_map_version, map.get_version()) != map.get_version() {
            self.warm_versions.observe_map(map);
            // Two activations can supersede a version between two checks of its workers.
            for entry in self.entries.values_mut() {
                let (function, version) = (&entry.status.function, &entry.status.version);
                if self.warm_versions.contains_version(map, function, version) {
                    entry.demanded_until = None;
                }
            }
            self.changed.notify_one();
        }
    }

    /// Returns the longest `max_runtime` among the node's versions, installed or deployed.
    pub fn find_max_runtime(&self) -> Duration {
        let runtimes = self.entries.values().map(|entry| entry.config.max_runtime);
        runtimes.max().unwrap_or_default()
    }

    pub fn record_request(&mut self, execution: &Execution) {
        (self.requests).insert(
            execution.id,
            (execution.identity.clone(), execution.attempt),
        );
    }

    pub fn record_start(&mut self, now: Time, execution_id: u64, function_index: usize) {
        self.executions.insert(execution_id, (function_index, now));
    }

    pub fn record_end(&mut self, now: Time, execution_id: u64, execution_result: &ExecutionResult) {
        let request = self.requests.remove(&execution_id);
        if let Some((index, started_at)) = self.executions.remove(&execution_id)
            && !matches!(
                execution_result,
                ExecutionResult::NotStarted(_) | ExecutionResult::Cancelled
            )
            && let Some(entry) = self
                .entries
                .values_mut()
                .find(|entry| entry.function_index == Some(index))
        {
            entry.status.runtime.record_latency(now - started_at);
            if matches!(execution_result, ExecutionResult::Result(_)) {
                entry.last_success = Some(now);
            } else {
                entry.status.failed_executions += 1;
                entry.last_failures.truncate(FAILED_RUN_COUNT - 1);
                entry.last_failures.insert(0, now);
                if let Some((identity, attempt)) = request {
                    entry.record_failure(&identity, attempt, execution_result);
                }
            }
        }
    }

    pub fn list_failures(&self, node_name: &str) -> Vec<RequestRecord> {
        let records = (self.entries.values()).flat_map(|entry| &entry.failure_records);
        Vec::from_iter(records.map(|record| RequestRecord {
            node: node_name.into(),
            ..record.clone()
        }))
    }

    pub fn get_status(&self, runner: &Runner, node: &ComputeNode<DiskStorage>) -> FunctionsStatus {
        let (executor, map) = (node.get_executor(), node.get_agent().get_map());
        let now = nearfield_transport::read_clock();
        let compute_age_ms = |time: &Time| (now - *time).as_millis() as u64;
        let versions = self.entries.values().map(|entry| {
            let mut status = entry.status.clone();
            status.is_offered = entry.is_offered;
            status.uptime_ms = Some(compute_age_ms(&entry.added_at));
            status.success_age_ms = entry.last_success.as_ref().map(compute_age_ms);
            status.failure_ages_ms = entry.last_failures.iter().map(compute_age_ms).collect();
            status.gets_requests = status.phase != VersionPhase::Draining
                && (entry.is_offered || !self.is_offered(&status))
                && map.is_some_and(|map| map.gets_requests(&status.function, &status.version));
            if let Some(index) = entry.function_index {
                let (workers, counters) = (runner.get_status(index), runner.get_counters(index));
                if entry.config.follows_demand() && !status.is_stopped {
                    status.expected_workers = count_expected_workers(&entry.config, &workers);
                }
                status.ready_workers = workers.count_usable().min(status.expected_workers);
                status.dead_workers = workers.dead;
                status.error = workers.error.map(append_files_hint).or(status.error);
                status.worker_restarts = counters.worker_restarts;
                status.dropped_log_lines = counters.dropped_log_lines;
                status.cpu_seconds = counters.cpu_time.as_secs_f64();
                status.resident_bytes = counters.resident_bytes;
                let executions = self.executions.values();
                status.running = executions
                    .filter(|(function, _)| *function == index)
                    .count() as u64;
                status.queued =
                    executor.map_or(0, |executor| executor.count_queued_jobs(index)) as u64;
            }
            status
        });
        FunctionsStatus {
            map_version: self.planned_map_version,
            versions: versions.collect(),
            routes: executor.map_or(Vec::new(), |executor| executor.get_routes().to_vec()),
            differences: self.differences.clone(),
            stored_packages: self.stored_packages.iter().map(hex::encode).collect(),
        }
    }

    /// Returns why the node does not yet offer every version that gets requests under `map`.
    pub fn find_not_ready_reason(&self, map: &ClusterMap) -> Option<String> {
        if !self.differences.is_empty() {
            return Some(format!("the node {}", self.differences.join("; it ")));
        }
        if self.planned_map_version == 0 || self.awaits_pinning {
            return Some("the cluster map has not pinned the node's functions yet".into());
        }
        let entries = (self.entries.values()).filter(|entry| !entry.awaits_confirmation);
        let status = entries.map(|entry| &entry.status).find(|status| {
            map.gets_requests(&status.function, &status.version) && !self.is_offered(status)
        })?;
        let VersionStatus {
            function,
            version,
            error,
            ..
        } = status;
        Some(match error {
            Some(error) => format!("cannot install version {version} of {function}: {error}"),
            None => format!("the node is installing version {version} of {function}"),
        })
    }

    pub(super) fn record_plan(
        &mut self,
        map_version: u64,
        differences: Vec<String>,
        awaits_pinning: bool,
    ) {
        for difference in differences
            .iter()
            .filter(|difference| !self.differences.contains(difference))
        {
            tracing::error!("the node {difference}");
        }
        (self.planned_map_version, self.differences) = (map_version, differences);
        self.awaits_pinning = awaits_pinning;
    }

    pub(super) fn add_entry(&mut self, assignment: &Assignment) -> u64 {
        let Assignment { config, digest, .. } = assignment;
        let status = VersionStatus {
            function: config.name.to_string(),
            version: config.version.clone(),
            digest: hex::encode(digest),
            expected_workers: match config.kind {
                FunctionKind::Worker => config.get_min_workers().max(1),
                _ => 1,
            },
            phase: VersionPhase::Fetching,
            ..VersionStatus::default()
        };
        self.next_id += 1;
        let entry = Entry {
            status,
            function_index: None,
            is_offered: false,
            awaits_confirmation: false,
            config: config.clone(),
            demanded_until: None,
            added_at: nearfield_transport::read_clock(),
            last_success: None,
            last_failures: Vec::new(),
            failure_records: VecDeque::new(),
            package: None,
        };
        self.entries.insert(self.next_id, entry);
        self.next_id
    }

    pub(super) fn edit_entry(&mut self, id: u64) -> &mut Entry {
        self.entries
            .get_mut(&id)
            .expect("an entry ends with its task")
    }

    /// Returns the newest offered entry for the same version as entry `id`.
    pub(super) fn find_newest_offer(&self, id: u64) -> Option<u64> {
        let status = &self.entries[&id].status;
        let mut entries = self.entries.iter();
        let is_serving =
            |entry: &Entry| entry.is_offered && entry.status.phase == VersionPhase::Running;
        Some(
            *entries
                .rfind(|(_, other)| is_serving(other) && other.is_version_of(status))?
                .0,
        )
    }

    /// Returns whether entry `id` may replace the earlier entries of its version. Its workers must be
    /// ready, or unused. Confirmed settings serve for as long as they work, because the failures of
    /// unconfirmed ones would stay saved after a failed deployment.
    pub(super) fn may_offer(&self, id: u64, runner: &Runner) -> bool {
        let get_workers = |entry: &Entry| Some(runner.get_status(entry.function_index?));
        let entry = &self.entries[&id];
        if entry.awaits_confirmation {
            return false;
        }
        let is_ready = get_workers(entry).is_some_and(|workers| {
            let is_unloaded = workers.stopped > 0 && workers.dead == 0;
            (workers.ready > 0 || is_unloaded) && workers.starting == 0
        });
        let mut predecessors = (self.entries.range(..id).map(|(_, other)| other)).filter(|other| {
            other.status.phase != VersionPhase::Draining && other.is_version_of(&entry.status)
        });
        predecessors.all(|other| {
            let has_failed = get_workers(other).map_or(other.status.error.is_some(), |workers| {
                workers.dead > 0 && workers.count_usable() == 0
            });
            match other.status.is_fallback {
                true => is_ready && has_failed,
                false => is_ready || entry.status.is_stopped,
            }
        })
    }

    fn is_offered(&self, status: &VersionStatus) -> bool {
        (self.entries.values()).any(|entry| entry.is_offered && entry.is_version_of(status))
    }
}

impl Entry {
    pub fn has_workers(&self) -> bool {
        self.config.kind == FunctionKind::Worker
    }

    pub fn has_served(&self) -> bool {
        self.last_success.is_some()
    }

    fn record_failure(&mut self, identity: &Identity, attempt: u8, result: &ExecutionResult) {
        let (code, message) = match result {
            ExecutionResult::Error(message) => (ErrorCode::FunctionError, message),
            ExecutionResult::Transient(message) => (ErrorCode::Unavailable, message),
            ExecutionResult::Crashed(message) if attempt >= MAX_ATTEMPTS => {
                (ErrorCode::AttemptsExhausted, message)
            }
            _ => return,
        };
        let params_sha256 = Some(hex::encode(identity.as_ref().compute_params_sha256()));
        // A submitted job can fail any number of times.
        (self.failure_records).retain(|record| record.params_sha256 != params_sha256);
        (self.failure_records).truncate(RECENT_FAILURES_PER_FUNCTION - 1);
        self.failure_records.push_front(RequestRecord {
            unix_ms: read_unix_ms(),
            function: self.status.function.clone(),
            version: strip_digests(&String::from_utf8_lossy(identity.as_ref().version)).into(),
            params_sha256,
            code: code.to_string(),
            message: message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].into(),
            ..RequestRecord::default()
        });
    }

    fn is_version_of(&self, status: &VersionStatus) -> bool {
        let own = &self.status;
        (&own.function, &own.version, &own.digest)
            == (&status.function, &status.version, &status.digest)
    }
}
