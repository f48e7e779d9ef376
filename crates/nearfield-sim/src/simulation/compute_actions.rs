//! Carries out a compute node's actions: executions, syncs, tasks and the kill timer.

use std::time::Duration;

use nearfield_executor::{Action, ExitReason};
use nearfield_replication::{MemoryStorage, ResetResult, StorageError, SyncId};
use nearfield_wire::Time;
use rand::Rng;

use super::Simulation;
use crate::compute::ComputeProcess;
use crate::fault_kind::Trigger;
use crate::host::{HostId, Input};
use crate::process::Process;
use crate::scenario::choose_value;

/// How long the hash of a large result takes.
const TASK_DURATION: Duration = Duration::from_millis(50);

/// How long it takes to kill and reap a worker.
const MAX_CANCELLATION_SECONDS: f64 = 0.2;

impl Simulation {
    pub fn get_compute_process_mut(&mut self, host: HostId) -> &mut ComputeProcess {
        match &mut self.hosts[host].process {
            Some(Process::Compute(process)) => process,
            _ => unreachable!("host {host} runs no compute process"),
        }
    }

    pub fn process_compute_actions(&mut self, host: HostId) {
        let node = &mut self.get_compute_process_mut(host).node;
        let actions = Vec::from_iter(std::iter::from_fn(|| node.poll_action()));
        while let Some((id, mut function, execution_result)) =
            self.get_compute_process_mut(host).execution_results.pop()
        {
            // A cancellation may precede the result within one batch.
            function.is_cancelled |= actions.iter().any(
                |action| matches!(action, Action::CancelExecution(cancelled) if *cancelled == id),
            );
            self.record_execution_result(host, &function, &execution_result);
        }
        if self.get_compute_process_mut(host).has_crashed {
            return self.exit_process(host, "crashed by a request");
        }
        let has_registered = self
            .get_compute_process_mut(host)
            .node
            .get_executor()
            .is_some();
        for action in actions {
            match action {
                Action::StartExecution(execution) => self.start_execution(host, &execution),
                Action::StartBatch(executions) => {
                    self.recorder.coverage.increment("execution", "batch");
                    for execution in executions {
                        assert_eq!(execution.attempt, 1, "a second attempt must run alone");
                        self.start_execution(host, &execution);
                    }
                }
                Action::CancelExecution(id) => {
                    if let Some(function) =
                        self.get_compute_process_mut(host).functions.get_mut(&id)
                    {
                        function.is_cancelled = true;
                        let delay = self.timeline.draw_duration(0.0..=MAX_CANCELLATION_SECONDS);
                        self.get_compute_process_mut(host)
                            .next_steps
                            .push((id, delay));
                    }
                }
                Action::RunTask(task) => {
                    self.schedule_for_process(host, TASK_DURATION, move |simulation| {
                        simulation.push_input(host, Input::TaskFinished(task.run()))
                    });
                }
                Action::KillWorkers { function_index } => self.kill_workers(host, function_index),
                Action::SetKillTimer(time) => self.set_kill_timer(host, time),
                // SIGTERM has interrupted a join whose registration may still commit.
                Action::Exit(ExitReason::Drained) if !has_registered => {
                    return self.exit_process(host, "drained");
                }
                Action::Exit(ExitReason::Drained | ExitReason::Refused(_))
                    if self.is_removed(host) =>
                {
                    self.hosts[host].outage_count += 1;
                    self.faults.removed_hosts.insert(host);
                    return self.exit_process(host, "removed");
                }
                Action::Exit(ExitReason::Drained) => return self.exit_process(host, "drained"),
                Action::Exit(ExitReason::Evicted) => return self.exit_process(host, "evicted"),
                Action::Exit(ExitReason::Storage(StorageError::Io(_))) => {
                    return self.exit_process(host, "write error");
                }
                // Salvaging nothing is the worst case.
                Action::Exit(ExitReason::Storage(StorageError::Corrupt(message)))
                    if message.starts_with("no peer has replaced")
                        && self.faults.damaged_disks.remove(&host) =>
                {
                    self.exit_process(host, "damage without a complete peer");
                    return self.hosts[host].disk.replace_content(MemoryStorage::new());
                }
                Action::FinishReset { result, .. } => {
                    if result == Ok(ResetResult::Cleared) {
                        self.recorder.coverage.increment("operator", "reset");
                    }
                }
                action => panic!("unexpected action of {}: {action:?}", self.peers[host].name),
            }
        }
        self.check_fencing(host);
        while let Some((id, delay)) = self.get_compute_process_mut(host).next_steps.pop() {
            self.schedule_for_process(host, delay, move |simulation| {
                simulation.push_input(host, Input::AdvanceExecution(id))
            });
        }
        while let Some(executor) = self.get_compute_process_mut(host).node.get_executor_mut()
            && let Some(copy) = executor.get_engine_mut().poll_result_copy()
        {
            self.start_result_copy(host, copy);
        }
        let keys = self.hosts[host].disk.take_requested_keys();
        if !keys.is_empty() {
            let delay = self
                .timeline
                .draw_duration(0.0..=self.scenario.max_sync_seconds);
            self.recorder.coverage.increment("disk", "cold read");
            self.schedule_for_process(host, delay, move |simulation| {
                let id = simulation.hosts[host].disk.complete_reads(keys);
                simulation.push_input(host, Input::SyncCompleted(id));
            });
        }
        if let Some((id, extra_delay)) = self.hosts[host].disk.start_sync() {
            let delay = extra_delay
                + self.timeline.draw_duration(
                    self.scenario.max_sync_seconds.min(0.000_1)..=self.scenario.max_sync_seconds,
                );
            self.schedule_for_process(host, delay, move |simulation| {
                simulation.finish_sync(host, id)
            });
        }
    }

    /// A failed sync ends the process, and may have lost any suffix of the unsynced writes.
    fn finish_sync(&mut self, host: HostId, id: SyncId) {
        let disk = self.hosts[host].disk.clone();
        if disk.are_syncs_failing() && self.timeline.rng.random() {
            self.exit_process(host, "failed sync");
            return disk.lose_unsynced_writes(&mut self.timeline.rng);
        }
        disk.complete_sync(id);
        self.push_input(host, Input::SyncCompleted(id));
        self.fire_trigger(Trigger::Sync, None, Some(host));
    }

    fn kill_workers(&mut self, host: HostId, function_index: usize) {
        self.recorder.coverage.increment("lease", "killed workers");
        // Some workers are too slow to exit before the kill timer fires.
        let max_seconds = choose_value(&mut self.timeline.rng, &self.scenario.max_kill_seconds);
        let delay = self.timeline.draw_duration(0.0..=max_seconds);
        let process = self.get_compute_process_mut(host);
        let mut running_ids = Vec::new();
        for (id, function) in &mut process.functions {
            if usize::from(function.identity.function) == function_index {
                function.kill();
                process.next_steps.push((*id, delay));
                running_ids.push(function.execution_id);
            }
        }
        let process_id = self.get_process_id(host);
        let records = self.recorder.history.executions.iter().flatten();
        let ended_ids = Vec::from_iter(
            records
                .filter(|record| record.process == process_id)
                .filter(|record| usize::from(record.identity.function) == function_index)
                .map(|record| record.execution_id)
                .filter(|id| !running_ids.contains(id)),
        );
        for execution_id in ended_ids {
            self.record_worker_exit(host, execution_id);
        }
    }

    /// The kernel delivers the signal even to a stopped process.
    fn set_kill_timer(&mut self, host: HostId, kill_time: Option<Time>) {
        self.get_compute_process_mut(host).kill_time = kill_time;
        let Some(local_time) = kill_time else { return };
        let delay = self.hosts[host].clock.to_simulated_time(local_time) - self.timeline.now;
        let lateness = self.timeline.draw_duration(0.0..=0.05);
        self.schedule_for_process(host, delay + lateness, move |simulation| {
            if simulation.get_compute_process_mut(host).kill_time == kill_time {
                simulation.exit_process(host, "kill timer");
            }
        });
    }

    /// An incarnation that is dead in the map has no running function and no valid lease. Either
    /// violates P4 only if a device retries in time, so the history alone would rarely show it.
    pub fn check_fencing(&self, id: HostId) {
        let host = &self.hosts[id];
        let Some(process) = host.get_compute_process() else {
            return;
        };
        let agent = process.node.get_agent();
        if let Some(incarnation) = agent.get_incarnation()
            && self.consensus[self.network.host_sites[id]]
                .get_map()
                .is_dead(incarnation)
        {
            assert!(
                process.functions.is_empty(),
                "P4: {incarnation} is dead in the map and runs a function"
            );
            // A drained node asks to be declared dead before its lease ends.
            let has_lease =
                agent.get_lease_expiry() > Some(host.clock.to_local_time(self.timeline.now));
            assert!(
                !has_lease || agent.is_draining(),
                "P4: {incarnation} is dead in the map and has a lease"
            );
        }
    }
}
