//! Matches a worker's messages with the requests that it is running.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use nearfield_config::ProgressMode;

use super::diagnostics::MAX_MESSAGE_BYTES;
use super::protocol::{MessageReader, ProtocolError, RequestWriter, WorkerMessage};
use super::watchdog::Assignment;
use crate::Ending;
use crate::run::Run;

/// The unanswered requests of a batch, with their ids in the protocol.
pub(super) struct PendingBatch {
    pub runs: RefCell<Vec<(u64, Run)>>,
    pub writer: Rc<RequestWriter>,
    pub progress_mode: ProgressMode,
}

impl PendingBatch {
    fn take_run(&self, id: u64) -> Result<Run, ProtocolError> {
        let index = self.find_run(id)?;
        Ok(self.runs.borrow_mut().remove(index).1)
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

    /// Handles progress until a reply arrives.
    pub async fn read_reply(
        &self,
        reader: &mut MessageReader,
    ) -> Result<(Run, Ending), ProtocolError> {
        loop {
            match reader.read_message().await? {
                WorkerMessage::Progress {
                    id,
                    fraction,
                    heartbeat_ms,
                } => {
                    for (request_id, run) in self.runs.borrow().iter() {
                        if id.is_none_or(|id| id == *request_id) {
                            run.set_heartbeat(Duration::from_millis(heartbeat_ms.unwrap_or(0)));
                            run.report_progress(fraction);
                        }
                    }
                }
                WorkerMessage::Result { id, length } => {
                    self.find_run(id)?;
                    let result = reader.read_result(length).await?;
                    return Ok((self.take_run(id)?, Ending::Result(result)));
                }
                WorkerMessage::Error {
                    id,
                    mut message,
                    transient,
                } => {
                    message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
                    let ending = match transient {
                        true => Ending::Transient(message),
                        false => Ending::Error(message),
                    };
                    return Ok((self.take_run(id)?, ending));
                }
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
        for (_, run) in self.runs.borrow().iter() {
            run.handle_live_process(self.progress_mode, elapsed);
        }
    }

    fn is_cancelled(&self) -> bool {
        self.runs.borrow().iter().all(|(_, run)| run.is_cancelled())
    }

    fn is_unread(&self) -> bool {
        self.writer.is_unread()
    }
}
