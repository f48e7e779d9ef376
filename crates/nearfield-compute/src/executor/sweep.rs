//! The periodic pass over all jobs: it reports their progress and frees what stalled jobs hold.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_claims::Storage;
use nearfield_wire::limits::{PROGRESS_INTERVAL, PROGRESS_TIMEOUT};
use nearfield_wire::link::{LinkMessage, ProgressReport};
use nearfield_wire::{ErrorCode, FaceId, Failure, Key, Outbox, Time};

use super::Executor;
use super::replies::Reply;
use crate::job::{Job, Phase};

/// A younger Interest gets no progress report, so that a short function sends none.
const MIN_REPORTED_AGE: Duration = Duration::from_millis(200);

/// A router has freed its PIT entry well before a waiter has gone this long without progress.
const WAITER_TIMEOUT: Duration = Duration::from_millis(3500);

/// A fetch, or the wait for another node's, keeps its slot for this long, so that a slow device
/// cannot keep a slot idle.
const SLOT_RESERVATION: Duration = Duration::from_millis(500);

/// The most fetches that continue without a slot. Further slow ones keep theirs.
const MAX_UNRESERVED_FETCHES: usize = 256;

/// Repeated lookups of thousands of queued jobs would take the CPU time that their claims need.
const MAX_LOOKUPS_PER_SWEEP: usize = 128;

const _: () = assert!(
    WAITER_TIMEOUT.as_millis() > PROGRESS_TIMEOUT.as_millis() + PROGRESS_INTERVAL.as_millis()
);

impl<S: Storage> Executor<S> {
    pub(super) fn schedule_sweep(&mut self, now: Time) {
        self.next_sweep.get_or_insert(now + PROGRESS_INTERVAL);
    }

    pub(super) fn sweep_jobs(&mut self, now: Time, out: &mut impl Outbox) {
        self.refuse_blocked_jobs(now, out);
        self.process_events(now, out);
        self.report_progress(now, out);
        self.expire_waiters(now, out);
        self.release_reserved_slots(now);
        self.look_up_queued_jobs(now);
        self.next_sweep = (!self.jobs.is_empty()).then(|| now + PROGRESS_INTERVAL);
    }

    fn report_progress(&mut self, now: Time, out: &mut impl Outbox) {
        let mut reports: BTreeMap<FaceId, Vec<ProgressReport>> = BTreeMap::new();
        for job in self.jobs.values_mut() {
            // Every execution ahead of a queued job ends within its function's maximum runtime.
            if job.phase == Phase::Queued {
                job.record_advance(now, None);
            }
            let Some(age) = job
                .advanced_at
                .map(|time| now - time)
                .filter(|age| *age < PROGRESS_TIMEOUT)
            else {
                continue;
            };
            for waiter in &mut job.waiters {
                if waiter.reported_advance == job.advanced_at
                    || now - waiter.received_at < MIN_REPORTED_AGE
                {
                    continue;
                }
                waiter.reported_advance = job.advanced_at;
                reports
                    .entry(waiter.face)
                    .or_default()
                    .push(ProgressReport {
                        token: waiter.token,
                        age_ms: age.as_millis() as u32,
                        fraction: job.fraction,
                    });
            }
        }
        for (face, reports) in reports {
            LinkMessage::Progress(reports).send(face, out);
        }
    }

    /// Routers do not say when they free an entry, so without this a stalled job would collect one
    /// waiter per retry.
    fn expire_waiters(&mut self, now: Time, out: &mut impl Outbox) {
        let (mut expired_jobs, mut abandoned_keys) = (Vec::new(), Vec::new());
        for (key, job) in &mut self.jobs {
            let is_stalled = job
                .advanced_at
                .is_none_or(|time| now - time >= WAITER_TIMEOUT);
            let expired_count = job
                .waiters
                .partition_point(|waiter| now - waiter.received_at >= WAITER_TIMEOUT);
            if is_stalled && expired_count > 0 {
                expired_jobs.push(Job {
                    waiters: job.waiters.drain(..expired_count).collect(),
                    ..Job::new(now, job.identity.clone(), job.function_index)
                });
            }
            if job.waiters.is_empty()
                && matches!(
                    job.phase,
                    Phase::LookingUp | Phase::Attached | Phase::AwaitingUpload | Phase::Claiming
                )
            {
                abandoned_keys.push(*key);
            }
        }
        for job in expired_jobs {
            self.send_replies(now, job, create_timeout_reply(), out);
        }
        for key in abandoned_keys {
            self.abandon_job(now, key, out);
        }
    }

    /// Ends a job that has no waiter and has not started to run.
    pub(super) fn abandon_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        self.engine.cancel_operation(now, key);
        self.finish_job(now, key, create_timeout_reply(), out);
    }

    /// Another node may start or save a queued identity, which then needs no slot here.
    fn look_up_queued_jobs(&mut self, now: Time) {
        let queued_jobs = self.jobs.iter().filter(|(_, job)| {
            job.phase == Phase::Queued && now - job.phase_started_at >= PROGRESS_INTERVAL
        });
        // Each sweep takes a different share of a long queue.
        let stride = queued_jobs
            .clone()
            .count()
            .div_ceil(MAX_LOOKUPS_PER_SWEEP)
            .max(1);
        let sweep_index = (u128::from(now.as_millis()) / PROGRESS_INTERVAL.as_millis()) as usize;
        for (key, job) in queued_jobs.skip(sweep_index % stride).step_by(stride) {
            self.engine.start_lookup(now, *key, job.identity.clone());
        }
    }

    fn release_reserved_slots(&mut self, now: Time) {
        let mut slow_jobs: Vec<_> = self
            .jobs
            .values_mut()
            .filter(|job| {
                matches!(job.phase, Phase::Fetching | Phase::AwaitingUpload)
                    && now - job.phase_started_at >= SLOT_RESERVATION
            })
            .collect();
        slow_jobs.sort_by_key(|job| job.slot.is_some());
        for job in slow_jobs.into_iter().take(MAX_UNRESERVED_FETCHES) {
            self.scheduler.release_slot(job.slot.take());
        }
    }
}

/// Only routers send `progress-timeout`: one that still has the entry is getting progress from
/// another node, and `unavailable` lets it keep waiting for that node.
fn create_timeout_reply() -> Reply {
    let message = format!("the work has made no progress for {PROGRESS_TIMEOUT:?}");
    Reply::Failure(Failure::new(ErrorCode::Unavailable, message))
}
