//! Keeps a job for each submission until it has an outcome, and its copies on the replicas.

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::{Capabilities, ErrorCode, FaceId, Key, Outbox, Time};
use smallvec::SmallVec;

use super::Executor;
use super::admission::Preparation;
use crate::job::{Phase, Work};
use crate::peer_message::{PeerMessage, VersionName};
use crate::reply::Reply;
use crate::submission_message::{CopyState, SubmissionMessage};
use crate::submissions::{ANNOUNCEMENT_INTERVAL, Submission};

/// A draining node waits at most this long for the replicas to fetch its copies.
pub(super) const COPY_HANDOVER_TIMEOUT: Duration = Duration::from_secs(30);

/// The store's free space lags its writes by about a second, and ended copies return theirs later.
const FREE_BYTES_PER_COPY_BYTE: u64 = 4;

impl<S: Storage> Executor<S> {
    /// Lists the faces of the other replicas of `key` that can hold a copy.
    pub(super) fn list_replica_faces(&self, key: Key) -> SmallVec<[FaceId; 3]> {
        let replicas = self.engine.iter_other_replicas(key);
        let faces = replicas.filter_map(|node| self.engine.find_face(node));
        faces.filter(|face| self.can_hold_copies(*face)).collect()
    }

    fn can_hold_copies(&self, face: FaceId) -> bool {
        !(self.engine).lacks_capability(face, Capabilities::SUBMISSIONS)
    }

    /// Returns whether the disk may take a copy of `byte_count`. A full disk grants no claim, so the
    /// jobs whose copies had filled it could never end.
    pub(super) fn has_disk_space(&self, byte_count: u64) -> bool {
        let copies = self.submissions.iter_submissions();
        let held_bytes: u64 = copies.map(|copy| copy.description.byte_count).sum();
        self.engine.get_storage().get_free_bytes() / FREE_BYTES_PER_COPY_BYTE
            > held_bytes + byte_count
    }

    /// Returns whether the node is draining, and some replica has yet to fetch one of its copies.
    pub(super) fn is_handing_over_copies(&self) -> bool {
        let is_needed = |submission: &Submission| {
            !submission.may_have_ended
                && self.list_replica_faces(submission.key).iter().any(|face| {
                    !submission.holders.iter().any(|holder| {
                        holder.face == *face
                            && matches!(holder.state, CopyState::Complete | CopyState::Refused)
                    })
                })
        };
        self.last_batch_at < self.copy_handover_deadline
            && self.submissions.iter_submissions().any(is_needed)
    }

    pub(super) fn handle_submission_message(
        &mut self,
        now: Time,
        face: FaceId,
        id: u64,
        message: SubmissionMessage,
        out: &mut impl Outbox,
    ) {
        match message {
            SubmissionMessage::Announcement(mut announcement) => {
                // A new copy may stem from a `submit` that predates a cancellation.
                let key = announcement.key;
                if announcement.epoch < self.cancellations.get_epoch(key)
                    || self.cancellations.is_locked(now, key)
                {
                    self.send_fence(key, face, out);
                    announcement.description = None;
                }
                let byte_count = (announcement.description.as_ref())
                    .map_or(0, |description| description.byte_count);
                let accepts_copies =
                    !self.announcer.is_draining() && self.has_disk_space(byte_count);
                (self.submissions).handle_announcement(
                    now,
                    (face, id),
                    announcement,
                    accepts_copies,
                    out,
                );
                self.schedule_sweep(now);
            }
            SubmissionMessage::Acknowledgement {
                sent_at_ns,
                state,
                is_stored,
            } => {
                if let Some(submission) = self.submissions.find_submission(id) {
                    let holder = submission.ensure_holder(face);
                    (holder.state, holder.confirmed_at) = (state, Time::from_nanos(sent_at_ns));
                    holder.is_stored = is_stored;
                }
            }
            SubmissionMessage::End => self.end_submission(now, id, out),
        }
    }

    /// Also ends a job that has not started, if it existed only for the submission `id`.
    pub(super) fn end_submission(&mut self, now: Time, id: u64, out: &mut impl Outbox) {
        if let Some(key) = self.submissions.end_submission(id, out) {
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

    /// This node's job for a call of `key` has ended with `reply`.
    pub(super) fn settle_submissions(
        &mut self,
        now: Time,
        key: Key,
        reply: &Reply,
        out: &mut impl Outbox,
    ) {
        for id in self.submissions.list_ids(key) {
            if reply.is_permanent() {
                self.submissions.end_submission(id, out);
            } else if let Some(submission) = self.submissions.find_submission(id) {
                submission.record_failure(now);
            }
        }
    }

    pub(crate) fn load_submissions(&mut self, now: Time) {
        self.submissions.load_copies(now, &mut self.engine);
        if self.submissions.count_submissions() > 0 {
            self.schedule_sweep(now);
        }
    }

    /// A copy from the disk is valid once every replica has answered without ending it. That two
    /// lack it proves nothing, because one of them may have lost its disk.
    fn review_loaded_copies(&mut self, out: &mut impl Outbox) {
        let loaded =
            (self.submissions.iter_submissions()).filter(|submission| submission.may_have_ended);
        for (id, key) in Vec::from_iter(loaded.map(|submission| (submission.id, submission.key))) {
            let replicas = self.engine.iter_other_replicas(key);
            let face_count = replicas
                .filter_map(|node| self.engine.find_face(node))
                .count();
            let faces = self.list_replica_faces(key);
            let submission = (self.submissions.find_submission(id)).expect("the copy exists");
            let is_answered = face_count + usize::from(self.engine.is_replica(key))
                == self.engine.count_replicas(key)
                && faces.iter().all(|face| submission.has_answer_from(*face));
            // A cancellation cannot name a submission whose only holder is down.
            let is_fenced = submission.description.epoch < self.cancellations.get_epoch(key)
                && !submission.holders.iter().any(|holder| holder.has_copy());
            if is_answered && is_fenced {
                self.submissions.remove_copy(id, out);
            } else if is_answered {
                submission.may_have_ended = false;
            }
        }
    }

    pub(super) fn sweep_submissions(&mut self, now: Time, out: &mut impl Outbox) {
        self.review_loaded_copies(out);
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
            let faces = self.list_replica_faces(key);
            let has_job = self.jobs.find_job(key).is_some_and(|job| {
                job.waiters.has_call()
                    && job.get_request_state().is_some()
                    && !matches!(job.phase, Phase::Parked(_))
            });
            let epoch = self.cancellations.get_epoch(key);
            if let Some(submission) = self.submissions.find_submission(id) {
                submission.send_announcements(now, &faces, (has_job, epoch), out);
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
            let message = PeerMessage::Backlog {
                name: VersionName::from_identity(identity),
                has_jobs: true,
            };
            (self.work_stealer.iter_peers())
                .filter(|face| self.can_hold_copies(*face))
                .for_each(|face| message.send(face, out));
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

    /// Makes the node behind `face`, which runs the version `name`, a holder of the submissions
    /// that wait for such a node.
    pub(super) fn add_offering_holder(
        &mut self,
        now: Time,
        face: FaceId,
        name: VersionName<'_>,
        out: &mut impl Outbox,
    ) {
        let waiting = self.submissions.iter_submissions().filter(|submission| {
            submission.awaits_offer
                && VersionName::from_identity(submission.description.identity.as_ref()) == name
                && self.can_hold_copies(face)
        });
        for id in Vec::from_iter(waiting.map(|submission| submission.id)) {
            let submission = self
                .submissions
                .find_submission(id)
                .expect("the copy exists");
            submission.awaits_offer = false;
            let epoch = self.cancellations.get_epoch(submission.key);
            submission.send_announcements(now, &[face], (false, epoch), out);
        }
    }
}
