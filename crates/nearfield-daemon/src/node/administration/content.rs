//! The endpoint behind `inspect --content`.

use hyper::StatusCode;
use nearfield_replication::StorageError;
use nearfield_transport::Reactor;
use nearfield_transport::http::{Request, Response, create_response, read_json};
use nearfield_wire::{ErrorCode, Failure};
use tokio::time::sleep;

use super::search::{BATCH_PAUSE, read_engine};
use super::{format_ballot, resolve_identity};
use crate::monitor::inspection::ContentRequest;
use crate::node::driver::Driver;

/// Reads one segment at a time, so that a large result does not stall the event loop.
pub(super) async fn handle_content(
    reactor: &Reactor<Driver>,
    request: Request,
) -> Result<Response, Failure> {
    let request: ContentRequest = read_json(request).await?;
    let key = resolve_identity(reactor, request.identity)?.compute_key();
    let convert_error =
        |error: StorageError| Failure::new(ErrorCode::Unavailable, error.to_string());
    let create_missing_error = || {
        let message = "the node has no complete result under the requested ballot";
        Failure::new(ErrorCode::NotFound, message)
    };
    let report = read_engine(reactor, |engine| engine.inspect_key(key))?.map_err(convert_error)?;
    let ballot = (report.outcome.map(|outcome| outcome.ballot))
        .filter(|ballot| format_ballot(*ballot) == request.ballot)
        .ok_or_else(create_missing_error)?;
    let mut content = Vec::new();
    for index in 0.. {
        let part = read_engine(reactor, |engine| {
            engine.read_result_part(key, ballot, index)
        })?;
        let part = part
            .map_err(convert_error)?
            .ok_or_else(create_missing_error)?;
        if part.is_empty() {
            break;
        }
        content.extend_from_slice(&part);
        sleep(BATCH_PAUSE).await;
    }
    Ok(create_response(
        StatusCode::OK,
        "application/octet-stream",
        content,
    ))
}
