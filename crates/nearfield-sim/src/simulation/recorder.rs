//! Records what devices see, and checks the properties that need a view of the whole cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_checker::{History, IdentityId, Outcome, ProcessExit, RequestRecord};
use nearfield_client::{CallResult, Event, ReplyOrigin, Request, RequestStatus};
use nearfield_wire::{ErrorCode, Failure, Key, Method, Time};

use super::Simulation;
use super::activation::FIRST_VERSIONED_CALL_ID;
use super::replies::Replies;
use super::retention::FIRST_EXPIRING_CALL_ID;
use super::uploads::Uploads;
use crate::coverage::Coverage;
use crate::function::{has_stall, parse_error, parse_result};
use crate::host::HostId;
use crate::path_cost::PathCost;
use crate::process::Process;
use crate::test_request::{Call, LONG_DEADLINE};
use crate::trace::trace;

/// How long a cluster without faults may take to store the tombstone of a worker's crash.
const MAX_CRASH_RECORDING_US: u64 = 100_000;

#[derive(Default)]
pub struct Recorder {
    pub history: History,
    /// Each host that has ever started a run of an identity.
    pub executors: BTreeSet<(Key, HostId)>,
    pub worker_exits: Vec<ProcessExit>,
    pub coverage: Coverage,
    /// A hash of every delivered frame and its time.
    pub fingerprint: u64,
    pub traffic_bytes: u64,
    /// The longest time for which a fault has delayed a progress report. A report's age leaves that
    /// time out, so a device can believe that progress is more recent than it is.
    pub max_progress_delay: Duration,
    pub replies: Replies,
    /// `Some` while the frames of one request are counted.
    pub path_cost: Option<PathCost>,
    pub uploads: Uploads,
    /// By call ID, the resends to another edge router that have not been answered.
    resend_counts: Vec<u32>,
}

impl Recorder {
    /// Returns the ID of the new call.
    pub fn add_request(&mut self, identity: IdentityId, device: HostId) -> u64 {
        self.history
            .requests
            .push(RequestRecord::new(identity, device as u32, 0, 0));
        self.resend_counts.push(0);
        self.resend_counts.len() as u64 - 1
    }

    pub fn record_send(&mut self, id: u64, time: Time, request: &Request) {
        if id >= FIRST_VERSIONED_CALL_ID {
            return;
        }
        let record = &mut self.history.requests[id as usize];
        let [sent_us, deadline_us] =
            [time, time + request.get_deadline()].map(|time| time.as_nanos() / 1_000);
        *record = RequestRecord::new(record.identity, record.device, sent_us, deadline_us);
    }
}

impl Simulation {
    pub fn process_device_events(&mut self, host: HostId) {
        while let Some(Process::Device(device)) = &mut self.hosts[host].process
            && let Some((id, status)) = device.poll_status()
        {
            if id < FIRST_EXPIRING_CALL_ID {
                self.handle_status(id as usize, &status);
            }
        }
        while let Some(Process::Device(device)) = &mut self.hosts[host].process
            && let Some(event) = device.poll_event()
        {
            let Some(event) = self.record_site_event(event) else {
                continue;
            };
            let Recorder {
                history,
                resend_counts,
                ..
            } = &mut self.recorder;
            match event {
                Event::Reply {
                    id: id @ FIRST_EXPIRING_CALL_ID..,
                    reply,
                    ..
                } => self.check_expiring_reply(id, &reply),
                Event::Reply {
                    id: id @ FIRST_VERSIONED_CALL_ID..,
                    reply: Ok(result),
                    ..
                } => self.check_versioned_result(id, &result),
                Event::Reply { id, .. }
                | Event::Progress { id, .. }
                | Event::Resent { id }
                | Event::ExtraReply { id }
                    if id >= FIRST_VERSIONED_CALL_ID => {}
                Event::Progress { id, progress } => history.requests[id as usize]
                    .record_progress((self.timeline.now - progress.age).as_nanos() / 1_000),
                Event::Overdue { .. } => unreachable!("simulated devices have no deadline_grace"),
                Event::Resent { id } => resend_counts[id as usize] += 1,
                Event::ExtraReply { id } if resend_counts[id as usize] > 0 => {
                    resend_counts[id as usize] -= 1
                }
                Event::ExtraReply { id } => {
                    history.requests[id as usize].duplicate_reply_count += 1
                }
                Event::RejectedResult { id } => {
                    history.requests[id as usize].rejected_result_count += 1
                }
                Event::Reply { id, reply, origin } => {
                    // The edge router still owes its own reply to a call that the device ended.
                    if origin != ReplyOrigin::Network {
                        resend_counts[id as usize] += 1;
                        self.check_device_timeout(id);
                    }
                    self.handle_reply(id as usize, reply);
                }
            }
        }
    }

    /// Records the answer to a lookup of pending work, a cancellation or a submission as `not-found`.
    fn handle_status(&mut self, id: usize, status: &RequestStatus) {
        let call = self.workload.calls[id];
        trace!(self, "call {id} ends: {status:?}");
        let is_cancelled = matches!(status, RequestStatus::Cancelled);
        assert_eq!(
            is_cancelled,
            call.method == Method::Cancel,
            "call {id} got {status:?}"
        );
        self.recorder
            .coverage
            .increment("status", if is_cancelled { "cancelled" } else { "pending" });
        let test_request = &mut self.workload.test_requests[call.test_request_index];
        test_request.is_accepted |= call.method == Method::Submit;
        self.record_cancellation_reply(id, None);
        let outcome = Outcome::Failure(ErrorCode::NotFound);
        self.recorder.history.requests[id].record_reply(self.timeline.get_microseconds(), outcome);
        self.workload.unfinished_count -= 1;
    }

    fn handle_reply(&mut self, id: usize, reply: Result<CallResult, Failure>) {
        let call = self.workload.calls[id];
        let test_request = &self.workload.test_requests[call.test_request_index];
        trace!(
            self,
            "call {id} of {:?} ends: {:?}",
            test_request.key,
            reply.as_ref().map(|result| result.content.len())
        );
        let outcome = match &reply {
            Ok(result) => Outcome::Result(parse_result(
                test_request.identity,
                &test_request.request,
                &result.content,
            )),
            Err(failure) if failure.code == ErrorCode::FunctionError => {
                Outcome::Result(parse_error(test_request.identity, &failure.message))
            }
            Err(failure) => Outcome::Failure(failure.code),
        };
        self.recorder.history.requests[id].record_reply(self.timeline.get_microseconds(), outcome);
        self.recorder.coverage.increment(
            "reply",
            reply
                .as_ref()
                .map_or_else(|failure| failure.code.as_str(), |_| "result"),
        );
        match (&outcome, &reply) {
            (Outcome::Failure(_), Err(failure)) => self.check_failure_cause(id, failure),
            (Outcome::Result(result), _) => self.check_delivered_outcome(call, result.execution_id),
            (Outcome::Failure(_), Ok(_)) => unreachable!("a result is not recorded as a failure"),
        }

        self.workload.unfinished_count -= 1;
        self.extend_pipeline(call, &reply);
        if let Some(cost) = &mut self.recorder.path_cost {
            cost.result = reply.clone().ok();
        }
        if let Err(failure) = &reply {
            self.record_cancellation_reply(id, Some(failure));
        }
        let transient_failure = reply.err().filter(|failure| {
            !matches!(
                failure.code,
                ErrorCode::FunctionError | ErrorCode::AttemptsExhausted
            )
        });
        if (transient_failure.as_ref())
            .is_some_and(|failure| failure.retryable || !call.obeys_retryable)
            && let Some(remaining_retries) = call.remaining_retries.checked_sub(1)
        {
            let delay = self.timeline.draw_duration(if call.is_final {
                1.0..=4.0
            } else {
                0.001..=4.0
            });
            self.schedule_call(
                Call {
                    remaining_retries,
                    ..call
                },
                delay,
            );
        }
        if call.is_final {
            self.workload.test_requests[call.test_request_index].final_reply =
                Some(transient_failure.map_or(Ok(()), Err));
        }
    }

    fn count_dead_incarnations(&self) -> usize {
        let nodes = self.consensus.get_map().get_nodes().iter();
        nodes
            .map(|node| node.generation as usize - node.records.len())
            .sum()
    }

    /// The promises allow any request to fail, so this check keeps them from holding vacuously.
    fn check_failure_cause(&self, call_id: usize, failure: &Failure) {
        let call = self.workload.calls[call_id];
        let test_request = &self.workload.test_requests[call.test_request_index];
        let is_healthy = self.scenario.fault_count == 0
            || self.faults.exit_count_at_recovery == Some(self.recorder.history.exits.len());
        let has_cause = match failure.code {
            ErrorCode::Busy => true,
            ErrorCode::DeadlineExceeded => !is_healthy || call.deadline < LONG_DEADLINE,
            ErrorCode::ProgressTimeout => !is_healthy || has_stall(&test_request.request),
            ErrorCode::MissingBlob => !is_healthy || !test_request.is_saved && !call.is_final,
            ErrorCode::Unavailable => {
                // A cancellation must be repeated while a worker's crash is being recorded.
                let sent_us = self.recorder.history.requests[call_id].sent_us;
                let overlaps_crash = (test_request.attempts.last_worker_crash_us)
                    .is_some_and(|crash_us| sent_us < crash_us + MAX_CRASH_RECORDING_US);
                !is_healthy
                    || self.may_be_in_doubt(test_request.key)
                    || test_request.attempts.was_refused
                    || call.method == Method::Cancel && overlaps_crash
            }
            // A holder that is evicted behind a partition has used its attempt before it exits.
            ErrorCode::AttemptsExhausted => {
                self.count_dead_incarnations() + test_request.attempts.worker_crash_count >= 2
            }
            ErrorCode::Cancelled => test_request.attempts.has_cancellation,
            ErrorCode::Forbidden => call.method == Method::Cancel,
            // P3: a lookup finds every outcome that a device saw before it.
            ErrorCode::NotFound => {
                call.method == Method::Cancel
                    || call.method == Method::Lookup
                        && !(call.follows_save && test_request.is_saved)
            }
            _ => false,
        };
        assert!(
            has_cause && self.scenario.allows_failures,
            "no fault explains the reply to {:?}: {failure}",
            test_request.key
        );
    }
}
