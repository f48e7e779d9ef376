//! Records the replies to devices, in counters and in the request logs.

use std::collections::{BTreeMap, VecDeque};

use nearfield_forwarder::{Observer, ReplyRecord};
use nearfield_transport::read_clock;
use nearfield_wire::{ErrorCode, Failure, IdentityRef, Traceparent};

use crate::monitor::requests::{
    MAX_MESSAGE_BYTES, RESULT_CODE, RequestQuery, RequestRecord, read_unix_ms,
};
use crate::monitor::status::{RECENT_FAILURES_PER_FUNCTION, RouterStatus};
use crate::router::request_log::{FailureSampler, RecordRef, RequestLogs};
use crate::router::traffic::TrafficRecorder;

/// Devices choose the names, so the function with the oldest failure is forgotten past this count.
const MAX_FAILING_FUNCTION_COUNT: usize = 16;
/// How many logged failures a new process reads to fill its recent failures.
const RESTORED_FAILURE_COUNT: u16 = 1000;
const MAX_NAME_BYTES: usize = 512;

pub(crate) struct ReplyRecorder {
    edge_name: String,
    traffic: TrafficRecorder,
    /// Indexed by `ErrorCode`.
    failure_counts: [u64; ErrorCode::ALL.len()],
    /// The requests and connections that were refused before they reached the forwarder and its counters.
    early_busy_count: u64,
    early_failure_count: u64,
    /// By function, newest first.
    recent_failures: BTreeMap<String, VecDeque<RequestRecord>>,
    sampler: FailureSampler,
    logs: RequestLogs,
}

fn truncate_text(text: &str, max_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(max_bytes)]
}

fn create_record<'a>(
    device: &'a str,
    function: &'a str,
    traceparent: Option<Traceparent>,
) -> RecordRef<'a> {
    RecordRef {
        unix_ms: read_unix_ms(),
        device,
        function: truncate_text(function, MAX_NAME_BYTES),
        trace_id: traceparent.map(Traceparent::get_trace_id),
        ..RecordRef::default()
    }
}

impl ReplyRecorder {
    pub fn new(edge_name: String, logs: RequestLogs) -> Self {
        let query = RequestQuery {
            limit: Some(RESTORED_FAILURE_COUNT),
            ..RequestQuery::default()
        };
        let logged_failures = logs.without_results().search_records(&query);
        let mut recorder = Self {
            edge_name,
            traffic: TrafficRecorder::new(read_clock()),
            failure_counts: [0; _],
            early_busy_count: 0,
            early_failure_count: 0,
            recent_failures: BTreeMap::new(),
            sampler: FailureSampler::default(),
            logs,
        };
        for record in logged_failures.unwrap_or_default() {
            recorder.add_recent_failure(record);
        }
        recorder
    }

    /// Records a request that the forwarder did not see.
    pub fn record_early_refusal(
        &mut self,
        device: &str,
        function: &str,
        traceparent: Option<Traceparent>,
        failure: &Failure,
    ) {
        match failure.code {
            ErrorCode::Busy => self.early_busy_count += 1,
            _ => self.early_failure_count += 1,
        }
        self.record_failure(create_record(device, function, traceparent), failure);
    }

    pub fn add_to_status(&self, status: &mut RouterStatus) {
        status.counters.requests += self.early_busy_count + self.early_failure_count;
        status.counters.busy += self.early_busy_count;
        status.counters.failures += self.early_failure_count;
        status.counters.unlogged_failures = self.logs.failures.get_lost_count();
        status.counters.unlogged_results =
            (self.logs.results.as_ref()).map_or(0, |log| log.get_lost_count());
        // Prometheus misses the first increase of a counter that was not exported at zero.
        status.failures_by_code = ErrorCode::ALL
            .into_iter()
            .filter(|&code| code != ErrorCode::Busy)
            .map(|code| (code.to_string(), self.failure_counts[code as usize]))
            .collect();
        self.traffic.add_to_status(read_clock(), status);
        status.recent_failures = self.recent_failures.values().flatten().cloned().collect();
    }

    fn record_failure(&mut self, record: RecordRef<'_>, failure: &Failure) {
        self.failure_counts[failure.code as usize] += 1;
        let code = failure.code.as_str();
        let Some(omitted_count) = (self.sampler).admit_failure(record.device, code, record.unix_ms)
        else {
            return;
        };
        let record = RecordRef {
            code,
            edge: &self.edge_name,
            message: truncate_text(&failure.message, MAX_MESSAGE_BYTES),
            node: truncate_text(
                failure.node.as_ref().unwrap_or(&self.edge_name),
                MAX_NAME_BYTES,
            ),
            omitted_count,
            ..record
        };
        self.logs.failures.append_record(&record);
        self.add_recent_failure(record.to_record());
    }

    fn add_recent_failure(&mut self, record: RequestRecord) {
        let records = (self.recent_failures.entry(record.function.clone())).or_default();
        let mut indices =
            (0..records.len()).filter(|&index| records[index].is_refusal() == record.is_refusal());
        if let Some(oldest_index) = indices.nth(RECENT_FAILURES_PER_FUNCTION - 1) {
            records.remove(oldest_index);
        }
        records.push_front(record);
        if self.recent_failures.len() > MAX_FAILING_FUNCTION_COUNT {
            let newest_records = self.recent_failures.values().map(|records| &records[0]);
            let oldest = newest_records.min_by_key(|record| record.unix_ms);
            let function = oldest.expect("the map is not empty").function.clone();
            self.recent_failures.remove(&function);
        }
    }
}

impl Observer for ReplyRecorder {
    fn observe_reply(&mut self, reply: &ReplyRecord<'_>) {
        let version = (reply.identity).map(|identity| String::from_utf8_lossy(identity.version));
        let mut record = create_record(&reply.peer.name, reply.function, reply.traceparent);
        record.latency_us = reply.latency.as_micros() as u64;
        record.version = version.as_deref().unwrap_or_default();
        record.params_sha256 = reply.identity.map(IdentityRef::compute_params_sha256);
        if let Some(state) = reply.state {
            record.code = state.as_str();
        } else if let Some(trace) = reply.trace {
            record.code = RESULT_CODE;
            record.node = trace.node;
            record.source = Some(trace.source.as_str());
            record.stage_us = Some(trace.stage_times.into());
        }
        let result_record = RecordRef {
            edge: &self.edge_name,
            ..record
        };
        self.traffic.record_reply(reply, &result_record);
        if let Some(failure) = reply.failure {
            self.record_failure(record, failure);
        } else if let Some(log) = &self.logs.results {
            log.append_record(&result_record);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_edge_reports_the_last_ten_failures_of_a_function() {
        let directory = tempfile::tempdir().unwrap();
        let logs = RequestLogs::open(directory.path(), 0);
        let mut recorder = ReplyRecorder::new("edge-0".into(), logs);
        let failure = Failure::new(ErrorCode::Unavailable, "no route");
        for _ in 0..10 {
            recorder.record_early_refusal("crane-17", "/ocr", None, &failure);
        }
        let mut status = RouterStatus::default();
        recorder.add_to_status(&mut status);
        assert_eq!(
            status.recent_failures.len(),
            10,
            "recent failures are missing"
        );
    }

    #[test]
    fn refusals_do_not_displace_failures() {
        let directory = tempfile::tempdir().unwrap();
        let logs = RequestLogs::open(directory.path(), 0);
        let mut recorder = ReplyRecorder::new("edge-0".into(), logs);
        for (code, indices) in [(ErrorCode::FunctionError, 0..32), (ErrorCode::Busy, 32..43)] {
            for index in indices {
                let failure = Failure::new(code, index.to_string());
                recorder.record_early_refusal("crane-17", "/ocr", None, &failure);
            }
        }
        let mut status = RouterStatus::default();
        recorder.add_to_status(&mut status);
        let indices = (status.recent_failures.iter()).map(|record| record.message.parse().unwrap());
        let expected = Vec::from_iter((22..32).chain(33..43).rev());
        assert_eq!(indices.collect::<Vec<u32>>(), expected);
    }
}
