//! The submitted requests of which this node is a *holder*: it keeps a copy, with the inputs.
//!
//! Each holder announces its copy to the identity's replicas, which fetch one too, and starts a job
//! when no holder has one. A holder only stands in for a device that retries, so claims still decide
//! who runs. See `journal/submitted-jobs.md`.

mod cancelled;
mod capacity;
mod disk;
mod renewals;
mod replicas;
mod submission;
mod tombstones;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use nearfield_replication::{Engine, Storage, SyncId};
use nearfield_wire::link::TransferMessage;
use nearfield_wire::transfer::{FetchEvent, Fetcher, WorkSpawner, send_to, serve_range};
use nearfield_wire::{FaceId, Key, Outbox, Priority, Shard, Time};

use self::cancelled::CancelledSubmissions;
pub use self::cancelled::MAX_RECORD_COUNT as MAX_CANCELLATION_RECORDS;
use self::disk::PendingWrites;
pub(crate) use self::renewals::{Renewals, Tombstone};
pub(crate) use self::replicas::{
    compute_age, connect_to_live_nodes, connect_to_recipients, find_handover, list_replica_faces,
    select_handover_quorum,
};
pub(crate) use self::submission::{ANNOUNCEMENT_INTERVAL, Submission};
use self::tombstones::TombstoneTable;
use crate::cancellations::CancellationTable;
use crate::peer_message::VersionName;
use crate::reply::Reply;
use crate::submission_message::{Announcement, CopyState, SubmissionMessage};

/// Transfers of copies have at least this identifier, and those of a job's inputs a lower one.
pub(crate) const FIRST_COPY_TRANSFER_ID: u64 = 1 << 56;

/// Repairs start no fetch beyond this many. More would share a slow link until each of them stalls.
const MAX_CONCURRENT_REPAIRS: usize = 2;

pub(crate) struct SubmissionTable {
    pub fetcher: Fetcher<FaceId, u64>,
    pub cancelled: CancelledSubmissions,
    /// By shard, the pending sync of the latest copy that has ended without an outcome.
    pub unsynced_tombstones: BTreeMap<Shard, SyncId>,
    submissions: BTreeMap<u64, Submission>,
    /// The repairs that are fetching their inputs, followed by those that wait for their turn.
    repair_queue: VecDeque<u64>,
    ids_by_key: BTreeSet<(Key, u64)>,
    tombstones: TombstoneTable,
    pending_writes: PendingWrites,
    capacity_bytes: u64,
}

impl SubmissionTable {
    pub fn new(capacity_bytes: u64, spawner: Option<WorkSpawner>) -> Self {
        Self {
            fetcher: Fetcher::new(capacity_bytes, spawner)
                .with_first_transfer_id(FIRST_COPY_TRANSFER_ID),
            cancelled: CancelledSubmissions::default(),
            unsynced_tombstones: BTreeMap::new(),
            submissions: BTreeMap::new(),
            repair_queue: VecDeque::new(),
            ids_by_key: BTreeSet::new(),
            tombstones: TombstoneTable::default(),
            pending_writes: PendingWrites::default(),
            capacity_bytes,
        }
    }

    pub fn count_submissions(&self) -> usize {
        self.submissions.len()
    }

    pub fn needs_sweep(&self) -> bool {
        !self.submissions.is_empty() || self.cancelled.needs_sweep()
    }

    pub fn iter_submissions(&self) -> impl Iterator<Item = &Submission> {
        self.submissions.values()
    }

    /// Nodes that accept one identity at the same time create a submission each.
    pub fn iter_by_key(&self, key: Key) -> impl Iterator<Item = &Submission> {
        let entries = self.ids_by_key.range((key, 0)..=(key, u64::MAX));
        entries.map(|(_, id)| &self.submissions[id])
    }

    pub fn list_ids(&self, key: Key) -> Vec<u64> {
        self.iter_by_key(key)
            .map(|submission| submission.id)
            .collect()
    }

    pub fn find_complete(&self, key: Key) -> Option<&Submission> {
        self.iter_by_key(key)
            .find(|submission| submission.is_complete() && !submission.may_have_ended)
    }

    pub fn find_submission(&mut self, id: u64) -> Option<&mut Submission> {
        self.submissions.get_mut(&id)
    }

    /// Returns the tombstone that ends a copy of the submission `id` with `renewals`.
    pub fn find_tombstone(&self, key: Key, id: u64, renewals: &Renewals) -> Option<&Tombstone> {
        match self.cancelled.contains(key, id) {
            true => Some(&Tombstone::Unconditional),
            false => {
                (self.tombstones.find_tombstone(id)).filter(|tombstone| tombstone.covers(renewals))
            }
        }
    }

    /// The caller has checked that the table has capacity for the copy.
    pub fn add_copy(&mut self, submission: Submission) -> &mut Submission {
        if submission.is_complete() {
            self.pending_writes.add_copy(&submission);
        }
        self.insert_copy(submission)
    }

    fn insert_copy(&mut self, submission: Submission) -> &mut Submission {
        self.ids_by_key.insert((submission.key, submission.id));
        self.submissions.entry(submission.id).or_insert(submission)
    }

    /// More than one device has submitted the request `id`.
    pub fn mark_shared(&mut self, id: u64) {
        if let Some(submission) = self.submissions.get_mut(&id)
            && !std::mem::replace(&mut submission.is_shared, true)
        {
            self.pending_writes.update_header(submission);
        }
    }

    /// A `submit` with `priority` has joined the copy `id`.
    pub fn raise_priority(&mut self, id: u64, priority: Priority) {
        if let Some(submission) = self.submissions.get_mut(&id)
            && submission.description.priority < priority
        {
            submission.description.priority = priority;
            self.pending_writes.update_header(submission);
        }
    }

    /// Adds the `submit`s of `renewals` to the copy `id`.
    pub fn merge_renewals(&mut self, now: Time, id: u64, renewals: &Renewals) {
        if let Some(submission) = self.submissions.get_mut(&id)
            && submission.renewals.merge(renewals)
        {
            submission.renewed_at = now;
            self.pending_writes.update_header(submission);
        }
    }

    /// Other holders keep theirs, because one of them may have accepted the submission.
    pub fn remove_unaccepted_copies(&mut self, key: Key, out: &mut impl Outbox) {
        for id in self.list_ids(key) {
            if self.submissions[&id].is_unaccepted {
                self.remove_copy(id, out);
            }
        }
    }

    /// Ends the copies of the submission `id` that `tombstone` covers, on every holder. Returns its key
    /// if this node had one.
    pub fn end_submission(
        &mut self,
        now: Time,
        id: u64,
        tombstone: &Tombstone,
        _engine: &Engine<impl Storage>,
        out: &mut impl Outbox,
    ) -> Option<Key> {
        self.tombstones.add_tombstone(id, tombstone);
        let copy = self.submissions.get(&id)?;
        let tombstone = self.find_tombstone(copy.key, id, &copy.renewals)?.clone();
        let submission = self.remove_copy(id, out)?;
        self.tombstones.record_ended_copy(now, &submission);
        for holder in &submission.holders {
            send_tombstone(id, &tombstone, holder.face, out);
        }
        Some(submission.key)
    }

    /// This node's job for a call of `key` has ended with `reply`.
    pub fn settle_submissions(
        &mut self,
        now: Time,
        key: Key,
        reply: &Reply,
        engine: &Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        for id in self.list_ids(key) {
            if reply.is_permanent() {
                let tombstone = Tombstone::Finished(self.submissions[&id].renewals.clone());
                self.end_submission(now, id, &tombstone, engine, out);
            } else if let Some(submission) = self.find_submission(id) {
                submission.record_failure(now);
            }
        }
    }

    /// A copy from the disk is valid once every replica, and every node of `live_faces`, has answered
    /// without ending it. That the replicas lack it proves nothing, because they may be new.
    pub fn review_loaded_copies(
        &mut self,
        live_faces: &[Option<FaceId>],
        engine: &Engine<impl Storage>,
        cancellations: &CancellationTable,
        out: &mut impl Outbox,
    ) {
        let loaded = (self.iter_submissions())
            .filter(|submission| submission.may_have_ended || submission.is_unknown_to_peers);
        for (id, key) in Vec::from_iter(loaded.map(|submission| (submission.id, submission.key))) {
            let replicas = engine.iter_other_replicas(key);
            let face_count = replicas.filter_map(|node| engine.find_face(node)).count();
            let faces = list_replica_faces(engine, key);
            let submission = (self.find_submission(id)).expect("the copy exists");
            // A handover waits for this copy, and may be what replaces a dead replica.
            let reaches_replicas = find_handover(engine, key).is_some()
                || face_count + usize::from(engine.is_replica(key)) == engine.count_replicas(key);
            let is_answered = !submission.may_have_ended
                || reaches_replicas
                    && live_faces.iter().all(|face| {
                        face.is_some_and(|face| submission.answered_faces.contains(&face))
                    })
                    && faces
                        .iter()
                        .all(|face| submission.answered_faces.contains(face));
            // Nodes forget fences, so one that these answers report may predate the `submit`.
            if submission.may_have_ended {
                let epoch = &mut submission.description.epoch;
                *epoch = (*epoch).max(cancellations.get_epoch(key));
            }
            // A later cancellation cannot name a copy that has not spread yet.
            submission.is_unknown_to_peers =
                !submission.holders.iter().any(|holder| holder.has_copy());
            let is_fenced = submission.description.epoch < cancellations.get_epoch(key)
                && submission.is_unknown_to_peers;
            if is_answered && is_fenced {
                self.remove_copy(id, out);
            } else if is_answered {
                submission.may_have_ended = false;
                submission.answered_faces.clear();
            }
        }
    }

    /// Makes the node behind `face`, which runs the version `name`, a holder of the submissions
    /// that wait for such a node.
    pub fn add_offering_holder(
        &mut self,
        now: Time,
        face: FaceId,
        name: VersionName<'_>,
        engine: &Engine<impl Storage>,
        cancellations: &CancellationTable,
        out: &mut impl Outbox,
    ) {
        let waiting = self.submissions.values_mut().filter(|submission| {
            submission.awaits_offer
                && VersionName::from_identity(submission.description.identity.as_ref()) == name
        });
        for submission in waiting {
            submission.awaits_offer = false;
            let epoch = cancellations.get_epoch(submission.key);
            submission.send_announcements(now, &[face], (false, epoch), engine, out);
        }
    }

    /// Acknowledges the `announcement` of a copy that has not ended, and with `accepts_copies` starts to
    /// fetch a missing one.
    pub fn handle_announcement(
        &mut self,
        now: Time,
        (face, id): (FaceId, u64),
        (mut announcement, renewals): (Announcement, Renewals),
        (accepts_copies, is_repair): (bool, bool),
        out: &mut impl Outbox,
    ) {
        let is_new = !self.submissions.contains_key(&id);
        let refusal = match announcement.description.take() {
            Some(description) if !is_new => {
                self.raise_priority(id, description.priority);
                None
            }
            None if !is_new => None,
            None => Some(CopyState::Missing),
            Some(_) if !accepts_copies => Some(CopyState::Refused),
            Some(description) => {
                self.add_copy(Submission::new(now, id, *description, Vec::new()));
                None
            }
        };
        if let Some(state) = refusal {
            let sent_at_ns = announcement.sent_at_ns;
            let message = SubmissionMessage::Acknowledgement {
                sent_at_ns,
                state,
                is_stored: false,
            };
            return message.send(id, face, out);
        } else if announcement.is_shared {
            self.mark_shared(id);
        }
        self.merge_renewals(now, id, &renewals);
        let submission = self.submissions.get_mut(&id).expect("the copy exists");
        submission.record_announcement(now, face, &announcement);
        submission.send_acknowledgements(|other| other == face, out);
        if is_new && is_repair {
            self.repair_queue.push_back(id);
        } else if !is_repair {
            self.fetch_next_input(now, id, out);
        }
    }

    /// Fetches the inputs of the first repairs that are incomplete.
    pub fn advance_repairs(&mut self, now: Time, out: &mut impl Outbox) {
        let mut index = 0;
        while index < MAX_CONCURRENT_REPAIRS
            && let Some(&id) = self.repair_queue.get(index)
        {
            match self.submissions.get(&id).filter(|copy| !copy.is_complete()) {
                None => _ = self.repair_queue.remove(index),
                // The next announcement starts the copy again.
                Some(copy) if copy.holders.is_empty() => _ = self.remove_copy(id, out),
                Some(_) => {
                    self.fetch_next_input(now, id, out);
                    index += 1;
                }
            }
        }
    }

    /// Handles a message of a transfer from [`FIRST_COPY_TRANSFER_ID`] on. Its token is a submission.
    pub fn handle_transfer(
        &mut self,
        now: Time,
        face: FaceId,
        message: &TransferMessage<'_>,
        out: &mut impl Outbox,
    ) {
        let TransferMessage::Request(request) = message else {
            return (self.fetcher).handle_message(now, face, message, &mut send_to(out));
        };
        let content = self.submissions.get(&request.token).and_then(|submission| {
            let mut inputs = submission.iter_inputs();
            inputs.find_map(|(digest, content)| (*digest == request.digest).then_some(&content[..]))
        });
        serve_range(face, request, content, &mut send_to(out));
    }

    pub fn handle_fetch_event(&mut self, now: Time, event: FetchEvent<u64>, out: &mut impl Outbox) {
        let FetchEvent::Finished {
            key: id, result, ..
        } = event
        else {
            return;
        };
        let Ok(content) = result else {
            // The next announcement starts the copy again.
            self.remove_copy(id, out);
            return;
        };
        let submission = self
            .submissions
            .get_mut(&id)
            .expect("a fetch ends with its copy");
        submission.contents.push(content);
        match submission.is_complete() {
            true => self.pending_writes.add_copy(submission),
            false => self.fetch_next_input(now, id, out),
        }
    }

    pub fn handle_close(&mut self, now: Time, face: FaceId, out: &mut impl Outbox) {
        self.fetcher.handle_close(now, face, &mut send_to(out));
        self.tombstones.handle_close(face);
        for submission in self.submissions.values_mut() {
            submission.may_have_absent_holder |=
                (submission.holders.iter()).any(|holder| holder.face == face);
            submission.holders.retain(|holder| holder.face != face);
        }
    }

    /// Does nothing if that fetch is running, or the copy is complete.
    fn fetch_next_input(&mut self, now: Time, id: u64, out: &mut impl Outbox) {
        let Submission {
            description,
            contents,
            holders,
            ..
        } = &self.submissions[&id];
        if let Some(digest) = description.digests.get(contents.len()) {
            let holders = holders
                .iter()
                .filter(|holder| holder.state == CopyState::Complete);
            let sources = holders.map(|holder| (holder.face, id));
            let max_length = description.byte_count;
            (self.fetcher).start(now, id, *digest, max_length, sources, &mut send_to(out));
        }
    }

    /// Removes only this node's copy.
    pub fn remove_copy(&mut self, id: u64, out: &mut impl Outbox) -> Option<Submission> {
        let submission = self.submissions.remove(&id)?;
        self.ids_by_key.remove(&(submission.key, id));
        self.pending_writes.remove_copy(&submission);
        self.fetcher.cancel(&id, &mut send_to(out));
        Some(submission)
    }
}

pub(crate) fn send_tombstone(id: u64, tombstone: &Tombstone, face: FaceId, out: &mut impl Outbox) {
    let message = match tombstone {
        Tombstone::Finished(renewals) => SubmissionMessage::Finished(renewals.clone()),
        _ => SubmissionMessage::End,
    };
    message.send(id, face, out);
}
