//! Tells routers how long a new request would wait on this node.

use nearfield_replication::Storage;
use nearfield_wire::link::{CANNOT_SERVE, STARTS_ON_DEMAND};
use nearfield_wire::{Outbox, Time};
use smallvec::SmallVec;

use super::Executor;

impl<S: Storage> Executor<S> {
    /// Returns the [`FunctionLoad::delay_ms`] of the installed function `index`.
    pub(super) fn compute_delay_ms(&self, now: Time, index: usize) -> u32 {
        let can_serve = self.catalog.is_runnable(index) && self.can_claim(now);
        let wait = self.scheduler.predict_lasting_wait(now, index);
        if can_serve && wait.is_none() && self.scaler.has_pool(index) {
            return STARTS_ON_DEMAND;
        }
        wait.filter(|_| can_serve).map_or(CANNOT_SERVE, |wait| {
            let delay = wait + self.load.get_overhead(now);
            delay.as_millis().min(u128::from(CANNOT_SERVE / 4)) as u32
        })
    }

    /// Needs no timer, because heartbeats and replica polls end several batches a second.
    pub(super) fn report_load(&mut self, now: Time, out: &mut impl Outbox) {
        if !self.load.start_check(now) {
            return;
        }
        self.load.reaches_replicas = self.engine.reaches_most_quorums(now);
        let indexes = self.catalog.iter_served();
        let delays = indexes.map(|index| (index, self.compute_delay_ms(now, index)));
        let delays = SmallVec::<[_; 8]>::from_iter(delays);
        self.load.update_report(&delays, &self.catalog, out);
    }
}
