//! `POST /v1/call/NAME`, `/v1/submit/NAME`, `/v1/lookup/NAME` and `/v1/cancel/NAME`.

use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use hyper::HeaderMap;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use nearfield_forwarder::{CallOptions, LocalEvent, LocalRequest, get_deadline_margin};
use nearfield_transport::http::{
    BodyFormat, Request, Response, create_failure_response, discard_body, find_traceparent,
    parse_query,
};
use nearfield_transport::{LastArrival, read_clock};
use nearfield_wire::limits::{DEFAULT_DEADLINE, is_stale};
use nearfield_wire::{ErrorCode, Failure, Lineage, Method, Peer, Priority, Reference};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, timeout};

use super::event_stream::{EVENT_STREAM_TYPE, create_event_stream};
use super::exchange::Exchange;
use super::input::{Input, read_input};
use super::parse_call_path;
use super::response::{create_result_response, create_status_response};
use crate::router::call::Call;
use crate::router::process::Router;

/// A body that came with its headers is read within this time, however short the deadline.
const MIN_BODY_TIMEOUT: Duration = Duration::from_millis(2);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CallQuery {
    deadline_ms: Option<String>,
    priority: Option<String>,
    detach: Option<String>,
    version: Option<String>,
    content: Option<String>,
    blob: Option<String>,
    params: Option<String>,
    #[serde(rename = "access_token")]
    _access_token: Option<IgnoredAny>,
}

impl CallQuery {
    fn parse_timeout(&self) -> Result<Duration, Failure> {
        let expectation = "an integer from 1 to 4294967295";
        let milliseconds = parse_option("deadline_ms", &self.deadline_ms, expectation)?;
        Ok(milliseconds.map_or(DEFAULT_DEADLINE, |value: NonZeroU32| {
            Duration::from_millis(value.get().into())
        }))
    }

    fn parse_options(
        &self,
        method: Method,
        headers: &HeaderMap,
    ) -> Result<CallOptions<'_>, Failure> {
        let priority = parse_option::<Priority>("priority", &self.priority, "high, normal or low")?;
        let lineage = (headers.get(Lineage::HEADER_NAME))
            .and_then(|value| Lineage::parse_header(value.as_bytes()));
        Ok(CallOptions {
            method,
            priority: priority.unwrap_or_default(),
            is_detached: parse_option("detach", &self.detach, "true or false")?.unwrap_or(false),
            is_child: lineage.is_some(),
            lineage,
            traceparent: find_traceparent(headers),
            version: self.version.as_deref(),
            omits_content: parse_option("content", &self.content, "true or false")? == Some(false),
            references: &[],
            has_private_inputs: headers.contains_key(Lineage::PRIVATE_INPUTS_HEADER_NAME),
        })
    }
}

fn parse_option<T: std::str::FromStr>(
    name: &str,
    text: &Option<String>,
    expectation: &str,
) -> Result<Option<T>, Failure> {
    let parse_text = |text: &str| {
        text.parse().map_err(|_| {
            let message = format!("{name} is {text:?}; it must be {expectation}");
            Failure::new(ErrorCode::InvalidParams, message)
        })
    };
    text.as_deref().map(parse_text).transpose()
}

pub(super) async fn serve_call(router: Rc<Router>, request: Request, peer: &Peer) -> Response {
    let _drain_guard = router.drain_guard.clone();
    let (head, mut body) = request.into_parts();
    let mut response = (respond(router.clone(), peer, &head, &mut body).await)
        .unwrap_or_else(|failure| create_failure_response(&failure));
    discard_body(body);
    if router.is_draining.get() {
        response
            .headers_mut()
            .insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn respond(
    router: Rc<Router>,
    peer: &Peer,
    head: &Parts,
    body: &mut Incoming,
) -> Result<Response, Failure> {
    let started_at = Instant::now();
    let (method, function) = parse_call_path(head.uri.path()).expect("the route has matched");
    let function = &*percent_decode_str(function).decode_utf8_lossy();
    let exchange = Exchange {
        router,
        device: peer.name.clone(),
        function: function.into(),
        traceparent: find_traceparent(&head.headers),
    };
    let is_streamed = method == Method::Call && accepts_event_stream(&head.headers);
    let call = start_call(&exchange, peer, method, head, body, is_streamed).await;
    let call = call.map_err(|failure| exchange.record_refusal(failure))??;
    if is_streamed {
        let drain_guard = exchange.router.drain_guard.clone();
        return Ok(create_event_stream(exchange, call, drain_guard));
    }
    loop {
        match call.receive_event().await {
            LocalEvent::Progress { .. } => {}
            LocalEvent::Status {
                state,
                fraction,
                version,
                ..
            } => return Ok(create_status_response(state, fraction, version)),
            LocalEvent::Reply { reply, .. } => {
                let mut result = reply?;
                let download = exchange.start_download(&mut result)?;
                return create_result_response(function, &result, download, started_at.elapsed());
            }
        }
    }
}

/// The outer error is a refusal before the forwarder, and the inner one its immediate reply.
async fn start_call(
    exchange: &Exchange,
    peer: &Peer,
    method: Method,
    head: &Parts,
    body: &mut Incoming,
    is_streamed: bool,
) -> Result<Result<Call, Failure>, Failure> {
    let router = &exchange.router;
    (router.reactor).inspect(|endpoint| endpoint.forwarder.check_admission(read_clock()))?;
    if let Some(encoding) = head
        .headers
        .get(header::CONTENT_ENCODING)
        .filter(|value| *value != "identity")
    {
        let message =
            format!("Content-Encoding {encoding:?} is not supported; send the body uncompressed");
        return Err(Failure::new(ErrorCode::InvalidParams, message));
    }
    let query: CallQuery = parse_query(&head.uri)?;
    let lifetime = query.parse_timeout()?;
    let format = BodyFormat::new(
        &head.headers,
        query.blob.as_deref(),
        query.params.as_deref(),
    )?;
    let references = Reference::convert_headers(head.headers.get_all(Reference::HEADER_NAME))?;
    let options = CallOptions {
        references: &references,
        ..query.parse_options(method, &head.headers)?
    };
    let now = read_clock();
    let arrival = (head.extensions.get()).map_or(now, LastArrival::get_time);
    let create_timeout_failure = || {
        Failure::new(
            ErrorCode::DeadlineExceeded,
            "the request body was not read by the deadline",
        )
    };
    if is_stale(lifetime, now - arrival) && !options.is_detached {
        return Err(create_timeout_failure());
    }
    let deadline = arrival + lifetime;
    let body_timeout = (deadline - get_deadline_margin(lifetime) - now).max(MIN_BODY_TIMEOUT);
    let mut reservation = router.upload_budget.create_reservation(&peer.name);
    let is_thread_busy = router.context.local.uses_io_threads();
    let input = read_input(format, body, &mut reservation, is_thread_busy);
    let Input { params, blobs } =
        (timeout(body_timeout, input).await).map_err(|_| create_timeout_failure())??;
    let request = LocalRequest {
        token: 0,
        function: &exchange.function,
        params: params.as_params(),
        blobs,
        started_at: arrival - find_call_age(&head.headers).unwrap_or_default(),
        timeout: deadline - read_clock(),
        reports_progress: is_streamed,
        options,
    };
    Ok(Call::start(&router.reactor, peer, request))
}

/// A function's call may have waited at another edge router.
fn find_call_age(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(Lineage::AGE_HEADER_NAME)?.to_str().ok()?;
    Some(Duration::from_millis(text.parse::<u32>().ok()?.into()))
}

fn accepts_event_stream(headers: &HeaderMap) -> bool {
    let values = headers.get_all(header::ACCEPT).iter();
    values
        .filter_map(|value| value.to_str().ok())
        .flat_map(|text| text.split(','))
        .filter_map(|range| range.trim().parse::<mime::Mime>().ok())
        .any(|range| {
            let is_excluded = range
                .get_param("q")
                .is_some_and(|weight| weight.as_str().parse() == Ok(0.0));
            range.essence_str() == EVENT_STREAM_TYPE && !is_excluded
        })
}
