//! An execution inside the runner: its progress, its cancellation and its one result.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::{SegmentedBytes, Traceparent};

use crate::context::RunnerContext;
use crate::{Event, ExecutionResult};

pub struct Execution {
    /// Chosen by the caller, to match events with executions.
    pub id: u64,
    /// The complete canonical parameters.
    pub params: Bytes,
    /// The SHA-256 digest and verified content of each blob that the parameters name.
    pub blobs: Vec<([u8; 32], SegmentedBytes)>,
    pub traceparent: Option<Traceparent>,
}

/// Shorter than the interval at which nodes relay progress, so that each relay has a new report.
pub(crate) const REPORT_INTERVAL: Duration = Duration::from_millis(200);
const _: () =
    assert!(REPORT_INTERVAL.as_nanos() < nearfield_wire::limits::PROGRESS_INTERVAL.as_nanos());

/// An execution that has not ended. [`Self::end`] consumes it.
pub(crate) struct Run {
    pub id: u64,
    pub params: Bytes,
    pub blobs: Vec<([u8; 32], SegmentedBytes)>,
    pub traceparent: Option<Traceparent>,
    /// The JSON of the checkpoint from which the function continues.
    pub checkpoint: Option<Bytes>,
    /// The worker has reported that its own state may have caused the run's transient error.
    pub has_local_fault: bool,
    /// It is a last attempt, which the memory that earlier requests have left must not end.
    pub needs_new_worker: bool,
    context: Rc<RunnerContext>,
    fraction: Cell<Option<f32>>,
    /// How much longer the function's last report counts as progress.
    remaining_heartbeat: Cell<Duration>,
}

impl Run {
    pub fn new(execution: Execution, context: Rc<RunnerContext>) -> Self {
        let Execution {
            id,
            params,
            blobs,
            traceparent,
        } = execution;
        context.is_cancelled_by_id.borrow_mut().insert(id, false);
        Self {
            id,
            params,
            blobs,
            traceparent,
            checkpoint: None,
            has_local_fault: false,
            needs_new_worker: false,
            context,
            fraction: Cell::new(None),
            remaining_heartbeat: Cell::default(),
        }
    }

    pub fn is_cancelled(&self) -> bool {
        self.context.is_cancelled_by_id.borrow()[&self.id]
    }

    pub async fn wait_for_cancellation(&self) {
        while !self.is_cancelled() {
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }

    /// Reports progress. Without a finite `fraction`, it repeats the previous one.
    pub fn report_progress(&self, fraction: Option<f32>) {
        if let Some(fraction) = fraction.filter(|fraction| fraction.is_finite()) {
            self.fraction.set(Some(fraction.clamp(0.0, 1.0)));
        }
        (self.context.on_event)(Event::Progress {
            id: self.id,
            fraction: self.fraction.get(),
        });
    }

    pub fn report_checkpoint(&self, content: Bytes) {
        let id = self.id;
        (self.context.on_event)(Event::Checkpoint { id, content });
    }

    /// Returns whether a call that the function has made has advanced within the last `interval`.
    pub fn has_call_progress(&self, interval: Duration) -> bool {
        let gateway = self.context.options.gateway.as_ref();
        gateway.is_some_and(|gateway| gateway.has_call_progress(self.id, interval))
    }

    /// Records that neither the node nor the function's process is paused.
    pub fn record_liveness(&self) {
        if let Some(gateway) = &self.context.options.gateway {
            gateway.record_liveness(self.id);
        }
    }

    pub fn set_heartbeat(&self, duration: Duration) {
        self.remaining_heartbeat.set(duration);
    }

    /// Takes `elapsed` from the heartbeat, and returns whether any of it was left.
    pub fn consume_heartbeat(&self, elapsed: Duration) -> bool {
        let heartbeat = self.remaining_heartbeat.get();
        self.set_heartbeat(heartbeat.saturating_sub(elapsed));
        !heartbeat.is_zero()
    }

    /// Reports progress until `future` completes.
    pub async fn report_during<T>(&self, future: impl Future<Output = T>) -> T {
        Self::report_all_during(std::slice::from_ref(self), future).await
    }

    /// Reports progress of each of `runs` until `future` completes.
    pub async fn report_all_during<T>(runs: &[Self], future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            runs.iter().for_each(Self::record_liveness);
            match tokio::time::timeout(REPORT_INTERVAL, &mut future).await {
                Ok(output) => return output,
                Err(_) => runs.iter().for_each(|run| run.report_progress(None)),
            }
        }
    }

    /// Reports `execution_result`, or `Cancelled` if the node has asked for that.
    pub fn end(self, execution_result: ExecutionResult) {
        let Self { id, context, .. } = self;
        let is_cancelled = context.is_cancelled_by_id.borrow_mut().remove(&id) == Some(true);
        let execution_result = if is_cancelled {
            ExecutionResult::Cancelled
        } else {
            execution_result
        };
        (context.on_event)(Event::Ended {
            id,
            execution_result,
        });
    }
}
