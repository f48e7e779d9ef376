//! Decides which waiting jobs move to other nodes, and how much capacity this node offers them.

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::{Capabilities, FaceId, Key, Outbox, Time};
use smallvec::SmallVec;

use super::Executor;
use super::admission::Preparation;
use crate::job::{Phase, Work};
use crate::peer_message::{PeerMessage, VersionName};
use crate::work_stealer::Offer;

/// A job moves only if it would wait for this many round trips. A hand-off takes several, and its
/// messages would slow a congested cluster further. See `journal/zone-loss.md`.
const MIN_MOVED_WAIT_ROUND_TRIPS: u32 = 6;

/// A job that was handed to this node moves again only after this long, when the run that it was
/// meant to follow has overrun.
const MIN_QUEUE_TIME: Duration = Duration::from_millis(15);

/// A job that this node cannot admit waits this long for an offer, before it gets `busy`.
const OVERFLOW_PERIOD: Duration = Duration::from_millis(20);

impl<S: Storage> Executor<S> {
    /// Returns whether another node may yet take a job that this one cannot admit.
    pub(super) fn may_overflow(&mut self, now: Time, key: Key, index: usize) -> bool {
        let job = self.jobs.get_job(key);
        job.overflow_deadline.is_none_or(|deadline| now < deadline)
            && !job.waiters.has_handoff()
            && !(self.work_stealer.get_donor(index)).is_saturated(now, OVERFLOW_PERIOD)
    }

    pub(super) fn start_overflow(
        &mut self,
        now: Time,
        key: Key,
        function_index: usize,
        work: Option<Box<Work>>,
    ) {
        (self.jobs.get_job_mut(key).overflow_deadline).get_or_insert(now + OVERFLOW_PERIOD);
        let donor = self.work_stealer.get_donor(function_index);
        donor.overflow.push_back(key);
        let phase = Phase::Overflowing {
            function_index,
            work,
        };
        self.set_phase(key, phase);
    }

    /// Admits or refuses one job whose overflow period has ended, and returns whether there was one.
    pub(super) fn end_expired_overflow(&mut self, now: Time, out: &mut impl Outbox) -> bool {
        let expired = (self.work_stealer.iter_overflows().map(|(_, key)| key))
            .find(|key| self.jobs.get_job(*key).overflow_deadline <= Some(now));
        if let Some(key) = expired {
            let work = self.leave_phase(now, key, out).into_work();
            self.admit_job(now, key, work, Preparation::LookedUp, out);
        }
        expired.is_some()
    }

    /// Hands off the jobs that would wait too long, and offers spare capacity to other nodes.
    pub(super) fn balance_load(&mut self, now: Time, out: &mut impl Outbox) {
        self.next_balancing = Time::MAX;
        let overflows = self.work_stealer.iter_overflows().map(|(index, _)| index);
        let indexes = self.scheduler.iter_backlogs().chain(overflows);
        for index in SmallVec::<[_; 4]>::from_iter(indexes) {
            self.hand_off_excess_jobs(now, index, out);
        }
        let can_claim = self.load.reaches_replicas && self.find_refusal(now).is_none();
        for (index, receiver) in self.work_stealer.iter_pending_receivers() {
            if !can_claim || !self.catalog.is_runnable(index) {
                continue;
            }
            let name = VersionName::new(self.catalog.get_installed(index));
            let send_offer = |face, job_count| {
                let job_count = job_count as u32;
                let overhead = self.load.get_overhead(now);
                PeerMessage::Offer { name, job_count }.send_with_overhead(face, overhead, out);
            };
            let round_trip = self.scheduler.estimate_round_trip();
            let spare_count = self.scheduler.count_spare_capacity(now, index);
            let expiry = receiver.make_offers(now, round_trip, spare_count, send_offer);
            self.next_balancing = expiry.into_iter().fold(self.next_balancing, Time::min);
        }
    }

    fn hand_off_excess_jobs(&mut self, now: Time, index: usize, out: &mut impl Outbox) {
        let mut receivers = SmallVec::<[FaceId; 4]>::new();
        let has_excess = loop {
            let Some((key, wait)) = self.select_excess_job(now, index) else {
                break false;
            };
            let is_queued = matches!(self.jobs.get_job(key).phase, Phase::Queued(_));
            if self.suspend_blocked_job(now, key, out)
                || is_queued && !self.review_queued_job(now, key, out)
            {
                continue;
            }
            let max_overhead = self.load.get_overhead(now).saturating_add(wait);
            let work = self.jobs.get_job(key).phase.get_work();
            let is_private = work.is_some_and(|work| work.inputs.is_private);
            // A node of release 0.4.0 would cache private inputs.
            let is_usable = |offer: &Offer| {
                offer.overhead <= max_overhead
                    && (!is_private
                        || !self
                            .engine
                            .lacks_capability(offer.face, Capabilities::REFERENCES))
            };
            let Some(face) = (self.work_stealer.get_donor(index)).take_offer(now, is_usable) else {
                break true;
            };
            if work.is_some() {
                self.hand_off_job(now, key, face, out);
            } else {
                // The offer shows that the upload is worth its cost.
                self.leave_phase(now, key, out);
                self.jobs.get_job_mut(key).overflow_deadline = None;
                self.request_inputs(now, key, index, Preparation::LookedUp, out);
            }
            receivers.push(face);
        };
        let message = PeerMessage::Backlog {
            name: VersionName::new(self.catalog.get_installed(index)),
            has_jobs: true,
        };
        // These notifications share a write with the jobs.
        let donor = self.work_stealer.get_donor(index);
        receivers.retain(|face| donor.begin_notification(now, *face));
        receivers.iter().for_each(|face| message.send(*face, out));
        if let Some(key) = donor.overflow.front() {
            let deadline = self.jobs.get_job(*key).overflow_deadline;
            self.next_balancing = deadline.into_iter().fold(self.next_balancing, Time::min);
        }
        if has_excess {
            let round_trip = self.scheduler.estimate_round_trip();
            let notify = |face| message.send(face, out);
            let next_round = (self.work_stealer).notify_peers(now, index, round_trip, notify);
            self.next_balancing = self.next_balancing.min(next_round);
        }
    }

    /// Returns the function's next job to move, and the wait that the move would save.
    fn select_excess_job(&mut self, now: Time, index: usize) -> Option<(Key, Duration)> {
        let mut keys = self.scheduler.iter_queue(index);
        let movable_key = keys.find(|key| {
            let received_at = self.jobs.get_job(*key).waiters.get_handoff_time();
            let movable_at = received_at.map_or(now, |time| time + MIN_QUEUE_TIME);
            if movable_at > now {
                self.next_balancing = self.next_balancing.min(movable_at);
            }
            movable_at <= now
        });
        if let Some(key) = self.work_stealer.get_donor(index).overflow.front() {
            return Some((movable_key.unwrap_or(*key), Duration::MAX));
        }
        let key = movable_key?;
        let queued_at = self.jobs.get_job(key).phase_started_at;
        let wait = (now - queued_at) + self.scheduler.predict_backlog_wait(now, index);
        let min_wait = MIN_MOVED_WAIT_ROUND_TRIPS * self.scheduler.estimate_round_trip();
        if wait < min_wait {
            self.next_balancing = self.next_balancing.min(queued_at + min_wait);
        }
        (wait >= min_wait).then_some((key, wait))
    }
}
