//! Carries out the state machine's actions between the end of a batch and its socket writes.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_executor::{Action, ComputeNode, Executor, ExitReason, TaskOutput};
use nearfield_replication::{ResetResult, ResultCopy, StorageError};
use nearfield_store::DiskStorage;
use nearfield_transport::{Links, Reactor, offload_work, spawn_task};
use nearfield_wire::{Endpoint, FaceId, Failure, Frame, Key, Lineage, Outbox, Peer, Time};
use nearfield_worker::gateway::{Gateway, ParentRun};
use nearfield_worker::{Execution, Runner, StartCause};
use tokio::sync::oneshot;

use super::function_table::FunctionTable;
use super::package_relay::PackageRelay;
use crate::monitor::functions::FunctionsStatus;
use crate::node::disk_growth::DiskGrowth;
use crate::node::kill_timer::KillTimer;
use crate::node::store::{SyncStatus, quarantine_store};
use crate::node::supervisor::{FATAL_EXIT_CODE, REFUSED_EXIT_CODE};

/// How long a drained node waits for its workers, which a hung disk can keep from dying.
const WORKER_EXIT_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Driver {
    pub node: ComputeNode<DiskStorage>,
    pub syncs: Arc<SyncStatus>,
    pub runner: Runner,
    pub gateway: Rc<Gateway>,
    pub functions: FunctionTable,
    pub packages: PackageRelay,
    pub on_task_output: Rc<dyn Fn(TaskOutput)>,
    pub on_result_copy: Box<dyn Fn(ResultCopy<DiskStorage>)>,
    pub kill_timer: KillTimer,
    pub disk_growth: DiskGrowth,
    pub node_directory: PathBuf,
    /// The records of the last backup, until the executor exists.
    pub restored_cancellations: Vec<nearfield_replication::CancellationRecord>,
    pub pending_resets: HashMap<Key, oneshot::Sender<Result<ResetResult, Failure>>>,
}

impl Driver {
    fn poll_completed_sync(&mut self, now: Time) {
        if let Some(executor) = self.node.get_executor_mut()
            && let Some(id) = self.syncs.take_new_sync()
        {
            executor.handle_sync_completed(now, id);
        }
    }

    pub fn get_functions_status(&self) -> FunctionsStatus {
        self.functions.get_status(&self.runner, &self.node)
    }

    fn perform_action(&mut self, now: Time, action: Action) {
        match action {
            Action::StartExecution(execution) => {
                begin_run(self, std::slice::from_ref(&execution));
                let (index, predecessor) = (execution.function_index, execution.predecessor);
                let (is_rerun, checkpoint) = (execution.attempt > 1, execution.checkpoint.clone());
                demand_workers(self, now, index);
                let execution = record_start(&mut self.functions, now, execution);
                match predecessor {
                    Some((id, timeout)) => self.runner.start_after(index, execution, id, timeout),
                    None if is_rerun => self.runner.start_rerun(index, execution, checkpoint),
                    None => self.runner.start(index, [execution]),
                }
            }
            Action::StartBatch(executions) => {
                begin_run(self, &executions);
                let index = executions[0].function_index;
                demand_workers(self, now, index);
                let record_start = |execution| record_start(&mut self.functions, now, execution);
                (self.runner).start(index, executions.into_iter().map(record_start))
            }
            Action::StartWorkers {
                function_index,
                worker_count,
            } => {
                demand_workers(self, now, function_index);
                (self.runner).start_workers(function_index, worker_count, StartCause::Requests);
            }
            Action::CancelExecution(id) => self.runner.cancel(id),
            Action::RunTask(task) => {
                let output = offload_work(task.get_content_length(), || task.run());
                let on_output = self.on_task_output.clone();
                spawn_task(async move { on_output(output.await) });
            }
            Action::KillWorkers { function_index } => {
                tracing::warn!(
                    function_index,
                    "killing workers, because the lease is ending"
                );
                let reason = "its node's lease has ended";
                // A stand-in's process is this one.
                if !self.runner.kill_processes(function_index, reason) {
                    self.kill_timer.arm(now);
                }
            }
            Action::SetKillTimer(Some(expiry)) => self.kill_timer.arm(expiry),
            Action::SetKillTimer(None) => self.kill_timer.disarm(),
            Action::FinishReset { key, result } => {
                tracing::info!(?key, ?result, "reset finished");
                if let Some(sender) = self.pending_resets.remove(&key) {
                    // The operator may have disconnected.
                    let _ = sender.send(result);
                }
            }
            Action::Exit(ExitReason::Drained) => self.exit_after_workers(),
            Action::Exit(reason) => exit_process(&reason, &self.node_directory),
        }
    }

    /// Lets idle workers clean up. The node has left the cluster, and handles no more frames.
    fn exit_after_workers(&mut self) {
        let directory = self.node_directory.clone();
        let Some(worker_exits) = self.runner.remove_idle_functions() else {
            exit_process(&ExitReason::Drained, &directory)
        };
        spawn_task(async move {
            let _ = tokio::time::timeout(WORKER_EXIT_TIMEOUT, worker_exits).await;
            exit_process(&ExitReason::Drained, &directory)
        });
    }
}

/// Returns the part of `execution` that the runner needs.
fn record_start(
    functions: &mut FunctionTable,
    now: Time,
    execution: nearfield_executor::Execution,
) -> Execution {
    if execution.attempt > 1 {
        let checkpoint_bytes = execution.checkpoint.as_ref().map(|content| content.len());
        tracing::warn!(identity = ?execution.identity, attempt = execution.attempt, checkpoint_bytes, "rerunning after a crash");
    }
    functions.record_request(&execution);
    functions.record_start(now, execution.id, execution.function_index);
    Execution {
        id: execution.id,
        params: execution.params,
        blobs: execution.blobs,
        traceparent: execution.lineage.traceparent,
    }
}

/// Exits without running destructors, which could block on a failed disk or delete the kill timer
/// while a function still runs.
pub(crate) fn exit_process(reason: &ExitReason, node_directory: &Path) -> ! {
    if *reason == ExitReason::Drained {
        tracing::info!("exiting: {reason}");
        std::process::exit(0);
    }
    tracing::error!("exiting: {reason}");
    let exit_code = match reason {
        ExitReason::Storage(StorageError::Corrupt(_)) => quarantine_store(node_directory)
            .inspect_err(|error| tracing::error!("{error:#}"))
            .map_or(FATAL_EXIT_CODE, |_| 1),
        ExitReason::Refused(_) => REFUSED_EXIT_CODE,
        _ => 1,
    };
    std::process::exit(exit_code.into())
}

impl Endpoint for Driver {
    const VERIFIES_INPUTS: bool = true;

    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        self.packages.handle_open(face, peer);

        self.node.handle_open(now, face, peer, out);
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        if !self.packages.handle_frame(now, face, frame, out) {
            self.node.handle_frame(now, face, frame, out);
        }
    }

    fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.packages.handle_close(now, face, out);
        self.node.handle_close(now, face, out);
    }

    fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        self.poll_completed_sync(now);
        self.node.handle_timeout(now, out);
        self.packages.handle_timeout(now, out);
    }

    fn handle_batch_end(&mut self, now: Time, out: &mut impl Outbox) {
        self.poll_completed_sync(now);
        if !self.restored_cancellations.is_empty()
            && let Some(executor) = self.node.get_executor_mut()
        {
            let records = std::mem::take(&mut self.restored_cancellations);
            executor.restore_cancellations(now, &records);
        }
        self.node.handle_batch_end(now, out);
        let executor = self.node.get_executor();
        (self.syncs).set_needs_wakeup(
            executor.is_some_and(|executor| executor.get_engine().needs_sync_wakeup()),
        );
        self.packages.handle_batch_end(now, out);
        if let Some(map) = self.node.get_agent().get_map() {
            self.functions.observe_map(map);
        }
        while let Some(action) = self.node.poll_action() {
            self.perform_action(now, action);
        }
        while let Some(executor) = self.node.get_executor_mut()
            && let Some(copy) = executor.get_engine_mut().poll_result_copy()
        {
            (self.on_result_copy)(copy);
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.node
            .poll_timeout()
            .into_iter()
            .chain(self.packages.poll_timeout())
            .min()
    }
}

/// Calls `update` unless the node is unregistered or has exited.
pub(crate) fn update_executor(
    reactor: &Reactor<Driver>,
    update: impl FnOnce(&mut Executor<DiskStorage>, Time, &mut Links),
) {
    reactor.with(|driver, now, links| {
        driver
            .node
            .get_executor_mut()
            .map(|executor| update(executor, now, links))
    });
}

/// `executions` are one batch, and so have one function and one binding.
fn begin_run(driver: &Driver, executions: &[nearfield_executor::Execution]) {
    let Some(executor) = driver.node.get_executor() else {
        return;
    };
    let lineages = executions.iter().map(|execution| execution.lineage);
    let run = ParentRun::new(
        executor.get_installed(executions[0].function_index),
        executions[0].identity.as_ref().version,
        lineages.reduce(Lineage::merge).unwrap_or_default(),
        executor.get_routes(),
        (executions.iter()).flat_map(|execution| execution.blobs.iter().cloned()),
    );
    let members = (executions.iter()).map(|execution| (execution.id, execution.identity.clone()));
    driver.gateway.begin_run(members, run);
}

/// Must precede every execution, which then waits in the runner for a stopped version's workers.
pub(crate) fn demand_workers(driver: &mut Driver, now: Time, function_index: usize) {
    let mut entries = driver.functions.entries.values_mut();
    let Some(entry) = entries.find(|entry| entry.function_index == Some(function_index)) else {
        return;
    };
    entry.demanded_until = Some(now + IDLE_TIMEOUT);
    if std::mem::take(&mut entry.status.is_stopped) {
        let config = entry.config.clone();
        (driver.runner.add_function(function_index, config)).expect("only a stand-in can fail");
    }
}

/// How long a version that is not one of the [`WarmVersions`](super::warm_versions::WarmVersions)
/// keeps its workers after a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
