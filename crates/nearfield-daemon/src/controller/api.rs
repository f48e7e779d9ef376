//! A controller's HTTP interface.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hyper::{Method, StatusCode};
use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_membership::{
    ClusterId, ClusterMap, Command, Controller, MapProblem, NodeDescriptor, OperationError, QUORUM,
    RecoveryError,
};
use nearfield_transport::http::{self, Request, Response};
use nearfield_transport::read_clock;
use nearfield_wire::{ErrorCode, Failure};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ReadPolicy};
use serde::{Deserialize, Serialize};

use super::rpc_server::serve_rpc;
use crate::config::ClusterConfig;
use crate::controller::process::Process;
use crate::controller::raft::{Network, Raft, RpcRequest, RpcResponse};
use crate::monitor::serve_node_endpoint;
use crate::monitor::status::{ControllerStatus, NodeStatus, RoleStatus};

pub const BOOTSTRAP_PATH: &str = "/v1/admin/bootstrap";
pub const RECOVER_PATH: &str = "/v1/admin/recover";
pub const VOTERS_PATH: &str = "/v1/admin/voters";
pub const MAP_PATH: &str = "/v1/admin/map";
/// With this query, `MAP_PATH` fails unless the compute nodes have confirmed the map. Release 0.7.0 ignores it.
pub const CONFIRMED_MAP_QUERY: &str = "confirmed";
pub const OPERATIONS_PATH: &str = "/v1/admin/operations";
/// `GET` returns what each running rollout waits for, by its identifier.
pub const ROLLOUTS_PATH: &str = "/v1/admin/rollouts";

const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);

const CATCHING_UP: &str = "waiting to catch up with a majority of the other controllers; \
    if one is lost permanently, restart the rest with --trust-disk; \
    if most are lost permanently, or were renamed after this disk was copied, \
    start every controller with an empty disk and then recover the map";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BootstrapResponse {
    pub cluster_id: ClusterId,
    /// False if the cluster existed before this request.
    pub is_new: bool,
}

pub async fn handle_request(process: Rc<Process>, request: Request) -> Response {
    if let Some(response) = serve_node_endpoint(&request, &process.context, || get_status(&process))
    {
        return response;
    }
    if let Some(map) = process.get_map()
        && let Err(failure) = http::check_command_protocol(&request, map.get_protocol_version())
    {
        return http::create_failure_response(&failure);
    }
    match (request.method(), request.uri().path()) {
        (&Method::POST, BOOTSTRAP_PATH) => create_response(bootstrap_cluster(&process).await),
        (&Method::POST, RECOVER_PATH) => create_response(recover_map(&process, request).await),
        (&Method::POST, VOTERS_PATH) => create_response(request_voters(&process, request).await),
        (&Method::GET, MAP_PATH) if request.uri().query() == Some(CONFIRMED_MAP_QUERY) => {
            create_response(read_confirmed_map(&process).await)
        }
        (&Method::GET, MAP_PATH) => create_response(read_map(&process).await),
        (&Method::GET, ROLLOUTS_PATH) => create_response(describe_rollouts(&process)),
        (&Method::POST, OPERATIONS_PATH) => {
            create_response(submit_operation(&process, request).await)
        }
        _ => {
            let response = process
                .dashboard
                .handle_request(&request, &process.context)
                .await;
            response.unwrap_or_else(|| http::create_not_found_response(&request))
        }
    }
}

fn create_response(outcome: Result<impl Serialize, Failure>) -> Response {
    match outcome {
        Ok(body) => http::create_json_response(StatusCode::OK, &body),
        Err(failure) => http::create_failure_response(&failure),
    }
}

fn get_status(process: &Process) -> NodeStatus {
    let mut status = ControllerStatus {
        // Raft has no leader for the few milliseconds of the successor's election, which is no outage.
        leader: (process.is_handing_over.get())
            .then(|| process.context.node.name.clone())
            .or_else(|| get_leader(process)),
        map_problem: find_map_problem(process).map(|problem| problem.to_string()),
        ..ControllerStatus::default()
    };
    if let Some(map) = process.get_map() {
        status.map_version = map.get_version();
        (process.reactor).inspect(|endpoint| add_liveness(&mut status, &endpoint.controller, &map));
        add_declarations(&mut status, &map);
        status.live_replicas = Vec::from_iter(map.get_copysets().iter().map(|copyset| {
            let members = (copyset.current.members.iter()).filter(|member| map.is_live(**member));
            let names = members.filter_map(|member| Some(map.get_node(member.node)?.name.clone()));
            (names.collect(), copyset.shards.len() as u64)
        }));
        status.shard_waits = map.describe_shard_waits();
        let inactive_nodes = map.get_nodes().iter().filter(|node| !node.is_active());
        status.inactive_nodes = inactive_nodes
            .map(|node| (node.name.clone(), node.describe_state().to_owned()))
            .collect();
        status.function_versions = (map.get_functions().keys())
            .filter_map(|name| Some((name.clone(), map.find_active_version(name)?.version.clone())))
            .collect();
    }
    NodeStatus {
        name: process.context.node.name.clone(),
        not_ready_reason: get_not_ready_reason(process),
        detail: RoleStatus::Controller(status),
    }
}

fn add_liveness(status: &mut ControllerStatus, controller: &Controller, map: &ClusterMap) {
    let now = read_clock();
    let silent = controller.list_silent_majority(now);
    for copyset in map.get_copysets() {
        let (members, shard_count) = (&copyset.current.members, copyset.shards.len() as u64);
        let live_count = (members.iter())
            .filter(|member| map.is_live(**member) && !silent.contains(member))
            .count();
        status.under_replicated_shards += shard_count * u64::from(live_count < members.len());
        status.unavailable_shards += shard_count * u64::from(live_count < QUORUM);
    }
    status.nodes_changing_witnesses = (map.get_nodes().iter())
        .filter(|node| {
            let record = (node.get_live_incarnation()).and_then(|live| map.get_record(live));
            record.is_some_and(|record| record.witness_sets.len() != 1)
        })
        .map(|node| node.name.clone())
        .collect();
    status.unverified_nodes = controller.list_unverified_nodes();
    status.refused_nodes = controller.describe_refused_nodes();
    status.downtimes_ms = (map.get_nodes().iter())
        .filter_map(|node| {
            let downtime = controller.get_downtime(now, node.id)?;
            Some((node.name.clone(), downtime.as_millis() as u64))
        })
        .collect();
}

fn add_declarations(status: &mut ControllerStatus, map: &ClusterMap) {
    for (name, function) in map.get_functions() {
        let versions = function.versions.iter();
        for pinned in versions.filter(|pinned| map.gets_requests(name, &pinned.version)) {
            let Ok(config) = FunctionConfig::from_declaration(&pinned.declaration) else {
                continue;
            };
            if config.kind == FunctionKind::Fault && config.command == ["stand-in"] {
                status.stand_ins.insert(name.clone());
            }
            for callee in &config.calls {
                if map.find_active_version(&callee.to_string()).is_none() {
                    status.missing_callees.push(format!(
                        "version {} of {name} calls {callee}, which has no active version",
                        pinned.version
                    ));
                }
            }
        }
    }
}

/// A leader that has lost its quorum keeps its role in Raft, but does not count here.
fn get_leader(process: &Process) -> Option<String> {
    let raft = process.raft.get()?;
    // No follower's acknowledgement renews the time of a single voter's quorum.
    let is_only_voter = (raft.voter_ids()).all(|voter| voter == process.context.node.name);
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let has_quorum = is_only_voter
        || metrics
            .last_quorum_acked
            .as_ref()
            .is_some_and(|time| time.elapsed() < QUORUM_TIMEOUT);
    let leader = metrics.current_leader.clone();
    leader.filter(|leader| *leader != process.context.node.name || has_quorum)
}

/// Only a leader's map is current enough to compare with the nodes', unless there is no log at all.
fn find_map_problem(process: &Process) -> Option<MapProblem> {
    let raft = process.raft.get()?;
    let is_comparable = raft.voter_ids().next().is_none()
        || raft.is_leader()
            && get_leader(process).is_some()
            && process.has_applied_initial_log(raft);
    is_comparable.then(|| {
        process
            .reactor
            .inspect(|endpoint| endpoint.controller.find_map_problem())
    })?
}

fn get_not_ready_reason(process: &Process) -> Option<String> {
    // Raft's metrics keep their last values while it waits for the disk.
    if let Some(error) = process.file.get_save_error() {
        return Some(error);
    }
    if let Some(problem) = find_map_problem(process) {
        return Some(problem.to_string());
    }
    let reason = match process.raft.get() {
        None => CATCHING_UP,
        Some(_) if process.is_handing_over.get() => "the controller is handing over the leadership",
        Some(raft) if raft.voter_ids().next().is_none() => {
            "there is no cluster yet; run `nearfield bootstrap`"
        }
        Some(raft)
            if !raft
                .voter_ids()
                .any(|voter| voter == process.context.node.name) =>
        {
            "the controller does not vote; to add it, run `nearfield node update-controllers`"
        }
        Some(_) if get_leader(process).is_none() => "the controllers have no leader",
        Some(raft) if !process.has_applied_initial_log(raft) => {
            "the controller is replaying its log"
        }
        Some(_) if process.get_map().is_none() => "no cluster map has committed yet",
        Some(_) => return None,
    };
    Some(reason.to_owned())
}

fn create_unavailable_failure(process: &Process) -> Failure {
    Failure::new(
        ErrorCode::Unavailable,
        get_not_ready_reason(process).unwrap_or("this controller does not lead a quorum".into()),
    )
}

fn get_raft(process: &Process) -> Result<&Raft, Failure> {
    process
        .raft
        .get()
        .ok_or_else(|| create_unavailable_failure(process))
}

/// Reads the map linearizably, which only the leader can do.
async fn read_map(process: &Process) -> Result<Arc<ClusterMap>, Failure> {
    let confirmation = get_raft(process)?
        .ensure_linearizable(ReadPolicy::ReadIndex)
        .await;
    confirmation
        .ok()
        .and(process.get_map())
        .ok_or_else(|| create_unavailable_failure(process))
}

async fn read_confirmed_map(process: &Process) -> Result<Arc<ClusterMap>, Failure> {
    let map = read_map(process).await?;
    let problem = (process.reactor).inspect(|endpoint| endpoint.controller.find_map_problem());
    problem.map_or(Ok(map), |problem| {
        Err(convert_operation_error(OperationError::MapProblem(problem)))
    })
}

fn describe_rollouts(process: &Process) -> Result<BTreeMap<u64, String>, Failure> {
    (process.reactor)
        .inspect(|endpoint| endpoint.controller.describe_rollouts(read_clock()))
        .ok_or_else(|| create_unavailable_failure(process))
}

async fn submit_operation(process: &Process, request: Request) -> Result<(), Failure> {
    let operation = http::read_json(request).await?;
    tracing::info!(?operation, "operator request");
    let outcome = process
        .reactor
        .with(|endpoint, now, _| endpoint.controller.submit_operation(now, operation));
    outcome.map_err(convert_operation_error)
}

/// A command repeats a request that is `unavailable`.
fn convert_operation_error(error: OperationError) -> Failure {
    match error {
        OperationError::NotLeader | OperationError::MapProblem(MapProblem::Unconfirmed { .. }) => {
            Failure::new(ErrorCode::Unavailable, error.to_string())
        }
        error => Failure::new(ErrorCode::InvalidParams, error.to_string()),
    }
}

/// Creates the Raft group and the first map. The catch-up has shown that no other controller has a
/// log unless this one has too, so a second request cannot create a second cluster.
async fn bootstrap_cluster(process: &Process) -> Result<BootstrapResponse, Failure> {
    let new_id = ClusterId(rand::random());
    if process.get_map().is_none() {
        let config = &process.context.config;
        let map = create_initial_map(new_id, config)?;
        let raft = initialize_raft(process).await?;
        // A controller that has just started may have a map in its log.
        raft.ensure_linearizable(ReadPolicy::ReadIndex)
            .await
            .map_err(|_| create_unavailable_failure(process))?;
        if let Some(problem @ MapProblem::Lost { .. }) = find_map_problem(process) {
            return Err(Failure::new(ErrorCode::InvalidParams, problem.to_string()));
        }
        (process.reactor).with(|endpoint, _, _| endpoint.controller.record_bootstrap(new_id));
        raft.client_write(Command::Bootstrap(Arc::new(map)))
            .await
            .map_err(|_| create_unavailable_failure(process))?;
    }
    let cluster_id = read_map(process).await?.get_cluster_id();
    Ok(BootstrapResponse {
        cluster_id,
        is_new: cluster_id == new_id,
    })
}

/// The operator's cluster file may no longer have the leader, so a follower forwards the request.
async fn request_voters(process: &Process, request: Request) -> Result<(), Failure> {
    let request = RpcRequest::ChangeVoters(http::read_json(request).await?);
    let response = match get_leader(process) {
        Some(leader) if leader == process.context.node.name => serve_rpc(request, process).await,
        Some(leader) => {
            Network(process.reactor.clone())
                .call_peer(&leader, request)
                .await
        }
        None => None,
    };
    match response {
        Some(RpcResponse::VotersChanged(outcome)) => {
            outcome.map_err(|message| Failure::new(ErrorCode::Unavailable, message))
        }
        _ => Err(create_unavailable_failure(process)),
    }
}

async fn initialize_raft(process: &Process) -> Result<&Raft, Failure> {
    let raft = get_raft(process)?;
    if let Err(error) = raft.initialize(process.list_controllers()).await {
        tracing::debug!(%error, "the Raft group already exists");
    }
    Ok(raft)
}

/// Takes one step of `bootstrap --recover`. Returns what it waits for, or `None` once it is done.
async fn recover_map(process: &Process, request: Request) -> Result<Option<String>, Failure> {
    let options = http::read_json(request).await?;
    let raft = initialize_raft(process).await?;
    raft.ensure_linearizable(ReadPolicy::ReadIndex)
        .await
        .map_err(|_| create_unavailable_failure(process))?;
    let outcome = process
        .reactor
        .with(|endpoint, now, _| endpoint.controller.recover_map(now, &options));
    match outcome {
        Err(RecoveryError::NotLeader) => Err(create_unavailable_failure(process)),
        Err(error @ RecoveryError::NeedsForce { .. }) => {
            Err(Failure::new(ErrorCode::InvalidParams, error.to_string()))
        }
        outcome => Ok(outcome.err().map(|error| error.to_string())),
    }
}

fn create_initial_map(
    cluster_id: ClusterId,
    config: &ClusterConfig,
) -> Result<ClusterMap, Failure> {
    let members = config.nodes.iter().filter(|node| node.role.is_member());
    ClusterMap::new(
        cluster_id,
        members.map(NodeDescriptor::from).collect(),
        config.control.0.copyset_width,
    )
    .map_err(|error| Failure::new(ErrorCode::InvalidParams, error.to_string()))
}
