//! Checks that each cancellation's reply matches its effect, and cancels calls and jobs around a fault.
//!
//! No cancellation may end a job that is submitted after its reply, or fail during a restart.

use std::time::Duration;

use nearfield_checker::RequestRecord;
use nearfield_wire::{ErrorCode, Failure, Method, Role};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::fault_kind::FaultKind;
use crate::host::HostId;
use crate::scenario::{Scenario, choose_value};
use crate::simulation::Simulation;
use crate::test_request::{Call, FinalReply};

const ROUND_COUNT: usize = 4;
const REQUESTS_PER_ROUND: usize = 6;
const REQUESTS_PER_RESTART: usize = 24;

const CALL_METHODS: &[Method] = &[Method::Call, Method::Call, Method::Submit];

/// Each strikes one compute node or router.
const FAULT_KINDS: &[Option<FaultKind>] = &[
    Some(FaultKind::Crash),
    Some(FaultKind::Kill),
    Some(FaultKind::PowerLoss),
    Some(FaultKind::Pause),
    Some(FaultKind::Partition),
    Some(FaultKind::OneWayPartition),
    None,
];

pub fn generate_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = crate::planned::generate_scenario(rng);
    scenario.topology.spare_count = 0;
    scenario.compute.long_slots = choose_value(rng, &[1, 2, 8]);
    scenario.has_direct_links = rng.random();
    (scenario.fault_count, scenario.allows_failures) = (ROUND_COUNT, true);
    scenario
}

impl Simulation {
    /// Several devices call each request, and call it again once it has been cancelled.
    pub fn run_cancellations(&mut self) {
        self.start_cluster();
        self.wait_until("the cluster starts", Self::check_membership);
        self.run_for(Duration::from_secs(1));
        if self.timeline.rng.random_ratio(1, 3) {
            self.cancel_during_restart();
        }
        for _ in 0..ROUND_COUNT {
            let cancellation_delay = self.timeline.draw_duration(0.05..=1.0);
            for _ in 0..REQUESTS_PER_ROUND {
                self.schedule_cancelled_calls(cancellation_delay);
            }
            let fault_delay = self.timeline.draw_duration(0.0..=0.3);
            self.run_for(
                (cancellation_delay + fault_delay).saturating_sub(Duration::from_millis(200)),
            );
            if let Some(kind) = choose_value(&mut self.timeline.rng, FAULT_KINDS) {
                let roles = [Role::Compute, Role::Compute, Role::ZoneRouter, Role::Edge];
                let role = choose_value(&mut self.timeline.rng, &roles);
                let hosts = self.list_hosts(role);
                let host = self.timeline.rng.random_range(hosts);
                let duration = self.timeline.draw_duration(0.2..=12.0);
                self.record_edge_fault(host, duration);
                self.apply_fault(kind, vec![host], duration);
            }
            self.wait_for_recovery();
        }
        let mut indexes = Vec::from_iter(
            (0..self.workload.test_requests.len()).filter(|index| self.has_later_job(*index)),
        );
        for _ in &indexes {
            (self.recorder.coverage).increment("submitted job", "after a cancellation");
        }
        indexes
            .retain(|index| self.count_outcome_copies(self.workload.test_requests[*index].key) < 2);
        self.verify_unfinished_jobs(indexes);
    }

    /// Each cancellation races with the arrival of its call, or with the end of its run or job.
    fn cancel_during_restart(&mut self) {
        let indexes = Vec::from_iter((0..REQUESTS_PER_RESTART).map(|_| {
            let runtime = self.timeline.draw_duration(0.01..=0.1);
            let index = self.add_timed_request(true, runtime);
            let delay = self.timeline.draw_duration(0.0..=1.0);
            let cancellation_delay = delay + self.timeline.draw_duration(0.0..=0.1);
            let method = choose_value(&mut self.timeline.rng, CALL_METHODS);
            for (method, delay) in [(method, delay), (Method::Cancel, cancellation_delay)] {
                let call = Call {
                    method,
                    ..Call::new(index)
                };
                self.schedule_call(call, delay);
            }
            index
        }));
        self.run_for(Duration::from_millis(200));
        let hosts = self.list_hosts(Role::Compute);
        let host = self.timeline.rng.random_range(hosts);
        self.restart_compute_node(host);
        self.wait_for_recovery();
        for index in indexes {
            let test_request = &self.workload.test_requests[index];
            assert!(
                !test_request.cancellations.is_in_doubt,
                "the cancellation of {:?} has failed during a restart",
                test_request.key
            );
        }
    }

    fn iter_records(
        &self,
        test_request_index: usize,
        method: Method,
    ) -> impl Iterator<Item = &RequestRecord> {
        let calls = (self.workload.calls.iter()).zip(&self.recorder.history.requests);
        calls.filter_map(move |(call, record)| {
            ((call.test_request_index, call.method) == (test_request_index, method))
                .then_some(record)
        })
    }

    /// Returns whether a `submit` that followed the replies to all cancellations was accepted.
    fn has_later_job(&self, test_request_index: usize) -> bool {
        let iter_records = |method| self.iter_records(test_request_index, method);
        let accepted = nearfield_checker::Outcome::Failure(ErrorCode::NotFound);
        iter_records(Method::Submit).any(|submit| {
            submit.reply.is_some_and(|reply| reply.outcome == accepted)
                && iter_records(Method::Cancel).all(|cancel| {
                    (cancel.reply).is_some_and(|reply| reply.received_us < submit.sent_us)
                })
        })
    }

    fn schedule_cancelled_calls(&mut self, cancellation_delay: Duration) {
        let runtime = self.timeline.draw_duration(0.2..=3.0);
        let index = self.add_timed_request(true, runtime);
        let remaining_retries = choose_value(&mut self.timeline.rng, &[0, 4]);
        let method = choose_value(&mut self.timeline.rng, CALL_METHODS);
        let is_job = method == Method::Submit;
        (self.workload.test_requests[index].cancellations).precedes_submit =
            is_job && remaining_retries > 0;
        for _ in 0..choose_value(&mut self.timeline.rng, &[1, 2, 4]) {
            let call = Call {
                method,
                remaining_retries,
                is_detached: !is_job && self.timeline.rng.random_ratio(1, 4),
                ..Call::new(index)
            };
            // A submit may still be on its way to the register when the fault strikes.
            let latest_delay = match is_job {
                true => cancellation_delay.as_secs_f64(),
                false => 0.04,
            };
            let delay = self.timeline.draw_duration(0.0..=latest_delay);
            self.schedule_call(call, delay);
        }
        let call = Call {
            method: Method::Cancel,
            ..Call::new(index)
        };
        let delay = cancellation_delay + self.timeline.draw_duration(0.0..=0.1);
        self.schedule_call(call, delay);
        if remaining_retries > 0 && !is_job {
            let delay = delay + self.timeline.draw_duration(0.0..=0.5);
            self.schedule_call(Call::new(index), delay);
        }
    }

    /// Notes the reply to the call `id`. A successful cancellation has no `failure`.
    pub fn record_cancellation_reply(&mut self, id: usize, failure: Option<&Failure>) {
        let call = self.workload.calls[id];
        let state = &mut self.workload.test_requests[call.test_request_index].cancellations;
        let code = failure.map_or(ErrorCode::Cancelled, |failure| failure.code);
        let reply = FinalReply {
            device: self.recorder.history.requests[id].device as HostId,
            code,
            sent_us: self.recorder.history.requests[id].sent_us,
            received_us: self.timeline.get_microseconds(),
        };
        if call.method != Method::Cancel {
            if failure.is_some() && code == ErrorCode::Cancelled {
                state.cancelled_calls.push(reply);
            }
            return;
        }
        match code {
            ErrorCode::Cancelled => {}
            ErrorCode::Unavailable | ErrorCode::DeadlineExceeded | ErrorCode::ProgressTimeout => {
                state.is_in_doubt = true
            }
            _ => state.effective_count -= 1,
        }
        if failure.is_none_or(|failure| !failure.retryable) {
            state.final_reply = Some(reply);
        }
        if failure.is_some_and(|failure| failure.message.contains("neither queued nor running")) {
            state.absent_replies.push(reply);
        }
        if std::mem::take(&mut state.precedes_submit) {
            let submit = Call {
                method: Method::Submit,
                remaining_retries: 4,
                ..Call::new(call.test_request_index)
            };
            self.schedule_call(submit, Duration::from_millis(1));
        }
    }

    /// Requires that a run which starts after a cancellation that has succeeded, or found no work, has
    /// a call whose reply came after that was sent, and was not `cancelled`.
    pub fn check_run_after_cancellation(&self, test_request_index: usize) {
        let test_request = &self.workload.test_requests[test_request_index];
        let state = &test_request.cancellations;
        let reply = (state.final_reply).filter(|reply| reply.code == ErrorCode::Cancelled);
        // A silent node may have another device's detached call, which the canceller has no right to end.
        let spares_call = |cancel: &FinalReply| {
            !self.peers[cancel.device].may_cancel_running
                && (self
                    .workload
                    .calls
                    .iter()
                    .zip(&self.recorder.history.requests))
                .any(|(call, record)| {
                    call.test_request_index == test_request_index
                        && call.is_detached
                        && record.device as HostId != cancel.device
                })
        };
        let absent_reply = (state.absent_replies.last()).filter(|cancel| !spares_call(cancel));
        let Some(reply) = reply.or(absent_reply.copied()) else {
            return;
        };
        let cancelled = nearfield_checker::Outcome::Failure(ErrorCode::Cancelled);
        let mut calls = (self.workload.calls.iter()).zip(&self.recorder.history.requests);
        let has_caller = calls.any(|(call, record)| {
            call.test_request_index == test_request_index
                && call.method.may_start_work()
                && record.reply.is_none_or(|call_reply| {
                    call_reply.received_us >= reply.sent_us && call_reply.outcome != cancelled
                })
        });
        let key = test_request.key;
        assert!(has_caller, "{key:?} starts after its cancellation");
    }

    pub fn check_cancellation_effects(&self) {
        for test_request in &self.workload.test_requests {
            let (key, state) = (test_request.key, &test_request.cancellations);
            assert!(
                state.killed_run_count <= state.effective_count,
                "P4: {} cancellations have killed {} runs of {key:?}",
                state.effective_count,
                state.killed_run_count
            );
            let overlaps_cancel = |call: &FinalReply| {
                (state.absent_replies.iter()).any(|cancel| {
                    (cancel.device == call.device || self.peers[cancel.device].may_cancel_running)
                        && call.sent_us <= cancel.received_us
                        && cancel.sent_us <= call.received_us
                })
            };
            assert!(
                state.cancelled_calls.iter().all(overlaps_cancel) || state.effective_count > 0,
                "a call of {key:?} was cancelled, although every cancellation was refused, or had found no work at another time or for a device that may not cancel it"
            );
        }
    }
}
