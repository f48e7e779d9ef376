//! Records the replies to devices: latency for results, and a log record for everything else.

use std::collections::VecDeque;
use std::sync::Arc;

use nearfield_forwarder::{Observer, ReplyRecord};
use nearfield_monitor::failures::{FailureRecord, read_unix_ms};
use nearfield_monitor::status::RouterStatus;
use nearfield_server::read_clock;
use nearfield_wire::{ErrorCode, Failure, IdentityRef, Time};

use crate::failure_log::FailureLog;
use crate::traffic::TrafficRecorder;

const RECENT_FAILURE_COUNT: usize = 10;
const MAX_LOGGED_TEXT_BYTES: usize = 512;

pub(crate) struct ReplyRecorder {
    edge_name: String,
    traffic: TrafficRecorder,
    /// Indexed by `ErrorCode`.
    failure_counts: [u64; ErrorCode::ALL.len()],
    /// The requests and connections that were refused before they reached the forwarder and its counters.
    early_busy_count: u64,
    early_failure_count: u64,
    recent_failures: VecDeque<Arc<FailureRecord>>,
    log: FailureLog,
    /// The time of the last failure, and its Unix milliseconds. A batch reads the wall clock once.
    last_clock_reading: (Time, i64),
}

impl ReplyRecorder {
    pub fn new(edge_name: String, log: FailureLog) -> Self {
        Self {
            edge_name,
            traffic: TrafficRecorder::default(),
            failure_counts: [0; _],
            early_busy_count: 0,
            early_failure_count: 0,
            recent_failures: log.read_latest_records(RECENT_FAILURE_COUNT),
            log,
            last_clock_reading: (Time::ZERO, 0),
        }
    }

    /// Records a request that the forwarder did not see.
    pub fn record_early_refusal(&mut self, device: &str, function: &str, failure: &Failure) {
        match failure.code {
            ErrorCode::Busy => self.early_busy_count += 1,
            _ => self.early_failure_count += 1,
        }
        self.record_failure(read_clock(), device, function, None, failure);
    }

    pub fn add_to_status(&self, status: &mut RouterStatus) {
        status.counters.requests += self.early_busy_count + self.early_failure_count;
        status.counters.busy += self.early_busy_count;
        status.counters.failures += self.early_failure_count;
        status.counters.unlogged_failures = self.log.get_lost_count();
        // Prometheus misses the first increase of a counter that was not exported at zero.
        status.failures_by_code = ErrorCode::ALL
            .into_iter()
            .filter(|&code| code != ErrorCode::Busy)
            .map(|code| (code.to_string(), self.failure_counts[code as usize]))
            .collect();
        self.traffic.add_to_status(read_clock(), status);
        status.recent_failures = self
            .recent_failures
            .iter()
            .map(|record| (**record).clone())
            .collect();
    }

    fn record_failure(
        &mut self,
        now: Time,
        device: &str,
        function: &str,
        identity: Option<IdentityRef<'_>>,
        failure: &Failure,
    ) {
        self.failure_counts[failure.code as usize] += 1;
        if self.last_clock_reading.0 != now {
            self.last_clock_reading = (now, read_unix_ms());
        }
        let (_, unix_ms) = self.last_clock_reading;
        if !self.log.admit_record(device, unix_ms) {
            return;
        }
        let truncate =
            |text: &str| text[..text.floor_char_boundary(MAX_LOGGED_TEXT_BYTES)].to_owned();
        let record = FailureRecord {
            unix_ms,
            device: device.into(),
            function: truncate(function),
            params_sha256: identity.map(|identity| hex::encode(identity.compute_params_sha256())),
            code: failure.code.to_string(),
            message: truncate(&failure.message),
            node: truncate(failure.node.as_ref().unwrap_or(&self.edge_name)),
            edge: self.edge_name.clone(),
            omitted_count: 0,
        };
        let record = Arc::new(record);
        self.recent_failures.truncate(RECENT_FAILURE_COUNT - 1);
        self.recent_failures.push_front(record.clone());
        self.log.append(record);
    }
}

impl Observer for ReplyRecorder {
    #[inline]
    fn observe_reply(&mut self, record: &ReplyRecord<'_>) {
        if let Some(failure) = record.failure {
            self.record_failure(
                record.sent_at,
                &record.peer.name,
                record.function,
                record.identity,
                failure,
            );
        }
        self.traffic.record_reply(record, &self.edge_name);
    }
}
