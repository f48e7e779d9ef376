//! Keeps this node's copies on its disk too, so that they survive the loss of every replica's memory.
//!
//! Chunk 0 of a copy is its header, and the later ones are its inputs. The header is written last and
//! deleted first, so a header on the disk has all of its inputs. An ended submission has a tombstone
//! instead, for the holders that were down when it ended.

use std::collections::BTreeMap;

use bytes::Bytes;
use nearfield_replication::{Engine, Storage, SyncId};
use nearfield_wire::{Outbox, Time};
use serde::{Deserialize, Serialize};

use super::cancelled::RECORD_INDEX;
use super::tombstones::TOMBSTONE_INDEX;
use super::{Renewals, Submission, SubmissionTable};
use crate::submission_message::Description;

const CHUNK_BYTES: usize = 64 << 10;

/// More would delay the event loop, and the claims that share the sync.
const MAX_CHUNKS_PER_SYNC: usize = 32;

/// The copy's [`Renewals`] follow it, unless an earlier release has written it.
#[derive(Serialize, Deserialize)]
struct Header {
    description: Description,
    is_shared: bool,
    content_lengths: Vec<usize>,
}

/// What the disk has yet to learn of the table.
#[derive(Default)]
pub(super) struct PendingWrites {
    /// By submission, the number of chunks of its inputs that have been written.
    chunk_counts: BTreeMap<u64, usize>,
    /// Each removed copy, with the index of its last chunk.
    deletions: Vec<(u64, usize)>,
    /// The submissions whose headers `sync` covers.
    unsynced_ids: Vec<u64>,
    sync: SyncId,
}

impl PendingWrites {
    /// `submission` has become complete.
    pub fn add_copy(&mut self, submission: &Submission) {
        self.chunk_counts.insert(submission.id, 0);
    }

    /// An incomplete copy has no header yet.
    pub fn update_header(&mut self, submission: &mut Submission) {
        if submission.is_complete() {
            // The sync in progress covers only the previous header.
            self.unsynced_ids.retain(|id| *id != submission.id);
            (self.chunk_counts.entry(submission.id))
                .or_insert_with(|| iter_chunks(submission).count());
            submission.is_stored = false;
        }
    }

    pub fn remove_copy(&mut self, submission: &Submission) {
        self.chunk_counts.remove(&submission.id);
        self.unsynced_ids.retain(|id| *id != submission.id);
        (self.deletions).push((submission.id, iter_chunks(submission).count()));
    }
}

impl SubmissionTable {
    /// Reads the copies of earlier incarnations, and deletes the remains of incomplete ones.
    pub fn load_copies(&mut self, now: Time, engine: &mut Engine<impl Storage>) {
        let mut chunks = engine.read_submission_chunks(now);
        for (_, chunk) in chunks.extract_if(.., |((_, index), _)| *index == RECORD_INDEX) {
            self.cancelled.load_record(&chunk);
        }
        let tombstones = chunks.extract_if(.., |((_, index), _)| *index == TOMBSTONE_INDEX);
        (self.tombstones).load_tombstones(tombstones.map(|((id, _), chunk)| (id, chunk)));
        for chunks in chunks.chunk_by(|((id, _), _), ((other_id, _), _)| id == other_id) {
            match decode_copy(now, chunks)
                .filter(|copy| (self.find_tombstone(copy.key, copy.id, &copy.renewals)).is_none())
            {
                Some(submission) => _ = self.insert_copy(submission),
                None => {
                    (chunks.iter()).for_each(|(id, _)| engine.delete_submission_chunk(now, *id))
                }
            }
        }
    }

    /// Acknowledges the copies that are synced, and continues with the pending writes.
    pub fn write_copies(
        &mut self,
        now: Time,
        engine: &mut Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        self.cancelled.write_records(now, engine, out);
        (self.unsynced_tombstones).retain(|_, sync| !engine.is_synced(*sync));
        self.tombstones.write_tombstones(now, engine);
        let writes = &mut self.pending_writes;
        for (id, last_index) in writes.deletions.drain(..) {
            (0..=last_index)
                .for_each(|index| engine.delete_submission_chunk(now, (id, index as u32)));
        }
        if !engine.is_synced(writes.sync) {
            return;
        }
        for id in writes.unsynced_ids.drain(..) {
            let submission = self.submissions.get_mut(&id).expect("the copy exists");
            submission.is_stored = true;
            submission.send_acknowledgements(|_| true, out);
        }
        let mut remaining_count = MAX_CHUNKS_PER_SYNC;
        for (&id, written_count) in &mut writes.chunk_counts {
            let submission = &self.submissions[&id];
            for chunk in (iter_chunks(submission).skip(*written_count)).take(remaining_count) {
                (*written_count, remaining_count) = (*written_count + 1, remaining_count - 1);
                engine.write_submission_chunk(now, (id, *written_count as u32), chunk);
            }
            if remaining_count == 0 {
                break;
            } else if submission.may_write_header() {
                engine.write_submission_chunk(now, (id, 0), encode_header(submission));
                writes.unsynced_ids.push(id);
            }
        }
        for id in &writes.unsynced_ids {
            writes.chunk_counts.remove(id);
        }
        if remaining_count < MAX_CHUNKS_PER_SYNC || !writes.unsynced_ids.is_empty() {
            writes.sync = engine.schedule_sync();
        }
    }
}

fn iter_chunks(submission: &Submission) -> impl Iterator<Item = Bytes> {
    (submission.contents.iter()).flat_map(|content| {
        content
            .chunks(CHUNK_BYTES)
            .map(|chunk| content.slice_ref(chunk))
    })
}

fn encode_header(submission: &Submission) -> Bytes {
    let header = Header {
        description: submission.description.clone(),
        is_shared: submission.is_shared,
        content_lengths: submission.contents.iter().map(Bytes::len).collect(),
    };
    let chunk = postcard::to_allocvec(&(header, &submission.renewals));
    (chunk.expect("a header has sequences of known length")).into()
}

fn decode_copy(now: Time, chunks: &[((u64, u32), Bytes)]) -> Option<Submission> {
    let [((id, 0), header), chunks @ ..] = chunks else {
        return None;
    };
    let (header, renewals) = postcard::take_from_bytes::<Header>(header).ok()?;
    let mut bytes =
        Bytes::from(Vec::from_iter(chunks.iter().map(|(_, chunk)| &chunk[..])).concat());
    if header.content_lengths.iter().sum::<usize>() != bytes.len() {
        return None;
    }
    let contents = (header.content_lengths.iter()).map(|length| bytes.split_to(*length));
    let mut submission = Submission::new(now, *id, header.description, contents.collect());
    submission.is_shared = header.is_shared;
    submission.renewals = postcard::from_bytes::<Renewals>(renewals).unwrap_or_default();
    (submission.is_stored, submission.may_have_ended) = (true, true);
    (submission.is_unknown_to_peers, submission.created_at) = (true, Time::ZERO);
    submission.may_have_absent_holder = true;
    Some(submission)
}
