//! Submitted jobs that no device waits for, through one fault at a time, a power loss of the whole
//! site or a rolling restart.
//!
//! Each accepted job must reach an outcome, and none may start after its cancellation has succeeded.
//! None that has ended may run again, even if its outcome is deleted.

use std::time::Duration;

use nearfield_wire::{ErrorCode, Key, Method, Role};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::fault_kind::FaultKind;
use crate::host::{HostId, Input};
use crate::scenario::{Scenario, choose_value};
use crate::simulation::Simulation;
use crate::test_request::Call;

const ROUND_COUNT: usize = 3;
const JOBS_PER_ROUND: usize = 10;
const RESTART_TIMEOUT: Duration = Duration::from_secs(120);

/// Each but the last strikes one compute node. `None` stands for a rolling restart.
const FAULT_KINDS: &[Option<FaultKind>] = &[
    Some(FaultKind::Crash),
    Some(FaultKind::Kill),
    Some(FaultKind::PowerLoss),
    Some(FaultKind::EmptyDisk),
    Some(FaultKind::OldDisk),
    Some(FaultKind::Pause),
    Some(FaultKind::Partition),
    Some(FaultKind::OneWayPartition),
    Some(FaultKind::FullDisk),
    Some(FaultKind::SitePowerLoss),
    None,
    None,
];

pub fn generate_scenario(rng: &mut SmallRng) -> Scenario {
    let mut scenario = crate::planned::generate_scenario(rng);
    scenario.topology.spare_count = 0;
    (scenario.compute.slots, scenario.compute.long_slots) = (1, choose_value(rng, &[1, 2]));
    scenario.worker_fault_probability = choose_value(rng, &[0.0, 0.0, 0.2]);
    (scenario.fault_count, scenario.allows_failures) = (ROUND_COUNT + 1, true);
    scenario
}

impl Simulation {
    pub fn run_submitted_jobs(&mut self) {
        self.start_cluster();
        self.wait_until("the cluster starts", Self::check_membership);
        self.run_for(Duration::from_secs(1));
        let mut ended_jobs = Vec::new();
        for _ in 0..ROUND_COUNT {
            let indexes = Vec::from_iter((0..JOBS_PER_ROUND).map(|_| self.submit_job()));
            let delay = self.timeline.draw_duration(0.0..=0.6);
            self.run_for(delay);
            for host in self.list_hosts(Role::Compute) {
                self.hosts[host].disk.take_backup();
            }
            let fault_kind = choose_value(&mut self.timeline.rng, FAULT_KINDS);
            if fault_kind == Some(FaultKind::SitePowerLoss) {
                // It may also strike just after a cancellation.
                let delay = choose_value(&mut self.timeline.rng, &[0.0, 6.0]);
                let delay = self.timeline.draw_duration(0.0..=delay);
                let duration = self.timeline.draw_duration(0.2..=16.0);
                self.recorder.coverage.increment("fault", "site-power-loss");
                self.schedule_fault_step(delay, move |simulation| {
                    simulation.inject_site_power_loss(duration)
                });
            } else if let Some(kind) = fault_kind {
                let hosts = self.list_hosts(Role::Compute);
                let host = self.timeline.rng.random_range(hosts);
                let duration = self.timeline.draw_duration(0.2..=16.0);
                self.apply_fault(kind, vec![host], duration);
            }
            self.poll_until(|simulation| simulation.workload.unfinished_count == 0);
            for &index in indexes.iter().step_by(3) {
                let devices = self.list_hosts(Role::Device);
                let call = Call {
                    method: Method::Cancel,
                    device: Some(self.timeline.rng.random_range(devices)),
                    remaining_retries: u32::MAX,
                    obeys_retryable: true,
                    ..Call::new(index)
                };
                let delay = self.timeline.draw_duration(0.0..=6.0);
                self.schedule_call(call, delay);
            }
            if fault_kind.is_none() {
                self.restart_compute_nodes();
            }
            self.wait_for_recovery();
            let mut unfinished_indexes = Vec::new();
            for index in indexes {
                match self.check_job(index) {
                    true => ended_jobs.push((index, self.count_runs(index))),
                    false => unfinished_indexes.push(index),
                }
            }
            // A deletion clears the attempts, after which an exhausted job looks like a lost one.
            self.call_unfinished_jobs(&unfinished_indexes);
            self.delete_random_outcomes();
        }
        self.wait_for_recovery();
        ended_jobs.extend(self.crash_executor_and_delete_outcome());
        self.wait_for_recovery();
        for (index, run_count) in ended_jobs {
            let key = self.workload.test_requests[index].key;
            assert_eq!(
                self.count_runs(index),
                run_count,
                "the ended job {key:?} has run again"
            );
        }
        self.verify_final_state();
    }

    fn call_unfinished_jobs(&mut self, indexes: &[usize]) {
        if indexes.is_empty() {
            return;
        }
        for &index in indexes {
            let call = Call {
                remaining_retries: u32::MAX,
                obeys_retryable: true,
                ..Call::new(index)
            };
            self.schedule_call(call, Duration::ZERO);
        }
        self.wait_for_recovery();
        self.assert_jobs_are_exhausted(indexes);
    }

    /// Verifies the final state, and that the accepted jobs of `indexes`, which have no outcome, are
    /// exhausted. The final call of such a request fails. That of a lost one runs it.
    pub fn verify_unfinished_jobs(&mut self, indexes: Vec<usize>) {
        self.verify_final_state();
        self.assert_jobs_are_exhausted(&indexes);
    }

    fn assert_jobs_are_exhausted(&self, indexes: &[usize]) {
        for &index in indexes {
            let test_request = &self.workload.test_requests[index];
            assert!(
                !test_request.is_saved,
                "the accepted job {:?} was lost",
                test_request.key
            );
        }
    }

    /// A job joins a running call or job. Its executor crashes as soon as two disks have the outcome,
    /// which is then deleted. Returns the test request's index and its number of runs.
    fn crash_executor_and_delete_outcome(&mut self) -> Option<(usize, usize)> {
        let runtime = self.timeline.draw_duration(2.0..=3.0);
        let index = self.add_timed_request(true, runtime);
        let first_method = choose_value(&mut self.timeline.rng, &[Method::Call, Method::Submit]);
        let submit_delay = self.timeline.draw_duration(0.0..=0.8);
        for (method, delay) in [
            (first_method, Duration::ZERO),
            (Method::Submit, submit_delay),
        ] {
            let call = Call {
                method,
                remaining_retries: 0,
                // A call whose deadline has passed needs no further run.
                deadline: Duration::from_secs(1),
                ..Call::new(index)
            };
            self.schedule_call(call, delay);
        }
        let key = self.workload.test_requests[index].key;
        let deadline = self.timeline.now + 2 * runtime;
        while self.count_outcome_copies(key) < 2 {
            if self.timeline.now >= deadline {
                return None;
            }
            self.run_for(Duration::from_micros(200));
        }
        let run_count = self.count_runs(index);
        let executors = self.recorder.executors.range((key, 0)..=(key, HostId::MAX));
        let hosts = executors.map(|(_, host)| *host).collect();
        self.apply_fault(FaultKind::Crash, hosts, Duration::from_secs(1));
        self.delete_outcome(index);
        (self.recorder.coverage).increment("submitted job", "deleted after a crash");
        Some((index, run_count))
    }

    fn count_runs(&self, index: usize) -> usize {
        let identity = self.workload.test_requests[index].identity;
        let executions = self.recorder.history.executions.iter().flatten();
        executions.filter(|run| run.identity == identity).count()
    }

    pub fn count_outcome_copies(&self, key: Key) -> usize {
        (self.list_hosts(Role::Compute))
            .filter_map(|host| self.hosts[host].get_compute_process()?.node.get_executor())
            .filter(|executor| executor.get_engine().has_stored_outcome(key))
            .count()
    }

    /// Submits a new identity from one or two devices, and returns its test request's index.
    fn submit_job(&mut self) -> usize {
        let is_long = self.timeline.rng.random_ratio(3, 4);
        let runtime = self
            .timeline
            .draw_duration(0.01..=if is_long { 8.0 } else { 0.3 });
        let index = self.add_timed_request(is_long, runtime);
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
            self.restart_compute_node(host);
        }
    }

    pub fn restart_compute_node(&mut self, host: HostId) {
        self.hosts[host].outage_count += 1;
        self.push_input(host, Input::Drain);
        self.poll_until(|simulation| simulation.hosts[host].process.is_none());
        self.end_outage(host);
        self.poll_until(|simulation| simulation.is_ready(host));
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

    /// Returns false if the job was accepted, and has neither an outcome nor a cancellation.
    fn check_job(&mut self, index: usize) -> bool {
        let test_request = &self.workload.test_requests[index];
        let (key, cancellations) = (test_request.key, &test_request.cancellations);
        let copy_count = self.count_outcome_copies(key);
        let reply = cancellations.final_reply;
        let is_ended = |code| {
            code == ErrorCode::Cancelled || code == ErrorCode::NotFound && test_request.is_accepted
        };
        if let Some(reply) = reply.filter(|reply| is_ended(reply.code)) {
            let mut executions = self.recorder.history.executions.iter().flatten();
            assert!(
                !executions.any(|execution| execution.identity == test_request.identity
                    && execution.started_us > reply.received_us),
                "{key:?} started after its cancellation was answered with {}",
                reply.code.as_str()
            );
        }
        let state = match reply.map(|reply| reply.code) {
            Some(ErrorCode::Cancelled) => {
                assert_eq!(copy_count, 0, "{key:?} was cancelled, and has an outcome");
                "cancelled"
            }
            _ if !test_request.is_accepted => "not accepted",
            _ if copy_count >= 2 => "finished",
            Some(ErrorCode::NotFound) if cancellations.is_in_doubt => "cancelled by an earlier try",
            _ => "exhausted",
        };
        self.recorder.coverage.increment("submitted job", state);
        state != "exhausted"
    }
}
