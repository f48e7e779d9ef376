//! Ends the job of an outcome that goes before its executor has done so, as after a crash.
//!
//! That needs no quorum. The function has returned for that generation, and an outcome that was not
//! yet saved would be gone now as well. The end directly follows the pending record's ballot, so a
//! later submit supersedes it.

use std::sync::Arc;

use nearfield_wire::Key;

use super::{Entry, Replica};
use crate::database::StorageResult;
use crate::job::convert_job_key;
use crate::outcome::{Body, OutcomeRecord};
use crate::rule::Rule;
use crate::{JobRecord, JobState, OutcomeKind, Storage};

impl<S: Storage> Replica<S> {
    /// Must precede the removal of `outcome`. The job keeps its error unless that `is_reset`.
    pub(super) fn end_job(
        &mut self,
        key: Key,
        outcome: &OutcomeRecord,
        is_reset: bool,
    ) -> StorageResult {
        let job_key = convert_job_key(key);
        if outcome.header.job_generation.is_some() && self.database.has_pending_job(job_key)? {
            self.update_entry(job_key, |entry, _| entry.end_job(outcome, is_reset))?;
        }
        Ok(())
    }

    /// Keeps a vote from reporting a job as pending whose outcome has ended, but is still on the disk.
    pub(super) fn apply_ended_outcome(&self, job_key: Key, entry: &mut Entry) -> StorageResult {
        if (entry.outcome.as_deref()).is_some_and(OutcomeRecord::is_pending_job)
            && let Some(outcome) = self.database.read_outcome(convert_job_key(job_key))?
            && self.lifetimes.has_ended(&outcome)
        {
            entry.end_job(&outcome, false);
        }
        Ok(())
    }
}

impl Entry {
    fn end_job(&mut self, outcome: &OutcomeRecord, is_reset: bool) {
        if let Some(record) = &self.outcome
            && let Some(job) = record.get_job().filter(|job| job.is_pending())
            && outcome.header.job_generation == Some(job.generation)
            && Rule::RemovedOutcomeEndsJob.is_enforced()
        {
            let state = match (outcome.header.kind, &outcome.body) {
                (OutcomeKind::Error, Body::Inline(message)) if !is_reset => {
                    JobState::Failed(String::from_utf8_lossy(message).into_owned())
                }
                _ => JobState::Finished,
            };
            let (ballot, stamp) = (record.header.ballot.get_successor(), outcome.header.stamp);
            let job = JobRecord { state, ..*job };
            let ended = OutcomeRecord::new_ended_job(ballot, stamp, &record.identity, job);
            self.outcome = Some(Arc::new(ended));
        }
    }
}
