//! Starts a job's [`Task`], and continues the job with the output.

use nearfield_claims::Storage;
use nearfield_wire::{Outbox, Time};

use super::replies::Reply;
use super::{Executor, get_job};
use crate::task::TaskValue;
use crate::{Action, Task, TaskOutput};

impl<S: Storage> Executor<S> {
    /// The driver has carried out an [`Action::RunTask`].
    pub fn handle_task_output(&mut self, now: Time, output: TaskOutput, out: &mut impl Outbox) {
        get_job(&mut self.jobs, output.key).record_advance(now, None);
        self.apply_task_output(now, output, out);
        self.process_events(now, out);
    }

    /// The task's job must have no operation, fetch or queue entry, so that nothing else ends it.
    pub(super) fn start_task(&mut self, now: Time, task: Task, out: &mut impl Outbox) {
        if task.is_small() {
            self.apply_task_output(now, task.run(), out);
        } else {
            self.actions.push_back(Action::RunTask(task));
        }
    }

    fn apply_task_output(&mut self, now: Time, output: TaskOutput, out: &mut impl Outbox) {
        let TaskOutput { key, value } = output;
        match value {
            TaskValue::BlobDigests(Ok(digests)) => self.fetch_blobs(now, key, digests, out),
            TaskValue::BlobDigests(Err(failure)) => {
                self.finish_job(now, key, Reply::Failure(failure), out)
            }
            TaskValue::HashedResult(reference, content) => {
                self.unhashed_result_bytes -= content.len() as u64;
                self.finish_job(now, key, Reply::LargeResult(reference, content), out);
            }
        }
    }
}
