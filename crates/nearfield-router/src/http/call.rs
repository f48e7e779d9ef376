//! `POST /v1/call/NAME`.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::body::Incoming;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use nearfield_forwarder::{LocalReply, LocalRequest, LocalResult};
use nearfield_server::http::{
    Request, Response, create_failure_response, create_response, discard_body,
};
use nearfield_wire::limits::DEFAULT_DEADLINE;
use nearfield_wire::{ErrorCode, Failure, Peer};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, timeout_at};

use super::event_stream::{EVENT_STREAM_TYPE, create_event_stream};
use super::input::{Input, read_input};
use super::partial_upload::PartialUpload;
use super::{CALL_PATH, parse_query};
use crate::call::Call;
use crate::router::Router;

const FUNCTION_HEADER: HeaderName = HeaderName::from_static("nearfield-function");
const VERSION_HEADER: HeaderName = HeaderName::from_static("nearfield-version");
const PARAMS_SHA256_HEADER: HeaderName = HeaderName::from_static("nearfield-params-sha256");
/// A draining router accepts calls for this long, in which a load balancer sees `/readyz` fail.
const DRAIN_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// A response above this size can outlast its first write.
const SOCKET_BUFFER_BYTES: usize = 16 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CallQuery {
    deadline_ms: Option<String>,
    #[serde(rename = "access_token")]
    _access_token: Option<IgnoredAny>,
}

pub(super) async fn serve_call(router: &Router, request: Request, peer: &Peer) -> Response {
    let drain_guard = router.drain_guard.clone();
    let (head, mut body) = request.into_parts();
    let function = &head.uri.path()[CALL_PATH.len()..];
    let is_streamed = accepts_event_stream(&head.headers);
    let mut response = match start_call(router, peer, function, &head, &mut body, is_streamed).await
    {
        Ok((call, reply)) if is_streamed && !matches!(reply, Some(Err(_))) => {
            create_event_stream(function, call, reply, drain_guard)
        }
        Ok((_, Some(reply))) => create_reply_response(function, reply, drain_guard),
        Ok((call, None)) => {
            create_reply_response(function, call.receive_reply().await, drain_guard)
        }
        Err(failure) => {
            let failure = failure.with_node(&router.context.node.name);
            router.record_early_refusal(&peer.name, function, &failure);
            create_failure_response(&failure)
        }
    };
    discard_body(body);
    if router.drain_start_time.get().is_some() {
        response
            .headers_mut()
            .insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// Returns an error if the request is refused before it reaches the forwarder.
async fn start_call(
    router: &Router,
    peer: &Peer,
    function: &str,
    head: &Parts,
    body: &mut Incoming,
    is_streamed: bool,
) -> Result<(Call, Option<LocalReply>), Failure> {
    if router
        .drain_start_time
        .get()
        .is_some_and(|time| time.elapsed() > DRAIN_GRACE_PERIOD)
    {
        return Err(Failure::new(
            ErrorCode::Unavailable,
            "this edge router is shutting down; use another",
        ));
    }
    let deadline = Instant::now() + parse_timeout(parse_query(&head.uri)?)?;
    let mut reservation = router.upload_budget.create_reservation(&peer.name);
    let mut upload = PartialUpload::new(&router.reactor, peer, function);
    let input = read_input(&head.headers, body, &mut reservation, &mut upload);
    let Input { params, blobs } = timeout_at(deadline, input).await.map_err(|_| {
        Failure::new(
            ErrorCode::DeadlineExceeded,
            "the request body was not read by the deadline",
        )
    })??;
    let request = LocalRequest {
        token: 0,
        function,
        params: params.as_params(),
        blobs,
        timeout: deadline - Instant::now(),
        wants_progress: is_streamed,
    };
    Ok(Call::start(&router.reactor, peer, request))
}

fn parse_timeout(query: CallQuery) -> Result<Duration, Failure> {
    let Some(text) = query.deadline_ms else {
        return Ok(DEFAULT_DEADLINE);
    };
    let milliseconds: NonZeroU32 = text.parse().map_err(|_| {
        Failure::new(
            ErrorCode::InvalidParams,
            format!(
                "deadline_ms is {text:?}; it must be an integer from 1 to {}",
                u32::MAX
            ),
        )
    })?;
    Ok(Duration::from_millis(milliseconds.get().into()))
}

fn accepts_event_stream(headers: &HeaderMap) -> bool {
    let mut values = headers.get_all(header::ACCEPT).iter();
    values.any(|value| {
        value
            .to_str()
            .is_ok_and(|text| text.contains(EVENT_STREAM_TYPE))
    })
}

fn create_reply_response(function: &str, reply: LocalReply, drain_guard: Arc<()>) -> Response {
    let LocalResult {
        version,
        params_sha256,
        mut content,
    } = match reply {
        Ok(result) => result,
        Err(failure) => return create_failure_response(&failure),
    };
    if content.len() > SOCKET_BUFFER_BYTES {
        content = Bytes::from_owner(GuardedContent {
            content,
            _drain_guard: drain_guard,
        });
    }
    let mut hex_digest = [0; 64];
    hex::encode_to_slice(params_sha256, &mut hex_digest).expect("a digest has 64 hex digits");
    let mut response = create_response(StatusCode::OK, "application/octet-stream", content);
    for (name, value) in [
        (FUNCTION_HEADER, function.as_bytes()),
        (VERSION_HEADER, version.as_bytes()),
        (PARAMS_SHA256_HEADER, &hex_digest),
    ] {
        let Ok(value) = HeaderValue::from_bytes(value) else {
            return create_failure_response(&Failure::new(
                ErrorCode::Unavailable,
                format!("the result's {name} contains a control character"),
            ));
        };
        response.headers_mut().insert(name, value);
    }
    response
}

/// Delays the router's exit until hyper has written `content` and dropped it.
struct GuardedContent {
    content: Bytes,
    _drain_guard: Arc<()>,
}

impl AsRef<[u8]> for GuardedContent {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}
