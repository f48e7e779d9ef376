//! Turns Interests into jobs, and decides whether a job claims, looks up, queues or is refused.

use nearfield_claims::{Engine, Storage};
use nearfield_config::FunctionClass;
use nearfield_transfer::send_to;
use nearfield_wire::link::decode_token;
use nearfield_wire::{
    ErrorCode, FaceId, Failure, Interest, InterestFlags, Key, Outbox, Time, format_name,
};

use super::replies::{Refusal, Reply};
use super::{Executor, get_job};
use crate::inputs::{InputLocation, locate_inputs};
use crate::job::{Job, Phase, QueuePolicy, Waiter};

/// What the replicas have said about a job's identity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lookup {
    Needed,
    /// There is neither a saved outcome nor a running holder.
    Missed,
}

impl<S: Storage> Executor<S> {
    pub(super) fn handle_interest(
        &mut self,
        now: Time,
        face: FaceId,
        interest: &Interest<'_>,
        out: &mut impl Outbox,
    ) {
        let (Some(identity), Some(token), Some(&name_digest)) = (
            interest.get_identity(),
            decode_token(interest.token),
            interest.digest,
        ) else {
            // No router sends this. Closing the face moves its entries to another node.
            return out.close(face);
        };
        self.counters.requests += 1;
        let waiter = Waiter {
            face,
            token,
            name_digest,
            received_at: now,
            reported_advance: None,
        };
        let queue_policy = match interest.flags.contains(InterestFlags::MAY_QUEUE) {
            true => QueuePolicy::IfSpace,
            false => QueuePolicy::Never,
        };
        let key = identity.compute_key();
        let is_full = self.jobs.len() >= self.settings.max_pending_identities;
        let reply = match self.jobs.get_mut(&key) {
            Some(job) if job.identity.as_ref() == identity => {
                self.counters.merged += 1;
                job.queue_policy = job.queue_policy.max(queue_policy);
                job.waiters
                    .retain(|waiter| (waiter.face, waiter.token) != (face, token));
                job.waiters.push(waiter);
                if job.phase == Phase::Fetching {
                    self.fetcher
                        .add_source(now, &key, face, token, &mut send_to(out));
                } else if let Some(inputs) = &mut job.inputs
                    && inputs.failure.take().is_some()
                {
                    // The new waiter may have what the earlier ones lacked.
                    self.engine.restore_upload_candidacy(now, key);
                }
                return;
            }
            Some(_) => {
                self.counters.identity_mismatches += 1;
                let message = "another pending identity has the same storage key";
                Some(Reply::Failure(Failure::new(
                    ErrorCode::Unavailable,
                    message,
                )))
            }
            None => is_full.then_some(Reply::Busy(Refusal::TooManyJobs)),
        };
        let mut job = Job::new(
            now,
            identity.to_identity(),
            self.catalog.find_installed(identity),
        );
        job.queue_policy = queue_policy;
        job.waiters.push(waiter);
        match reply {
            Some(reply) => self.send_replies(now, job, reply, out),
            None => {
                self.jobs.insert(key, job);
                self.schedule_sweep(now);
                self.advance_job(now, key, Lookup::Needed, out);
            }
        }
    }

    /// Starts the next phase of a job that has no operation, fetch or queue entry in progress.
    pub(super) fn advance_job(
        &mut self,
        now: Time,
        key: Key,
        mut lookup: Lookup,
        out: &mut impl Outbox,
    ) {
        let refusal = self.find_refusal(now);
        // Jobs that wait for a slot leave a quarter of the table to lookups of saved outcomes.
        let max_jobs = self.settings.max_pending_identities;
        let has_table_space = self.jobs.len() <= max_jobs - max_jobs / 4;
        let is_overloaded = self.overload.is_overloaded(now, self.jobs.len());
        let job = get_job(&mut self.jobs, key);
        match job.function_index {
            Some(index) if refusal.is_none() && self.catalog.get_start_error(index).is_none() => {
                if job.slot.is_none()
                    && (job.queue_policy != QueuePolicy::Never
                        || self.scheduler.count_ready_slots(index) > 0)
                {
                    job.slot = self.scheduler.acquire_slot(index);
                }
                let function = self.catalog.get_installed(index);
                let has_inputs = match &job.inputs {
                    Some(inputs) => inputs.is_complete(),
                    None if job.slot.is_none() => false,
                    None => {
                        let location =
                            locate_inputs(job.identity.as_ref(), &function.blobs, &self.blob_cache);
                        if location == InputLocation::Devices {
                            job.inputs = Some(Box::default());
                            self.engine.join_upload_election(now, key);
                            lookup = Lookup::Needed;
                        }
                        location == InputLocation::Interest
                    }
                };
                // A claim finds a saved outcome too, so the common case needs no separate lookup.
                if job.slot.is_some() && has_inputs {
                    job.set_phase(now, Phase::Claiming);
                    let is_long = function.class == FunctionClass::Long;
                    let has_started =
                        self.engine
                            .start_claim(now, key, job.identity.clone(), is_long);
                    return assert!(has_started, "a job has one operation at a time");
                }
            }
            _ => self.scheduler.release_slot(job.slot.take()),
        }
        // A saved outcome needs neither a slot nor an upload, so it is looked up first. Only a
        // refusal that the router will follow with another Interest skips that.
        let has_later_attempt = job.slot.is_none()
            && job.queue_policy == QueuePolicy::Never
            && refusal != Some(Refusal::LeaseLow)
            && job
                .function_index
                .is_some_and(|index| self.catalog.get_start_error(index).is_none());
        if lookup == Lookup::Needed && !has_later_attempt {
            if is_overloaded && job.slot.is_none() && job.advanced_at.is_none() {
                return self.finish_job(now, key, Reply::Busy(Refusal::Overloaded), out);
            }
            return start_lookup(&mut self.engine, now, key, job);
        }
        if job.slot.is_some() {
            return self.acquire_inputs(now, key, out);
        }
        let Some(index) = job.function_index else {
            let identity = job.identity.as_ref();
            let message = format!(
                "{} does not run version {} of {}",
                self.name,
                identity.version.escape_ascii(),
                format_name(identity.function)
            );
            return self.finish_job(
                now,
                key,
                Reply::Failure(Failure::new(ErrorCode::UnknownFunction, message)),
                out,
            );
        };
        if let Some(error) = self.catalog.get_start_error(index) {
            return self.finish_job(
                now,
                key,
                Reply::Failure(Failure::new(ErrorCode::Unavailable, error)),
                out,
            );
        }
        let may_queue = match job.queue_policy {
            QueuePolicy::Never => false,
            QueuePolicy::IfSpace => has_table_space && self.scheduler.has_queue_space(index),
            QueuePolicy::Always => true,
        };
        if may_queue && refusal.is_none() {
            // Other nodes must not wait for a candidate that has no slot.
            if job.lacks_inputs() {
                self.release_resources(key, out);
            }
            get_job(&mut self.jobs, key).set_phase(now, Phase::Queued);
            self.scheduler.enqueue_job(key, index);
        } else {
            self.finish_job(
                now,
                key,
                Reply::Busy(refusal.unwrap_or(Refusal::NoSlot)),
                out,
            );
        }
    }

    /// Advances a job that has left its queue.
    pub(super) fn resume_queued_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        self.engine.cancel_operation(now, key);
        self.advance_job(now, key, Lookup::Needed, out);
    }

    /// Returns why this node makes no claim at present, whatever its load.
    pub(super) fn find_refusal(&self, now: Time) -> Option<Refusal> {
        if self.announcement.draining {
            Some(Refusal::Draining)
        } else if now >= self.claim_deadline {
            Some(Refusal::LeaseLow)
        } else if self.engine.get_storage().get_free_bytes() == 0 {
            Some(Refusal::DiskFull)
        } else {
            None
        }
    }

    /// Returns queued jobs to their routers if this node cannot claim, so that they run elsewhere.
    pub(super) fn refuse_blocked_jobs(&mut self, now: Time, out: &mut impl Outbox) {
        if self.find_refusal(now).is_some() {
            for key in self.scheduler.dequeue_all_jobs() {
                self.resume_queued_job(now, key, out);
            }
        }
    }
}

pub(super) fn start_lookup(engine: &mut Engine<impl Storage>, now: Time, key: Key, job: &mut Job) {
    job.set_phase(now, Phase::LookingUp);
    let has_started = engine.start_lookup(now, key, job.identity.clone());
    assert!(has_started, "a job has one operation at a time");
}
