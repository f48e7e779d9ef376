//! Ends a pending job whose outcome is removed before any node has ended it, as after a crash.
//!
//! A replica that has both a pending job and its outcome retains the outcome's header beside the job.
//! The removal of an outcome therefore needs no work, and may drop it unread.
//!
//! The end needs no quorum. The function has returned, and an outcome that was not yet saved would be
//! gone now as well. The end directly follows the pending record's ballot, so a later submit supersedes it.

use std::sync::Arc;

use bytes::Bytes;
use nearfield_wire::Key;

use super::{Entry, Replica};
use crate::database::{RetainedOutcome, StorageResult};
use crate::job::{JobEvidence, RemovalHorizon, convert_job_key};
use crate::outcome::{Body, OutcomeRecord, OutcomeTimes};
use crate::rule::Rule;
use crate::{JobRecord, JobState, OutcomeKind, Storage};

impl<S: Storage> Replica<S> {
    pub(super) fn read_removal_horizon(&self, job_key: Key) -> StorageResult<RemovalHorizon> {
        let header = (self.database).read_outcome_header(convert_job_key(job_key))?;
        Ok(RemovalHorizon::new(&self.lifetimes, header))
    }

    /// `key` is that of an outcome or of its job.
    pub fn find_job_evidence(&self, key: Key) -> Option<JobEvidence> {
        let retained = (self.database.find_retained_outcome(key))
            .or_else(|| self.database.find_retained_outcome(convert_job_key(key)))?;
        Some(match retained.awaits_map {
            true => JobEvidence::Undecided,
            false => JobEvidence::Retained(retained.generation),
        })
    }

    /// Ends the jobs whose outcomes have expired or been deleted, so that the peers copy those ends.
    /// It also decides on the outcomes that have awaited a map.
    pub fn end_finished_jobs(&mut self) -> StorageResult {
        let job_keys = Vec::from_iter(
            (self.database.iter_retained_outcomes())
                .filter(|(_, retained)| {
                    retained.awaits_map || self.lifetimes.has_ended(&retained.record)
                })
                .map(|(job_key, _)| job_key),
        );
        (job_keys.into_iter()).try_for_each(|job_key| self.update_entry(job_key, |_, _| ()))
    }

    /// Must follow the write of an outcome or a tombstone of `key`. It reads nothing unless a job is pending.
    pub(super) fn update_pending_job(&mut self, key: Key) -> StorageResult {
        let job_key = convert_job_key(key);
        match self.database.has_pending_job(job_key) {
            true => self.update_entry(job_key, |_, _| ()),
            false => Ok(()),
        }
    }

    /// Ends the job of `entry` if its outcome has been removed. The job keeps an error that has only expired.
    pub(super) fn apply_outcome_removal(&self, job_key: Key, entry: &mut Entry) -> StorageResult {
        let Some(record) = (entry.outcome.as_deref()).filter(|record| record.is_pending_job())
        else {
            return Ok(());
        };
        let generation = record.get_job().map(|job| job.generation);
        let Some(RetainedOutcome {
            record: outcome, ..
        }) = (self.database.find_retained_outcome(job_key))
            .filter(|retained| Some(retained.generation) == generation && !retained.awaits_map)
        else {
            return Ok(());
        };
        let header = (self.database).read_outcome_header(convert_job_key(job_key))?;
        let is_reset = header.is_some_and(|header| {
            (header.kind, header.attempt) == (OutcomeKind::Tombstone, 0)
                && header.ballot > outcome.header.ballot
        });
        let state = match (outcome.header.kind, &outcome.body) {
            _ if is_reset => JobState::Finished,
            _ if !self.lifetimes.has_ended(outcome) => return Ok(()),
            (OutcomeKind::Error, Body::Inline(message)) => {
                JobState::Failed(String::from_utf8_lossy(message).into_owned())
            }
            _ => JobState::Finished,
        };
        entry.outcome = Some(create_successor(record, state, outcome.header.times));
        Ok(())
    }

    /// Retains this replica's outcome beside `record`, if that is a pending job whose submit precedes
    /// the outcome's removal.
    pub(super) fn retain_outcome(&mut self, job_key: Key, record: &OutcomeRecord) -> StorageResult {
        let Some(body) = record.get_job_body().filter(|body| body.job.is_pending()) else {
            return Ok(());
        };
        let (generation, horizon) = (body.job.generation, body.horizon);
        // A starting replica has no map yet, and keeps what it has decided for the same submit.
        if self.lifetimes.map_version == 0
            && (self.database.find_retained_outcome(job_key)).is_some_and(|retained| {
                (retained.generation, retained.horizon) == (generation, horizon)
            })
        {
            return Ok(());
        }
        let outcome = (self.read_live_outcome(convert_job_key(job_key))?).filter(|outcome| {
            !outcome.is_tombstone()
                && (body.horizon)
                    .is_some_and(|horizon| !horizon.covers_outcome(outcome, &self.lifetimes))
                && Rule::RemovedOutcomeEndsJob.is_enforced()
        });
        let retained = outcome.map(|mut record| {
            if record.header.kind == OutcomeKind::Result {
                record.body = Body::Inline(Bytes::new());
            }
            RetainedOutcome {
                generation,
                horizon,
                awaits_map: horizon.is_some_and(|horizon| horizon.has_later_map(&self.lifetimes)),
                record,
            }
        });
        self.database.set_retained_outcome(job_key, retained)
    }
}

impl Entry {
    /// Returns the record to store in place of `record`, if that is a pending generation which has ended
    /// here. A coordinator that read it before that end may store it again under a higher ballot.
    pub(super) fn supersede_ended_job(&self, record: &OutcomeRecord) -> Option<Arc<OutcomeRecord>> {
        let (job, stored) = (record.get_job()?, self.outcome.as_deref()?);
        let ended = stored.get_job().filter(|stored| !stored.is_pending())?;
        (job.is_pending()
            && job.generation == ended.generation
            && Rule::EndOutlastsRewrite.is_enforced())
        .then(|| create_successor(record, ended.state.clone(), stored.header.times))
    }

    /// Returns whether this replica's own end of another generation has the ballot of `record`. The next
    /// incarnation of the pending record's coordinator can create that ballot too.
    pub(super) fn has_colliding_job(&self, record: &OutcomeRecord) -> bool {
        let get_generation = |record: &OutcomeRecord| record.get_job().map(|job| job.generation);
        self.outcome.as_deref().is_some_and(|stored| {
            stored.header.ballot == record.header.ballot
                && get_generation(stored) != get_generation(record)
        })
    }
}

/// Returns the record that ends the job of `pending` with `state`.
fn create_successor(
    pending: &OutcomeRecord,
    state: JobState,
    times: OutcomeTimes,
) -> Arc<OutcomeRecord> {
    let job = JobRecord {
        state,
        ..*pending.get_job().expect("the record is a pending job")
    };
    let ballot = pending.header.ballot.get_successor();
    Arc::new(OutcomeRecord::new_ended_job(
        ballot,
        times,
        &pending.identity,
        job,
    ))
}
