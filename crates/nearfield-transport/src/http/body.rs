//! Builds responses and reads request bodies.

use std::convert::Infallible;
use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Either, Full, Limited};
use hyper::StatusCode;
use hyper::body::{Body as _, Incoming};
use hyper::header::{self, HeaderValue};
use nearfield_wire::limits::MAX_BLOB_BYTES;
use nearfield_wire::{ErrorCode, Failure};
use serde::Serialize;
use serde::de::DeserializeOwned;

const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

/// A whole body on the left, or a stream on the right.
pub type Body =
    Either<Full<Bytes>, Pin<Box<dyn hyper::body::Body<Data = Bytes, Error = Infallible>>>>;
pub type Request = hyper::Request<Incoming>;
pub type Response = hyper::Response<Body>;

pub fn create_response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<Bytes>,
) -> Response {
    let mut response = Response::new(Either::Left(Full::new(body.into())));
    *response.status_mut() = status;
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub fn create_json_response(status: StatusCode, value: &impl Serialize) -> Response {
    create_response(
        status,
        "application/json",
        serde_json::to_vec(value).expect("response types have text keys"),
    )
}

/// Creates the JSON error response for `failure`, with `Retry-After` when it names a delay.
pub fn create_failure_response(failure: &Failure) -> Response {
    let status = StatusCode::from_u16(failure.code.get_http_status())
        .expect("every error code has a valid status");
    let mut response = create_response(status, "application/json", failure.to_json());
    if let Some(retry_after_ms) = failure.retry_after_ms {
        response
            .headers_mut()
            .insert(header::RETRY_AFTER, retry_after_ms.div_ceil(1000).into());
    }
    response
}

pub fn create_not_found_response(request: &Request) -> Response {
    let message = format!(
        "this node does not serve {} {}",
        request.method(),
        request.uri().path()
    );
    create_failure_response(&Failure::new(ErrorCode::UnknownFunction, message))
}

/// Reads the JSON body of an administration request.
pub async fn read_json<T: DeserializeOwned>(request: Request) -> Result<T, Failure> {
    let refuse = |error: &dyn std::fmt::Display| {
        Failure::new(
            ErrorCode::InvalidParams,
            format!("invalid request body: {error}"),
        )
    };
    let body = Limited::new(request.into_body(), MAX_BLOB_BYTES)
        .collect()
        .await
        .map_err(|error| refuse(&error))?;
    serde_json::from_slice(&body.to_bytes()).map_err(|error| refuse(&error))
}

/// Discards the rest of a refused body. Closing the socket instead would reset the connection, and
/// a client that reads only after it has written would never see the refusal.
pub fn discard_body(mut body: Incoming) {
    if !body.is_end_stream() {
        let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
        crate::spawn_task(tokio::time::timeout(DISCARD_TIMEOUT, discard));
    }
}

pub fn check_size(subject: &str, byte_count: usize, max_bytes: usize) -> Result<(), Failure> {
    if byte_count <= max_bytes {
        return Ok(());
    }
    Err(Failure::new(
        ErrorCode::TooLarge,
        format!("{subject} has at least {byte_count} bytes; the limit is {max_bytes}"),
    ))
}
