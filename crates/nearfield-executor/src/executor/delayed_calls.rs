//! Starts a run for delayed Interests only once a device has confirmed that it still waits.
//!
//! Their calls may have had an outcome on another path, which has since expired or been deleted, or
//! which belongs to another version. A saved or running outcome needs no confirmation.

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::{ErrorCode, Key, Outbox, Time};

use super::Executor;
use crate::interest_ages::MAX_INTEREST_AGE;
use crate::job::{Job, Phase};
use crate::queries::MAX_CONFIRMATION_WAIT;
use crate::reply::Reply;

/// A device does not answer while it prefers another edge router, and it may return.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl<S: Storage> Executor<S> {
    /// Repeats the lookup and the check of a suspended job that has only delayed calls, or ends it.
    pub(super) fn revalidate_delayed_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let job = self.jobs.get_job_mut(key);
        // Progress would make the router's next copy of a detached call seem recent.
        let timeout = match job.waiters.has_detached_call() {
            true => PROGRESS_TIMEOUT,
            false => {
                job.record_advance(now, None);
                MAX_CONFIRMATION_WAIT
            }
        };
        if job.waiters.is_abandoned(now) {
            self.drop_abandoned_job(now, key, out);
        } else if (job.waiters.iter_calls()).all(|call| now - call.received_at >= timeout) {
            let message =
                "the request was delayed, and no device has confirmed that it still waits";
            let reply = Reply::new_failure(ErrorCode::Unavailable, message);
            self.finish_job(now, key, reply, out);
        } else if now - job.phase_started_at >= CHECK_INTERVAL {
            self.restart_with_lookup(now, key, out);
        }
    }

    /// A pause of this node delays the calls that it has admitted, which routers move meanwhile.
    pub(super) fn detect_pause(&mut self, now: Time, out: &mut impl Outbox) {
        if (self.next_sweep)
            .is_none_or(|time| now - time.max(self.last_batch_at) <= MAX_INTEREST_AGE)
        {
            return;
        }
        self.last_batch_at = now;
        let is_affected = |job: &Job| {
            !job.waiters.is_detached()
                && (job.phase.is_waiting() || matches!(job.phase, Phase::HandedOff { .. }))
        };
        for key in self.jobs.list_keys(is_affected) {
            let job = self.jobs.get_job_mut(key);
            job.waiters.has_recent_call = false;
            // The other phases lead to the admission.
            if job.phase.get_work().is_some() {
                self.restart_with_lookup(now, key, out);
            }
        }
    }
}
