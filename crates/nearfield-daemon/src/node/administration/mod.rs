//! The node's HTTP endpoints: status, inspection and reset.

mod content;
mod search;

use std::rc::Rc;
use std::time::Duration;

use hyper::{Method, StatusCode};
use nearfield_executor::ComputeNode;
use nearfield_membership::Incarnation;
use nearfield_replication::{Ballot, OutcomeKind, ResetResult};
use nearfield_store::DiskStorage;
use nearfield_transport::Reactor;
use nearfield_transport::http::{
    Request, Response, create_failure_response, create_json_response, create_not_found_response,
    read_json,
};
use nearfield_wire::binding::{RouteTable, is_within_size_limit, strip_digests};
use nearfield_wire::limits::{MAX_BOUND_VERSION_BYTES, MAX_INLINE_PARAMS_BYTES};
use nearfield_wire::{ErrorCode, Failure, FunctionName, Identity, IdentityRef};
use tokio::sync::oneshot;

use crate::cancelled_jobs::{CANCELLED_JOBS_PATH, CancelledJobs, MAX_CANCELLATION_RECORDS};
use crate::monitor::functions::{
    CHUNKS_PATH, FUNCTIONS_PATH, PACKAGES_PATH, RETIREMENT_LEASE_PATH,
};
use crate::monitor::inspection::{
    CONTENT_PATH, GrantSummary, HAS_RESULT_MESSAGE, INSPECT_PATH, InspectRequest, Inspection,
    OutcomeSummary, RESET_PATH, ReplicaRecord,
};
use crate::monitor::saved_results::RESULT_SAMPLE_PATH;
use crate::monitor::search::{AGE_PATH, MAP_VERSION_PATH, SEARCH_PATH};
use crate::monitor::serve_node_endpoint;
use crate::node::driver::Driver;
use crate::node::functions::{FunctionHost, handle_download, handle_upload};
use crate::node::status::get_status;
use crate::process::NodeContext;

/// A reset waits for the identity's lookups on this node to end, for about a second in all.
const RESET_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const RESET_RETRY_COUNT: u32 = 200;

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) async fn handle_request(
    context: Rc<NodeContext>,
    reactor: Reactor<Driver>,
    functions: Rc<FunctionHost>,
    request: Request,
) -> Response {
    let read_status = || reactor.inspect(|driver| get_status(&context, driver));
    if let Some(response) = serve_node_endpoint(&request, &context, read_status) {
        return response;
    }
    let result = match (request.method(), request.uri().path()) {
        (&Method::POST, INSPECT_PATH) => handle_inspection(&reactor, request).await,
        (&Method::POST, CONTENT_PATH) => content::handle_content(&reactor, request).await,
        (&Method::POST, SEARCH_PATH) => search::handle_search(&reactor, request).await,
        (&Method::GET, RESULT_SAMPLE_PATH) => search::handle_result_sample(&reactor).await,
        (&Method::GET, MAP_VERSION_PATH) => search::handle_map_version(&reactor),
        (&Method::GET, AGE_PATH) => search::handle_age(&reactor),
        (&Method::POST, RESET_PATH) => handle_reset(&reactor, request).await,
        (&Method::GET, FUNCTIONS_PATH) => Ok(create_json_response(
            StatusCode::OK,
            &reactor.inspect(Driver::get_functions_status),
        )),
        (&Method::POST, RETIREMENT_LEASE_PATH) => handle_retirement_lease(&reactor, request).await,
        (&Method::GET, CANCELLED_JOBS_PATH) => list_cancelled_jobs(&reactor),
        (&Method::POST, CANCELLED_JOBS_PATH) => restore_cancelled_jobs(&reactor, request).await,
        (&Method::POST, path) if path.starts_with(PACKAGES_PATH) => {
            handle_upload(&functions, request).await
        }
        (&Method::GET, path) if path.starts_with(CHUNKS_PATH) => {
            handle_download(&functions, &path[CHUNKS_PATH.len()..]).await
        }
        _ => Ok(create_not_found_response(&request)),
    };
    result.unwrap_or_else(|failure| create_failure_response(&failure))
}

async fn handle_retirement_lease(
    reactor: &Reactor<Driver>,
    request: Request,
) -> Result<Response, Failure> {
    let lease = read_json(request).await?;
    let keys = reactor.with(|driver, now, _| {
        Some(
            driver
                .node
                .get_executor_mut()?
                .set_retirement_lease(now, lease),
        )
    });
    let keys = keys.ok_or_else(create_unregistered_error)?;
    let keys = Vec::from_iter(keys.iter().map(|key| hex::encode(key.0)));
    Ok(create_json_response(StatusCode::OK, &keys))
}

fn list_cancelled_jobs(reactor: &Reactor<Driver>) -> Result<Response, Failure> {
    let records = reactor.inspect(|driver| {
        let engine = driver.node.get_executor()?.get_engine();
        Some(engine.list_cancellations(MAX_CANCELLATION_RECORDS))
    });
    let records = (records.ok_or_else(create_unregistered_error)?)
        .map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))?;
    let jobs = CancelledJobs(records);
    Ok(create_json_response(StatusCode::OK, &jobs))
}

async fn restore_cancelled_jobs(
    reactor: &Reactor<Driver>,
    request: Request,
) -> Result<Response, Failure> {
    let CancelledJobs(records) = read_json(request).await?;
    let is_registered = reactor.with(|driver, now, _| {
        let executor = driver.node.get_executor_mut();
        executor.map(|executor| executor.restore_cancellations(now, &records))
    });
    is_registered.ok_or_else(create_unregistered_error)?;
    while reactor.inspect(|driver| {
        (driver.node.get_executor()).is_some_and(|executor| executor.has_restored_cancellation())
    }) {
        tokio::time::sleep(CANCELLATION_POLL_INTERVAL).await;
    }
    Ok(create_json_response(StatusCode::OK, &()))
}

async fn handle_inspection(
    reactor: &Reactor<Driver>,
    request: Request,
) -> Result<Response, Failure> {
    let identity = resolve_identity(reactor, read_json(request).await?)?;
    let inspection = reactor.inspect(|driver| inspect_identity(&driver.node, &identity))?;
    Ok(create_json_response(StatusCode::OK, &inspection))
}

/// Answers with whether anything was cleared.
async fn handle_reset(reactor: &Reactor<Driver>, request: Request) -> Result<Response, Failure> {
    let identity = resolve_identity(reactor, read_json(request).await?)?;
    let refuse = |message| Err(Failure::new(ErrorCode::InvalidParams, message));
    match reset_identity(reactor, &identity).await? {
        ResetResult::Cleared => Ok(create_json_response(StatusCode::OK, &true)),
        ResetResult::NothingToClear => Ok(create_json_response(StatusCode::OK, &false)),
        ResetResult::HasResult => refuse(HAS_RESULT_MESSAGE),
        ResetResult::Running => refuse("the request is running"),
    }
}

async fn reset_identity(
    reactor: &Reactor<Driver>,
    identity: &Identity,
) -> Result<ResetResult, Failure> {
    for _ in 0..RESET_RETRY_COUNT {
        let (sender, receiver) = oneshot::channel();
        reactor.with(|driver, now, _| {
            if driver
                .node
                .get_executor_mut()
                .is_some_and(|executor| executor.start_reset(now, identity))
            {
                driver.pending_resets.insert(identity.compute_key(), sender);
            }
        });
        match receiver.await {
            Ok(result) => return result,
            Err(_) => tokio::time::sleep(RESET_RETRY_INTERVAL).await,
        }
    }
    Err(Failure::new(
        ErrorCode::Busy,
        "the request is pending on this node",
    ))
}

fn resolve_identity(
    reactor: &Reactor<Driver>,
    request: InspectRequest,
) -> Result<Identity, Failure> {
    let refuse = |message: String| Failure::new(ErrorCode::InvalidParams, message);
    let function: FunctionName = request
        .function
        .parse()
        .map_err(|error| refuse(format!("function: {error}")))?;
    let params =
        hex::decode(&request.params_hex).map_err(|error| refuse(format!("params_hex: {error}")))?;
    let identity = IdentityRef {
        function: function.as_bytes(),
        version: &[],
        params: &params,
    };
    let params_sha256 = identity.compute_params_sha256();
    let default_version = reactor
        .inspect(|driver| {
            let route = driver
                .node
                .get_executor()?
                .get_routes()
                .find_route(&function);
            Some(route.map(|route| route.select_version(&params_sha256).to_owned()))
        })
        .ok_or_else(create_unregistered_error)?;
    let version = request.version.or(default_version).ok_or_else(|| {
        Failure::new(
            ErrorCode::UnknownFunction,
            format!("no function is named {function}"),
        )
    })?;
    if params.len() > MAX_INLINE_PARAMS_BYTES || !is_within_size_limit(&version) {
        return Err(refuse(format!(
            "params_hex may encode at most {MAX_INLINE_PARAMS_BYTES} bytes, and version may have at most {MAX_BOUND_VERSION_BYTES}"
        )));
    }
    // A binding that cannot be served, such as one with a retired version, may still have an outcome.
    let bound_version = reactor.inspect(|driver| {
        let routes = driver.node.get_executor()?.get_routes();
        let map = driver.node.get_agent().get_map()?;
        let bound_version = routes.bind_request(&function, &version, &params_sha256);
        Some(bound_version.unwrap_or_else(|_| map.qualify_version(&function.to_string(), &version)))
    });
    let version = bound_version.ok_or_else(create_unregistered_error)?;
    Ok(IdentityRef {
        version: version.as_bytes(),
        ..identity
    }
    .to_identity())
}

fn inspect_identity(
    node: &ComputeNode<DiskStorage>,
    identity: &Identity,
) -> Result<Inspection, Failure> {
    let (executor, map) = node
        .get_executor()
        .zip(node.get_agent().get_map())
        .ok_or_else(create_unregistered_error)?;
    let key = identity.compute_key();
    let report = executor
        .get_engine()
        .inspect_key(key)
        .map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))?;
    let get_name = |incarnation: &Incarnation| {
        map.get_node(incarnation.node)
            .map_or_else(|| incarnation.to_string(), |node| node.name.clone())
    };
    let grants = report.grants.iter().map(|grant| GrantSummary {
        holder: get_name(&grant.holder),
        holder_is_alive: !grant.is_holder_dead,
        attempt: grant.attempt.into(),
    });
    let saved_attempt = report.outcome.as_ref().map_or(0, |outcome| outcome.attempt);
    let attempts = report
        .grants
        .iter()
        .map(|grant| grant.attempt)
        .fold(saved_attempt, u8::max);
    let outcome = report.outcome.map(|outcome| OutcomeSummary {
        kind: match outcome.kind {
            OutcomeKind::Result => "result",
            OutcomeKind::Error | OutcomeKind::LegacyError => ErrorCode::FunctionError.as_str(),
            OutcomeKind::Tombstone if outcome.attempt > 0 => "worker-crash",
            OutcomeKind::Tombstone => "reset",
            OutcomeKind::Job => "job",
        }
        .into(),
        ballot: format_ballot(outcome.ballot),
        size_bytes: outcome.size_bytes,
        message: outcome.message,
        retention_seconds: outcome.retention_seconds,
    });
    Ok(Inspection {
        version: strip_digests(&String::from_utf8_lossy(identity.as_ref().version)).into(),
        shard: key.get_shard(),
        replicas: report.replicas.iter().map(get_name).collect(),
        record: report.is_replica.then(|| ReplicaRecord {
            attempts: attempts.into(),
            grants: grants.collect(),
            outcome,
        }),
    })
}

fn format_ballot(ballot: Ballot) -> String {
    format!("{ballot:?}")
}

fn create_unregistered_error() -> Failure {
    Failure::new(
        ErrorCode::Unavailable,
        "the node has not registered with the controllers",
    )
}
