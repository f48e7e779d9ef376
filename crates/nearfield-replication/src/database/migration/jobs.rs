//! Converts the jobs and cancellations that releases 0.5.0 and 0.6.0 stored into registers.
//!
//! Those releases kept numbered chunks under a random identifier for each submission, and each disk
//! converts its own. Two rules make the replicas agree:
//!
//! - The ballots are below every coordinator's, and order the disks by what they have seen. A job
//!   follows the cancellations that its disk knows, and a disk that was away has an older map.
//! - The tombstones of ended submissions stay, since they name no key. A replica that is sent a
//!   converted job for which it has one supersedes it, so no quorum ever stores that job again.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use nearfield_membership::Incarnation;
use nearfield_wire::{Identity, IdentityRef, Key, Priority, Sha256Digest, Traceparent};
use serde::{Deserialize, Serialize};

use crate::database::{Database, MetadataTag, StorageResult};
use crate::job::{JobBody, convert_job_key};
use crate::outcome::{Body, OutcomeRecord, OutcomeTimes, slice_parts};
use crate::{
    Ballot, CancellationRecord, JobDescription, JobInputs, JobRecord, JobState, OpenError, Storage,
    Table, read_stored_map,
};

/// The first byte of each chunk's key in [`Table::Segments`]. The submission and an index follow.
const CHUNK_TAG: u8 = 0xf0;
const CHUNK_KEY_BYTES: usize = 13;
/// The inputs follow the header, which was written last and deleted first.
const HEADER_INDEX: u32 = 0;
const CANCELLATION_INDEX: u32 = u32::MAX - 1;
/// Eight bytes that ordered evictions, and then the renewals of a job that has had an outcome.
const TOMBSTONE_INDEX: u32 = u32::MAX;

const COMPLETION_KEY: [u8; 1] = [MetadataTag::JobsImported as u8];

/// The bits of a ballot's counter that hold the version of the disk's map.
const MAP_VERSION_BITS: u32 = 24;

/// By process, a number that increased with each further submit.
type Renewals = BTreeMap<u64, u64>;

/// Release 0.6.0 appended the [`Renewals`].
#[derive(Serialize, Deserialize)]
struct Header {
    identity: Identity,
    digests: Vec<Sha256Digest>,
    byte_count: u64,
    priority: Priority,
    caller: u64,
    depth: u8,
    traceparent: Option<Traceparent>,
    map_version: u64,
    epoch: u64,
    has_private_inputs: bool,
    is_shared: bool,
    content_lengths: Vec<usize>,
}

struct Submission {
    id: u64,
    header: Header,
    renewals: Renewals,
}

/// What one disk has of one identity.
#[derive(Default)]
struct History {
    submissions: Vec<Submission>,
    cancellations: Vec<CancellationRecord>,
}

/// Returns whether `key`, of [`Table::Segments`], belongs to a submission.
pub(in crate::database) fn is_submission_key(key: &[u8]) -> bool {
    key.len() == CHUNK_KEY_BYTES && key[0] == CHUNK_TAG
}

fn encode_chunk_key(id: u64, index: u32) -> Vec<u8> {
    [&[CHUNK_TAG][..], &id.to_be_bytes(), &index.to_be_bytes()].concat()
}

fn decode_chunk_key(key: &[u8]) -> Option<(u64, u32)> {
    let [_, id @ .., a, b, c, d] = <[u8; CHUNK_KEY_BYTES]>::try_from(key).ok()?;
    Some((u64::from_be_bytes(id), u32::from_be_bytes([a, b, c, d])))
}

impl Header {
    fn to_description(&self) -> JobDescription {
        JobDescription {
            priority: self.priority,
            caller: self.caller,
            is_shared: self.is_shared,
            depth: self.depth,
            traceparent: self.traceparent,
            map_version: self.map_version,
            has_private_inputs: self.has_private_inputs,
            byte_count: self.byte_count,
        }
    }
}

impl<S: Storage> Database<S> {
    /// Runs once for each disk, and again after a crash. It must precede the first write of a map.
    pub(in crate::database) fn import_jobs(&mut self, local: Incarnation) -> Result<(), OpenError> {
        if self
            .storage
            .get(Table::Metadata, &COMPLETION_KEY)?
            .is_some()
        {
            return Ok(());
        }
        let mut histories = BTreeMap::<Key, History>::new();
        let mut chunk_indexes = BTreeMap::<u64, Vec<u32>>::new();
        let (start, end) = (&[CHUNK_TAG], &[CHUNK_TAG + 1]);
        (self.storage).scan(Table::Segments, start, end, &mut |key, value| {
            let Ok(chunk) = postcard::from_bytes::<&[u8]>(value) else {
                return ControlFlow::Continue(());
            };
            match decode_chunk_key(key) {
                Some((_, CANCELLATION_INDEX)) => {
                    if let Ok(record) = postcard::from_bytes::<CancellationRecord>(chunk) {
                        (histories.entry(record.key).or_default().cancellations).push(record);
                    }
                }
                None | Some((_, TOMBSTONE_INDEX)) => {}
                Some((id, index)) => {
                    chunk_indexes.entry(id).or_default().push(index);
                    if index == HEADER_INDEX
                        && let Ok((header, rest)) = postcard::take_from_bytes::<Header>(chunk)
                    {
                        let history = histories.entry(header.identity.compute_key());
                        history.or_default().submissions.push(Submission {
                            id,
                            header,
                            renewals: postcard::from_bytes(rest).unwrap_or_default(),
                        });
                    }
                }
            }
            ControlFlow::Continue(())
        })?;

        let map_version = match histories.is_empty() {
            true => 0,
            false => (read_stored_map(&self.storage)?).map_or(0, |map| map.get_version()),
        };
        for (key, history) in histories {
            let ids = Vec::from_iter(history.submissions.iter().map(|submission| submission.id));
            if self.read_outcome_header(convert_job_key(key))?.is_none() {
                self.import_history(convert_job_key(key), history, map_version, local)?;
            }
            // Deleting each job's chunks at once limits the additional disk space.
            for id in ids {
                self.delete_chunks(id, chunk_indexes.remove(&id).unwrap_or_default())?;
            }
        }
        for (id, indexes) in chunk_indexes {
            self.delete_chunks(id, indexes)?;
        }
        Ok(self.write(Table::Metadata, &COMPLETION_KEY, &())?)
    }

    /// Returns the record that supersedes `record`, if that is a converted job which this disk has seen end.
    pub fn supersede_imported_job(
        &self,
        record: &OutcomeRecord,
    ) -> StorageResult<Option<OutcomeRecord>> {
        let Some(JobBody {
            job,
            imported_renewals: Some(renewals),
            ..
        }) = record.get_job_body()
        else {
            return Ok(None);
        };
        let ballot = record.header.ballot.get_successor();
        Ok(self.find_end(job.id, renewals)?.map(|state| {
            let job = JobRecord { state, ..*job };
            OutcomeRecord::new_ended_job(ballot, OutcomeTimes::default(), &record.identity, job)
        }))
    }

    /// Returns how the submission `id` has ended, unless `renewals` has a later submit.
    fn find_end(&self, id: u64, renewals: &Renewals) -> StorageResult<Option<JobState>> {
        if self.read_chunk(id, CANCELLATION_INDEX)?.is_some() {
            return Ok(Some(JobState::Cancelled));
        }
        let is_covered = self.read_chunk(id, TOMBSTONE_INDEX)?.is_some_and(|chunk| {
            let finished = postcard::from_bytes::<Renewals>(chunk.get(8..).unwrap_or_default());
            finished.ok().is_none_or(|finished| {
                (renewals.iter()).all(|(process, number)| finished.get(process) >= Some(number))
            })
        });
        Ok(is_covered.then_some(JobState::Finished))
    }

    fn import_history(
        &mut self,
        job_key: Key,
        mut history: History,
        map_version: u64,
        local: Incarnation,
    ) -> StorageResult {
        // Nodes that accepted one identity at the same time created a submission each.
        (history.submissions).sort_by_key(|copy| (copy.header.map_version, copy.id));
        let mut pending: Option<(Submission, JobInputs, JobDescription)> = None;
        for submission in history.submissions.into_iter().rev() {
            if (self.find_end(submission.id, &submission.renewals)?).is_some() {
                continue;
            }
            let description = submission.header.to_description();
            match &mut pending {
                Some((.., merged)) => merged.merge(&description),
                None => {
                    let inputs = self.read_inputs(&submission)?;
                    pending = inputs.map(|inputs| (submission, inputs, description));
                }
            }
        }
        let event_count = 2 * history.cancellations.len() as u64 + u64::from(pending.is_some());
        let ballot = Ballot {
            configuration: 0,
            counter: event_count << MAP_VERSION_BITS | map_version.min((1 << MAP_VERSION_BITS) - 1),
            owner: local,
        };
        for cancellation in &history.cancellations {
            self.write_replaced_cancellation(cancellation, ballot)?;
        }
        let create_job = |id, state| JobRecord {
            generation: ballot,
            id,
            state,
            lock: None,
            calls_cancelled_at: None,
        };
        let Some((submission, inputs, description)) = pending else {
            // A cancellation names no identity.
            let identity = IdentityRef {
                function: &[],
                version: &[],
                params: &[],
            };
            let (identity, job) = (identity.to_identity(), create_job(0, JobState::Finished));
            let record =
                OutcomeRecord::new_ended_job(ballot, OutcomeTimes::default(), &identity, job);
            return self.write_outcome(job_key, &record, None);
        };
        let parts = inputs.encode();
        let body = JobBody {
            job: create_job(submission.id, JobState::Pending(description)),
            inputs: Body::from_parts(ballot, &parts),
            horizon: None,
            imported_renewals: Some(submission.renewals),
        };
        let identity = &submission.header.identity;
        let record = OutcomeRecord::new_job(ballot, OutcomeTimes::default(), identity, body);
        // Opening the database deletes the marker, and the segments that a crash has left.
        if let Some(body) = record.get_segmented_body() {
            self.mark_body(job_key, body)?;
            for index in 0..body.count_segments() {
                let segment = slice_parts(&parts, body.get_segment_range(index));
                self.write_segment(job_key, body, index, &segment)?;
            }
        }
        self.write_outcome(job_key, &record, None)
    }

    /// Returns `None` if a salvage has lost a chunk.
    fn read_inputs(&self, submission: &Submission) -> StorageResult<Option<JobInputs>> {
        let Header {
            digests,
            content_lengths,
            ..
        } = &submission.header;
        let (mut content, mut index) = (Vec::new(), HEADER_INDEX + 1);
        while let Some(chunk) = self.read_chunk(submission.id, index)? {
            content.extend_from_slice(&chunk);
            index += 1;
        }
        let mut content = Bytes::from(content);
        Ok(
            (content_lengths.iter().sum::<usize>() == content.len()).then(|| {
                let contents = content_lengths
                    .iter()
                    .map(|length| content.split_to(*length));
                JobInputs(digests.iter().copied().zip(contents).collect())
            }),
        )
    }

    fn read_chunk(&self, id: u64, index: u32) -> StorageResult<Option<Bytes>> {
        self.read(Table::Segments, &encode_chunk_key(id, index))
    }

    fn delete_chunks(&mut self, id: u64, indexes: Vec<u32>) -> StorageResult {
        (indexes.into_iter())
            .try_for_each(|index| self.delete(Table::Segments, &encode_chunk_key(id, index)))
    }
}
