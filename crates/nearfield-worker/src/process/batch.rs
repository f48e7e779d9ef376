//! The requests that a worker runs as one batch, which share their progress and their timeout.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::function::ProgressMode;

use super::protocol::{MessageReader, ProtocolError};
use super::reply::{PendingRequests, read_reply};
use super::request_writer::RequestWriter;
use super::shared_memory::LentExtents;
use super::watchdog::Assignment;
use crate::ExecutionResult;
use crate::run::Run;

/// The unanswered requests of a batch, with their ids in the protocol.
pub(super) struct PendingBatch {
    pub runs: RefCell<Vec<(u64, Run)>>,
    /// The errors with unfinished work, which end their runs only once the worker is dead.
    pub withheld_replies: RefCell<Vec<(Run, ExecutionResult)>>,
    pub writer: Arc<RequestWriter>,
    pub progress_mode: ProgressMode,
    pub has_batch_mates: bool,
    /// The time for which the worker has run since it got the batch or last replied.
    pub runtime: Cell<Duration>,
}

impl PendingBatch {
    fn take_run(&self, id: u64) -> Result<Run, ProtocolError> {
        let index = self.find_run(id)?;
        self.runtime.take();
        Ok(self.runs.borrow_mut().remove(index).1)
    }

    fn report_progress(&self) {
        for (_, run) in self.runs.borrow().iter() {
            run.report_progress(None);
        }
        self.report_withheld_progress();
    }

    fn report_withheld_progress(&self) {
        for (run, _) in self.withheld_replies.borrow().iter() {
            run.report_progress(None);
        }
    }

    fn find_run(&self, id: u64) -> Result<usize, ProtocolError> {
        let runs = self.runs.borrow();
        (runs.iter().position(|(request_id, _)| *request_id == id)).ok_or_else(|| {
            let expected_id = runs[0].0;
            ProtocolError::Violation(format!(
                "expected a result or an error with id {expected_id}, got id {id}"
            ))
        })
    }

    /// Passes each reply but the last to `on_reply`, and returns the last, unless it has withheld any.
    pub async fn read_replies(
        &self,
        reader: &mut MessageReader,
        extents: &LentExtents,
        on_reply: impl Fn(Run, ExecutionResult),
    ) -> Result<Option<(Run, ExecutionResult)>, ProtocolError> {
        loop {
            let reply = read_reply(reader, extents, self).await?;
            let (mut run, execution_result) = (self.take_run(reply.id)?, reply.execution_result);
            run.has_local_fault = reply.has_local_fault;
            let is_last = self.runs.borrow().is_empty();
            if reply.has_unfinished_work {
                (self.withheld_replies.borrow_mut()).push((run, execution_result));
            } else if is_last && self.withheld_replies.borrow().is_empty() {
                return Ok(Some((run, execution_result)));
            } else {
                on_reply(run, execution_result);
            }
            if is_last {
                return Ok(None);
            }
            // Replies that arrive together need no reports between them.
            if !reader.has_buffered_input() {
                self.report_progress();
            }
        }
    }
}

impl PendingRequests for PendingBatch {
    /// A worker that advances one member advances the others towards their turn.
    fn handle_progress(&self, id: Option<u64>, fraction: Option<f32>, heartbeat: Duration) {
        let runs = self.runs.borrow();
        let is_subject = |request_id: u64| id.is_none_or(|id| id == request_id);
        if !runs.iter().any(|(request_id, _)| is_subject(*request_id)) {
            return;
        }
        for (request_id, run) in runs.iter() {
            if is_subject(*request_id) {
                run.set_heartbeat(heartbeat);
            }
            run.report_progress(fraction.filter(|_| is_subject(*request_id)));
        }
        self.report_withheld_progress();
    }

    fn handle_checkpoint(&self, id: Option<u64>, checkpoint: Bytes) {
        if let Ok(index) = id.map_or(Ok(0), |id| self.find_run(id)) {
            self.runs.borrow()[index].1.report_checkpoint(checkpoint);
        }
    }

    fn check_reply_id(&self, id: u64) -> Result<(), ProtocolError> {
        self.find_run(id).map(drop)
    }

    fn share_worker(&self) -> bool {
        self.has_batch_mates
    }
}

impl Assignment for PendingBatch {
    fn handle_live_process(&self, elapsed: Duration) {
        self.runtime.update(|runtime| runtime + elapsed);
        let mut is_advancing = self.progress_mode == ProgressMode::Automatic;
        for (_, run) in self.runs.borrow().iter() {
            run.record_liveness();
            is_advancing |= run.consume_heartbeat(elapsed) || run.has_call_progress(elapsed);
        }
        if is_advancing {
            self.report_progress();
        }
    }

    fn get_runtime(&self) -> Duration {
        self.runtime.get()
    }

    fn is_cancelled(&self) -> bool {
        self.runs.borrow().iter().all(|(_, run)| run.is_cancelled())
    }

    fn is_unread(&self) -> bool {
        self.writer.is_unread()
    }
}
