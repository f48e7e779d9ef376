//! The endpoints behind `delete` and the counts of results, and behind `reset` and `inspect` without parameters.

use std::time::Duration;

use hyper::StatusCode;
use nearfield_replication::{Engine, ResultQuery, ResultSample, StorageError};
use nearfield_store::{DiskStorage, ResultTotals, SearchOutput};
use nearfield_transport::Reactor;
use nearfield_transport::http::{Request, Response, create_json_response, read_json};
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{ErrorCode, Failure, Key, Selector, Shard, format_name};
use tokio::time::{Instant, sleep};

use super::create_unregistered_error;
use crate::monitor::inspection::InspectRequest;
use crate::monitor::saved_results::{
    MAX_COUNT_DURATION, MAX_SAMPLE_DURATION, MAX_SAMPLE_SIZE, NodeSample, VersionResults,
};
use crate::monitor::search::{
    PAGE_DURATION, SearchKind, SearchPosition, SearchRequest, SearchResponse,
};
use crate::node::driver::Driver;

/// Leaves the event loop to requests between two batches.
pub(super) const BATCH_PAUSE: Duration = Duration::from_millis(1);

/// A count of results reads this many shards between two checks of its page's duration.
const SHARDS_PER_BLOCK: Shard = 128;
/// A search of the result files then fails, before its caller times out.
const RESULT_SEARCH_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) async fn handle_search(
    reactor: &Reactor<Driver>,
    request: Request,
) -> Result<Response, Failure> {
    let SearchRequest {
        selector,
        kind,
        start,
    } = read_json(request).await?;
    let response = match start {
        None => search_outcomes(reactor, selector, kind, None).await?,
        Some(SearchPosition::Outcomes(key)) => {
            search_outcomes(reactor, selector, kind, Some(key)).await?
        }
        Some(SearchPosition::Results(shard)) => {
            let is_count = kind == SearchKind::CountOutcomes;
            let query = read_engine(reactor, |engine| {
                engine
                    .borrow_search()
                    .create_result_query(Some(selector), is_count)
            })?;
            let (output, end_shard) = search_results(reactor, query, shard, PAGE_DURATION).await?;
            let identities = output.identities.iter().filter(|_| !is_count);
            SearchResponse {
                identities: identities
                    .map(|identity| InspectRequest::from_identity(identity.as_ref()))
                    .collect(),
                dated_count: output
                    .totals
                    .values()
                    .map(|(count, _)| count)
                    .filter(|_| is_count)
                    .sum(),
                undated_count: 0,
                next_key: (end_shard < SHARD_COUNT as Shard)
                    .then_some(SearchPosition::Results(end_shard)),
            }
        }
    };
    Ok(create_json_response(StatusCode::OK, &response))
}

/// Searches the result files from `first_shard` for about `duration`. Returns the first remaining shard too.
async fn search_results(
    reactor: &Reactor<Driver>,
    query: ResultQuery,
    first_shard: Shard,
    duration: Duration,
) -> Result<(SearchOutput, Shard), Failure> {
    let search = read_engine(reactor, |engine| engine.get_storage().prepare_search(query))?;
    let start_time = std::time::Instant::now();
    let task = tokio::task::spawn_blocking(move || {
        let (mut output, mut end_shard) = (SearchOutput::default(), first_shard);
        let starts = (first_shard..SHARD_COUNT as Shard).step_by(SHARDS_PER_BLOCK.into());
        let blocks =
            starts.map(|start| start..(start + SHARDS_PER_BLOCK).min(SHARD_COUNT as Shard));
        search.run_blocks(
            blocks,
            start_time + RESULT_SEARCH_TIMEOUT,
            &mut output,
            |block| {
                end_shard = block.end;
                start_time.elapsed() < duration
            },
        )?;
        Ok((output, end_shard))
    });
    task.await
        .expect("the search does not panic")
        .map_err(convert_error)
}

fn convert_error(error: StorageError) -> Failure {
    Failure::new(ErrorCode::Unavailable, error.to_string())
}

async fn search_outcomes(
    reactor: &Reactor<Driver>,
    selector: Selector,
    kind: SearchKind,
    mut start: Option<Key>,
) -> Result<SearchResponse, Failure> {
    let deadline = Instant::now() + PAGE_DURATION;
    let mut response = SearchResponse::default();
    loop {
        let page = read_engine(reactor, |engine| match kind {
            SearchKind::ListFailures => engine.borrow_search().search_failures(&selector, start),
            SearchKind::ListOutcomes | SearchKind::CountOutcomes => {
                engine.borrow_search().search_outcomes(&selector, start)
            }
        })?
        .map_err(convert_error)?;
        for found in page.matches {
            response.dated_count += u64::from(found.is_counted && found.has_time);
            response.undated_count += u64::from(found.is_counted && !found.has_time);
            if kind != SearchKind::CountOutcomes {
                response
                    .identities
                    .push(InspectRequest::from_identity(found.identity.as_ref()));
            }
        }
        start = page.next_key;
        response.next_key = (start.map(SearchPosition::Outcomes))
            .or((kind != SearchKind::ListFailures).then_some(SearchPosition::Results(0)));
        if start.is_none() || !response.identities.is_empty() || Instant::now() >= deadline {
            return Ok(response);
        }
        sleep(BATCH_PAUSE).await;
    }
}

pub(super) async fn handle_result_sample(reactor: &Reactor<Driver>) -> Result<Response, Failure> {
    let deadline = Instant::now() + MAX_SAMPLE_DURATION;
    let mut sample = ResultSample::default();
    while read_engine(reactor, |engine| {
        engine.borrow_search().extend_sample(&mut sample)
    })?
    .map_err(convert_error)?
        && sample.read_count < MAX_SAMPLE_SIZE
        && Instant::now() < deadline
    {
        sleep(BATCH_PAUSE).await;
    }
    let query = read_engine(reactor, |engine| {
        engine.borrow_search().create_result_query(None, true)
    })?;
    let (output, end_shard) = search_results(reactor, query.clone(), 0, MAX_COUNT_DURATION).await?;
    let shard_count = (0..end_shard)
        .filter(|shard| query.has_shard(*shard))
        .count() as u64;
    let response = (
        create_sample(&sample.totals, sample.key_range_size),
        create_sample(
            &output.totals,
            ResultSample::KEY_SPACE_SIZE / SHARD_COUNT as u64 * shard_count,
        ),
    );
    Ok(create_json_response(StatusCode::OK, &response))
}

fn create_sample(totals: &ResultTotals, key_range_size: u64) -> NodeSample {
    let versions = totals
        .iter()
        .map(|((function, version), &(count, bytes))| VersionResults {
            function: format_name(function),
            version: String::from_utf8_lossy(version).into(),
            count,
            bytes,
        });
    NodeSample {
        key_range_size,
        versions: versions.collect(),
    }
}

pub(super) fn handle_map_version(reactor: &Reactor<Driver>) -> Result<Response, Failure> {
    let version = read_engine(reactor, |engine| engine.get_map_version())?;
    Ok(create_json_response(StatusCode::OK, &version))
}

pub(super) fn handle_age(reactor: &Reactor<Driver>) -> Result<Response, Failure> {
    let seconds = read_engine(reactor, |engine| engine.get_age_seconds())?;
    Ok(create_json_response(StatusCode::OK, &seconds))
}

pub(super) fn read_engine<T>(
    reactor: &Reactor<Driver>,
    read: impl FnOnce(&mut Engine<DiskStorage>) -> T,
) -> Result<T, Failure> {
    reactor
        .with(|driver, _, _| Some(read(driver.node.get_executor_mut()?.get_engine_mut())))
        .ok_or_else(create_unregistered_error)
}
