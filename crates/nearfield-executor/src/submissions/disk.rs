//! Keeps this node's copies on its disk too, so that they survive the loss of every replica's memory.
//!
//! Chunk 0 of a copy is its header, and the later ones are its inputs. The header is written last and
//! deleted first, so a header on the disk has all of its inputs. An ended submission has a tombstone
//! instead, for the holders that were down when it ended.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use nearfield_replication::{Engine, Storage, SyncId};
use nearfield_wire::{Outbox, Time};
use serde::{Deserialize, Serialize};

use super::cancelled::RECORD_INDEX;
use super::{Submission, SubmissionTable};
use crate::submission_message::Description;

const CHUNK_BYTES: usize = 64 << 10;

/// More would delay the event loop, and the claims that share the sync.
const MAX_CHUNKS_PER_SYNC: usize = 32;

/// The chunk of a tombstone. It has a sequence number, which orders evictions.
const TOMBSTONE_INDEX: u32 = u32::MAX;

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
    /// Each ended submission, with the one whose tombstone it replaces.
    tombstones: Vec<(u64, Option<u64>)>,
    last_tombstone_number: u64,
    /// The submissions whose headers `sync` covers.
    unsynced_ids: Vec<u64>,
    sync: SyncId,
}

impl PendingWrites {
    /// `submission` has become complete, or its header has changed.
    pub fn add_copy(&mut self, submission: &Submission) {
        // The sync in progress covers only the previous header.
        self.unsynced_ids.retain(|id| *id != submission.id);
        let written_count = match submission.is_stored {
            true => iter_chunks(submission).count(),
            false => 0,
        };
        (self.chunk_counts.entry(submission.id)).or_insert(written_count);
    }

    pub fn add_tombstone(&mut self, id: u64, evicted_id: Option<u64>) {
        self.tombstones.push((id, evicted_id));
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
        let numbers = tombstones.map(|((id, _), number)| {
            (
                number
                    .first_chunk()
                    .map_or(0, |bytes| u64::from_be_bytes(*bytes)),
                id,
            )
        });
        for (number, id) in BTreeSet::from_iter(numbers) {
            self.pending_writes.last_tombstone_number = number;
            if let Some(evicted_id) = self.ended_ids.insert(id, ()) {
                engine.delete_submission_chunk(now, (evicted_id, TOMBSTONE_INDEX));
            }
        }
        for chunks in chunks.chunk_by(|((id, _), _), ((other_id, _), _)| id == other_id) {
            match decode_copy(now, chunks)
                .filter(|submission| !self.has_ended(submission.key, submission.id))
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
        let writes = &mut self.pending_writes;
        for (id, evicted_id) in writes.tombstones.drain(..) {
            writes.last_tombstone_number += 1;
            let number = Bytes::copy_from_slice(&writes.last_tombstone_number.to_be_bytes());
            engine.write_submission_chunk(now, (id, TOMBSTONE_INDEX), number);
            if let Some(evicted_id) = evicted_id {
                engine.delete_submission_chunk(now, (evicted_id, TOMBSTONE_INDEX));
            }
        }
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
        while remaining_count > 0
            && let Some(mut entry) = writes.chunk_counts.first_entry()
        {
            let (id, written_count) = (*entry.key(), entry.get_mut());
            let submission = &self.submissions[&id];
            for chunk in (iter_chunks(submission).skip(*written_count)).take(remaining_count) {
                (*written_count, remaining_count) = (*written_count + 1, remaining_count - 1);
                engine.write_submission_chunk(now, (id, *written_count as u32), chunk);
            }
            if remaining_count > 0 {
                engine.write_submission_chunk(now, (id, 0), encode_header(submission));
                writes.unsynced_ids.push(id);
                entry.remove();
            }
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
    (postcard::to_allocvec(&header).expect("a header has sequences of known length")).into()
}

fn decode_copy(now: Time, chunks: &[((u64, u32), Bytes)]) -> Option<Submission> {
    let [((id, 0), header), chunks @ ..] = chunks else {
        return None;
    };
    let header: Header = postcard::from_bytes(header).ok()?;
    let mut bytes =
        Bytes::from(Vec::from_iter(chunks.iter().map(|(_, chunk)| &chunk[..])).concat());
    if header.content_lengths.iter().sum::<usize>() != bytes.len() {
        return None;
    }
    let contents = (header.content_lengths.iter()).map(|length| bytes.split_to(*length));
    let mut submission = Submission::new(now, *id, header.description, contents.collect());
    submission.is_shared = header.is_shared;
    (submission.is_stored, submission.may_have_ended) = (true, true);
    (submission.is_unknown_to_peers, submission.created_at) = (true, Time::ZERO);
    Some(submission)
}
