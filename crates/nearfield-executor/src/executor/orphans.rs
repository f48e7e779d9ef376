//! Cancels the child of a cancelled parent, unless a caller waits for it on any node.

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::{Identity, InterestFlags, Key, Outbox, Time};

use super::Executor;

/// The parent's abandonment of its call reaches the child's node within this time.
const MAX_ABANDONMENT_DELAY: Duration = Duration::from_secs(2);

impl<S: Storage> Executor<S> {
    /// Stops the run of `identity`, wherever it is, once all of its callers have abandoned it.
    pub fn cancel_orphan(&mut self, now: Time, identity: Identity, out: &mut impl Outbox) {
        self.start_orphan_cancellation(now, identity, out);
        self.process_events(now, out);
    }

    fn start_orphan_cancellation(&mut self, now: Time, identity: Identity, out: &mut impl Outbox) {
        if !self.queries.is_full(0) {
            self.start_cancellation(now, identity, None, out);
        }
    }

    /// Returns whether this node has a caller of `key`. That may be the parent, whose abandonment is
    /// still on its way, so the node then starts the cancellation again when its callers leave.
    pub(super) fn refuse_orphan_cancellation(&mut self, now: Time, key: Key) -> bool {
        let has_caller = self.has_caller(key);
        if let Some(job) = self.jobs.find_job_mut(key).filter(|_| has_caller) {
            job.orphan_deadline = now + MAX_ABANDONMENT_DELAY;
        }
        has_caller
    }

    /// A caller of `key` has changed its options.
    pub(super) fn revalidate_orphan(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        if (self.jobs.find_job(key)).is_some_and(|job| now < job.orphan_deadline)
            && !self.has_caller(key)
        {
            let job = self.jobs.get_job_mut(key);
            job.orphan_deadline = Time::ZERO;
            let identity = job.identity.clone();
            self.start_orphan_cancellation(now, identity, out);
        }
    }

    /// The node that has handed a job off answers for its own callers.
    pub(super) fn has_caller(&self, key: Key) -> bool {
        let has_call = self.jobs.find_job(key).is_some_and(|job| {
            job.waiters.is_detached()
                || (job.waiters.iter_calls())
                    .any(|call| !call.is_handoff && !call.flags.contains(InterestFlags::ABANDONED))
        });
        has_call || self.submissions.table.is_pending(key, &self.engine)
    }
}
