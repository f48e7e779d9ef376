//! Decides which waiting jobs move to other nodes, and how much capacity this node offers them.

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::{FaceId, Key, Outbox, Time};
use smallvec::SmallVec;

use super::Executor;
use super::admission::Preparation;
use crate::job::{Phase, RunnableJob};
use crate::peer_message::PeerMessage;
use crate::work_stealer::Offer;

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
        work: Option<Box<RunnableJob>>,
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
        self.work_stealer.clear_balancing_time();
        let overflows = self.work_stealer.iter_overflows().map(|(index, _)| index);
        let indexes = self.scheduler.iter_backlogs().chain(overflows);
        for index in SmallVec::<[_; 4]>::from_iter(indexes) {
            self.hand_off_excess_jobs(now, index, out);
        }
        if self.can_claim(now) {
            (self.work_stealer).send_offers(now, &self.catalog, &self.scheduler, &self.load, out);
        }
    }

    fn hand_off_excess_jobs(&mut self, now: Time, index: usize, out: &mut impl Outbox) {
        let mut receivers = SmallVec::<[FaceId; 4]>::new();
        let has_excess = loop {
            let excess =
                (self.work_stealer).select_excess_job(now, index, &self.jobs, &self.scheduler);
            let Some((key, wait)) = excess else {
                break false;
            };
            let is_queued = matches!(self.jobs.get_job(key).phase, Phase::Queued(_));
            if self.suspend_blocked_job(now, key, out)
                || is_queued && !self.revalidate_queued_job(now, key, out)
            {
                continue;
            }
            let max_overhead = self.load.get_overhead(now).saturating_add(wait);
            let work = self.jobs.get_job(key).phase.get_work();
            let is_usable = |offer: &Offer| offer.overhead <= max_overhead;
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
            name: self.catalog.get_version_name(index),
            has_jobs: true,
        };
        // These notifications share a write with the jobs.
        let donor = self.work_stealer.get_donor(index);
        receivers.retain(|face| donor.begin_notification(now, *face));
        receivers.iter().for_each(|face| message.send(*face, out));
        if let Some(key) = donor.overflow.front()
            && let Some(deadline) = self.jobs.get_job(*key).overflow_deadline
        {
            self.work_stealer.schedule_balancing(deadline);
        }
        if has_excess {
            let round_trip = self.scheduler.estimate_round_trip();
            let notify = |face| message.send(face, out);
            (self.work_stealer).notify_peers(now, index, round_trip, notify);
        }
    }
}
