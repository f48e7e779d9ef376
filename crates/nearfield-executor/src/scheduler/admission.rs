//! Predicts a new job's wait, and decides whether it may queue.

use std::time::Duration;

use nearfield_wire::Time;
use smallvec::SmallVec;

use super::function::FunctionState;
use super::queue::{Flow, Precedence};
use super::sharing::{STALL_TIMEOUT, Share};

/// A job counts as starting now if it waits no longer.
const MAX_IMMEDIATE_WAIT: Duration = Duration::from_millis(10);

/// The longest wait in a queue beyond its capacity. See `journal/transit-time-window.md`.
const MAX_BURST_WAIT: Duration = Duration::from_millis(1500);

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);

/// What a job's waiters ask for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SchedulingOptions {
    pub flow: Flow,
    /// The latest deadline, or [`Time::MAX`] for detached work.
    pub deadline: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    /// A worker is idle.
    Immediate,
    /// The job will hardly wait, so it starts whatever its deadline.
    Imminent,
    Queued,
    /// The same request would be admitted after `retry_after`, if no others arrived.
    QueueFull {
        retry_after: Duration,
    },
    TooLate {
        retry_after: Duration,
    },
}

impl Share<'_> {
    pub fn decide_admission(&self, options: &SchedulingOptions, remote_count: usize) -> Admission {
        let function = self.function;
        let position = function.queue.find_position(options.flow);
        let precedence = position.precedence;
        // A wait of up to the lead hides behind the claim.
        let lead = function.get_claim_lead(self.scheduler.get_claim_lead());
        match self.predict_wait(precedence, position.ahead_count, u32::MAX) {
            Some(Duration::ZERO) => return Admission::Immediate,
            Some(wait) if wait <= MAX_IMMEDIATE_WAIT.max(lead) => return Admission::Imminent,
            _ => {}
        }
        // A job behind an overdue run is admitted, since an idle node would take it over.
        let queued_count = position.predicted_ahead_count;
        let wait = self.predict_wait(precedence, queued_count, 1);
        let is_full = queued_count >= self.get_queue_capacity(remote_count)
            && wait.is_none_or(|wait| wait > self.compute_burst_allowance());
        // A refusal now is better than one at the deadline, so the wait gets a margin of an eighth.
        let service_time = self.predict_new_service_time();
        let finish_time = wait.map(|wait| self.now + wait + wait / 8 + service_time);
        let retry_after = self.convert_to_retry_delay(wait);
        match finish_time {
            _ if is_full => Admission::QueueFull { retry_after },
            Some(time) if time > options.deadline && function.has_reliable_runtime() => {
                Admission::TooLate {
                    retry_after: (time - options.deadline).clamp(MIN_RETRY_DELAY, retry_after),
                }
            }
            _ => Admission::Queued,
        }
    }

    /// Returns how many later jobs could start before a new one that still meets its deadline.
    pub fn count_tolerable_overtakes(&self, options: &SchedulingOptions) -> usize {
        let position = self.function.queue.find_position(options.flow);
        let service_time = self.predict_new_service_time();
        let is_on_time = |count: usize| {
            let wait = self.predict_wait(position.precedence, position.ahead_count + count, 1);
            wait.is_none_or(|wait| self.now + wait + wait / 16 + service_time <= options.deadline)
        };
        let (mut low, mut high) = (0, self.get_queue_capacity(0));
        if is_on_time(high) {
            return usize::MAX;
        }
        while low + 1 < high {
            let middle = low.midpoint(high);
            *if is_on_time(middle) {
                &mut low
            } else {
                &mut high
            } = middle;
        }
        low
    }

    /// Later jobs may join a new job's batch, and make it longer.
    fn predict_new_service_time(&self) -> Duration {
        let runtime = self.function.estimator.get_runtime();
        let usual_count = runtime.map_or(1, |runtime| runtime.mean_size as usize);
        let job_count = 2 * usual_count.max(self.function.count_waiting_jobs() + 1);
        self.scheduler
            .predict_service_time(self.function, job_count)
    }

    fn get_queue_capacity(&self, remote_count: usize) -> usize {
        let local_count = self.function.max_slots * self.function.batch_size;
        (local_count.saturating_add(remote_count)).saturating_mul(self.get_pool().queue_per_slot)
    }

    /// Returns the wait up to which a job may exceed the queue's capacity. Workers that have been idle
    /// will drain a burst or the backlog of a stall, whereas an overload leaves no allowance.
    fn compute_burst_allowance(&self) -> Duration {
        let get_load = |function: &FunctionState| function.estimator.get_load(self.now);
        let own_load = get_load(self.function);
        let pool_load = own_load + self.iter_other_functions().map(get_load).sum::<f64>();
        let utilization = (own_load / self.function.get_slot_limit() as f64)
            .max(pool_load / self.get_pool().size as f64);
        MAX_BURST_WAIT.mul_f64((1.0 - utilization).max(0.0))
    }

    pub fn convert_to_retry_delay(&self, wait: Option<Duration>) -> Duration {
        let delay = wait.unwrap_or(self.get_pool().default_retry_delay);
        delay.max(MIN_RETRY_DELAY)
    }

    /// Predicts the wait of a job behind `queued_count` queued ones and the claimed ones. Returns
    /// `None` if the job would wait for a worker to start, or for a run that has no predicted end.
    pub fn predict_wait(
        &self,
        precedence: Precedence,
        queued_count: usize,
        max_overrun: u32,
    ) -> Option<Duration> {
        let (function, rank) = (self.function, precedence.rank);
        let batch_index =
            (function.count_claimed_jobs(precedence) + queued_count) / function.batch_size;
        let idle_count =
            self.count_available_slots(rank, |other: &FunctionState| {
                match std::ptr::eq(other, function) {
                    true => other.runs.len(),
                    false => other.count_committed_slots(Precedence::get_lowest(rank)),
                }
            });
        if batch_index < idle_count {
            return Some(Duration::ZERO);
        } else if function.is_multiplexed() {
            // Its many runs end at a steady rate.
            let total_time =
                function.predict_mean_runtime()? * (batch_index - idle_count + 1) as u32;
            return total_time.checked_div(function.get_slot_limit() as u32);
        }
        let mut free_times = SmallVec::<[_; 16]>::from_elem(Duration::ZERO, idle_count);
        free_times.extend(
            function
                .iter_remaining_times(self.now, max_overrun)
                .flatten(),
        );
        let even_share = self.compute_even_share().min(function.get_slot_limit());
        let missing_count = even_share.saturating_sub(idle_count + function.runs.len());
        if missing_count > 0 {
            let others = self.iter_other_functions();
            let times = others.flat_map(|other| other.iter_remaining_times(self.now, max_overrun));
            let mut times = SmallVec::<[_; 16]>::from_iter(times.flatten());
            if function.runs.is_empty() && self.get_pool().stall_slots > 0 {
                times.push(STALL_TIMEOUT);
            }
            times.sort_unstable();
            free_times.extend(times.into_iter().take(missing_count));
        }
        let mean = function.predict_mean_runtime();
        let mut wait = predict_start(free_times, mean, batch_index)?.max(Duration::from_nanos(1));
        for other in self.iter_other_functions() {
            let backlog = other.get_job_cost() * other.queue.count_jobs_above(rank) as u32;
            // A function that is limited by its own workers leaves the other slots alone.
            if other.get_slot_limit() + function.get_slot_limit() > self.get_pool().size {
                wait += backlog / self.get_pool().size as u32;
            }
        }
        Some(wait)
    }
}

/// Returns when run number `index` starts, if slots become free at `free_times` and each run takes
/// `runtime`.
fn predict_start(
    mut free_times: SmallVec<[Duration; 16]>,
    runtime: Option<Duration>,
    mut index: usize,
) -> Option<Duration> {
    free_times.sort_unstable();
    let Some(runtime) = runtime else {
        return free_times.get(index).copied();
    };
    // The slots take turns once each is free within one runtime of the first.
    while index > 0 && *free_times.last()? > free_times[0] + runtime {
        let time = free_times.remove(0) + runtime;
        free_times.insert(free_times.partition_point(|other| *other < time), time);
        index -= 1;
    }
    let round_count = index.checked_div(free_times.len())?;
    Some(free_times[index % free_times.len()] + runtime * round_count as u32)
}
