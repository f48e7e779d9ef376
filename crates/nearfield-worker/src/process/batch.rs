//! Matches a worker's messages with the requests that it is running.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use nearfield_membership::function::ProgressMode;
use nearfield_wire::limits::MAX_BLOB_BYTES;

use super::diagnostics::MAX_MESSAGE_BYTES;
use super::protocol::{MessageReader, ProtocolError, WorkerMessage, describe_oversized_result};
use super::request_writer::RequestWriter;
use super::shared_memory::LentExtents;
use super::watchdog::Assignment;
use crate::ExecutionResult;
use crate::run::Run;

/// The unanswered requests of a batch, with their ids in the protocol.
pub(super) struct PendingBatch {
    pub runs: RefCell<Vec<(u64, Run)>>,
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
    }

    fn report_progress(&self) {
        for (_, run) in self.runs.borrow().iter() {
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

    /// Passes each reply but the last to `on_reply`, and returns the last.
    pub async fn read_replies(
        &self,
        reader: &mut MessageReader,
        extents: &mut LentExtents,
        on_reply: impl Fn(Run, ExecutionResult),
    ) -> Result<(Run, ExecutionResult), ProtocolError> {
        loop {
            let (run, execution_result) = self.read_reply(reader, extents).await?;
            if self.runs.borrow().is_empty() {
                return Ok((run, execution_result));
            }
            on_reply(run, execution_result);
            // Replies that arrive together need no reports between them.
            if !reader.has_buffered_input() {
                self.report_progress();
            }
        }
    }

    /// Handles progress until a reply arrives.
    async fn read_reply(
        &self,
        reader: &mut MessageReader,
        extents: &mut LentExtents,
    ) -> Result<(Run, ExecutionResult), ProtocolError> {
        loop {
            match reader.read_message().await? {
                WorkerMessage::Progress {
                    id,
                    fraction,
                    heartbeat_ms,
                } => {
                    let heartbeat = Duration::from_millis(heartbeat_ms.unwrap_or(0));
                    self.handle_progress(id, fraction, heartbeat);
                }
                WorkerMessage::Result {
                    id,
                    length,
                    retained,
                } => {
                    self.find_run(id)?;
                    if length > MAX_BLOB_BYTES && self.has_batch_mates {
                        reader.skip_result(length).await?;
                        extents.handle_reply(id, retained);
                        let execution_result =
                            ExecutionResult::Error(describe_oversized_result(length));
                        return Ok((self.take_run(id)?, execution_result));
                    }
                    let result = reader.read_result(length).await?;
                    extents.handle_reply(id, retained);
                    return Ok((self.take_run(id)?, ExecutionResult::Result(result)));
                }
                WorkerMessage::Error {
                    id,
                    mut message,
                    transient,
                    local_fault,
                    retained,
                } => {
                    message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
                    let execution_result = match transient {
                        true => ExecutionResult::Transient(message),
                        false => ExecutionResult::Error(message),
                    };
                    let mut run = self.take_run(id)?;
                    extents.handle_reply(id, retained);
                    run.has_local_fault = local_fault;
                    return Ok((run, execution_result));
                }
                WorkerMessage::Release { id } => extents.release_extent(id),
                WorkerMessage::Ready { .. } => {
                    return Err(ProtocolError::Violation(
                        "it sent a second ready message".into(),
                    ));
                }
            }
        }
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
