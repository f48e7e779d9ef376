//! Runs functions on simulated workers, which may fail, and checks P4 at the start of each run.

use std::time::Duration;

use nearfield_checker::{ExecutionRecord, ProcessExit, ProcessId};
use nearfield_executor::{Execution, ExecutionResult};
use nearfield_wire::Key;
use rand::Rng;

use super::Simulation;
use crate::fault_kind::Trigger;
use crate::function::RunningFunction;
use crate::host::{HostId, Input};
use crate::scenario::choose_value;
use crate::trace::trace;

/// The promises state these two values, so the simulator does not import them from the system.
const MAX_ATTEMPT_COUNT: usize = 2;
const MIN_TRANSIENT_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Simulation {
    pub fn start_execution(&mut self, host: HostId, execution: &Execution) {
        let (process, started_us) = (self.get_process_id(host), self.timeline.get_microseconds());
        let records = self.recorder.history.executions.get_or_insert_default();
        let execution_id = records.len() as u64 + 1;
        let mut function = RunningFunction::new(execution, execution_id);
        records.push(ExecutionRecord {
            identity: function.identity,
            execution_id,
            process,
            started_us,
        });
        self.record_site_execution(host, execution.identity.as_ref(), &mut function);
        let key = function.key;
        let name = if execution.attempt == 1 {
            "first"
        } else {
            "rerun"
        };
        self.recorder.coverage.increment("execution", name);
        trace!(
            self,
            "execution {execution_id} of {key:?} starts on {}, attempt {}",
            self.peers[host].name,
            execution.attempt
        );
        self.check_execution_start(&function);
        self.recorder.executors.insert((key, host));

        let is_recovered = self.faults.exit_count_at_recovery.is_some();
        if !is_recovered
            && self
                .timeline
                .rng
                .random_bool(self.scenario.worker_fault_probability)
        {
            let execution_results = [
                ExecutionResult::Crashed,
                ExecutionResult::Crashed,
                ExecutionResult::Transient,
                ExecutionResult::NotStarted,
            ];
            let execution_result = choose_value(&mut self.timeline.rng, &execution_results);
            function.fail_with(execution_result("simulated worker fault".into()));
        }
        self.get_compute_process_mut(host)
            .functions
            .insert(execution.id, function);
        self.push_input(host, Input::AdvanceExecution(execution.id));
        self.fire_trigger(Trigger::ExecutionStart, Some(key.get_shard()), Some(host));
        self.schedule_grantor_loss(key);
    }

    fn check_execution_start(&mut self, function: &RunningFunction) {
        let key = function.key;
        assert!(
            !self.is_running(key),
            "P4: {key:?} starts while it is running"
        );
        self.expiries.record_execution_start(self.timeline.now, key);
        let Some(&index) = self.workload.test_request_indexes.get(&key) else {
            return;
        };
        self.check_run_after_cancellation(index);
        let test_request = &mut self.workload.test_requests[index];
        let attempts = &mut test_request.attempts;
        assert!(
            !test_request.is_saved,
            "P3: {key:?} starts after a device has seen its outcome"
        );
        assert!(
            attempts.execution_ids.len() < MAX_ATTEMPT_COUNT * (1 + attempts.reset_count),
            "P4: {key:?} starts after the executions {:?}",
            attempts.execution_ids
        );
        assert!(
            self.timeline.now >= attempts.retry_time || self.scenario.fault_count > 0,
            "{key:?} starts within 1 s of a transient error"
        );
        attempts.execution_ids.push(function.execution_id);
    }

    /// Notes that no process works on `function` any more.
    pub fn record_execution_result(
        &mut self,
        host: HostId,
        function: &RunningFunction,
        execution_result: &ExecutionResult,
    ) {
        let (key, execution_id) = (function.key, function.execution_id);
        let name = match execution_result {
            ExecutionResult::Result(_) => "result",
            ExecutionResult::Error(_) => "error",
            ExecutionResult::Transient(_) => "transient error",
            ExecutionResult::Crashed(_) => "worker crash",
            ExecutionResult::NotStarted(_) | ExecutionResult::DiskFull => "not started",
            ExecutionResult::Cancelled => "cancelled",
        };
        trace!(self, "execution {execution_id} of {key:?} ends: {name}");
        self.recorder.coverage.increment("ending", name);
        (self.expiries).record_execution_end(self.timeline.now, execution_id);
        self.fire_trigger(Trigger::ExecutionEnd, Some(key.get_shard()), Some(host));
        let Some(test_request) = self.workload.find_test_request_mut(key) else {
            return;
        };
        let attempts = &mut test_request.attempts;
        match execution_result {
            // An outcome that wins the race with a cancellation is saved.
            ExecutionResult::Result(_) | ExecutionResult::Error(_) => {}
            _ if function.is_cancelled => {
                attempts.execution_ids.retain(|id| *id != execution_id);
                test_request.cancellations.killed_run_count += 1;
            }
            ExecutionResult::Crashed(_) => {
                attempts.worker_crash_count += 1;
                attempts.last_worker_crash_us = Some(self.timeline.get_microseconds());
                self.record_worker_exit(host, execution_id);
            }
            _ => {
                attempts.execution_ids.retain(|id| *id != execution_id);
                attempts.was_refused = true;
                if matches!(execution_result, ExecutionResult::Transient(_)) {
                    // Clocks drift by up to 500 ppm.
                    attempts.retry_time =
                        self.timeline.now + MIN_TRANSIENT_RETRY_DELAY.mul_f64(0.999);
                }
            }
        }
    }

    /// Attributes an execution to a worker process of its own, which has just exited.
    pub fn record_worker_exit(&mut self, host: HostId, execution_id: u64) {
        let worker = ProcessId {
            node: host as u32,
            pid: u32::MAX - execution_id as u32,
        };
        let records = self.recorder.history.executions.get_or_insert_default();
        records[execution_id as usize - 1].process = worker;
        self.recorder.worker_exits.push(ProcessExit {
            process: worker,
            last_alive_us: self.timeline.get_microseconds(),
        });
    }

    pub fn is_running(&self, key: Key) -> bool {
        let executors = self.recorder.executors.range((key, 0)..=(key, HostId::MAX));
        let processes = executors.filter_map(|(_, host)| self.hosts[*host].get_compute_process());
        processes
            .flat_map(|process| process.functions.values())
            .any(|function| function.key == key)
    }
}
