//! How the functions of one class share its slots at one instant.

use std::time::Duration;

use nearfield_wire::Time;

use super::function::FunctionState;
use super::queue::Rank;
use super::{Pool, Scheduler};

/// A function is slower than another if it runs at least this many times as long.
const SLOW_RUNTIME_RATIO: u32 = 2;

/// Slots are reserved for a faster function if its last request is at most this many of the slower
/// function's runtimes old. The harm of a missing reserve grows with that runtime.
const RESERVE_PERIOD_IN_RUNTIMES: u32 = 20;
const MIN_RESERVE_PERIOD: Duration = Duration::from_secs(5);
const MAX_RESERVE_PERIOD: Duration = Duration::from_secs(600);
/// The period while the slower function has not been measured.
const DEFAULT_RESERVE_PERIOD: Duration = Duration::from_secs(60);

/// A pool is stalled if none of its runs has started or ended for this long.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_millis(100);

/// One function's view of its pool.
pub(super) struct Share<'a> {
    pub scheduler: &'a Scheduler,
    pub function: &'a FunctionState,
    pub now: Time,
}

impl<'a> Share<'a> {
    pub fn get_pool(&self) -> &'a Pool {
        &self.scheduler.pools[self.function.pool_index]
    }

    pub fn iter_other_functions(&self) -> impl Iterator<Item = &'a FunctionState> + use<'a> {
        let function = self.function;
        (self.scheduler.functions.values()).filter(move |other| {
            #[cfg(test)]
            known_issues::READ_COUNT.set(known_issues::READ_COUNT.get() + 1);
            other.pool_index == function.pool_index && !std::ptr::eq(*other, function)
        })
    }

    /// Counts the further runs that the function may have at `rank`, if each function uses
    /// `count_used` slots.
    pub fn count_available_slots(
        &self,
        rank: Rank,
        count_used: impl Fn(&FunctionState) -> usize,
    ) -> usize {
        match (self.function.get_slot_limit()).saturating_sub(count_used(self.function)) {
            0 => 0,
            free_worker_count if self.has_slots_for_all_workers() => free_worker_count,
            free_worker_count => free_worker_count.min(self.count_pool_slots(rank, count_used)),
        }
    }

    /// Returns true only if the pool cannot limit the function, however the others' slots are counted.
    /// With many functions this bound is several times cheaper than the exact count.
    fn has_slots_for_all_workers(&self) -> bool {
        let compute_bound = |other: &FunctionState| {
            let max_reserve = other.get_slot_limit() * usize::from(self.is_slower_than(other));
            other.count_max_used_slots().max(max_reserve)
        };
        let other_count: usize = self.iter_other_functions().map(compute_bound).sum();
        self.function.get_slot_limit() + other_count <= self.get_pool().size
    }

    /// A function that has not been measured counts as slower than every measured one.
    fn is_slower_than(&self, other: &FunctionState) -> bool {
        other.estimator.get_runtime().is_some_and(|other| {
            (self.function.estimator.get_runtime())
                .is_none_or(|own| own.mean >= other.median * SLOW_RUNTIME_RATIO)
        })
    }

    /// Like [`Self::count_available_slots`], if the function had any number of workers.
    pub fn count_pool_slots(
        &self,
        rank: Rank,
        count_used: impl Fn(&FunctionState) -> usize,
    ) -> usize {
        let own_count = count_used(self.function);
        let (mut used_count, mut reserved_count) = (own_count, 0);
        for other in self.iter_other_functions() {
            let mut other_count = count_used(other);
            if other_count > other.runs.len() {
                // Its claims cannot start in the slots that it must leave to this function.
                let other_share = Share {
                    function: other,
                    ..*self
                };
                let limit = self.get_pool().size - other_share.compute_reserve(self.function);
                other_count = other_count.min(limit).max(other.runs.len());
            }
            used_count += other_count;
            reserved_count += self.compute_reserve(other).saturating_sub(other_count);
        }
        let pool_count = match rank.is_child {
            true => self.get_child_limit().saturating_sub(used_count),
            // No reserve keeps a function from its first slot.
            false => (self.get_pool().size)
                .saturating_sub(used_count + reserved_count)
                .max(usize::from(
                    own_count == 0 && used_count < self.get_first_slot_limit(),
                )),
        };
        // The runs that fill the pool may all be waiting for a child of this function, which may in
        // turn be queued behind a higher priority. So a function with a child always has one slot.
        let needs_first_slot = pool_count == 0
            && own_count == 0
            && (rank.is_child || self.function.has_waiting_child());
        pool_count + usize::from(needs_first_slot)
    }

    /// A parent computes nothing while it waits, so each slot admits one child as well.
    fn get_child_limit(&self) -> usize {
        2 * self.get_pool().size
    }

    /// The runs of a stalled pool may be waiting for this function through calls that are not
    /// marked as children, so its first run may exceed the pool's size.
    fn get_first_slot_limit(&self) -> usize {
        let pool = self.get_pool();
        let is_stalled = self.now - pool.last_changed_at >= STALL_TIMEOUT;
        pool.size + pool.stall_slots * usize::from(is_stalled)
    }

    /// Returns the slots of each function that would result from an even division of the pool.
    pub fn compute_even_share(&self) -> usize {
        let others = self.iter_other_functions();
        let active_count = 1 + others.filter(|other| other.is_active()).count();
        (self.get_pool().size / active_count).max(1)
    }

    /// Returns how many slots this function must leave to `other`. Runs cannot be preempted, so a
    /// slot that is lent to slower work returns too late.
    fn compute_reserve(&self, other: &FunctionState) -> usize {
        let Some(requested_at) = (other.last_requested_at).filter(|_| self.is_slower_than(other))
        else {
            return 0;
        };
        let period = match self.function.estimator.get_runtime() {
            Some(own) => (own.mean * RESERVE_PERIOD_IN_RUNTIMES)
                .clamp(MIN_RESERVE_PERIOD, MAX_RESERVE_PERIOD),
            None => DEFAULT_RESERVE_PERIOD,
        };
        if self.now - requested_at > period {
            return 0;
        }
        // Square-root staffing: Poisson arrivals then seldom find every reserved slot in use.
        let load = other.estimator.get_load(self.now);
        let slot_count = (load + 2.0 * load.sqrt()).ceil().max(1.0) as usize;
        slot_count
            .min(self.get_pool().size / 2)
            .min(other.get_slot_limit())
    }
}

#[cfg(test)]
mod known_issues {
    use std::cell::Cell;

    use nearfield_membership::function::{FunctionConfig, FunctionKind};
    use nearfield_wire::IdentityRef;

    use super::*;
    use crate::ComputeSettings;
    use crate::scheduler::{DEFAULT_RANK, Flow, SchedulingOptions};

    thread_local! {
        /// The items that [`Share::iter_other_functions`] has read.
        pub static READ_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    /// Counts the reads of one load report, while each function has a queued job.
    fn count_reads(function_count: usize) -> usize {
        let mut scheduler = Scheduler::new(&ComputeSettings::default());
        let options = SchedulingOptions {
            flow: Flow {
                rank: DEFAULT_RANK,
                caller: 1,
            },
            deadline: Time::MAX,
        };
        for index in 0..function_count {
            let name = format!("/function-{index}").parse().unwrap();
            let config = FunctionConfig::new(name, "1", FunctionKind::Worker);
            scheduler.set_ready_workers(index, &config, 1, false);
            let identity = IdentityRef {
                function: config.name.as_bytes(),
                version: b"1",
                params: b"\xa0",
            };
            let key = identity.to_identity().compute_key();
            scheduler.enqueue_job(Time::ZERO, index, key, &options, None);
        }
        READ_COUNT.set(0);
        for index in 0..function_count {
            scheduler.predict_lasting_wait(Time::from_millis(1000), index);
        }
        READ_COUNT.get()
    }

    /// See `journal/scheduler-stalls-node.md`.
    #[test]
    #[should_panic(expected = "the work grows faster than the functions")]
    fn load_report_is_linear_in_the_queued_functions() {
        let read_counts = [100, 1000].map(count_reads);
        assert!(
            read_counts[1] <= 20 * read_counts[0],
            "the work grows faster than the functions: {read_counts:?} reads"
        );
    }
}
