//! The endpoints behind `delete` and the counts of results, and behind `reset` and `inspect` without parameters.

use std::time::Duration;

use hyper::StatusCode;
use nearfield_replication::{Engine, ResultSample};
use nearfield_store::DiskStorage;
use nearfield_transport::Reactor;
use nearfield_transport::http::{Request, Response, create_json_response, read_json};
use nearfield_wire::{ErrorCode, Failure, format_name};
use tokio::time::{Instant, sleep};

use super::create_unregistered_error;
use crate::monitor::inspection::InspectRequest;
use crate::monitor::saved_results::{
    MAX_SAMPLE_DURATION, MAX_SAMPLE_SIZE, NodeSample, VersionResults,
};
use crate::monitor::search::{PAGE_DURATION, SearchKind, SearchRequest, SearchResponse};
use crate::node::driver::Driver;

/// Leaves the event loop to requests between two batches.
const BATCH_PAUSE: Duration = Duration::from_millis(1);

pub(super) async fn handle_search(
    reactor: &Reactor<Driver>,
    request: Request,
) -> Result<Response, Failure> {
    let SearchRequest {
        selector,
        kind,
        mut start,
    } = read_json(request).await?;
    let deadline = Instant::now() + PAGE_DURATION;
    let mut response = SearchResponse::default();
    loop {
        let page = read_engine(reactor, |engine| match kind {
            SearchKind::ListFailures => engine.search_failures(&selector, start),
            SearchKind::ListOutcomes | SearchKind::CountOutcomes => {
                engine.search_outcomes(&selector, start)
            }
        })?
        .map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))?;
        for found in page.matches {
            response.dated_count += u64::from(found.is_counted && found.has_time);
            response.undated_count += u64::from(found.is_counted && !found.has_time);
            if kind != SearchKind::CountOutcomes {
                response
                    .identities
                    .push(InspectRequest::from_identity(found.identity.as_ref()));
            }
        }
        (start, response.next_key) = (page.next_key, page.next_key);
        if start.is_none() || !response.identities.is_empty() || Instant::now() >= deadline {
            return Ok(create_json_response(StatusCode::OK, &response));
        }
        sleep(BATCH_PAUSE).await;
    }
}

pub(super) async fn handle_result_sample(reactor: &Reactor<Driver>) -> Result<Response, Failure> {
    let deadline = Instant::now() + MAX_SAMPLE_DURATION;
    let mut sample = ResultSample::default();
    while read_engine(reactor, |engine| engine.extend_sample(&mut sample))?
        .map_err(|error| Failure::new(ErrorCode::Unavailable, error.to_string()))?
        && sample.read_count < MAX_SAMPLE_SIZE
        && Instant::now() < deadline
    {
        sleep(BATCH_PAUSE).await;
    }
    let versions =
        (sample.totals.iter()).map(|((function, version), &(count, bytes))| VersionResults {
            function: format_name(function),
            version: String::from_utf8_lossy(version).into(),
            count,
            bytes,
        });
    let response = NodeSample {
        key_range_size: sample.key_range_size,
        versions: versions.collect(),
    };
    Ok(create_json_response(StatusCode::OK, &response))
}

pub(super) fn handle_map_version(reactor: &Reactor<Driver>) -> Result<Response, Failure> {
    let version = read_engine(reactor, |engine| engine.get_map_version())?;
    Ok(create_json_response(StatusCode::OK, &version))
}

pub(super) fn handle_age(reactor: &Reactor<Driver>) -> Result<Response, Failure> {
    let seconds = read_engine(reactor, |engine| engine.get_age_seconds())?;
    Ok(create_json_response(StatusCode::OK, &seconds))
}

fn read_engine<T>(
    reactor: &Reactor<Driver>,
    read: impl FnOnce(&mut Engine<DiskStorage>) -> T,
) -> Result<T, Failure> {
    reactor
        .with(|driver, _, _| Some(read(driver.node.get_executor_mut()?.get_engine_mut())))
        .ok_or_else(create_unregistered_error)
}
