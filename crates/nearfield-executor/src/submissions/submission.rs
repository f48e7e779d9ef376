//! One node's copy of a submitted request, and what it knows of the other copies.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::{Engine, Storage};
use nearfield_wire::{ErrorCode, FaceId, Key, Outbox, Sha256Digest, Time};
use smallvec::SmallVec;

use super::Renewals;
use crate::reply::{Refusal, Reply};
use crate::submission_message::{Announcement, CopyState, Description, SubmissionMessage};

pub(crate) const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);

/// A holder that has acknowledged no announcement of this period counts as unreachable.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// A holder starts a job once no holder has had one for this long.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);

/// The delay after a job without an outcome doubles from 1 s, this many times.
const MAX_BACKOFF_EXPONENT: u32 = 5;

// A holder that is cut off notices it before it would take over.
const _: () = assert!(
    TAKEOVER_DELAY.as_millis()
        >= ACKNOWLEDGEMENT_TIMEOUT.as_millis() + ANNOUNCEMENT_INTERVAL.as_millis()
);

/// Another node that has a copy, or should have one. A restarted node has a new face.
#[derive(Debug)]
pub(crate) struct Holder {
    pub face: FaceId,
    pub state: CopyState,
    /// It has synced its copy, though perhaps not the latest header.
    pub is_stored: bool,
    /// When this node sent the latest announcement whose header the holder has synced.
    stored_at: Time,
    /// When this node sent the latest announcement that the holder has acknowledged.
    pub confirmed_at: Time,
    /// The `sent_at_ns` of the holder's latest announcement.
    announced_at_ns: u64,
}

impl Holder {
    pub fn has_copy(&self) -> bool {
        matches!(self.state, CopyState::Fetching | CopyState::Complete)
    }
}

#[derive(Debug)]
pub(crate) struct Submission {
    /// The same on every holder. A later submission of the identity has another.
    pub id: u64,
    pub key: Key,
    pub description: Description,
    /// The verified content of a prefix of `description.digests`.
    pub contents: Vec<Bytes>,
    /// More than one device has submitted the request.
    pub is_shared: bool,
    /// This node has created the submission, and has not yet told a device that it is accepted.
    pub is_unaccepted: bool,
    /// Another node has or had a copy, so a device may have been told that the job is accepted.
    pub may_be_accepted: bool,
    /// This node has synced its copy, including `is_shared` and `renewals`.
    pub is_stored: bool,
    /// The copy is from the disk, and the submission may have ended while this node was down. It
    /// neither spreads nor starts a job until every replica and every live node has answered.
    pub may_have_ended: bool,
    /// The faces that have answered while `may_have_ended`.
    pub answered_faces: BTreeSet<FaceId>,
    /// The copy is from the disk, and no other node has confirmed one. A cancellation may not find it.
    pub is_unknown_to_peers: bool,
    /// This node cannot run the function, and has asked the others for an offer.
    pub awaits_offer: bool,
    pub holders: SmallVec<[Holder; 3]>,
    /// Zero for a copy from the disk.
    pub created_at: Time,
    /// When this node last learned of a `submit`. Only an outcome that exists later ends the submission.
    pub renewed_at: Time,
    /// The `submit`s after the first that this node knows of.
    pub renewals: Renewals,
    /// When this node last told the holders of a `submit` that it had received.
    pub renewal_sent_at: Time,
    /// A node that is not among `holders` may have a copy, and would miss the tombstone.
    pub may_have_absent_holder: bool,
    pub announced_at: Time,
    /// When this node or another holder last had a job.
    last_job_at: Time,
    earliest_start: Time,
    failure_count: u32,
}

impl Submission {
    pub fn new(now: Time, id: u64, description: Description, contents: Vec<Bytes>) -> Self {
        Self {
            id,
            key: description.identity.compute_key(),
            description,
            contents,
            is_shared: false,
            is_unaccepted: false,
            is_stored: false,
            may_be_accepted: true,
            may_have_ended: false,
            answered_faces: BTreeSet::new(),
            is_unknown_to_peers: false,
            awaits_offer: false,
            holders: SmallVec::new(),
            created_at: now,
            renewed_at: now,
            renewals: Renewals::default(),
            renewal_sent_at: Time::ZERO,

            may_have_absent_holder: false,

            announced_at: Time::ZERO,
            last_job_at: now,
            earliest_start: now,
            failure_count: 0,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.contents.len() == self.description.digests.len()
    }

    pub fn iter_inputs(&self) -> impl Iterator<Item = (&Sha256Digest, &Bytes)> {
        self.description.digests.iter().zip(&self.contents)
    }

    pub fn is_requested_only_by(&self, caller: u64) -> bool {
        !self.is_shared && self.description.caller == caller
    }

    /// The creator writes its header only once a peer has synced a copy. No tombstone or cancellation
    /// would name a submission that only its own disk has, so that job would run after a restart.
    pub fn may_write_header(&self) -> bool {
        !self.is_unaccepted || self.holders.iter().any(|holder| holder.is_stored)
    }

    /// Returns whether some holder has had a job so recently that it may still have it.
    fn has_recent_job(&self, now: Time) -> bool {
        now < self.last_job_at + TAKEOVER_DELAY
    }

    /// A holder that no other answers starts nothing, because it may have missed a cancellation.
    pub fn should_start_job(&self, now: Time) -> bool {
        let is_reachable = |holder: &Holder| now - holder.confirmed_at < ACKNOWLEDGEMENT_TIMEOUT;
        !self.may_have_ended
            && !self.has_recent_job(now)
            && self.earliest_start <= now
            && self.holders.iter().any(is_reachable)
    }

    /// This node's job has ended without an outcome.
    pub fn record_failure(&mut self, now: Time) {
        let exponent = self.failure_count.min(MAX_BACKOFF_EXPONENT);
        self.earliest_start = now + Duration::from_secs(1 << exponent);
        self.failure_count += 1;
        self.last_job_at = Time::ZERO;
    }

    /// The node behind `face` has ended its copy, with an outcome that may predate a renewal. A job
    /// may start at once, to look it up.
    pub fn record_earlier_outcome(&mut self, face: FaceId) {
        self.holders.retain(|holder| holder.face != face);
        self.last_job_at = Time::ZERO;
    }

    /// The node behind `face` has acknowledged the announcement from `sent_at`.
    pub fn record_acknowledgement(
        &mut self,
        face: FaceId,
        sent_at: Time,
        state: CopyState,
        is_stored: bool,
    ) {
        let holder = self.ensure_holder(face);
        (holder.state, holder.confirmed_at) = (state, sent_at);
        if is_stored {
            (holder.is_stored, holder.stored_at) = (true, sent_at);
        } else if state != CopyState::Complete {
            holder.is_stored = false;
        }
        self.may_be_accepted |= is_stored;
        if self.may_have_ended && sent_at > Time::ZERO {
            self.answered_faces.insert(face);
        }
    }

    pub fn is_synced_by(&self, face: FaceId) -> bool {
        (self.holders.iter()).any(|holder| holder.face == face && holder.is_stored)
    }

    fn iter_holders(&self, faces: &[FaceId]) -> impl Iterator<Item = &Holder> {
        (self.holders.iter()).filter(|holder| faces.contains(&holder.face))
    }

    /// Returns whether this node has a synced copy, and `required_count` of `faces` have confirmed
    /// theirs since the latest renewal.
    pub fn has_quorum(&self, faces: &[FaceId], required_count: usize) -> bool {
        let confirmed = (self.iter_holders(faces))
            .filter(|holder| holder.is_stored && holder.stored_at >= self.renewal_sent_at);
        self.is_stored && confirmed.count() >= required_count
    }

    /// Fails unless `required_count` of `faces` may yet confirm a `submit` from `received_at`.
    pub fn check_replicas(
        &self,
        now: Time,
        faces: &[FaceId],
        required_count: usize,
        received_at: Time,
    ) -> Result<(), Reply> {
        let refusal_count = (self.iter_holders(faces))
            .filter(|holder| holder.state == CopyState::Refused)
            .count();
        let candidate_count = (self.iter_holders(faces))
            .filter(|holder| holder.state != CopyState::Refused)
            .filter(|holder| now - holder.confirmed_at.max(received_at) < ACKNOWLEDGEMENT_TIMEOUT)
            .count();
        match (candidate_count >= required_count, refusal_count) {
            (true, _) => Ok(()),
            (false, 1..) => Err(Refusal::NoSubmissionMemory.into()),
            (false, 0) => Err(Reply::new_failure(
                ErrorCode::Unavailable,
                "fewer than two replicas of the request are reachable",
            )),
        }
    }

    pub fn ensure_holder(&mut self, face: FaceId) -> &mut Holder {
        let index = self.holders.iter().position(|holder| holder.face == face);
        let index = index.unwrap_or_else(|| {
            self.holders.push(Holder {
                face,
                state: CopyState::Missing,
                is_stored: false,
                stored_at: Time::ZERO,
                confirmed_at: Time::ZERO,
                announced_at_ns: 0,
            });
            self.holders.len() - 1
        });
        &mut self.holders[index]
    }

    /// Returns a time that no earlier announcement has, so that an acknowledgement identifies one.
    pub fn compute_announcement_time(&self, now: Time) -> Time {
        now.max(self.announced_at + Duration::from_nanos(1))
    }

    /// Announces the copy to the other holders, and asks the nodes behind `faces` to be holders.
    pub fn send_announcements(
        &mut self,
        now: Time,
        faces: &[FaceId],
        (has_job, epoch): (bool, u64),
        _engine: &Engine<impl Storage>,
        out: &mut impl Outbox,
    ) {
        self.announced_at = self.compute_announcement_time(now);
        (self.holders).retain(|holder| holder.has_copy() || faces.contains(&holder.face));
        for face in faces {
            self.ensure_holder(*face);
        }
        for holder in &self.holders {
            let needs_description =
                !holder.has_copy() || holder.confirmed_at < self.renewal_sent_at;
            let announcement = Announcement {
                key: self.key,
                sent_at_ns: self.announced_at.as_nanos(),
                has_job,
                epoch,
                is_shared: self.is_shared,
                description: (needs_description && !self.may_have_ended)
                    .then(|| self.description.clone().into()),
            };
            let is_repair = self.may_be_accepted;
            let message = match is_repair {
                _ if !self.renewals.is_empty() => SubmissionMessage::Renewed {
                    announcement,
                    is_repair,
                    renewals: self.renewals.clone(),
                },
                true => SubmissionMessage::Repair(announcement),
                false => SubmissionMessage::Announcement(announcement),
            };
            message.send(self.id, holder.face, out);
        }
    }

    pub fn record_announcement(&mut self, now: Time, face: FaceId, announcement: &Announcement) {
        if announcement.has_job {
            (self.last_job_at, self.awaits_offer) = (now, false);
        }
        self.may_be_accepted = true;
        let holder = self.ensure_holder(face);
        (holder.state, holder.announced_at_ns) = (CopyState::Complete, announcement.sent_at_ns);
    }

    /// Acknowledges the latest announcement of each holder whose face `is_selected`.
    pub fn send_acknowledgements(
        &self,
        is_selected: impl Fn(FaceId) -> bool,
        out: &mut impl Outbox,
    ) {
        let state = match self.is_complete() {
            true => CopyState::Complete,
            false => CopyState::Fetching,
        };
        for holder in self
            .holders
            .iter()
            .filter(|holder| is_selected(holder.face))
        {
            let sent_at_ns = holder.announced_at_ns;
            SubmissionMessage::Acknowledgement {
                sent_at_ns,
                state,
                is_stored: self.is_stored,
            }
            .send(self.id, holder.face, out);
        }
    }
}
