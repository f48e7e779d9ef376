//! Keeps a job for each submission until it has an outcome, and its copies on the replicas.

use nearfield_membership::Recovery;
use nearfield_replication::{Storage, SyncId};
use nearfield_wire::{ErrorCode, FaceId, Key, Outbox, Time};

use super::Executor;
use super::admission::Preparation;
use crate::job::{Phase, Work};
use crate::peer_message::{PeerMessage, VersionName};
use crate::reply::Reply;
use crate::submission_message::{Announcement, CancellationRecord, SubmissionMessage};
use crate::submissions::{
    ANNOUNCEMENT_INTERVAL, Renewals, Tombstone, connect_to_live_nodes, connect_to_recipients,
    find_handover, send_tombstone,
};

impl<S: Storage> Executor<S> {
    pub(super) fn handle_submission_message(
        &mut self,
        now: Time,
        face: FaceId,
        id: u64,
        message: SubmissionMessage,
        out: &mut impl Outbox,
    ) {
        match message {
            SubmissionMessage::Announcement(announcement) => self.handle_copy_announcement(
                now,
                (face, id),
                (announcement, Renewals::default()),
                false,
                out,
            ),
            SubmissionMessage::Repair(announcement) => self.handle_copy_announcement(
                now,
                (face, id),
                (announcement, Renewals::default()),
                true,
                out,
            ),
            SubmissionMessage::Renewed {
                announcement,
                is_repair,
                renewals,
            } => self.handle_copy_announcement(
                now,
                (face, id),
                (announcement, renewals),
                is_repair,
                out,
            ),
            SubmissionMessage::Acknowledgement {
                sent_at_ns,
                state,
                is_stored,
            } => {
                if let Some(submission) = self.submissions.find_submission(id) {
                    let sent_at = Time::from_nanos(sent_at_ns);
                    submission.record_acknowledgement(face, sent_at, state, is_stored);
                }
            }
            SubmissionMessage::End => self.end_submission(now, id, out),
            SubmissionMessage::Finished(renewals) => {
                self.apply_tombstone(now, id, &Tombstone::Finished(renewals), out);
                if let Some(submission) = self.submissions.find_submission(id) {
                    submission.record_earlier_outcome(face);
                    let key = submission.key;
                    self.fetch_outcome(now, key, out);
                }
            }
            SubmissionMessage::Cancellations(records) => {
                for record in &records {
                    self.apply_cancellation_record(now, *record, out);
                }
                if let Some(record) = records.first() {
                    let (sync, shard) = (self.engine.schedule_sync(), record.key.get_shard());
                    (self.submissions.cancelled).defer_acknowledgement(sync, face, shard, id);
                    self.schedule_sweep(now);
                }
            }
            SubmissionMessage::CancellationsSynced(shard) => {
                (self.submissions.cancelled).handle_acknowledgement(face, shard, id)
            }
        }
    }

    fn apply_cancellation_record(
        &mut self,
        now: Time,
        record: CancellationRecord,
        out: &mut impl Outbox,
    ) {
        self.submissions.cancelled.add_record(now, record);
        if self.submissions.find_submission(record.id).is_some() {
            self.end_submission(now, record.id, out);
        }
    }

    pub fn list_cancellations(&self) -> Vec<CancellationRecord> {
        self.submissions.cancelled.iter_records().collect()
    }

    /// Applies those of a backup's `records` that concern this node's copies or shards. Returns the
    /// sync that covers them.
    pub fn restore_cancellations(
        &mut self,
        now: Time,
        records: &[CancellationRecord],
        out: &mut impl Outbox,
    ) -> SyncId {
        for record in records {
            let copyset = (self.engine.get_map()).get_shard_copyset(record.key.get_shard());
            if copyset.depends_on(self.engine.get_incarnation().node)
                || self.submissions.find_submission(record.id).is_some()
            {
                self.apply_cancellation_record(now, *record, out);
            }
        }
        self.schedule_sweep(now);
        self.engine.schedule_sync()
    }

    fn handle_copy_announcement(
        &mut self,
        now: Time,
        (face, id): (FaceId, u64),
        (mut announcement, renewals): (Announcement, Renewals),
        is_repair: bool,
        out: &mut impl Outbox,
    ) {
        if announcement.description.is_some()
            && let Some(submission) = self.submissions.find_submission(id)
        {
            submission.renewed_at = now;
        }
        // A new copy may stem from a `submit` that predates a cancellation.
        let key = announcement.key;
        if announcement.epoch < self.cancellations.get_epoch(key)
            || self.cancellations.is_locked(now, key)
        {
            self.send_fence(key, face, out);
            announcement.description = None;
        }
        // A copy that has outlasted its tombstone passes its renewals on instead.
        if self.submissions.find_submission(id).is_none()
            && let Some(tombstone) = self.submissions.find_tombstone(key, id, &renewals)
        {
            return send_tombstone(id, tombstone, face, out);
        }
        let storage = self.engine.get_storage();
        // A drain waits for the handovers to this node, and those wait for its copies.
        let handover = find_handover(&self.engine, key)
            .filter(|next| next.receivers.contains(&self.engine.get_incarnation()));
        let accepts_copies =
            (announcement.description.as_ref()).is_some_and(|description| match is_repair {
                _ if self.announcer.is_draining() && handover.is_none() => false,
                // The shard is closed until then, so none of its jobs can end and free memory.
                true if handover.is_some_and(|next| next.recovery != Recovery::Quorum) => {
                    description.byte_count < storage.get_free_bytes()
                }
                true => self.submissions.may_repair_copy(storage, description),
                false => {
                    !self.is_retiring(now, &description.identity)
                        && self.submissions.may_admit_copy(storage, description)
                }
            });
        let decision = (accepts_copies, is_repair);
        (self.submissions).handle_announcement(
            now,
            (face, id),
            (announcement, renewals),
            decision,
            out,
        );
        self.schedule_sweep(now);
    }

    /// Ends the submission `id` of `key`, and records that for the holders that are down.
    pub(super) fn cancel_submission(
        &mut self,
        now: Time,
        key: Key,
        id: u64,
        out: &mut impl Outbox,
    ) {
        self.submissions.cancelled.add_submission(now, key, id);
        self.end_submission(now, id, out);
        self.schedule_sweep(now);
    }

    pub(super) fn end_submission(&mut self, now: Time, id: u64, out: &mut impl Outbox) {
        self.apply_tombstone(now, id, &Tombstone::Unconditional, out);
    }

    /// Also ends a job that has not started, if it existed only for the submission `id`.
    fn apply_tombstone(
        &mut self,
        now: Time,
        id: u64,
        tombstone: &Tombstone,
        out: &mut impl Outbox,
    ) {
        if let Some(key) = (self.submissions).end_submission(now, id, tombstone, &self.engine, out)
        {
            if matches!(tombstone, Tombstone::Unconditional) {
                let sync = self.engine.schedule_sync();
                (self.submissions.unsynced_tombstones).insert(key.get_shard(), sync);
            }
            self.abort_submitted_job(now, key, out);
        }
    }

    /// Ends a job that has not started, and has neither a submission left nor a router's call.
    fn abort_submitted_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        if let Some(job) = self.jobs.find_job(key)
            && self.submissions.iter_by_key(key).next().is_none()
            && job.waiters.iter_calls().all(|waiter| waiter.is_handoff)
            && (job.phase.is_waiting()
                || matches!(job.phase, Phase::HandedOff { .. } | Phase::Suspended(_)))
        {
            // A node that has handed the job off queues it again if it has another caller.
            let reply = Reply::new_failure(ErrorCode::Unavailable, "the submitted job has ended");
            self.abort_job(now, key, reply, out);
        }
    }

    pub(crate) fn load_submissions(&mut self, now: Time) {
        self.submissions.load_copies(now, &mut self.engine);
        if self.submissions.needs_sweep() {
            self.schedule_sweep(now);
        }
    }

    pub(super) fn sweep_submissions(&mut self, now: Time, out: &mut impl Outbox) {
        self.release_handover_steps(now);
        (self.submissions.cancelled).send_records(now, &mut self.engine, out);
        let has_loaded_copy = (self.submissions.iter_submissions()).any(|copy| copy.may_have_ended);
        let live_faces = match has_loaded_copy {
            true => connect_to_live_nodes(&self.engine, out),
            false => Vec::new(),
        };
        (self.submissions).review_loaded_copies(
            &live_faces,
            &self.engine,
            &self.cancellations,
            out,
        );
        let complete = self
            .submissions
            .iter_submissions()
            .filter(|submission| submission.is_complete());
        let due =
            complete.filter_map(|submission| {
                let should_start = submission.should_start_job(now)
                    && self.jobs.find_job(submission.key).is_none();
                (should_start || now - submission.announced_at >= ANNOUNCEMENT_INTERVAL)
                    .then_some((submission.id, submission.key, should_start))
            });
        for (id, key, should_start) in Vec::from_iter(due) {
            if should_start && self.jobs.find_job(key).is_none() {
                self.start_submitted_job(now, id, out);
            }
            // A holder that has seen the submission end answers before it votes on the new job.
            let mut faces = connect_to_recipients(&mut self.engine, key, out);
            let has_job = self.jobs.find_job(key).is_some_and(|job| {
                job.waiters.has_call()
                    && job.get_request_state().is_some()
                    && !matches!(job.phase, Phase::Parked(_))
            });
            let epoch = self.cancellations.get_epoch(key);
            if let Some(submission) = self.submissions.find_submission(id) {
                if submission.may_have_ended {
                    faces.extend(
                        live_faces
                            .iter()
                            .flatten()
                            .copied()
                            .filter(|face| !submission.answered_faces.contains(face)),
                    );
                }
                submission.send_announcements(now, &faces, (has_job, epoch), &self.engine, out);
            }
        }
    }

    /// Returns the inputs of a complete copy of `key`, if this node runs its function.
    pub(super) fn restore_work(&self, key: Key) -> Option<Box<Work>> {
        let submission = self.submissions.find_complete(key)?;
        let identity = submission.description.identity.as_ref();
        let index = self.catalog.find_installed(identity)?;
        let mut inputs = self
            .inputs
            .restore_inputs(identity, submission.iter_inputs())?;
        inputs.is_private = submission.description.has_private_inputs;
        inputs.owner = Some(submission.description.caller);
        Some(Work::new(index, inputs))
    }

    fn start_submitted_job(&mut self, now: Time, id: u64, out: &mut impl Outbox) {
        let Some(submission) = self.submissions.find_submission(id) else {
            return;
        };
        let (key, description) = (submission.key, submission.description.clone());
        let identity = description.identity.as_ref();
        let is_runnable = (self.catalog.find_installed(identity))
            .is_some_and(|index| self.catalog.is_runnable(index));
        submission.awaits_offer = !is_runnable;
        // Routers refuse a lookup of such a version with `unknown-function`.
        let is_retired = !is_runnable && !self.catalog.is_published(identity)
            || self.catalog.has_retired_callee(identity);
        if is_retired && self.engine.get_map_version() >= description.map_version {
            return self.end_submission(now, id, out);
        } else if !is_runnable {
            let name = VersionName::from_identity(identity);
            for face in self.work_stealer.iter_peers() {
                // A node that cannot run the function yet answers this one later.
                PeerMessage::Backlog {
                    name,
                    has_jobs: true,
                }
                .send(face, out);
                PeerMessage::HolderQuery { name }.send(face, out);
            }
        }
        let work = self.restore_work(key);
        if is_runnable && work.is_none() || self.jobs.is_full() {
            return;
        }
        self.jobs.insert_job(now, key, description.identity.clone());
        let job = self.jobs.get_job_mut(key);
        job.waiters.add_submission(&description);
        job.has_confirmed_caller = true;
        self.register_job(now, key, out);
        // A job that cannot run here still looks for the saved outcome.
        let preparation = match is_runnable {
            true => Preparation::Uploaded,
            false => Preparation::None,
        };
        self.admit_job(now, key, work, preparation, out);
        if (self.jobs.find_job(key)).is_some_and(|job| matches!(job.phase, Phase::Queued(_))) {
            self.start_lookup(now, key);
        }
    }
}
