//! Submitted jobs that no device waits for, through one fault at a time or a rolling restart.
//!
//! Each accepted job must reach an outcome, and none may start after its cancellation has succeeded.

use std::time::Duration;

use nearfield_wire::{Method, Role};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::faults::FaultKind;
use crate::function::draw_request_with_runtime;
use crate::host::Input;
use crate::scenario::{Scenario, choose_value};
use crate::simulation::Simulation;
use crate::workload::Call;

const ROUND_COUNT: usize = 3;
const JOBS_PER_ROUND: usize = 10;
const RESTART_TIMEOUT: Duration = Duration::from_secs(120);

/// Each strikes one compute node. `None` stands for a rolling restart.
const FAULT_KINDS: &[Option<FaultKind>] = &[
    Some(FaultKind::Crash),
    Some(FaultKind::Kill),
    Some(FaultKind::PowerLoss),
    Some(FaultKind::EmptyDisk),
    Some(FaultKind::Pause),
    Some(FaultKind::Partition),
    Some(FaultKind::OneWayPartition),
    Some(FaultKind::FullDisk),
    None,
    None,
];

pub fn generate_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = crate::planned::generate_scenario(rng);
    scenario.topology.spare_count = 0;
    (scenario.compute.slots, scenario.compute.long_slots) = (1, choose_value(rng, &[1, 2]));
    scenario.worker_fault_probability = choose_value(rng, &[0.0, 0.0, 0.2]);
    (scenario.fault_count, scenario.allows_failures) = (ROUND_COUNT, true);
    scenario
}

impl Simulation {
    pub fn run_submitted_jobs(&mut self) {
        self.start_cluster();
        self.wait_until("the cluster starts", Self::check_membership);
        self.run_for(Duration::from_secs(1));
        for _ in 0..ROUND_COUNT {
            let indexes = Vec::from_iter((0..JOBS_PER_ROUND).map(|_| self.submit_job()));
            let delay = self.timeline.draw_duration(0.0..=0.6);
            self.run_for(delay);
            let fault_kind = choose_value(&mut self.timeline.rng, FAULT_KINDS);
            if let Some(kind) = fault_kind {
                let hosts = self.list_hosts(Role::Compute);
                let host = self.timeline.rng.random_range(hosts);
                let duration = self.timeline.draw_duration(0.2..=16.0);
                self.apply_fault(kind, vec![host], duration);
            }
            self.poll_until(|simulation| simulation.workload.unfinished_count == 0);
            for index in indexes.into_iter().step_by(3) {
                let call = Call {
                    method: Method::Cancel,
                    ..Call::new(index)
                };
                let delay = self.timeline.draw_duration(0.0..=6.0);
                self.schedule_call(call, delay);
            }
            if fault_kind.is_none() {
                self.restart_compute_nodes();
            }
            self.wait_for_recovery();
            self.check_submitted_jobs();
        }
        self.verify_final_state();
    }

    /// Submits a new identity from one or two devices, and returns its test request's index.
    fn submit_job(&mut self) -> usize {
        let is_long = self.timeline.rng.random_ratio(3, 4);
        let runtime = self
            .timeline
            .draw_duration(0.01..=if is_long { 8.0 } else { 0.3 });
        let (rng, serial_number) = (&mut self.timeline.rng, self.workload.test_requests.len());
        let request = draw_request_with_runtime(
            rng,
            serial_number,
            is_long.into(),
            runtime,
            false,
            false,
            None,
        );
        let index = self.add_test_request(request, is_long.into());
        for _ in 0..choose_value(&mut self.timeline.rng, &[1, 1, 2]) {
            let delay = self.timeline.draw_duration(0.0..=0.2);
            self.schedule_call(
                Call {
                    method: Method::Submit,
                    ..Call::new(index)
                },
                delay,
            );
        }
        index
    }

    fn restart_compute_nodes(&mut self) {
        self.recorder
            .coverage
            .increment("operator", "rolling restart");
        for host in self.list_hosts(Role::Compute) {
            self.hosts[host].outage_count += 1;
            self.push_input(host, Input::Drain);
            self.poll_until(|simulation| simulation.hosts[host].process.is_none());
            self.end_outage(host);
            self.poll_until(|simulation| simulation.is_ready(host));
        }
    }

    fn poll_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.timeline.now + RESTART_TIMEOUT;
        while !condition(self) {
            assert!(
                self.timeline.now < deadline,
                "a submission or a restart has timed out"
            );
            self.run_for(Duration::from_millis(1));
        }
    }

    /// Checks the jobs of the latest round.
    fn check_submitted_jobs(&mut self) {
        for test_request in self
            .workload
            .test_requests
            .iter()
            .rev()
            .take(JOBS_PER_ROUND)
        {
            let key = test_request.key;
            let mut executions = self.recorder.history.executions.iter().flatten();
            let last_execution =
                executions.rfind(|execution| execution.identity == test_request.identity);
            let hosts = self.list_hosts(Role::Compute);
            let is_saved = hosts
                .filter(|host| self.hosts[*host].disk.has_outcome(&key))
                .count()
                >= 2;
            let ending = match test_request.cancelled_us {
                Some(cancelled_us) => {
                    assert!(
                        last_execution.is_none_or(|execution| execution.started_us <= cancelled_us),
                        "{key:?} started after its cancellation"
                    );
                    // A disk counts the tombstone of a crash as an outcome.
                    assert!(
                        !is_saved || test_request.attempts.worker_crash_count > 0,
                        "{key:?} was cancelled, and has an outcome"
                    );
                    "cancelled"
                }
                None if !test_request.is_accepted => "not accepted",
                None if is_saved => "finished",
                None if test_request.may_be_cancelled => "cancellation in doubt",
                None => {
                    // One fault of a node uses at most one of the two attempts.
                    assert!(
                        test_request.attempts.worker_crash_count > 0,
                        "the accepted job {key:?} was lost"
                    );
                    "exhausted"
                }
            };
            self.recorder.coverage.increment("submitted job", ending);
        }
    }
}
