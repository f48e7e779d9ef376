//! Decides which job claims next, and which granted jobs run next. See `docs/scheduling.md`.
//!
//! A slot is held only by a run. A job leaves its queue to claim when a slot is free or about to
//! be, so that the claim's round trip overlaps the previous run.

mod admission;
mod function;
mod queue;
mod runtime;
mod sharing;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_config::{ComputeSettings, FunctionClass, FunctionConfig};
use nearfield_wire::{Key, Priority, Time};
use smallvec::SmallVec;

pub(crate) use self::admission::{Admission, Demand, QueuePolicy};
use self::function::{FunctionState, Grant, Run};
use self::queue::Precedence;
pub(crate) use self::queue::{Flow, Rank, Ticket};
use self::sharing::{STALL_TIMEOUT, Share};
use crate::SlotUsage;

/// A grant that has no worker after this long is released, so that another node may claim.
const MAX_GRANT_WAIT: Duration = Duration::from_millis(50);

/// A slower claim shows a fault, and says nothing about the next one.
const MAX_CLAIM_SAMPLE: Duration = Duration::from_millis(15);

/// Covers the granularity of the driver's timers.
const TIMER_SLACK: Duration = Duration::from_millis(1);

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
    /// Indexed by `FunctionClass`.
    pools: [Pool; 2],
    /// Keyed by the index in the catalog.
    functions: BTreeMap<usize, FunctionState>,
    /// The moving average of the time from a claim to its grant.
    claim_latency: Duration,
    last_run_id: u64,
    /// The number of queued and granted jobs.
    waiting_count: usize,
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
            ],
            functions: BTreeMap::new(),
            claim_latency: Duration::ZERO,
            last_run_id: 0,
            waiting_count: 0,
        }
    }

    /// Must precede every other call with `index`. Repeating it does nothing.
    pub fn register_function(&mut self, index: usize, config: &FunctionConfig) {
        let pool_size = self.pools[config.class as usize].size;
        (self.functions.entry(index)).or_insert_with(|| FunctionState::new(config, pool_size));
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
        function.ready_workers = Some(ready_count as usize);
        function.batch_size = if accepts_batches {
            config.max_batch_size as usize
        } else {
            1
        };
    }

    /// Uploads count as being ahead of a job that needs one too and has other nodes to try.
    pub fn decide_admission(
        &mut self,
        now: Time,
        index: usize,
        config: &FunctionConfig,
        demand: &Demand,
        needs_upload: bool,
    ) -> Admission {
        self.register_function(index, config);
        let function = self.get_function_mut(index);
        function.last_requested_at = Some(now);
        let counts_uploads = needs_upload && demand.policy == QueuePolicy::Never;
        let extra_count = function.upload_count * usize::from(counts_uploads);
        (self.get_share(now, &self.functions[&index])).decide_admission(demand, extra_count)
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

    /// Like [`Self::count_idle_capacity`], and at least 1 if a new job would hardly wait.
    pub fn count_free_capacity(&self, now: Time, index: usize) -> usize {
        let Some(function) = self.functions.get(&index) else {
            return 1;
        };
        match self.count_idle_capacity(now, index) {
            0 if function.queue.count_jobs() == 0 => {
                let share = self.get_share(now, function);
                usize::from(
                    share
                        .admit_without_queueing(LOWEST_PRECEDENCE, 0, QueuePolicy::Never)
                        .is_some(),
                )
            }
            idle_count => idle_count,
        }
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

    /// Adopts another node's measurement, unless the function has one.
    pub fn suggest_runtime(&mut self, index: usize, runtime: Duration) {
        if self.get_runtime(index).is_none() {
            self.get_function_mut(index)
                .estimator
                .add_sample(runtime, 1);
        }
    }

    pub fn begin_upload(&mut self, index: usize) {
        self.get_function_mut(index).upload_count += 1;
    }

    pub fn end_upload(&mut self, index: usize) {
        self.get_function_mut(index).upload_count -= 1;
    }

    /// Queues a job at the position of its earlier `ticket`, unless its rank has risen.
    pub fn enqueue_job(
        &mut self,
        now: Time,
        index: usize,
        key: Key,
        demand: &Demand,
        ticket: Option<Ticket>,
    ) -> Ticket {
        self.waiting_count += 1;
        let ticket = ticket.filter(|ticket| ticket.flow.rank >= demand.flow.rank);
        let ticket = ticket.unwrap_or_else(|| {
            let max_overtaken_count = match self.count_idle_capacity(now, index) {
                0 => self
                    .get_share(now, &self.functions[&index])
                    .count_tolerable_overtakes(demand),
                _ => usize::MAX,
            };
            (self.get_function_mut(index).queue).issue_ticket(demand.flow, max_overtaken_count)
        });
        self.get_function_mut(index)
            .queue
            .insert_job(now, ticket, key);
        ticket
    }

    pub fn remove_queued_job(&mut self, index: usize, ticket: &Ticket) {
        self.waiting_count -= 1;
        self.get_function_mut(index).queue.remove_job(ticket);
    }

    pub fn get_queue_head(&self, index: usize) -> Option<Key> {
        Some(self.functions[&index].queue.get_head()?.1)
    }

    /// Lists each function that has queued jobs, with the time since which it has had some.
    pub fn iter_backlogs(&self) -> impl Iterator<Item = (usize, Time)> {
        let functions = self.iter_functions_if_waiting();
        functions.filter_map(|(index, state)| Some((*index, state.queue.get_backlog_start()?)))
    }

    /// Selects the queued job that should claim now: by rank, and then from the function that has
    /// the fewest slots and has had the least worker time.
    pub fn select_job_to_claim(&self, now: Time) -> Option<Key> {
        let lead = self.get_claim_lead();
        let candidates = self
            .iter_functions_if_waiting()
            .filter_map(|(_, function)| {
                let (ticket, key) = function.queue.get_head()?;
                let (precedence, rank) = (ticket.get_precedence(), ticket.flow.rank);
                let own_count = function.predict_used_slots(now, precedence, lead);
                // Callers compete only within a function.
                let count_used = |other: &FunctionState| match std::ptr::eq(other, function) {
                    true => own_count,
                    false => other.predict_used_slots(now, Precedence::get_lowest(rank), lead),
                };
                let joins_batch = !(function.count_claimed_jobs(precedence))
                    .is_multiple_of(function.batch_size)
                    && own_count <= function.get_slot_limit();
                let share = self.get_share(now, function);
                (joins_batch || share.count_available_slots(rank, count_used) > 0).then(|| {
                    let load = (function.estimator.get_load(now) * 1e6) as u64;
                    ((Reverse(rank), own_count, load), *key)
                })
            });
        candidates.min().map(|(_, key)| key)
    }

    pub fn begin_claim(&mut self, index: usize, ticket: &Ticket) {
        self.get_function_mut(index)
            .claims
            .push(ticket.get_precedence());
    }

    pub fn end_claim(&mut self, index: usize, ticket: &Ticket) {
        let claims = &mut self.get_function_mut(index).claims;
        let position = claims
            .iter()
            .position(|claim| *claim == ticket.get_precedence());
        claims.swap_remove(position.expect("the job has a claim"));
    }

    /// The job must start in time for `deadline`, unless a worker is free at once.
    pub fn add_grant(
        &mut self,
        now: Time,
        index: usize,
        key: Key,
        ticket: &Ticket,
        deadline: Time,
        runs_alone: bool,
    ) {
        let remaining_time = self.predict_next_service_time(index) - self.get_claim_lead();
        let grant = Grant {
            key,
            precedence: ticket.get_precedence(),
            granted_at: now,
            expires_at: (now + MAX_GRANT_WAIT).min(deadline - remaining_time),
            runs_alone,
        };
        self.waiting_count += 1;
        self.get_function_mut(index).grants.push_back(grant);
    }

    pub fn record_claim_latency(&mut self, latency: Duration) {
        self.claim_latency = (self.claim_latency * 7 + latency.min(MAX_CLAIM_SAMPLE)) / 8;
    }

    pub fn remove_grant(&mut self, index: usize, key: Key) {
        self.waiting_count -= 1;
        let grants = &mut self.get_function_mut(index).grants;
        let position = grants.iter().position(|grant| grant.key == key);
        grants.remove(position.expect("the job has a grant"));
    }

    pub fn find_expired_grant(&self, now: Time) -> Option<Key> {
        let mut grants = self
            .iter_functions_if_waiting()
            .flat_map(|(_, state)| &state.grants);
        Some(grants.find(|grant| grant.expires_at <= now)?.key)
    }

    /// Takes a slot for granted jobs if one is free. The caller removes the members' grants.
    pub fn start_run(&mut self, now: Time) -> Option<(RunId, SmallVec<[Key; 1]>)> {
        let lead = self.get_claim_lead();
        let candidates = self
            .iter_functions_if_waiting()
            .filter_map(|(index, function)| {
                let start_time = function.get_batch_start_time(lead)?;
                let rank = function
                    .grants
                    .iter()
                    .map(|grant| grant.precedence.rank)
                    .max()?;
                (start_time <= now && self.get_share(now, function).may_start_run(rank))
                    .then_some((Reverse(rank), start_time, *index))
            });
        let (_, _, index) = candidates.min()?;
        self.last_run_id += 1;
        let id = RunId(self.last_run_id);
        let function = self.get_function_mut(index);
        let members = function.list_batch_members();
        function.runs.push(Run {
            id,
            started_at: now,
            member_count: members.len(),
            unfinished_count: members.len(),
        });
        let class = function.class;
        self.pools[class as usize].last_changed_at = now;
        Some((id, members))
    }

    /// Ends one member of a run, and frees the slot with the last. `completed_flow` is present if
    /// the function has finished the member, so that its duration is a runtime.
    pub fn end_execution(
        &mut self,
        now: Time,
        index: usize,
        id: RunId,
        completed_flow: Option<Flow>,
    ) {
        let function = self.get_function_mut(index);
        let expected_cost = function.get_job_cost();
        let position = function.runs.iter().position(|run| run.id == id);
        let position = position.expect("the run has an unfinished member");
        let run = &mut function.runs[position];
        let duration = now - run.started_at;
        if let Some(flow) = completed_flow {
            let cost = duration / run.member_count as u32;
            function.queue.correct_charge(flow, expected_cost, cost);
        }
        run.unfinished_count -= 1;
        if run.unfinished_count == 0 {
            let member_count = function.runs.swap_remove(position).member_count;
            if completed_flow.is_some() {
                function.estimator.record_run(now, duration, member_count);
            }
            let class = function.class;
            self.pools[class as usize].last_changed_at = now;
        }
    }

    pub fn remove_idle_flows(&mut self) {
        (self.functions.values_mut()).for_each(|function| function.queue.remove_idle_flows());
    }

    /// Returns the first time after `now` at which a job may claim, start or lose its grant.
    pub fn poll_timeout(&self, now: Time) -> Option<Time> {
        let lead = self.get_claim_lead();
        let times = self.iter_functions_if_waiting().flat_map(|(_, function)| {
            let stall_time = self.pools[function.class as usize].last_changed_at + STALL_TIMEOUT;
            let has_queue = function.queue.count_jobs() > 0;
            [
                has_queue
                    .then(|| function.find_next_claim_time(now, lead))
                    .flatten(),
                (has_queue && function.runs.is_empty()).then_some(stall_time),
                function.get_batch_start_time(lead),
                function.grants.iter().map(|grant| grant.expires_at).min(),
            ]
        });
        times.flatten().filter(|time| *time > now).min()
    }

    pub fn get_usage(&self, class: FunctionClass) -> SlotUsage {
        let mut usage = SlotUsage {
            total: self.pools[class as usize].size as u64,
            ..SlotUsage::default()
        };
        for function in self.functions.values().filter(|state| state.class == class) {
            usage.used += function.runs.len() as u64;
            usage.queued += function.queue.count_jobs() as u64;
        }
        usage
    }

    /// Lists every function unless no job waits, which is the case after most events.
    fn iter_functions_if_waiting(&self) -> impl Iterator<Item = (&usize, &FunctionState)> {
        (self.waiting_count > 0)
            .then_some(&self.functions)
            .into_iter()
            .flatten()
    }

    fn get_claim_lead(&self) -> Duration {
        self.claim_latency * 3 / 2 + TIMER_SLACK
    }

    /// Predicts the time from a job's claim to its reply. The store and the reply's path each take about as long as a claim.
    fn predict_service_time(&self, function: &FunctionState, job_count: usize) -> Duration {
        function.predict_runtime(job_count).unwrap_or_default() + 3 * self.get_claim_lead()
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
