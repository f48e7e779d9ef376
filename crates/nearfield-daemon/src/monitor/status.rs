//! The body of `GET /v1/status`.
//!
//! Every struct tolerates missing and unknown fields, so that a cluster stays observable during a
//! rolling upgrade. Counters are cumulative since the process started.

use std::collections::{BTreeMap, BTreeSet};

pub use nearfield_executor::{Counters as ComputeCounters, RedundancyStatus, SlotUsage};
use nearfield_replication::RepairProgress;
use nearfield_wire::link::FunctionRoute;
use serde::{Deserialize, Serialize};

use crate::monitor::functions::FunctionsStatus;
use crate::monitor::requests::RequestRecord;
use crate::monitor::traffic::{ReplyAges, VersionTraffic};

/// A function lists this many failures, and as many `busy` refusals, so that neither displaces the other.
pub(crate) const RECENT_FAILURES_PER_FUNCTION: usize = 10;
pub const STATUS_PATH: &str = "/v1/status";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    /// Why `/readyz` fails, or `None` when the node is ready.
    pub not_ready_reason: Option<String>,

    #[serde(flatten)]
    pub detail: RoleStatus,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoleStatus {
    Router(RouterStatus),
    Compute(ComputeStatus),
    Controller(ControllerStatus),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RouterStatus {
    pub pit_entries: u64,
    pub content_store_bytes: u64,
    pub blob_store_bytes: u64,
    pub device_connections: u64,
    /// Connected neighbours that requests can be forwarded to.
    pub next_hops: u64,
    /// The zone routers that the node dials.
    pub upstream_names: BTreeSet<String>,
    /// The version of each function that new requests get, and the cost of reaching it.
    pub functions: Vec<FunctionRoute>,
    pub counters: RouterCounters,
    /// Failure notices to devices, by error code. Busy refusals are only in `counters`.
    pub failures_by_code: BTreeMap<String, u64>,
    pub traffic: Vec<VersionTraffic>,
    pub reply_ages: Vec<ReplyAges>,
    /// Like those two, for the failed calls of functions of which the router has had no route. Their
    /// versions are empty, and their names may be those of no function.
    pub unrouted_traffic: Vec<VersionTraffic>,
    pub unrouted_reply_ages: Vec<ReplyAges>,
    /// The time for which an edge router has recorded replies.
    pub uptime_ms: Option<u64>,
    /// The slowest results of the last minute or two.
    pub slow_requests: Vec<RequestRecord>,
    pub recent_failures: Vec<RequestRecord>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RouterCounters {
    pub requests: u64,
    pub results: u64,
    pub busy: u64,
    pub failures: u64,
    /// Requests that joined an existing PIT entry.
    pub merged: u64,
    pub cache_hits: u64,
    pub identity_mismatches: u64,
    pub failovers: u64,
    pub denied_retries: u64,
    pub shed: u64,
    /// Records that the request logs lost to a slow or full disk.
    pub unlogged_failures: u64,
    pub unlogged_results: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ComputeStatus {
    pub short_slots: SlotUsage,
    pub long_slots: SlotUsage,
    /// Identities that this node is looking up, queueing, running or saving.
    pub pending_identities: u64,
    /// Memory of the checkpoints that this node keeps for reruns.
    #[serde(default)]
    pub checkpoint_bytes: u64,
    pub counters: ComputeCounters,
    /// Size of the store on disk.
    pub store_bytes: u64,
    /// Reads for which the event loop has waited, because nothing had prefetched them.
    pub blocking_reads: u64,
    /// Bytes that the store can still write before the node refuses claims.
    pub disk_available_bytes: u64,
    /// When the disk will be full at the store's recent rate of growth, or `None` if it has not grown.
    pub disk_seconds_left: Option<u64>,
    /// Set while the node copies results in bulk.
    pub repair: Option<RepairProgress>,
    /// Shards in which the node has lost results to damage, and has yet to refetch them.
    pub damaged_shards: u64,
    /// Executions that have run for at least a second.
    pub executions: Vec<RunningExecution>,
    pub functions: FunctionsStatus,
    /// For each version that has submitted jobs. The node need not run it.
    pub submitted_jobs: Vec<JobCounts>,
    /// The last runs of each version that have ended in an error or a last crash. They name no device or
    /// edge router.
    pub recent_failures: Vec<RequestRecord>,
    /// The zone routers that the node dials.
    pub upstream_names: BTreeSet<String>,
    /// `None` before the node has registered.
    pub redundancy: Option<RedundancyStatus>,
    /// `None` only from a release up to 0.7.0.
    pub catch_up: Option<CatchUpStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CatchUpStatus {
    /// Counts the node's starts. It is 0 before the node has registered.
    pub generation: u32,
    /// The node has synced every outcome of its shards that any peer had this long ago.
    pub age_ms: Option<u64>,
}

/// One node's part of a version's submitted jobs. Only the sums over all nodes are comparable.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct JobCounts {
    pub function: String,
    pub version: String,
    /// Jobs that were accepted and have not ended.
    pub pending: u64,
    /// Jobs that the node queues or runs, or follows at another node.
    pub scheduled: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RunningExecution {
    pub function: String,
    pub params_sha256: String,
    pub attempt: u32,
    pub elapsed_ms: u64,
    /// The fraction, from 0 to 1, that the function last reported.
    pub fraction: Option<f32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ControllerStatus {
    /// Name of the Raft leader, as far as this controller knows.
    pub leader: Option<String>,
    pub map_version: u64,
    /// Why the leader does not act on its map, with the command that resolves it.
    pub map_problem: Option<String>,
    /// Shards with fewer live, caught-up replicas than their configuration calls for.
    pub under_replicated_shards: u64,
    /// Shards that lack a quorum of live, caught-up replicas. While most nodes are silent, the leader
    /// counts those as not live in both figures.
    pub unavailable_shards: u64,
    /// For each copyset, the nodes that the map counts as its live replicas, and its number of shards.
    pub live_replicas: Vec<(Vec<String>, u64)>,
    /// Each cause for which shards wait, with the command that ends the wait.
    pub shard_waits: Vec<String>,
    /// State in the cluster map (such as `draining` or `dead`) of each compute node that is not active.
    pub inactive_nodes: BTreeMap<String, String>,
    /// The compute nodes that may still use earlier lease witnesses, whose loss would prevent their eviction.
    pub nodes_changing_witnesses: BTreeSet<String>,
    /// The live compute nodes that have yet to report their maps to this controller.
    pub unverified_nodes: BTreeSet<String>,
    /// Why the leader refuses each compute node whose disk has a fork of the map.
    pub refused_nodes: BTreeMap<String, String>,
    /// Active version, by function name.
    pub function_versions: BTreeMap<String, String>,
    /// The functions whose serving version comes from the `[stand_ins]` table.
    pub stand_ins: BTreeSet<String>,
    /// Describes each serving version whose `calls` names a function without an active version.
    pub missing_callees: Vec<String>,
    /// On the leader, the time since each silent compute node last reported a valid lease.
    pub downtimes_ms: BTreeMap<String, u64>,
}
