//! Counts the replies of each function version, and keeps its slowest recent results.

use std::time::Duration;

use nearfield_forwarder::ReplyRecord;
use nearfield_wire::binding::strip_binding;
use nearfield_wire::{ErrorCode, Source, Stage, Time, Trace};

use crate::monitor::LatencyHistogram;
use crate::monitor::requests::RequestRecord;
use crate::monitor::status::RouterStatus;
use crate::monitor::traffic::{FAILED_CALL_COUNT, ReplyAges, VersionTraffic};
use crate::router::request_log::RecordRef;

/// Versions accumulate as they are deployed, so the oldest are forgotten.
const MAX_VERSION_COUNT: usize = 256;
/// Devices choose the names of functions without a route, so those have their own limit.
const MAX_UNROUTED_FUNCTION_COUNT: usize = 32;
/// Each version lists this many slow requests from the current period, and from the previous one.
const SLOW_REQUEST_COUNT: usize = 2;
const SLOW_REQUEST_PERIOD: Duration = Duration::from_secs(60);
/// An older failed call says nothing about the version's present state.
const MAX_FAILURE_AGE: Duration = Duration::from_secs(60);

#[derive(Default)]
struct VersionRecord {
    /// Without `stage_latency`, whose keys are too slow to look up for each reply.
    traffic: VersionTraffic,
    stages: [LatencyHistogram; Stage::ALL.len()],
    period_index: u64,
    /// The current period's and the previous one's, each slowest first.
    slow_requests: [Vec<RequestRecord>; 2],
    /// The time of the last result that was not already saved.
    last_run: Option<Time>,
    /// The failed calls since `last_run` that have had no result since, newest first.
    last_failures: Vec<(u32, Time)>,
}

pub(crate) struct TrafficRecorder {
    started_at: Time,
    versions: Vec<VersionRecord>,
    /// The functions that were called before the router had a route for them.
    unrouted_functions: Vec<VersionRecord>,
}

fn compute_period_index(now: Time) -> u64 {
    now.as_nanos() / SLOW_REQUEST_PERIOD.as_nanos() as u64
}

/// Returns false for the codes that a device's own request or action explains.
fn is_failed_call(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        Busy | FunctionError | AttemptsExhausted | Unavailable | ProgressTimeout | DeadlineExceeded
    )
}

/// Returns the first bytes of the digest of the request's parameters.
fn get_request_id(record: &RecordRef<'_>) -> u32 {
    let [first, second, third, fourth, ..] = record.params_sha256.unwrap_or_default();
    u32::from_be_bytes([first, second, third, fourth])
}

fn find_or_add_version<'a>(
    records: &'a mut Vec<VersionRecord>,
    max_count: usize,
    function: &str,
    version: &[u8],
) -> &'a mut VersionRecord {
    let index = records.iter().rposition(|VersionRecord { traffic, .. }| {
        traffic.function == function && traffic.version.as_bytes() == version
    });
    let index = index.unwrap_or_else(|| {
        records.drain(..records.len().saturating_sub(max_count - 1));
        let mut record = VersionRecord::default();
        record.traffic.function = function.into();
        record.traffic.version = String::from_utf8_lossy(version).into();
        records.push(record);
        records.len() - 1
    });
    &mut records[index]
}

impl TrafficRecorder {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            versions: Vec::new(),
            unrouted_functions: Vec::new(),
        }
    }

    pub fn record_reply(&mut self, record: &ReplyRecord<'_>, logged: &RecordRef<'_>) {
        // Only deployed versions get a record in `versions`, so that devices cannot create metrics.
        let code = record.failure.map(|failure| failure.code);
        let version = match record.counted_version {
            _ if code == Some(ErrorCode::UnknownFunction) => return,
            Some(version) => find_or_add_version(
                &mut self.versions,
                MAX_VERSION_COUNT,
                record.function,
                strip_binding(version.as_bytes()),
            ),
            None if code.is_some_and(is_failed_call) => find_or_add_version(
                &mut self.unrouted_functions,
                MAX_UNROUTED_FUNCTION_COUNT,
                logged.function,
                b"",
            ),
            None => return,
        };
        let id = get_request_id(logged);
        let is_other_request = |(other_id, _): &(u32, Time)| *other_id != id;
        if let Some(failure) = record.failure {
            let counts = &mut version.traffic.failures_by_code;
            match counts.get_mut(failure.code.as_str()) {
                Some(count) => *count += 1,
                None => _ = counts.insert(failure.code.to_string(), 1),
            }
            if is_failed_call(failure.code) {
                version.last_failures.retain(is_other_request);
                version.last_failures.truncate(FAILED_CALL_COUNT - 1);
                version.last_failures.insert(0, (id, record.sent_at));
            }
        } else if let Some(trace) = record.trace {
            match trace.source {
                Source::Run | Source::Merged => {
                    version.last_failures.clear();
                    version.last_run = Some(record.sent_at);
                }
                // A saved result does not show that the version can run other requests.
                Source::Cached | Source::Stored => version.last_failures.retain(is_other_request),
            }
            version.record_result(record.latency, trace);
            version.record_if_slow(record.sent_at, logged);
        }
    }

    pub fn add_to_status(&self, now: Time, status: &mut RouterStatus) {
        status.uptime_ms = Some((now - self.started_at).as_millis() as u64);
        for record in &self.unrouted_functions {
            status.unrouted_traffic.push(record.traffic.clone());
            (status.unrouted_reply_ages).push(record.compute_reply_ages(now));
        }
        for record in &self.versions {
            let names = Stage::ALL.map(|stage| stage.as_str().to_owned());
            status.traffic.push(VersionTraffic {
                stage_latency: names.into_iter().zip(record.stages.clone()).collect(),
                ..record.traffic.clone()
            });
            status.reply_ages.push(record.compute_reply_ages(now));
            let elapsed_periods = compute_period_index(now).saturating_sub(record.period_index);
            let recent = record
                .slow_requests
                .iter()
                .take(2_u64.saturating_sub(elapsed_periods) as usize);
            status.slow_requests.extend(recent.flatten().cloned());
        }
    }
}

impl VersionRecord {
    fn compute_reply_ages(&self, now: Time) -> ReplyAges {
        let compute_age_ms = |time: Time| (now - time).as_millis() as u64;
        let failures = self.last_failures.iter().copied();
        ReplyAges {
            function: self.traffic.function.clone(),
            version: self.traffic.version.clone(),
            run_age_ms: self.last_run.map(compute_age_ms),
            failure_ages_ms: failures
                .filter(|&(_, time)| now - time <= MAX_FAILURE_AGE)
                .map(|(id, time)| (id, compute_age_ms(time)))
                .collect(),
        }
    }

    fn record_result(&mut self, latency: Duration, trace: Trace<'_>) {
        self.traffic.latency.record_latency(latency);
        let results = &mut self.traffic.results;
        *match trace.source {
            Source::Run => &mut results.run,
            Source::Merged => &mut results.merged,
            Source::Cached => &mut results.cached,
            Source::Stored => &mut results.stored,
        } += 1;
        if trace.source == Source::Run {
            for (stage, histogram) in Stage::ALL.into_iter().zip(&mut self.stages) {
                histogram.record_latency(trace.stage_times.get_duration(stage));
            }
        }
    }

    fn record_if_slow(&mut self, now: Time, record: &RecordRef<'_>) {
        let [current, previous] = &mut self.slow_requests;
        let period_index = compute_period_index(now);
        for _ in 0..period_index.saturating_sub(self.period_index).min(2) {
            *previous = std::mem::take(current);
        }
        self.period_index = period_index;
        let rank = current.partition_point(|slow| slow.latency_us >= record.latency_us);
        if rank < SLOW_REQUEST_COUNT {
            current.truncate(SLOW_REQUEST_COUNT - 1);
            current.insert(rank, record.to_record());
        }
    }
}
