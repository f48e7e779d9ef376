//! Reads a busy worker's messages, and matches them with the requests that it is running.

use std::time::Duration;

use bytes::Bytes;
use nearfield_wire::limits::MAX_BLOB_BYTES;

use super::output_reader::MAX_MESSAGE_BYTES;
use super::protocol::{MessageReader, ProtocolError, WorkerMessage, describe_oversized_result};
use super::shared_memory::LentExtents;
use crate::ExecutionResult;

/// The unanswered requests of one worker, by their ids in the protocol.
pub(super) trait PendingRequests {
    /// Without `id`, the report is for all of them.
    fn handle_progress(&self, id: Option<u64>, fraction: Option<f32>, heartbeat: Duration);
    /// `id` is absent only for a request that does not share its worker.
    fn handle_checkpoint(&self, id: Option<u64>, checkpoint: Bytes);
    /// Fails unless the worker owes a reply with this `id`.
    fn check_reply_id(&self, id: u64) -> Result<(), ProtocolError>;
    /// Returns whether the worker may have been given several requests at once.
    fn share_worker(&self) -> bool;
}

pub(super) struct Reply {
    pub id: u64,
    pub execution_result: ExecutionResult,
    pub has_local_fault: bool,
    /// A thread, task or process may continue the request, so it ends only with the worker's death.
    pub has_unfinished_work: bool,
}

/// Handles progress until a reply arrives.
pub(super) async fn read_reply(
    reader: &mut MessageReader,
    extents: &LentExtents,
    requests: &impl PendingRequests,
) -> Result<Reply, ProtocolError> {
    loop {
        let (id, execution_result, has_local_fault, has_unfinished_work, is_retained) =
            match reader.read_message().await? {
                WorkerMessage::Progress(progress) => {
                    let heartbeat = Duration::from_millis(progress.heartbeat_ms.unwrap_or(0));
                    requests.handle_progress(progress.id, progress.fraction, heartbeat);
                    // A checkpoint must not reach another request.
                    if let Some(checkpoint) = progress.checkpoint
                        && (progress.id.is_some() || !requests.share_worker())
                    {
                        requests.handle_checkpoint(progress.id, checkpoint);
                    }
                    continue;
                }
                WorkerMessage::Result {
                    id,
                    length,
                    retained,
                } => {
                    requests.check_reply_id(id)?;
                    let execution_result = if length > MAX_BLOB_BYTES && requests.share_worker() {
                        reader.skip_result(length).await?;
                        ExecutionResult::Error(describe_oversized_result(length))
                    } else {
                        ExecutionResult::Result(reader.read_result(length).await?)
                    };
                    (id, execution_result, false, false, retained)
                }
                WorkerMessage::Error {
                    id,
                    mut message,
                    transient,
                    local_fault,
                    unfinished_work,
                    retained,
                } => {
                    requests.check_reply_id(id)?;
                    message.truncate(message.floor_char_boundary(MAX_MESSAGE_BYTES));
                    let execution_result = match transient {
                        true => ExecutionResult::Transient(message),
                        false => ExecutionResult::Error(message),
                    };
                    (id, execution_result, local_fault, unfinished_work, retained)
                }
                WorkerMessage::Release { id } => {
                    extents.release_extent(id);
                    continue;
                }
                WorkerMessage::Ready { .. } => {
                    return Err(ProtocolError::Violation(
                        "it sent a second ready message".into(),
                    ));
                }
            };
        extents.handle_reply(id, is_retained);
        return Ok(Reply {
            id,
            execution_result,
            has_local_fault,
            has_unfinished_work,
        });
    }
}
