//! Feeds the timing of results to the shedder and to the detection of slow next hops.

use super::Forwarder;
use crate::Observer;
use crate::table::next_hop::{HopIndex, Locality};
use crate::table::pit::EntryId;
use nearfield_wire::link::FunctionClass;
use nearfield_wire::{Source, Stage, Time, Trace};
use std::time::Duration;

impl<O: Observer> Forwarder<O> {
    /// A large result or a failover takes long without any backlog, but the shedder needs a majority.
    #[inline]
    pub(super) fn record_overhead(&mut self, now: Time, id: EntryId, trace: Option<Trace<'_>>) {
        let entry = self.pit.get(id);
        if let Some(waiter) = &entry.first_waiter
            && entry.may_start_work()
        {
            let stage_times = trace.unwrap_or_default().stage_times;
            let executor_time: Duration = [Stage::Upload, Stage::Queue, Stage::Run]
                .map(|stage| stage_times.get_duration(stage))
                .iter()
                .sum();
            // Only the request that started the execution knows how long its executor held it.
            let is_measured = trace.is_some_and(|trace| trace.source == Source::Run);
            self.shedder
                .record_result(is_measured.then(|| now - (waiter.arrived_at + executor_time)));
        }
    }

    /// Only the first attempts of short functions within the zone are comparable.
    #[inline]
    pub(super) fn record_latency(&mut self, now: Time, id: EntryId, hop: HopIndex) {
        let entry = self.pit.get(id);
        if let Some(waiter) = &entry.first_waiter
            && entry.target.class == FunctionClass::Short
            && entry.get_attempts().is_empty()
            && matches!(
                self.fib.get_hop(hop).locality,
                Locality::Direct | Locality::Parent
            )
            && self
                .fib
                .record_latency(now, hop, &entry.target, now - waiter.arrived_at)
        {
            self.replier.statistics.slow_next_hops += 1;
        }
    }
}
