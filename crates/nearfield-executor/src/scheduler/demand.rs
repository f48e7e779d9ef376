//! What the scheduler contributes to the decision to start workers.

use std::time::Duration;

use nearfield_membership::function::FunctionClass;
use nearfield_wire::Time;

use super::function::FunctionState;
use super::{DEFAULT_RANK, LOWEST_PRECEDENCE, Rank, Scheduler};
use crate::peer_message::PoolReport;

/// A run of the class `long` is assumed to take at least this long until one has been measured.
const MIN_LONG_RUNTIME: Duration = Duration::from_secs(1);

impl Scheduler {
    /// Returns since when the function's queue has not been empty.
    pub fn get_backlog_start(&self, index: usize) -> Option<Time> {
        self.functions[&index].queue.get_backlog_start()
    }

    pub fn count_ready_workers(&self, index: usize) -> u32 {
        let function = &self.functions[&index];
        (function.get_slot_limit() / function.slots_per_worker) as u32
    }

    pub fn count_waiting_jobs(&self, index: usize) -> usize {
        self.functions[&index].count_waiting_jobs()
    }

    /// Fills in a report's jobs, their cost and the ready workers. Its `max_count` is the number of
    /// slots that the function could get. `missed_count` jobs have recently left without a run.
    pub fn describe_demand(&self, now: Time, index: usize, missed_count: u32) -> PoolReport {
        let function = &self.functions[&index];
        let waiting_count = function.count_waiting_jobs();
        let batch_count = (waiting_count + missed_count as usize).div_ceil(function.batch_size);
        let (job_cost, is_cost_reliable) = estimate_job_cost(now, function);
        let share = self.get_share(now, function);
        let rank = Rank {
            is_child: function.has_waiting_child(),
            ..DEFAULT_RANK
        };
        let free_count =
            share.count_pool_slots(rank, |other| match std::ptr::eq(other, function) {
                true => other.runs.len(),
                false => other.count_committed_slots(LOWEST_PRECEDENCE),
            });
        // Only a node's own jobs compete for slots that are in use. Other nodes' jobs need free ones.
        let even_share = share.compute_even_share() * usize::from(batch_count > 0);
        let slot_count = (function.runs.len() + free_count).max(even_share);
        let count_workers =
            |slot_count: usize| slot_count.div_ceil(function.slots_per_worker) as u32;
        PoolReport {
            waiting_count: waiting_count as u32,
            occupiable_count: count_workers(function.runs.len() + batch_count),
            job_cost: job_cost / function.slots_per_worker as u32,
            is_cost_reliable,
            ready_count: self.count_ready_workers(index),
            max_count: count_workers(slot_count.min(function.max_slots)),
            ..PoolReport::default()
        }
    }
}

/// Returns the worker time of one job, and whether that is reliable. Before the first measurement,
/// the oldest run gives a lower bound.
fn estimate_job_cost(now: Time, function: &FunctionState) -> (Duration, bool) {
    if function.estimator.get_runtime().is_some() {
        return (function.get_job_cost(), function.has_reliable_runtime());
    }
    let is_long = function.class == FunctionClass::Long;
    let elapsed_times = function.runs.iter().map(|run| now - run.started_at);
    let runtime = elapsed_times.fold(MIN_LONG_RUNTIME * u32::from(is_long), Duration::max);
    (runtime / function.batch_size as u32, is_long)
}
