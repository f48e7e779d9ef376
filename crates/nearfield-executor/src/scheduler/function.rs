//! One function's jobs on their way to a worker: queued, claiming, granted and running.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nearfield_membership::function::{FunctionClass, FunctionConfig, FunctionKind};
use nearfield_wire::{Key, Priority, Time};
use smallvec::SmallVec;

use super::queue::{FairQueue, Precedence, Rank};
use super::runtime::{Runtime, RuntimeEstimator};
use super::{MAX_GRANT_WAIT, RunId};

/// A run that has lasted this much longer than predicted is no longer about to end.
const OVERDUE_MARGIN: Duration = Duration::from_millis(25);

/// A faster function is limited by its claims and its messages rather than by its workers.
const MIN_RUN_COST: Duration = Duration::from_millis(1);

/// Added to the lead of a queued job's claim, for a late timer.
const EARLY_CLAIM_MARGIN: Duration = Duration::from_millis(2);

/// A batch's runtime depends on its size, so its members claim this long before the predicted end.
const BATCH_CLAIM_LEAD: Duration = Duration::from_millis(25);

/// The longest that pacing delays a batch. It is well within a grant's lifetime.
const MAX_PACING_INTERVAL: Duration = Duration::from_millis(25);

// Otherwise a job would claim again for the same overdue run as soon as it had released its grant.
const _: () = assert!(
    OVERDUE_MARGIN.as_millis() + BATCH_CLAIM_LEAD.as_millis() <= MAX_GRANT_WAIT.as_millis()
);

/// A job that holds its claim and waits for a worker.
#[derive(Clone, Debug)]
pub(super) struct Grant {
    pub key: Key,
    pub precedence: Precedence,
    pub granted_at: Time,
    /// Pacing does not delay the job beyond this, since it would miss its deadline or lose its grant.
    pub latest_start_time: Time,
    /// The job releases its claim if it has not started by then.
    pub expires_at: Time,
    /// Only jobs of one binding share a worker. A second attempt has `None`, and runs alone.
    pub batch_binding: Option<Box<[u8]>>,
}

/// One use of a slot: a single execution or a batch.
#[derive(Debug)]
pub(super) struct Run {
    pub id: RunId,
    pub started_at: Time,
    pub member_count: usize,
    pub unfinished_count: usize,
    pub first_member: Key,
    pub successor: Option<Successor>,
}

impl Run {
    pub fn new(id: RunId, now: Time, members: &[Key]) -> Self {
        Self {
            id,
            started_at: now,
            member_count: members.len(),
            unfinished_count: members.len(),
            first_member: members[0],
            successor: None,
        }
    }
}

#[derive(Debug)]
pub(super) struct FunctionState {
    pub class: FunctionClass,
    kind: FunctionKind,
    pub pool_index: usize,
    /// Above 1 only for a multiplexed function.
    pub slots_per_worker: usize,
    /// The lower of the slots of the function's `concurrency` and its pool's size.
    pub max_slots: usize,
    pub batch_size: usize,
    /// `None` if the driver has reported no worker count.
    pub ready_slots: Option<usize>,
    pub queue: FairQueue,
    /// One entry for each claim in progress.
    pub claims: Vec<Precedence>,
    /// The claims that are granted, and wait for the read of their job's register.
    pub slot_holds: Vec<SlotHold>,
    /// Oldest first.
    pub grants: VecDeque<Grant>,
    /// The number of `claims` and `grants` of each precedence. A busy batch function has hundreds.
    claimed_counts: BTreeMap<Precedence, usize>,
    pub runs: Vec<Run>,
    pub estimator: RuntimeEstimator,
    pub last_requested_at: Option<Time>,
}

/// Keeps a slot from the grants of lower ranks.
#[derive(Debug)]
pub(super) struct SlotHold {
    pub key: Key,
    pub rank: Rank,
    pub expires_at: Time,
}

impl FunctionState {
    pub fn new(config: &FunctionConfig, pool_index: usize, pool_size: usize) -> Self {
        let max_workers = pool_size.min(config.concurrency.unwrap_or(u32::MAX) as usize);
        let slots_per_worker = config.get_requests_per_worker() as usize;
        // Each worker's first call may load a model, which matters little beside a long run.
        let warm_up_count = max_workers * usize::from(config.class == FunctionClass::Short);
        Self {
            class: config.class,
            kind: config.kind,
            pool_index,
            slots_per_worker,
            max_slots: max_workers * slots_per_worker,
            batch_size: config.max_batch_size as usize,
            ready_slots: None,
            queue: FairQueue::default(),
            claims: Vec::new(),
            slot_holds: Vec::new(),
            grants: VecDeque::new(),
            claimed_counts: BTreeMap::new(),
            runs: Vec::new(),
            estimator: RuntimeEstimator::new(warm_up_count),
            last_requested_at: None,
        }
    }

    /// Returns how many runs the function's workers allow at once.
    pub fn get_slot_limit(&self) -> usize {
        self.max_slots.min(self.ready_slots.unwrap_or(usize::MAX))
    }

    pub fn is_multiplexed(&self) -> bool {
        self.slots_per_worker > 1
    }

    /// Returns whether the driver runs the function in persistent workers.
    pub fn has_workers(&self) -> bool {
        self.kind == FunctionKind::Worker && self.ready_slots.is_some()
    }

    /// Returns whether the runtime justifies refusing a job that would finish late.
    pub fn has_reliable_runtime(&self) -> bool {
        self.estimator.is_reliable()
    }

    /// Predicts the duration of a run for which `job_count` jobs wait.
    pub fn predict_runtime(&self, job_count: usize) -> Option<Duration> {
        let runtime = self.estimator.get_runtime()?;
        Some(match self.batch_size {
            1 => runtime.median,
            _ => runtime.predict_batch(job_count.clamp(1, self.batch_size)),
        })
    }

    /// Predicts the average duration of a series of full runs.
    pub fn predict_mean_runtime(&self) -> Option<Duration> {
        let mean = self.estimator.get_runtime()?.predict_batch(self.batch_size);
        Some(mean.max(MIN_RUN_COST))
    }

    /// Returns the worker time that one job is expected to take.
    pub fn get_job_cost(&self) -> Duration {
        self.predict_mean_runtime().unwrap_or(MIN_RUN_COST) / self.batch_size as u32
    }

    pub fn count_waiting_jobs(&self) -> usize {
        self.queue.count_jobs() + self.claims.len() + self.grants.len() + self.count_successors()
    }

    /// Returns whether a queued, claiming or granted job is a call that a function has made.
    pub fn has_waiting_child(&self) -> bool {
        let count_above =
            |priority, is_child| self.queue.count_jobs_above(Rank { priority, is_child });
        let grants = self.grants.iter().map(|grant| &grant.precedence);
        (grants.chain(&self.claims)).any(|precedence| precedence.rank.is_child)
            || (Priority::ALL.into_iter())
                .any(|priority| count_above(priority, false) > count_above(priority, true))
    }

    fn count_successors(&self) -> usize {
        let runs = self.runs.iter();
        #[cfg(test)]
        let runs =
            runs.inspect(|_| known_issues::READ_COUNT.set(known_issues::READ_COUNT.get() + 1));
        runs.filter(|run| run.successor.is_some()).count()
    }

    /// Returns whether a queued job would claim now to follow `run`, which is not overdue.
    pub fn is_about_to_end(&self, run: &Run, now: Time, claim_lead: Duration) -> bool {
        let lead = self.get_early_claim_lead(claim_lead);
        (self.predict_end(run)).is_some_and(|end| end <= now + lead && now < end + lead)
    }

    /// Returns the runtime unless it varies too much to predict a run's end.
    fn get_regular_runtime(&self) -> Option<Runtime> {
        let runtime = self.estimator.get_runtime();
        runtime.filter(|runtime| self.batch_size > 1 || runtime.deviation <= OVERDUE_MARGIN)
    }

    /// A multiplexed worker does not idle during a claim, so nothing starts early for its runs' ends.
    fn predict_end(&self, run: &Run) -> Option<Time> {
        if self.is_multiplexed() {
            return None;
        }
        Some(run.started_at + self.predict_runtime(run.member_count)?)
    }

    /// Counts the claiming, granted and succeeding jobs that would start before a new one of `precedence`.
    pub fn count_claimed_jobs(&self, precedence: Precedence) -> usize {
        let counts = self.claimed_counts.iter();
        let counts = counts.filter_map(|(other, count)| (*other >= precedence).then_some(count));
        counts.sum::<usize>() + self.count_successors()
    }

    pub fn get_claimed_count_mut(&mut self, precedence: Precedence) -> &mut usize {
        self.claimed_counts.entry(precedence).or_default()
    }

    /// Counts the running batches and those that [`Self::count_claimed_jobs`] will form.
    pub fn count_committed_slots(&self, precedence: Precedence) -> usize {
        self.runs.len()
            + self
                .count_claimed_jobs(precedence)
                .div_ceil(self.batch_size)
    }

    /// Bounds the runs and the waiting jobs together, in constant time. Each run
    /// may have a successor.
    pub fn count_max_used_slots(&self) -> usize {
        2 * self.runs.len() + self.queue.count_jobs() + self.claims.len() + self.grants.len()
    }

    pub fn is_active(&self) -> bool {
        self.count_waiting_jobs() + self.runs.len() > 0
    }

    /// Returns how long a job can wait for a worker at no cost, because it claims meanwhile.
    pub fn get_claim_lead(&self, claim_lead: Duration) -> Duration {
        match self.batch_size {
            1 => claim_lead,
            _ => BATCH_CLAIM_LEAD,
        }
    }

    /// A late claim idles a worker, while an early one costs little. So a queued job claims early
    /// enough for a slow claim and a late timer.
    fn get_early_claim_lead(&self, claim_lead: Duration) -> Duration {
        (2 * self.get_claim_lead(claim_lead) + EARLY_CLAIM_MARGIN)
            .min(BATCH_CLAIM_LEAD.max(claim_lead))
    }

    /// Like [`Self::count_committed_slots`], at the time when a claim that starts now is granted.
    pub fn predict_used_slots(
        &self,
        now: Time,
        precedence: Precedence,
        claim_lead: Duration,
    ) -> usize {
        let committed_count = self.count_committed_slots(precedence);
        // A job that claimed for an unpredictable end could not move to an idle node meanwhile.
        let Some(runtime) = self.get_regular_runtime() else {
            return committed_count;
        };
        let lead = self.get_early_claim_lead(claim_lead);
        let (mut ending_count, mut punctual_count) = (0, 0);
        for end in self.runs.iter().filter_map(|run| self.predict_end(run)) {
            if now < end + OVERDUE_MARGIN {
                punctual_count += 1;
                ending_count += usize::from(end <= now + lead);
            }
        }
        // Short runs end at a steady rate even if their runtimes vary, or are below the lead.
        if runtime.mean <= OVERDUE_MARGIN && self.batch_size == 1 {
            let runs_per_slot = lead.div_duration_f64(runtime.mean).min(4.0);
            ending_count = ending_count.max((f64::from(punctual_count) * runs_per_slot) as usize);
        }
        committed_count.saturating_sub(ending_count)
    }

    /// Counts the runs whose predicted end is within `horizon` of `now`.
    pub fn count_ending_runs(&self, now: Time, horizon: Duration) -> usize {
        let runs = self.get_regular_runtime().map_or(&[][..], |_| &self.runs);
        let ends = runs.iter().filter_map(|run| self.predict_end(run));
        ends.filter(|end| now < *end + horizon && *end < now + horizon)
            .count()
    }

    /// Returns the next time after `now` at which a run is about to end.
    pub fn find_next_claim_time(&self, now: Time, claim_lead: Duration) -> Option<Time> {
        let lead = self.get_early_claim_lead(claim_lead);
        let times = self
            .runs
            .iter()
            .filter_map(|run| Some(self.predict_end(run)? - lead));
        times.filter(|time| *time > now).min()
    }

    /// Returns when the granted jobs should start. The last idle worker waits for claims that
    /// began together with the oldest grant's, because their jobs would otherwise wait a whole run.
    pub fn get_batch_start_time(&self, claim_lead: Duration) -> Option<Time> {
        let oldest = self.grants.front()?;
        let awaits_members = !self.claims.is_empty()
            && self.grants.len() < self.batch_size
            && self.runs.len() + 1 == self.get_slot_limit();
        let start_time = oldest.granted_at + claim_lead * u32::from(awaits_members);
        Some(start_time.max(self.get_paced_start_time().unwrap_or(Time::ZERO)))
    }

    /// Spreads the starts of partial batches evenly over the part of a runtime that does not depend
    /// on the batch's size. A burst would otherwise occupy every worker with its first few jobs, and
    /// the rest would wait for a whole run. See `journal/paced-batches.md`.
    fn get_paced_start_time(&self) -> Option<Time> {
        if self.grants.len() >= self.batch_size {
            return None;
        }
        let last_start_time = self.runs.iter().map(|run| run.started_at).max()?;
        let fixed_cost = self.estimator.get_runtime()?.predict_batch(0);
        let interval = fixed_cost.checked_div(self.get_slot_limit() as u32)?;
        let start_time = last_start_time + interval.min(MAX_PACING_INTERVAL);
        (self
            .grants
            .iter()
            .all(|grant| start_time < grant.latest_start_time))
        .then_some(start_time)
    }

    /// Lists the members of the next run: the oldest grant of the highest precedence, and its batch mates.
    pub fn list_batch_members(&self) -> SmallVec<[Key; 1]> {
        let mut grants = SmallVec::<[_; 8]>::from_iter(&self.grants);
        grants.sort_by_key(|grant| std::cmp::Reverse(grant.precedence));
        if grants[0].batch_binding.is_none() {
            return [grants[0].key].into();
        }
        let members = grants
            .iter()
            .filter(|grant| grant.batch_binding == grants[0].batch_binding);
        members
            .map(|grant| grant.key)
            .take(self.batch_size)
            .collect()
    }

    /// Predicts the time left in each run. An overdue run is expected to last as long again, up to
    /// `max_overrun` medians. An unmeasured function's runs have no predicted end.
    pub fn iter_remaining_times(
        &self,
        now: Time,
        max_overrun: u32,
    ) -> impl Iterator<Item = Option<Duration>> {
        self.runs.iter().map(move |run| {
            let (median, elapsed) = (
                self.predict_runtime(run.member_count)?,
                now - run.started_at,
            );
            Some(
                median
                    .abs_diff(elapsed)
                    .min(median.saturating_mul(max_overrun)),
            )
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Successor {
    pub id: RunId,
    pub key: Key,
}

#[cfg(test)]
mod known_issues {
    use std::cell::Cell;

    use nearfield_membership::function::FunctionKind;

    use super::*;
    use crate::ComputeSettings;
    use crate::scheduler::{DEFAULT_RANK, Flow, Scheduler, SchedulingOptions};

    thread_local! {
        /// The runs that [`FunctionState::count_successors`] has read.
        pub static READ_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    /// Counts the reads of one admission, while a multiplexed function has `run_count` runs.
    fn count_reads(run_count: u64) -> usize {
        let mut scheduler = Scheduler::new(&ComputeSettings::default());
        let config = FunctionConfig {
            max_requests_in_flight: Some(4096),
            ..FunctionConfig::new("/async".parse().unwrap(), "1", FunctionKind::Worker)
        };
        scheduler.set_ready_workers(0, &config, 8, false);
        let members = [Key(Default::default())];
        let runs = (0..run_count).map(|id| Run::new(RunId(id), Time::ZERO, &members));
        scheduler.get_function_mut(0).runs.extend(runs);
        let options = SchedulingOptions {
            flow: Flow {
                rank: DEFAULT_RANK,
                caller: 1,
            },
            deadline: Time::MAX,
        };
        READ_COUNT.set(0);
        scheduler.decide_admission(Time::ZERO, 0, &config, &options, 0);
        READ_COUNT.get()
    }

    /// From about 20,000 runs on a node, these scans leave no time to start a run of any function.
    #[test]
    #[should_panic(expected = "an admission reads every run")]
    fn admission_is_independent_of_the_number_of_runs() {
        let read_counts = [200, 20_000].map(count_reads);
        assert!(
            read_counts[1] <= 2 * read_counts[0],
            "an admission reads every run: {read_counts:?} reads"
        );
    }
}
