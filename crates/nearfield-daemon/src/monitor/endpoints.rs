//! The monitoring endpoints that every role serves.

use hyper::{Method, StatusCode};
use nearfield_transport::http::{Request, Response, create_json_response, create_response};

use crate::monitor::metrics::{METRICS_CONTENT_TYPE, encode_metrics};
use crate::monitor::status::{NodeStatus, STATUS_PATH};
use crate::process::NodeContext;

const TEXT: &str = "text/plain; charset=utf-8";

/// Answers `/healthz`, `/readyz`, `/metrics` and `/v1/status`.
/// Returns `None` for other requests.
pub fn serve_node_endpoint(
    request: &Request,
    context: &NodeContext,
    get_status: impl FnOnce() -> NodeStatus,
) -> Option<Response> {
    if !matches!(*request.method(), Method::GET | Method::HEAD) {
        return None;
    }
    Some(match request.uri().path() {
        "/healthz" => create_response(StatusCode::OK, TEXT, "ok\n"),
        "/readyz" => match get_status().not_ready_reason {
            None => create_response(StatusCode::OK, TEXT, "ready\n"),
            Some(reason) => create_response(StatusCode::SERVICE_UNAVAILABLE, TEXT, reason + "\n"),
        },
        "/metrics" => create_response(
            StatusCode::OK,
            METRICS_CONTENT_TYPE,
            encode_metrics(context, get_status()),
        ),
        STATUS_PATH => create_json_response(StatusCode::OK, &get_status()),
        _ => return None,
    })
}
