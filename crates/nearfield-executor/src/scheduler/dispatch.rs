//! Takes jobs from the head of their queue through a claim and a grant to a run.

use std::cmp::Reverse;
use std::time::Duration;

use nearfield_wire::{Key, Time};
use smallvec::SmallVec;

use super::function::{FunctionState, Grant, Run, SlotHold};
use super::queue::{Flow, Precedence, QueuePosition};
use super::sharing::STALL_TIMEOUT;
use super::{MAX_GRANT_WAIT, RunId, Scheduler};

/// A claim counts as at most this much slower than the average. One that a fault has delayed then
/// changes little, while a lasting delay is followed, so that it does not idle the workers.
const MAX_CLAIM_EXCESS: Duration = Duration::from_millis(15);

/// A read that a fault delays idles a worker for at most this long.
const MAX_SLOT_HOLD: Duration = Duration::from_millis(20);

/// Each frame may search the queues, and a search may read every function once for each queue.
const MAX_FRAME_READ_COUNT: usize = 64 * 64;

/// The latest deadline of a granted job's callers.
pub(crate) struct GrantDeadline {
    pub time: Time,
    /// The job starts even if it will miss the deadline.
    pub is_exempt: bool,
}

impl Scheduler {
    /// Selects the queued job that should claim now: by rank, and then from the function that has
    /// the fewest slots and has had the least worker time.
    ///
    /// It returns `None` if the search could exceed [`MAX_FRAME_READ_COUNT`].
    pub fn select_job_to_claim(&self, now: Time) -> Option<Key> {
        self.search_queues(now, MAX_FRAME_READ_COUNT / self.functions.len().max(1))
    }

    /// Like [`Self::select_job_to_claim`], but misses no job. Its time can grow with the square of the
    /// number of functions, so it is for the end of a batch. See `journal/scheduler-stalls-node.md`.
    pub fn select_remaining_job(&self, now: Time) -> Option<Key> {
        self.search_queues(now, usize::MAX)
    }

    fn search_queues(&self, now: Time, max_queue_count: usize) -> Option<Key> {
        let lead = self.get_claim_lead();
        let heads = (self.iter_functions_if_any(self.queued_count)).filter_map(|(_, function)| {
            let (queue_position, key) = function.queue.get_head()?;
            let precedence = queue_position.get_precedence();
            let own_count = function.predict_used_slots(now, precedence, lead);
            let load = (function.estimator.get_load(now) * 1e6) as u64;
            let order = (Reverse(precedence.rank), own_count, load, *key);
            Some((order, function, precedence))
        });
        let mut candidates =
            SmallVec::<[_; 8]>::from_iter(heads.take(max_queue_count.saturating_add(1)));
        if candidates.len() > max_queue_count {
            return None;
        }
        candidates.sort_unstable_by_key(|(order, ..)| *order);
        (candidates.into_iter()).find_map(|(order, function, precedence)| {
            let (Reverse(rank), own_count, _, key) = order;
            // The job then needs no slot but the one that its batch is counted for.
            let joins_batch =
                !(function.count_claimed_jobs(precedence)).is_multiple_of(function.batch_size);
            // Callers compete only within a function.
            let count_used = |other: &FunctionState| match std::ptr::eq(other, function) {
                true => own_count.saturating_sub(joins_batch.into()),
                false => other.predict_used_slots(now, Precedence::get_lowest(rank), lead),
            };
            let share = self.get_share(now, function);
            (share.count_available_slots(rank, count_used) > 0).then_some(key)
        })
    }

    pub fn begin_claim(&mut self, index: usize, queue_position: &QueuePosition) {
        let function = self.get_function_mut(index);
        *function.get_claimed_count_mut(queue_position.get_precedence()) += 1;
        function.claims.push(queue_position.get_precedence());
    }

    /// Lasts until the claim of `key` ends.
    pub fn hold_slot(&mut self, now: Time, index: usize, key: Key, queue_position: &QueuePosition) {
        self.get_function_mut(index).slot_holds.push(SlotHold {
            key,
            rank: queue_position.flow.rank,
            expires_at: now + MAX_SLOT_HOLD,
        });
    }

    pub fn end_claim(&mut self, index: usize, key: Key, queue_position: &QueuePosition) {
        let function = self.get_function_mut(index);
        function.slot_holds.retain(|hold| hold.key != key);
        *function.get_claimed_count_mut(queue_position.get_precedence()) -= 1;
        let claims = &mut function.claims;
        let position = claims
            .iter()
            .position(|claim| *claim == queue_position.get_precedence());
        claims.swap_remove(position.expect("the job has a claim"));
    }

    /// The job must start in time for `deadline`, unless a worker is free at once.
    pub fn add_grant(
        &mut self,
        now: Time,
        index: usize,
        key: Key,
        queue_position: &QueuePosition,
        deadline: GrantDeadline,
        batch_binding: Option<&[u8]>,
    ) {
        let remaining_time = self.predict_next_service_time(index) - self.get_claim_lead();
        let latest_start_time = (now + MAX_GRANT_WAIT).min(deadline.time - remaining_time);
        let grant = Grant {
            key,
            precedence: queue_position.get_precedence(),
            granted_at: now,
            latest_start_time,
            expires_at: match deadline.is_exempt {
                true => now + MAX_GRANT_WAIT,
                false => latest_start_time,
            },
            batch_binding: batch_binding.map(Into::into),
        };
        self.granted_count += 1;
        let function = self.get_function_mut(index);
        *function.get_claimed_count_mut(grant.precedence) += 1;
        function.grants.push_back(grant);
    }

    pub fn record_claim_latency(&mut self, latency: Duration) {
        let sample = latency.min(self.claim_latency + MAX_CLAIM_EXCESS);
        self.claim_latency = (self.claim_latency * 7 + sample) / 8;
    }

    pub fn remove_grant(&mut self, index: usize, key: Key) {
        self.granted_count -= 1;
        let function = self.get_function_mut(index);
        let position = function.grants.iter().position(|grant| grant.key == key);
        let grant = position.and_then(|position| function.grants.remove(position));
        *function.get_claimed_count_mut(grant.expect("the job has a grant").precedence) -= 1;
    }

    pub fn find_expired_grant(&self, now: Time) -> Option<Key> {
        let mut grants = self
            .iter_functions_if_any(self.granted_count)
            .flat_map(|(_, state)| &state.grants);
        Some(grants.find(|grant| grant.expires_at <= now)?.key)
    }

    /// Takes a slot for granted jobs if one is free. The caller removes the members' grants.
    pub fn start_run(&mut self, now: Time) -> Option<(RunId, SmallVec<[Key; 1]>)> {
        let lead = self.get_claim_lead();
        let due_functions =
            (self.iter_functions_if_any(self.granted_count)).filter_map(|(index, function)| {
                let start_time = function.get_batch_start_time(lead)?;
                let ranks = function.grants.iter().map(|grant| grant.precedence.rank);
                (start_time <= now).then_some((Reverse(ranks.max()?), start_time, *index))
            });
        let mut candidates = SmallVec::<[_; 8]>::from_iter(due_functions);
        candidates.sort_unstable();
        let (_, _, index) = candidates.into_iter().find(|&(Reverse(rank), _, index)| {
            let count_used = |other: &FunctionState| {
                let holds = (other.slot_holds.iter())
                    .filter(|hold| hold.rank > rank && now < hold.expires_at);
                other.runs.len() + holds.count().div_ceil(other.batch_size)
            };
            let share = self.get_share(now, &self.functions[&index]);
            share.count_available_slots(rank, count_used) > 0
        })?;
        self.last_run_id += 1;
        let id = RunId(self.last_run_id);
        let function = self.get_function_mut(index);
        let members = function.list_batch_members();
        function.runs.push(Run::new(id, now, &members));
        let pool_index = function.pool_index;
        self.pools[pool_index].last_changed_at = now;
        Some((id, members))
    }

    /// Returns whether the run `id` has more than one unfinished member.
    pub fn has_batch_mates(&self, index: usize, id: RunId) -> bool {
        let mut runs = self.functions[&index].runs.iter();
        runs.any(|run| run.id == id && run.unfinished_count > 1)
    }

    /// Ends one member of a run, and frees the slot with the last. `completed_flow` is present if
    /// the function has finished the member, so that its duration is a runtime. Returns the
    /// successor that has taken the slot.
    pub fn end_execution(
        &mut self,
        now: Time,
        index: usize,
        id: RunId,
        completed_flow: Option<Flow>,
    ) -> Option<Key> {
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
        if run.unfinished_count > 0 {
            return None;
        }
        let run = function.runs.swap_remove(position);
        if completed_flow.is_some() {
            (function.estimator).record_run(now, duration, run.member_count);
        }
        let pool_index = function.pool_index;
        self.pools[pool_index].last_changed_at = now;
        self.start_successor(now, index, &run)
    }

    /// Returns the first time after `now` at which a job may claim, start or lose its grant.
    pub fn poll_timeout(&self, now: Time) -> Option<Time> {
        let lead = self.get_claim_lead();
        let times = self
            .iter_functions_if_any(self.queued_count + self.granted_count)
            .flat_map(|(_, function)| {
                let stall_time = self.pools[function.pool_index].last_changed_at + STALL_TIMEOUT;
                let has_queue = function.queue.count_jobs() > 0;
                [
                    has_queue
                        .then(|| function.find_next_claim_time(now, lead))
                        .flatten(),
                    (has_queue && function.runs.is_empty()).then_some(stall_time),
                    function.get_batch_start_time(lead),
                    function.grants.iter().map(|grant| grant.expires_at).min(),
                    (function.slot_holds.iter().map(|hold| hold.expires_at))
                        .find(|time| *time > now),
                ]
            });
        times.flatten().filter(|time| *time > now).min()
    }
}
