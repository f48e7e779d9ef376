//! The periodic pass over all jobs: it reports their progress and frees what stalled jobs hold.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::limits::{PROGRESS_INTERVAL, PROGRESS_TIMEOUT};
use nearfield_wire::link::{LinkMessage, ProgressReport};
use nearfield_wire::{FaceId, Key, Outbox, Time};

use super::Executor;
use super::phases::create_timeout_reply;
use crate::job::{Job, Phase, UploadStep};
use crate::waiters::Waiter;

/// A younger Interest gets no progress report, so that a short function sends none.
const MIN_REPORTED_AGE: Duration = Duration::from_millis(200);

/// A router has freed its PIT entry well before a waiter has gone this long without progress.
const WAITER_TIMEOUT: Duration = Duration::from_millis(3500);

/// Long work whose callers have left keeps its queue position for this long.
const RETRY_PERIOD: Duration = Duration::from_secs(3);

/// A job that was handed off is followed through its replicas after this long without progress.
const HANDOFF_TIMEOUT: Duration = Duration::from_millis(750);

/// Repeated lookups of thousands of queued jobs would take the CPU time that their claims need.
/// Only the jobs that have callers may exceed this, to meet [`MAX_QUEUED_ADVANCE_AGE`].
const MAX_LOOKUPS_PER_SWEEP: usize = 128;

/// A queued job that has a caller is looked up at least this often. It still advances if that
/// lookup is slow.
const MAX_QUEUED_ADVANCE_AGE: Duration = Duration::from_millis(1500);

/// The back-off of lookups begins at a claim time of 10 ms, and reaches its maximum at 60 ms.
const LOOKUP_BACKOFF_ROUND_TRIPS: u32 = 20;
const MAX_LOOKUP_BACKOFF: Duration = Duration::from_secs(1);

const _: () = assert!(
    MAX_LOOKUP_BACKOFF.as_millis() + PROGRESS_INTERVAL.as_millis()
        < MAX_QUEUED_ADVANCE_AGE.as_millis()
);
const _: () = assert!(
    WAITER_TIMEOUT.as_millis() > PROGRESS_TIMEOUT.as_millis() + PROGRESS_INTERVAL.as_millis()
);

impl<S: Storage> Executor<S> {
    pub(super) fn schedule_sweep(&mut self, now: Time) {
        self.next_sweep.get_or_insert(now + PROGRESS_INTERVAL);
    }

    pub(super) fn sweep_jobs(&mut self, now: Time, out: &mut impl Outbox) {
        // A lookup whose end is still among the events must not start again.
        self.process_events(now, out);
        self.start_deferred_lookups(now);
        // One that this replica answers alone has ended already.
        self.process_events(now, out);
        self.revalidate_waiting_jobs(now, out);
        self.repeat_inconclusive_queries(now, out);
        self.sweep_submissions(now, out);
        self.report_stopping_runs(out);
        self.prolong_cancellations(now, out);
        self.process_events(now, out);
        self.record_task_progress(now);
        self.report_progress(now, out);
        self.checkpoints.copy_checkpoints(now, &self.engine, out);
        self.expire_waiters(now, out);
        self.look_up_queued_jobs(now);
        let is_due = |job: &Job| job.next_registration <= now && job.waiters.has_call();
        for key in self.jobs.list_keys(is_due) {
            self.register_job(now, key, out);
        }
        self.scheduler.remove_idle_flows();
        let needs_sweep = self.jobs.count_jobs() > 0 || self.submissions.needs_sweep();
        self.next_sweep = needs_sweep.then(|| now + PROGRESS_INTERVAL);
    }

    /// Removes the queued, parked and handed-off jobs that should wait no longer.
    pub(super) fn revalidate_waiting_jobs(&mut self, now: Time, out: &mut impl Outbox) {
        let needs_revalidation =
            |job: &Job| job.phase.get_work().is_some() || matches!(job.phase, Phase::Suspended(..));
        for key in self.jobs.list_keys(needs_revalidation) {
            let job = self.jobs.get_job_mut(key);
            match job.phase {
                Phase::Queued(_) => {
                    // Every run ahead of a queued job ends within its function's maximum runtime.
                    // But since its last lookup, it may duplicate a stalled execution.
                    if let Some(time) = job.unsaved_at {
                        job.record_advance(now - MAX_QUEUED_ADVANCE_AGE.min(now - time), None);
                    }
                    // Nodes that wait for this one's upload keep waiting, and upload nothing.
                    let priority = job.waiters.compute_options().flow.rank.priority;
                    self.engine.report_queued_upload(now, key, priority);
                    self.revalidate_queued_job(now, key, out);
                }
                Phase::Parked(_) if job.waiters.is_detached() => self.readmit_job(now, key, out),
                Phase::Parked(_) if now - job.phase_started_at >= RETRY_PERIOD => {
                    self.drop_abandoned_job(now, key, out);
                }
                Phase::Parked(_) | Phase::Granted { .. } => job.record_advance(now, None),
                Phase::Suspended(_) => self.revalidate_suspended_job(now, key, out),
                Phase::HandedOff { .. }
                    if now - job.phase_started_at >= HANDOFF_TIMEOUT
                        && is_stalled(now, job, HANDOFF_TIMEOUT) =>
                {
                    self.look_up_handoff(now, key, out);
                }
                _ => {}
            }
        }
    }

    /// A task only computes, for a time that the size of its input bounds.
    fn record_task_progress(&mut self, now: Time) {
        let has_task = |job: &Job| {
            matches!(
                job.phase,
                Phase::Hashing { .. }
                    | Phase::Uploading {
                        step: UploadStep::Parsing(_),
                        ..
                    }
            )
        };
        for key in self.jobs.list_keys(has_task) {
            self.jobs.get_job_mut(key).record_advance(now, None);
            self.engine.report_upload_progress(now, key);
        }
    }

    fn report_progress(&mut self, now: Time, out: &mut impl Outbox) {
        let mut reports: BTreeMap<FaceId, Vec<ProgressReport>> = BTreeMap::new();
        for job in self.jobs.iter_jobs_mut() {
            let Some(age) = job
                .advanced_at
                .map(|time| now - time)
                .filter(|age| *age < PROGRESS_TIMEOUT)
            else {
                continue;
            };
            for waiter in job.waiters.iter_mut() {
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
        // A store that does not advance fails.
        for waiter in self.submissions.acceptances.iter_deferred_submitters() {
            let report = ProgressReport {
                token: waiter.token,
                age_ms: 0,
                fraction: None,
            };
            reports.entry(waiter.face).or_default().push(report);
        }
        for (face, reports) in reports {
            LinkMessage::Progress(reports).send(face, out);
        }
    }

    /// Routers do not say when they free an entry, so without this a stalled job would collect one
    /// waiter per retry.
    fn expire_waiters(&mut self, now: Time, out: &mut impl Outbox) {
        for key in self
            .jobs
            .list_keys(|job| is_stalled(now, job, WAITER_TIMEOUT))
        {
            let is_expired = |waiter: &Waiter| now - waiter.received_at >= WAITER_TIMEOUT;
            if self.jobs.get_job(key).waiters.iter_all().any(is_expired) {
                self.answer_waiters(now, key, is_expired, &create_timeout_reply(), out);
            }
        }
        let is_unneeded = |job: &Job| {
            let waits_for_other_nodes = match &job.phase {
                Phase::LookingUp(_) | Phase::Attached(_) | Phase::Claiming(_) => true,
                Phase::Uploading { step, .. } => matches!(
                    step,
                    UploadStep::Electing { .. } | UploadStep::AwaitingPeer { .. }
                ),
                _ => false,
            };
            waits_for_other_nodes && job.waiters.is_empty() && !job.waiters.is_detached()
        };
        for key in self.jobs.list_keys(is_unneeded) {
            self.abort_job(now, key, create_timeout_reply(), out);
        }
    }

    /// Leaves the first lookup of a queued job to the next sweep, if it is unlikely to find anything
    /// and neither a refusal nor a progress report is due by then. Most jobs claim sooner, so a short
    /// queue adds few messages. See `journal/congestion-feedback.md`.
    pub(super) fn start_or_defer_lookup(&mut self, now: Time, key: Key, function_index: usize) {
        let backoff = self.get_lookup_backoff();
        let job = self.jobs.get_job_mut(key);
        let lookup_end = now + backoff + 2 * PROGRESS_INTERVAL;
        let deadline = job.waiters.get_deadline();
        job.has_deferred_lookup = self
            .next_sweep
            .is_some_and(|time| time < now + MIN_REPORTED_AGE + backoff)
            && self.engine.is_probably_new(key)
            && !(self.scheduler).would_finish_late(lookup_end, function_index, deadline);
        if !job.has_deferred_lookup {
            self.start_lookup(now, key);
        }
    }

    /// Returns how long a queued job's lookups are postponed. Slow claims lengthen the queue, and its
    /// lookups would slow them further. See `journal/zone-return.md`.
    fn get_lookup_backoff(&self) -> Duration {
        (LOOKUP_BACKOFF_ROUND_TRIPS * self.scheduler.estimate_round_trip())
            .saturating_sub(MIN_REPORTED_AGE)
            .min(MAX_LOOKUP_BACKOFF)
    }

    /// Also repeats a lookup that a hand-off has interrupted, since its job reports no progress yet.
    fn start_deferred_lookups(&mut self, now: Time) {
        let backoff = self.get_lookup_backoff();
        let is_due = |job: &Job| {
            (job.is_looking_up || job.has_deferred_lookup && now - job.phase_started_at >= backoff)
                && matches!(job.phase, Phase::Queued(_))
        };
        for key in self.jobs.list_keys(is_due) {
            self.start_lookup(now, key);
        }
    }

    /// Another node may start or save a queued identity, which then needs no slot here.
    fn look_up_queued_jobs(&mut self, now: Time) {
        let backoff = self.get_lookup_backoff();
        let keys = self.jobs.list_keys(|job| {
            matches!(job.phase, Phase::Queued(_))
                && now - job.phase_started_at >= PROGRESS_INTERVAL.max(backoff)
                && now - job.operation_started_at >= backoff
        });
        // Each sweep takes a different share of a long queue.
        let stride = keys.len().div_ceil(MAX_LOOKUPS_PER_SWEEP).max(1);
        let sweep_index = (u128::from(now.as_millis()) / PROGRESS_INTERVAL.as_millis()) as usize;
        for (index, key) in keys.into_iter().enumerate() {
            let job = self.jobs.get_job(key);
            let is_due = !job.waiters.is_empty()
                && now - job.operation_started_at + PROGRESS_INTERVAL >= MAX_QUEUED_ADVANCE_AGE;
            if is_due || index % stride == sweep_index % stride {
                self.start_lookup(now, key);
            }
        }
    }
}

fn is_stalled(now: Time, job: &Job, timeout: Duration) -> bool {
    job.advanced_at.is_none_or(|time| now - time >= timeout)
}
