//! The HTTP response for a result or a status.

use std::fmt::Write;
use std::iter::from_fn;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use http_body_util::{Either, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{self, HeaderName, HeaderValue};
use nearfield_forwarder::{LocalResult, LocalTrace};
use nearfield_transport::http::{Response, create_json_response, create_response};
use nearfield_wire::binding::get_site;
use nearfield_wire::link::RequestState;
use nearfield_wire::{ErrorCode, Failure, Stage};
use serde::Serialize;

use crate::router::downloads::Download;

const SITE_HEADER: &str = "nearfield-site";
const RESULT_TYPE: &str = "application/octet-stream";
/// A response above this size can outlast its first write.
const SOCKET_BUFFER_BYTES: usize = 16 << 10;

/// `download` has the content of `result`, and `elapsed` counts from the request's headers.
pub(super) fn create_result_response(
    function: &str,
    result: &LocalResult,
    mut download: Download,
    elapsed: Duration,
) -> Result<Response, Failure> {
    let content = download.get_remainder().unwrap_or_default();
    let mut response = if content.len() <= SOCKET_BUFFER_BYTES {
        create_response(StatusCode::OK, RESULT_TYPE, content)
    } else {
        // After an eviction the body is shorter than its Content-Length, and hyper closes the connection.
        let chunks = from_fn(move || {
            download
                .read_chunk(|chunk| (chunk.len(), Ok(Frame::data(Bytes::copy_from_slice(chunk)))))
        });
        let mut response = create_response(StatusCode::OK, RESULT_TYPE, "");
        response
            .headers_mut()
            .insert(header::CONTENT_LENGTH, content.len().into());
        *response.body_mut() = Either::Right(Box::pin(StreamBody::new(stream::iter(chunks))));
        response
    };
    for (name, value) in [
        ("nearfield-function", function),
        ("nearfield-version", &result.version),
        (
            "nearfield-params-sha256",
            &hex::encode(result.params_sha256),
        ),
        ("nearfield-node", &result.trace.node),
        (
            "server-timing",
            &format_server_timing(&result.trace, elapsed),
        ),
    ]
    .into_iter()
    .chain(get_site(&result.version).map(|site| (SITE_HEADER, site)))
    {
        let value = HeaderValue::from_bytes(value.as_bytes()).map_err(|_| {
            let message = format!("the result's {name} contains a control character");
            Failure::new(ErrorCode::Unavailable, message)
        })?;
        response
            .headers_mut()
            .insert(HeaderName::from_static(name), value);
    }
    if let Some(reference) = &result.reference {
        for (name, text) in [
            ("nearfield-content-sha256", reference.to_hex_digest()),
            (
                "nearfield-content-length",
                reference.content.length.to_string(),
            ),
            ("nearfield-reference", reference.to_string()),
        ] {
            let value = HeaderValue::try_from(text).expect("the text is printable ASCII");
            response.headers_mut().insert(name, value);
        }
    }
    Ok(response)
}

/// Formats the metrics of W3C Server Timing, whose durations are in milliseconds.
fn format_server_timing(trace: &LocalTrace, elapsed: Duration) -> String {
    let mut text = format!("source;desc=\"{}\"", trace.source.as_str());
    let stages = (Stage::ALL.into_iter())
        .filter(|_| trace.source.is_execution())
        .map(|stage| (stage.as_str(), trace.stage_times.get_duration(stage)));
    for (name, duration) in stages.chain([("total", elapsed)]) {
        let micros = duration.as_micros();
        write!(text, ", {name};dur={}.{:03}", micros / 1000, micros % 1000)
            .expect("writing to a String cannot fail");
    }
    text
}

pub(super) fn create_status_response(
    state: RequestState,
    fraction: Option<f32>,
    version: String,
) -> Response {
    #[derive(Serialize)]
    struct StatusBody {
        state: RequestState,
        fraction: Option<f32>,
        version: String,
    }
    let status = match state {
        RequestState::Cancelled => StatusCode::OK,
        RequestState::Queued | RequestState::Running => StatusCode::ACCEPTED,
    };
    let site = get_site(&version).and_then(|site| HeaderValue::from_str(site).ok());
    let mut response = create_json_response(
        status,
        &StatusBody {
            state,
            fraction,
            version,
        },
    );
    let header = site.map(|site| (HeaderName::from_static(SITE_HEADER), site));
    response.headers_mut().extend(header);
    response
}
