//! A router's HTTP routes. `nearfield_transport::http` has already checked the origin and the credential.

mod body;
mod call;
mod event_stream;
mod exchange;
mod fragmenter;
mod input;
mod response;
mod websocket;

use std::rc::Rc;

use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode};
use nearfield_transport::http::{
    Request, Response, create_failure_response, create_json_response, create_not_found_response,
    find_traceparent, parse_query, read_json,
};
use nearfield_transport::{Caller, offload_work};
use nearfield_wire::{ErrorCode, Failure, FunctionName, Role};

use crate::monitor::requests::{FAILURES_PATH, REQUESTS_PATH, RequestQuery};
use crate::monitor::serve_node_endpoint;
use crate::router::process::Router;
use crate::router::request_log::RequestLogs;

const CLEAR_CACHE_PATH: &str = "/v1/admin/clear-cache";
const WEBSOCKET_PATH: &str = "/v1/ndn";

pub(crate) fn serve(router: &Rc<Router>) -> anyhow::Result<()> {
    let (shared, observer) = (router.clone(), router.clone());
    nearfield_transport::http::serve_with_observer(
        &router.context.local,
        move |request, caller| route_request(shared.clone(), request, caller),
        move |request, refusal| {
            if observer.context.node.role == Role::Edge {
                let function = parse_call_path(request.uri().path()).map_or("", |(_, name)| name);
                observer.record_early_refusal(
                    &refusal.device,
                    function,
                    find_traceparent(request.headers()),
                    &refusal.failure,
                );
            }
        },
    )
}

async fn route_request(router: Rc<Router>, request: Request, caller: Rc<Caller>) -> Response {
    let is_edge = router.context.node.role == Role::Edge;
    let is_call = parse_call_path(request.uri().path()).is_some();
    let outcome = match (request.method(), request.uri().path()) {
        (&Method::POST, _) if is_edge && is_call => {
            Ok(call::serve_call(router, request, &caller.peer).await)
        }
        (method, _) if is_edge && is_call => Ok(create_method_refusal(method)),
        (&Method::GET, WEBSOCKET_PATH) if is_edge => {
            Ok(websocket::accept_upgrade(router, request, caller))
        }
        (&Method::POST, CLEAR_CACHE_PATH) => clear_cache(&router, request).await,
        (&Method::GET, FAILURES_PATH) if is_edge => {
            search_logs(router.logs.without_results(), &request).await
        }
        (&Method::GET, REQUESTS_PATH) if is_edge => {
            search_logs(router.logs.clone(), &request).await
        }
        _ => Ok(
            serve_node_endpoint(&request, &router.context, || router.get_status())
                .unwrap_or_else(|| create_not_found_response(&request)),
        ),
    };
    outcome.unwrap_or_else(|failure| create_failure_response(&failure))
}

/// Splits `/v1/METHOD/NAME` into the method and the function's name, from its leading slash.
fn parse_call_path(path: &str) -> Option<(nearfield_wire::Method, &str)> {
    let path = path.strip_prefix("/v1/")?;
    let (method, function) = path.split_at(path.find('/')?);
    let method = match method {
        "call" => nearfield_wire::Method::Call,
        "lookup" => nearfield_wire::Method::Lookup,
        "cancel" => nearfield_wire::Method::Cancel,
        "submit" => nearfield_wire::Method::Submit,
        _ => return None,
    };
    Some((method, function))
}

fn create_method_refusal(method: &Method) -> Response {
    let message = format!("a function is called with POST, not {method}");
    let mut response = create_failure_response(&Failure::new(ErrorCode::InvalidParams, message));
    *response.status_mut() = StatusCode::METHOD_NOT_ALLOWED;
    response
        .headers_mut()
        .insert(header::ALLOW, HeaderValue::from_static("POST"));
    response
}

async fn clear_cache(router: &Router, request: Request) -> Result<Response, Failure> {
    #[derive(serde::Deserialize)]
    struct ClearCache {
        function: FunctionName,
        #[serde(default)]
        keeps_results: bool,
    }
    let ClearCache {
        function,
        keeps_results,
    } = read_json(request).await?;
    router.reactor.with(|endpoint, _, _| match keeps_results {
        true => endpoint.forwarder.invalidate_entries(&function),
        false => endpoint.forwarder.clear_cached_results(&function),
    });
    Ok(create_json_response(StatusCode::OK, &true))
}

async fn search_logs(logs: RequestLogs, request: &Request) -> Result<Response, Failure> {
    let query: RequestQuery = parse_query(request.uri())?;
    let records = offload_work(usize::MAX, move || logs.search_records(&query))
        .await
        .map_err(|error| {
            Failure::new(
                ErrorCode::Unavailable,
                format!("cannot read the request logs: {error}"),
            )
        })?;
    Ok(create_json_response(StatusCode::OK, &records))
}
