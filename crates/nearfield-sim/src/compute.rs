//! The driver of a compute node: its functions, its disk syncs and its kill timer.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_executor::{ComputeConfig, ComputeNode, ExecutionResult};
use nearfield_replication::SyncId;
use nearfield_wire::{Identity, Outbox, Time};

use crate::disk::Disk;
use crate::function::{RunningFunction, Step};

pub struct ComputeProcess {
    pub node: ComputeNode<Disk>,
    /// Keyed by [`Execution::id`](nearfield_executor::Execution::id).
    pub functions: BTreeMap<u64, RunningFunction>,
    /// The executions that reported progress in this batch, each with the delay to its next step.
    pub next_steps: Vec<(u64, Duration)>,
    /// The executions that ended in this batch.
    pub execution_results: Vec<(u64, RunningFunction, ExecutionResult)>,
    pub has_crashed: bool,
    pub kill_time: Option<Time>,
}

impl ComputeProcess {
    pub fn new(now: Time, config: ComputeConfig, disk: Disk) -> Self {
        let node = ComputeNode::new(now, config, disk).expect("a node accepts its own disk");
        Self {
            node,
            functions: BTreeMap::new(),
            next_steps: Vec::new(),
            execution_results: Vec::new(),
            has_crashed: false,
            kill_time: None,
        }
    }

    pub fn start_reset(&mut self, now: Time, identity: &Identity) {
        if let Some(executor) = self.node.get_executor_mut() {
            executor.start_reset(now, identity);
        }
    }

    pub fn complete_sync(&mut self, now: Time, id: SyncId) {
        if let Some(executor) = self.node.get_executor_mut() {
            executor.handle_sync_completed(now, id);
        }
    }

    pub fn advance_execution(&mut self, now: Time, id: u64, out: &mut impl Outbox) {
        let Some(executor) = self.node.get_executor_mut() else {
            return;
        };
        // A cancellation may have ended the execution before its next step.
        let Some(function) = self.functions.get_mut(&id) else {
            return;
        };
        match function.advance() {
            Step::Progress(delay) => {
                executor.handle_execution_progress(now, id, None);
                self.next_steps.push((id, delay));
            }
            Step::Finish(execution_result) => {
                executor.handle_execution_ended(now, id, execution_result.clone(), out);
                self.execution_results.extend(
                    self.functions
                        .remove(&id)
                        .map(|function| (id, function, execution_result)),
                );
            }
            Step::CrashNode => self.has_crashed = true,
        }
    }
}
