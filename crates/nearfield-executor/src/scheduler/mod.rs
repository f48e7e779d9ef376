//! Decides which job claims next, and which granted jobs run next.
//! See `docs/scheduling.md` and `docs/internals/scheduler.md`.
//!
//! A slot is held only by a run. A job leaves its queue to claim when a slot is free or about to
//! be, so that the claim's round trip overlaps the previous run.

mod admission;
mod demand;
mod dispatch;
mod function;
mod queue;
mod runtime;
mod sharing;
mod successors;

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_membership::function::{FunctionClass, FunctionConfig};
use nearfield_wire::{Key, Priority, Time};

pub(crate) use self::admission::{Admission, SchedulingOptions};
pub(crate) use self::dispatch::GrantDeadline;
use self::function::FunctionState;
use self::queue::Precedence;
pub(crate) use self::queue::{Flow, QueuePosition, Rank};
use self::sharing::Share;
pub(crate) use self::successors::Succession;
use crate::{ComputeSettings, SlotUsage};

/// A grant that has no worker after this long is released, so that another node may claim.
const MAX_GRANT_WAIT: Duration = Duration::from_millis(50);

/// A backlog of this age has outlasted the hand-offs.
const MIN_LASTING_BACKLOG: Duration = Duration::from_millis(100);

/// A node that has not claimed yet, or whose replicas are near, assumes this round trip.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(3);

/// Covers the granularity of the driver's timers.
const TIMER_SLACK: Duration = Duration::from_millis(1);

/// Multiplexed functions mostly wait, so only their own workers limit them. In their pool, which has no
/// limit, each request in flight is a run and takes a slot.
const MULTIPLEXED_POOL_INDEX: usize = 2;

pub(crate) const DEFAULT_RANK: Rank = Rank {
    is_child: false,
    priority: Priority::Normal,
};

const LOWEST_PRECEDENCE: Precedence = Precedence::get_lowest(Rank {
    is_child: false,
    priority: Priority::Low,
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RunId(u64);

/// The slots of one function class.
#[derive(Debug)]
struct Pool {
    size: usize,
    queue_per_slot: usize,
    /// The slots that a stalled pool adds for functions that have none.
    stall_slots: usize,
    /// The `retry_after` of a refusal while the wait cannot be predicted.
    default_retry_delay: Duration,
    /// When a run last started or ended.
    last_changed_at: Time,
}

#[derive(Debug)]
pub(crate) struct Scheduler {
    /// Indexed by `FunctionClass`, and then [`MULTIPLEXED_POOL_INDEX`].
    pools: [Pool; 3],
    /// Keyed by the index in the catalog.
    functions: BTreeMap<usize, FunctionState>,
    /// The moving average of the time from a claim to its grant.
    claim_latency: Duration,
    last_run_id: u64,
    queued_count: usize,
    granted_count: usize,
}

impl Scheduler {
    pub fn new(settings: &ComputeSettings) -> Self {
        let create_pool = |size: u32, queue_per_slot: u32, stall_slots: u32, retry_ms| Pool {
            size: size as usize,
            queue_per_slot: queue_per_slot as usize,
            stall_slots: stall_slots as usize,
            default_retry_delay: Duration::from_millis(retry_ms),
            last_changed_at: Time::ZERO,
        };
        let (slots, long_slots) = (settings.slots, settings.long_slots);
        Self {
            pools: [
                create_pool(slots, settings.queue_per_slot, slots / 4, 100),
                create_pool(long_slots, settings.long_queue_per_slot, 0, 1000),
                create_pool(u32::MAX, settings.queue_per_slot, 0, 100),
            ],
            functions: BTreeMap::new(),
            claim_latency: Duration::ZERO,
            last_run_id: 0,
            queued_count: 0,
            granted_count: 0,
        }
    }

    /// Must precede every other call with `index`. Repeating it does nothing.
    pub fn register_function(&mut self, index: usize, config: &FunctionConfig) {
        self.functions.entry(index).or_insert_with(|| {
            let pool_index = match config.is_multiplexed() {
                true => MULTIPLEXED_POOL_INDEX,
                false => config.class as usize,
            };
            FunctionState::new(config, pool_index, self.pools[pool_index].size)
        });
    }

    pub fn set_ready_workers(
        &mut self,
        index: usize,
        config: &FunctionConfig,
        ready_count: u32,
        accepts_batches: bool,
    ) {
        self.register_function(index, config);
        let function = self.get_function_mut(index);
        function.ready_slots = Some(ready_count as usize * function.slots_per_worker);
        function.batch_size = if accepts_batches {
            config.max_batch_size as usize
        } else {
            1
        };
    }

    /// `remote_count` jobs of this node occupy workers on others.
    pub fn decide_admission(
        &mut self,
        now: Time,
        index: usize,
        config: &FunctionConfig,
        options: &SchedulingOptions,
        remote_count: usize,
    ) -> Admission {
        self.register_function(index, config);
        self.get_function_mut(index).last_requested_at = Some(now);
        (self.get_share(now, &self.functions[&index])).decide_admission(options, remote_count)
    }

    /// Counts the new jobs that could start without waiting for a run to end.
    pub fn count_idle_capacity(&self, now: Time, index: usize) -> usize {
        let function = &self.functions[&index];
        let slot_count = (self.get_share(now, function))
            .count_available_slots(DEFAULT_RANK, |other| {
                other.count_committed_slots(LOWEST_PRECEDENCE)
            });
        (slot_count * function.batch_size).saturating_sub(function.queue.count_jobs())
    }

    /// Counts the jobs that would find a worker once they had been handed off and had claimed.
    pub fn count_spare_capacity(&self, now: Time, index: usize) -> usize {
        let function = &self.functions[&index];
        let horizon = 2 * self.claim_latency;
        let ending_count = function.count_ending_runs(now, function.get_claim_lead(horizon));
        let count_used = |other: &FunctionState| match std::ptr::eq(other, function) {
            true => function.runs.len() - ending_count,
            false => other.count_committed_slots(LOWEST_PRECEDENCE),
        };
        let share = self.get_share(now, function);
        let slot_count = share.count_available_slots(DEFAULT_RANK, count_used);
        (slot_count * function.batch_size).saturating_sub(function.count_waiting_jobs())
    }

    /// Predicts a new job's wait, or returns `None` if the function has no ready worker. A short
    /// function's backlog counts only once hand-offs have had time to remove it.
    pub fn predict_lasting_wait(&self, now: Time, index: usize) -> Option<Duration> {
        let Some(function) = self.functions.get(&index) else {
            return Some(Duration::ZERO);
        };
        let has_wait = match function.class {
            FunctionClass::Short => (function.queue.get_backlog_start())
                .is_some_and(|started_at| now - started_at >= MIN_LASTING_BACKLOG),
            FunctionClass::Long => self.count_idle_capacity(now, index) == 0,
        };
        (function.get_slot_limit() > 0).then(|| match has_wait {
            true => self.predict_retry_delay(now, index),
            false => Duration::ZERO,
        })
    }

    /// Predicts when the function's present queue will have emptied.
    pub fn predict_retry_delay(&self, now: Time, index: usize) -> Duration {
        let function = &self.functions[&index];
        let share = self.get_share(now, function);
        share.convert_to_retry_delay(share.predict_wait(
            Precedence::get_lowest(DEFAULT_RANK),
            function.queue.count_jobs(),
            1,
        ))
    }

    /// Returns whether a job that claims now would finish after `deadline`.
    pub fn would_finish_late(&self, now: Time, index: usize, deadline: Time) -> bool {
        now + self.predict_next_service_time(index) > deadline
    }

    pub fn get_runtime(&self, index: usize) -> Option<Duration> {
        Some(self.functions[&index].estimator.get_runtime()?.median)
    }

    /// Like [`Self::get_runtime`], unless only the first calls of workers were slow.
    pub fn get_reliable_runtime(&self, index: usize) -> Option<Duration> {
        (self.get_runtime(index)).filter(|_| self.functions[&index].has_reliable_runtime())
    }

    /// Adopts another node's measurement, unless the function has one.
    pub fn suggest_runtime(&mut self, index: usize, runtime: Duration) {
        if self.get_reliable_runtime(index).is_none() {
            (self.get_function_mut(index).estimator).adopt_runtime(runtime);
        }
    }

    /// Queues a job at its earlier `queue_position`, unless its rank has risen.
    pub fn enqueue_job(
        &mut self,
        now: Time,
        index: usize,
        key: Key,
        options: &SchedulingOptions,
        queue_position: Option<QueuePosition>,
    ) -> QueuePosition {
        self.queued_count += 1;
        let queue_position = queue_position
            .filter(|queue_position| queue_position.flow.rank.covers(options.flow.rank));
        let queue_position = queue_position.unwrap_or_else(|| {
            let max_overtaken_count = match self.count_idle_capacity(now, index) {
                0 => self
                    .get_share(now, &self.functions[&index])
                    .count_tolerable_overtakes(options),
                _ => usize::MAX,
            };
            (self.get_function_mut(index).queue)
                .issue_queue_position(options.flow, max_overtaken_count)
        });
        self.get_function_mut(index)
            .queue
            .insert_job(now, queue_position, key);
        queue_position
    }

    pub fn remove_queued_job(&mut self, index: usize, queue_position: &QueuePosition) {
        self.queued_count -= 1;
        self.get_function_mut(index)
            .queue
            .remove_job(queue_position);
    }

    /// Lists the function's queued jobs in service order.
    pub fn iter_queue(&self, index: usize) -> impl Iterator<Item = Key> {
        self.functions[&index].queue.iter_keys()
    }

    /// Lists the functions that have queued jobs.
    pub fn iter_backlogs(&self) -> impl Iterator<Item = usize> {
        let functions = self.iter_functions_if_any(self.queued_count);
        functions.filter_map(|(index, state)| state.queue.get_head().map(|_| *index))
    }

    /// Predicts the wait of the function's last queued job.
    pub fn predict_backlog_wait(&self, now: Time, index: usize) -> Duration {
        let function = &self.functions[&index];
        let share = self.get_share(now, function);
        let wait = function.queue.get_head().and_then(|(queue_position, _)| {
            let ahead_count = function.queue.count_jobs() - 1;
            share.predict_wait(queue_position.get_precedence(), ahead_count, u32::MAX)
        });
        wait.unwrap_or(share.get_pool().default_retry_delay)
    }

    /// Returns the time within which another node usually answers.
    pub fn estimate_round_trip(&self) -> Duration {
        self.claim_latency.max(MIN_ROUND_TRIP)
    }

    pub fn remove_idle_flows(&mut self) {
        (self.functions.values_mut()).for_each(|function| function.queue.remove_idle_flows());
    }

    pub fn get_usage(&self, class: FunctionClass) -> SlotUsage {
        let mut usage = SlotUsage {
            total: self.pools[class as usize].size as u64,
            ..SlotUsage::default()
        };
        for function in self.functions.values().filter(|state| state.class == class) {
            usage.used += function.runs.len() as u64 * u64::from(!function.is_multiplexed());
            usage.queued += function.queue.count_jobs() as u64;
        }
        usage
    }

    /// Lists every function unless `job_count` is zero, which is the case after most events.
    fn iter_functions_if_any(
        &self,
        job_count: usize,
    ) -> impl Iterator<Item = (&usize, &FunctionState)> {
        (job_count > 0)
            .then_some(&self.functions)
            .into_iter()
            .flatten()
    }

    /// A grant waits for the margin beyond `claim_latency`, which must be below [`MAX_GRANT_WAIT`].
    fn get_claim_lead(&self) -> Duration {
        self.claim_latency + self.claim_latency.min(MAX_GRANT_WAIT) / 2 + TIMER_SLACK
    }

    /// Predicts the time from a job's claim to its reply. The store and the reply's path each take about as long as a claim.
    fn predict_service_time(&self, function: &FunctionState, job_count: usize) -> Duration {
        let runtime = function.predict_runtime(job_count);
        let runtime = runtime.filter(|_| function.has_reliable_runtime());
        runtime.unwrap_or_default() + 3 * self.get_claim_lead()
    }

    fn predict_next_service_time(&self, index: usize) -> Duration {
        let function = &self.functions[&index];
        self.predict_service_time(function, function.count_waiting_jobs())
    }

    fn get_share<'a>(&'a self, now: Time, function: &'a FunctionState) -> Share<'a> {
        Share {
            scheduler: self,
            function,
            now,
        }
    }

    fn get_function_mut(&mut self, index: usize) -> &mut FunctionState {
        (self.functions.get_mut(&index)).expect("the function is registered")
    }
}
