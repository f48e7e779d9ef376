//! Orders, throttles and interrupts flushes and compactions.
//!
//! A job can fail after it has switched to a new manifest, and the engine then reuses that
//! manifest's name. So jobs commit one at a time, and none commits between a failure and a reopening.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, ThreadId};

use lsm_tree::Checksum;
use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};
use nearfield_replication::StorageError;

use super::CHECKPOINT_KEY;
use super::verification::verify_file;
use super::writeback::Writeback;
use crate::error::{JobError, JobResult};
use crate::threads::NO_PANIC;

/// About what an outcome's key and address, or a change log entry, take in a table.
const TABLE_ENTRY_BYTES: usize = 56;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum JobKind {
    /// Takes seconds at most, and holds the commit lock throughout.
    Short,
    /// Holds the lock only from the tree's last key on, so that flushes continue until then.
    MajorCompaction,
}

#[derive(Default)]
pub(crate) struct JobControl {
    is_urgent: AtomicBool,
    interruption_count: AtomicUsize,
    has_failed_job: AtomicBool,
    /// The holder of the commit lock. A guard could not be passed through the engine.
    committer: Mutex<Option<(ThreadId, JobKind)>>,
    commit_finished: Condvar,
    /// The tables of the running major compaction, until they are verified.
    unverified_inputs: Mutex<Vec<(PathBuf, Checksum)>>,
}

impl JobControl {
    /// While `is_urgent` is set, compactions write as fast as they can.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.is_urgent.store(is_urgent, Ordering::Relaxed);
    }

    pub fn is_urgent(&self) -> bool {
        self.is_urgent.load(Ordering::Relaxed)
    }

    /// Makes jobs fail with [`JobError::Interrupted`] until a matching `resume`.
    pub fn interrupt(&self) {
        self.interruption_count.fetch_add(1, Ordering::Relaxed);
    }

    /// No job may be running, and jobs continue to fail unless the engine `is_reopening`.
    pub(super) fn resume(&self, is_reopening: bool) {
        self.interruption_count.fetch_sub(1, Ordering::Relaxed);
        self.has_failed_job.store(!is_reopening, Ordering::Relaxed);
    }

    pub(super) fn run_job<T>(
        &self,
        kind: JobKind,
        job: impl FnOnce() -> JobResult<T>,
    ) -> JobResult<T> {
        self.lock_commits(kind);
        let result = self.check_interruption().and_then(|()| job());
        self.has_failed_job
            .fetch_or(result.is_err(), Ordering::Relaxed);
        self.unlock_commits(kind);
        result
    }

    pub(super) fn set_unverified_inputs(&self, inputs: Vec<(PathBuf, Checksum)>) {
        *self.unverified_inputs.lock().expect(NO_PANIC) = inputs;
    }

    /// The damage of an input would not show in the output.
    pub(super) fn verify_inputs(&self) -> io::Result<()> {
        let inputs = std::mem::take(&mut *self.unverified_inputs.lock().expect(NO_PANIC));
        for (path, checksum) in inputs {
            self.check_interruption()
                .map_err(|_| ErrorKind::Interrupted)?;
            verify_file(&path, checksum).map_err(|error| match error {
                StorageError::Corrupt(message) => io::Error::new(ErrorKind::InvalidData, message),
                error => io::Error::other(error),
            })?;
        }
        Ok(())
    }

    pub(super) fn check_interruption(&self) -> JobResult<()> {
        if self.interruption_count.load(Ordering::Relaxed) > 0
            || self.has_failed_job.load(Ordering::Relaxed)
        {
            return Err(JobError::Interrupted);
        }
        Ok(())
    }

    /// Does nothing if this thread has the lock already.
    fn lock_commits(&self, kind: JobKind) {
        let thread_id = thread::current().id();
        let is_taken = |committer: &mut Option<(ThreadId, _)>| {
            committer.is_some_and(|(id, _)| id != thread_id)
        };
        let committer = self.committer.lock().expect(NO_PANIC);
        let mut committer = (self.commit_finished.wait_while(committer, is_taken)).expect(NO_PANIC);
        committer.get_or_insert((thread_id, kind));
    }

    /// Does nothing unless this thread has the lock for a job of `kind`.
    fn unlock_commits(&self, kind: JobKind) {
        let mut committer = self.committer.lock().expect(NO_PANIC);
        committer.take_if(|committer| *committer == (thread::current().id(), kind));
        self.commit_finished.notify_all();
    }
}

/// A compaction filter is the only code of ours that the engine calls during a compaction.
pub(super) struct CompactionHooks {
    table_directory: PathBuf,
    control: Arc<JobControl>,
}

impl CompactionHooks {
    pub fn new(table_directory: PathBuf, control: Arc<JobControl>) -> Self {
        Self {
            table_directory,
            control,
        }
    }
}

impl Factory for CompactionHooks {
    fn name(&self) -> &str {
        "job-control"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        self.control.unlock_commits(JobKind::MajorCompaction);
        Box::new(RunningCompaction {
            control: self.control.clone(),
            writeback: Writeback::new(self.table_directory.clone()),
        })
    }
}

struct RunningCompaction {
    control: Arc<JobControl>,
    writeback: Writeback,
}

impl CompactionFilter for RunningCompaction {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        if item.key() == &CHECKPOINT_KEY {
            // Flushes would wait if the commit verified the whole tree.
            self.control.verify_inputs()?;
            self.control.lock_commits(JobKind::MajorCompaction);
        }
        (self.control.check_interruption()).map_err(|_| io::Error::from(ErrorKind::Interrupted))?;
        if !self.control.is_urgent() {
            self.writeback.record_write(TABLE_ENTRY_BYTES);
        }
        Ok(Verdict::Keep)
    }
}
