//! The indexes of job records in [`Table::Expiry`]: pending jobs by key, and cancellations by time.

use std::ops::ControlFlow;

use nearfield_wire::{IdentityRef, Key};
use serde::{Deserialize, Serialize};

use super::{Database, StorageResult};
use crate::job::RemovalHorizon;
use crate::job::convert_job_key;
use crate::outcome::{OutcomeRecord, OutcomeTimes};
use crate::{Ballot, CancellationRecord, JobEvent, JobRecord, JobState, Storage, Table};

/// All follow the index of failures.
const PENDING_PREFIX: [u8; 2] = [0xff, 0];
const CANCELLATION_PREFIX: [u8; 2] = [0xff, 1];
/// The cancellations that found no pending job. They have the identifier 0.
const CALL_CANCELLATION_PREFIX: [u8; 2] = [0xff, 2];
const END_PREFIX: [u8; 2] = [0xff, 3];

/// Marks the record of a cancelled job that has left its register. No function has an empty name.
const REPLACED_JOB_IDENTITY: IdentityRef = IdentityRef {
    function: &[],
    version: b"replaced",
    params: &[],
};

/// The outcome that this disk has had beside a pending job, without the content of a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RetainedOutcome {
    /// That of the job.
    pub generation: Ballot,
    /// The job's horizon, which covers no removal of the outcome that this replica knows of.
    pub horizon: Option<RemovalHorizon>,
    /// The horizon has a later map than this replica, and that map may have removed the outcome.
    pub awaits_map: bool,
    pub record: OutcomeRecord,
}

fn encode_pending_key(job_key: Key) -> Vec<u8> {
    [&PENDING_PREFIX[..], &job_key.0].concat()
}

/// The latest cancellation has the lowest key.
fn encode_cancellation_key(cancellation: &CancellationRecord) -> Vec<u8> {
    let time = (!cancellation.logical_time).to_be_bytes();
    match cancellation.id {
        0 => [&CALL_CANCELLATION_PREFIX[..], &time, &cancellation.key.0].concat(),
        id => [&CANCELLATION_PREFIX[..], &time, &id.to_be_bytes()].concat(),
    }
}

/// Converts the key of a register to that of its replaced job `id`, which is in the same shard, and back.
fn convert_replaced_job_key(Key(mut bytes): Key, id: u64) -> Key {
    (bytes.iter_mut().rev().zip(id.to_le_bytes())).for_each(|(byte, mask)| *byte ^= mask);
    Key(bytes)
}

/// Returns the cancellation of the job of `record`, and that of later calls.
fn find_cancellations(job_key: Key, record: &OutcomeRecord) -> [Option<CancellationRecord>; 2] {
    let (job, saved_at) = (record.get_job(), record.header.times.saved_at);
    let register_key = match job {
        Some(job) if record.identity.as_ref() == REPLACED_JOB_IDENTITY => {
            convert_replaced_job_key(job_key, job.id)
        }
        _ => job_key,
    };
    let create_cancellation = |id, logical_time| CancellationRecord {
        key: convert_job_key(register_key),
        id,
        logical_time,
    };
    [
        (job.filter(|job| job.state == JobState::Cancelled))
            .map(|job| create_cancellation(job.id, saved_at.unwrap_or(0))),
        job.and_then(|job| Some(create_cancellation(0, job.calls_cancelled_at?))),
    ]
}

impl<S: Storage> Database<S> {
    /// Must precede the write of the job's `record` in place of `previous`. After a crash, the index
    /// then has every pending job, and no cancellation that a pending record has superseded.
    pub(super) fn prepare_job_write(
        &mut self,
        job_key: Key,
        record: &OutcomeRecord,
        previous: Option<&OutcomeRecord>,
    ) -> StorageResult {
        let [job_cancellation, call_cancellation] =
            previous.map_or([None; 2], |record| find_cancellations(job_key, record));
        let has_same_id = |cancellation: &CancellationRecord| {
            record.get_job().map(|job| job.id) == Some(cancellation.id)
        };
        if let Some((cancellation, previous)) = job_cancellation.zip(previous)
            && !has_same_id(&cancellation)
        {
            self.write_replaced_cancellation(&cancellation, previous.header.ballot)?;
        }
        // No quorum had that cancellation.
        let job_cancellation = job_cancellation.filter(has_same_id);
        let call_cancellation =
            call_cancellation.filter(|_| find_cancellations(job_key, record)[1].is_some());
        for cancellation in job_cancellation.iter().chain(&call_cancellation) {
            self.delete(Table::Expiry, &encode_cancellation_key(cancellation))?;
        }
        if record.is_pending_job() {
            if !self.has_pending_job(job_key) {
                self.set_retained_outcome(job_key, None)?;
            }
            self.report_pending_job(job_key, record);
        }
        Ok(())
    }

    /// Must follow that write, or with `None` for `record`, the deletion of `previous`.
    pub(super) fn complete_job_write(
        &mut self,
        job_key: Key,
        record: Option<&OutcomeRecord>,
        previous: Option<&OutcomeRecord>,
    ) -> StorageResult {
        if previous.is_some_and(OutcomeRecord::is_pending_job)
            && !record.is_some_and(OutcomeRecord::is_pending_job)
        {
            self.delete(Table::Expiry, &encode_pending_key(job_key))?;
            self.pending_jobs.swap_remove(&job_key);
            let key = convert_job_key(job_key);
            self.job_events.push(JobEvent::Removed { key });
        }
        let cancellations = record.map_or([None; 2], |record| find_cancellations(job_key, record));
        (cancellations.iter().flatten()).try_for_each(|record| self.add_cancellation(record))
    }

    pub fn has_pending_job(&self, job_key: Key) -> bool {
        self.pending_jobs.contains_key(&job_key)
    }

    pub fn iter_pending_jobs(&self) -> impl Iterator<Item = Key> {
        self.pending_jobs.keys().copied()
    }

    pub fn find_retained_outcome(&self, job_key: Key) -> Option<&RetainedOutcome> {
        self.pending_jobs.get(&job_key)?.as_ref()
    }

    pub fn iter_retained_outcomes(&self) -> impl Iterator<Item = (Key, &RetainedOutcome)> {
        (self.pending_jobs.iter()).filter_map(|(key, retained)| Some((*key, retained.as_ref()?)))
    }

    /// Indexes the pending job of `job_key` with `retained`.
    pub fn set_retained_outcome(
        &mut self,
        job_key: Key,
        retained: Option<RetainedOutcome>,
    ) -> StorageResult {
        if self.pending_jobs.get(&job_key) != Some(&retained) {
            self.write(Table::Expiry, &encode_pending_key(job_key), &retained)?;
            self.pending_jobs.insert(job_key, retained);
        }
        Ok(())
    }

    /// Adds a stored `record` to the indexes, which a salvaged disk lacks.
    pub fn index_job(&mut self, job_key: Key, record: &OutcomeRecord) -> StorageResult {
        self.prepare_job_write(job_key, record, None)?;
        self.complete_job_write(job_key, Some(record), None)
    }

    /// Stores a `cancellation` that its register no longer shows, for disks that still have the pending
    /// job. It gets a record of its own, because repair copies no index.
    pub(super) fn write_replaced_cancellation(
        &mut self,
        cancellation: &CancellationRecord,
        ballot: Ballot,
    ) -> StorageResult {
        let key = convert_replaced_job_key(convert_job_key(cancellation.key), cancellation.id);
        // The identifier 0 names no job, and converts to the register's own key.
        if cancellation.id == 0 || self.read_outcome_header(key)?.is_some() {
            return self.add_cancellation(cancellation);
        }
        let job = JobRecord {
            generation: ballot,
            id: cancellation.id,
            state: JobState::Cancelled,
            lock: None,
            calls_cancelled_at: None,
        };
        let times = OutcomeTimes {
            saved_at: Some(cancellation.logical_time),
            ..OutcomeTimes::default()
        };
        let identity = REPLACED_JOB_IDENTITY.to_identity();
        self.write_outcome(
            key,
            &OutcomeRecord::new_ended_job(ballot, times, &identity, job),
            None,
        )
    }

    fn add_cancellation(&mut self, cancellation: &CancellationRecord) -> StorageResult {
        let key = encode_cancellation_key(cancellation);
        self.write(Table::Expiry, &key, cancellation)
    }

    /// Reports each pending job on the disk.
    pub fn load_pending_jobs(&mut self) -> StorageResult {
        let (start, end) = (&PENDING_PREFIX, &CANCELLATION_PREFIX);
        for (entry, retained) in self.read_range::<34, _>(Table::Expiry, start, end, usize::MAX)? {
            let [_, _, job_key @ ..] = entry;
            match (self.read_outcome(Key(job_key))?).filter(OutcomeRecord::is_pending_job) {
                Some(record) => {
                    self.pending_jobs.insert(Key(job_key), retained);
                    self.report_pending_job(Key(job_key), &record);
                }
                None => self.delete(Table::Expiry, &entry)?,
            }
        }
        Ok(())
    }

    /// Lists the latest `limit` cancelled jobs whose keys satisfy `is_selected`. It waits for the disk.
    pub fn list_cancellations(
        &self,
        limit: usize,
        is_selected: impl Fn(Key) -> bool,
    ) -> StorageResult<Vec<CancellationRecord>> {
        self.read_cancellations(
            &CANCELLATION_PREFIX,
            &CALL_CANCELLATION_PREFIX,
            limit,
            is_selected,
        )
    }

    /// Lists the keys of the latest cancelled jobs and calls, up to half of `limit` for each.
    pub fn list_cancelled_keys(&self, limit: usize) -> StorageResult<Vec<Key>> {
        let jobs = self.list_cancellations(limit / 2, |_| true)?;
        let calls =
            self.read_cancellations(&CALL_CANCELLATION_PREFIX, &END_PREFIX, limit / 2, |_| true)?;
        Ok(Vec::from_iter(
            jobs.iter()
                .chain(&calls)
                .map(|cancellation| cancellation.key),
        ))
    }

    fn read_cancellations(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
        is_selected: impl Fn(Key) -> bool,
    ) -> StorageResult<Vec<CancellationRecord>> {
        let mut cancellations = Vec::new();
        (self.storage).scan(Table::Expiry, start, end, &mut |_, value| {
            let cancellation = postcard::from_bytes::<CancellationRecord>(value).ok();
            cancellations.extend(cancellation.filter(|cancellation| is_selected(cancellation.key)));
            match cancellations.len() < limit {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        })?;
        Ok(cancellations)
    }

    fn report_pending_job(&mut self, job_key: Key, record: &OutcomeRecord) {
        self.job_events.extend(record.get_job().and_then(|job| {
            Some(JobEvent::Stored {
                key: convert_job_key(job_key),
                identity: record.identity.clone(),
                id: job.id,
                description: job.get_description()?.clone(),
            })
        }));
    }
}
