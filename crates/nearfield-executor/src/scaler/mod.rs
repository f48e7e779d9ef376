//! Starts workers for the functions whose `min_workers` is below their `concurrency`.
//! See `journal/workers-follow-demand.md`.
//!
//! A node whose backlog lasts runs a *survey*: it asks its peers for their demand and their workers,
//! plans for all of them, and tells each how many workers to have. No job moves for that. Jobs wait
//! in their queues without a claim, and a worker that has become ready takes them by work stealing.

mod plan;
mod pool;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use nearfield_wire::{FaceId, Outbox, Time, compute_sha256};

use self::pool::Pool;
pub use self::pool::PoolState;
use crate::Action;
use crate::catalog::Catalog;
use crate::peer_message::{PeerMessage, PoolReport};
use crate::scheduler::Scheduler;
use crate::work_stealer::WorkStealer;

/// The most jobs of one function that wait for workers to start.
const MAX_EXTENDED_QUEUE_LENGTH: usize = 2048;

/// The other parts of the executor that a survey uses.
pub(crate) struct SurveyContext<'a> {
    pub catalog: &'a Catalog,
    pub scheduler: &'a Scheduler,
    /// Its peers are surveyed.
    pub work_stealer: &'a WorkStealer,
    pub actions: &'a mut VecDeque<Action>,
    pub can_claim: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Scaler {
    /// Keyed by function index. A function with a fixed number of workers has no entry.
    pools: BTreeMap<usize, Pool>,
    /// The pools that may be due without having a backlog.
    watched_indexes: BTreeSet<usize>,
    next_check: Option<Time>,
}

impl Scaler {
    pub fn set_pool_state(
        &mut self,
        index: usize,
        state: PoolState,
        node_name: &str,
        catalog: &Catalog,
    ) {
        let function_name = &catalog.get_installed(index).name;
        let digest = compute_sha256(format!("{node_name} {function_name}").as_bytes());
        let pool = self.pools.entry(index).or_default();
        pool.rank = u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        pool.state = state;
    }

    pub fn has_pool(&self, index: usize) -> bool {
        self.pools.contains_key(&index)
    }

    pub fn record_arrival(&mut self, now: Time, index: usize) {
        if let Some(pool) = self.pools.get_mut(&index) {
            pool.record_arrival(now);
        }
    }

    /// A job has been refused or dropped for lack of a worker. Its deadline may be too short for any
    /// backlog to last.
    pub fn record_miss(&mut self, index: usize) {
        if let Some(pool) = self.pools.get_mut(&index) {
            pool.record_miss();
            self.watched_indexes.insert(index);
        }
    }

    /// Returns whether one more job may wait for the workers that the function can still get.
    pub fn can_extend_queue(&self, now: Time, index: usize, scheduler: &Scheduler) -> bool {
        (self.pools.get(&index)).is_some_and(|pool| pool.has_extended_queue(now))
            && scheduler.count_waiting_jobs(index) < MAX_EXTENDED_QUEUE_LENGTH
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_check
    }

    /// Begins and ends the surveys that are due.
    pub fn advance_surveys(
        &mut self,
        now: Time,
        context: &mut SurveyContext,
        out: &mut impl Outbox,
    ) {
        self.next_check = None;
        if self.pools.is_empty() {
            return;
        }
        let mut indexes = std::mem::take(&mut self.watched_indexes);
        indexes.extend(context.scheduler.iter_backlogs());
        indexes.retain(|&index| {
            let backlog_start = context.scheduler.get_backlog_start(index);
            while let Some(pool) = self.pools.get_mut(&index)
                && let Some(due_time) = pool.find_due_time(backlog_start)
            {
                if now < due_time {
                    let next_check = self.next_check.get_or_insert(due_time);
                    *next_check = due_time.min(*next_check);
                    return true;
                } else if pool.has_survey() {
                    self.end_survey(now, index, context, out);
                } else {
                    pool.begin_survey(now, context.work_stealer.iter_peers().collect());
                    let name = context.catalog.get_version_name(index);
                    let message = PeerMessage::PoolQuery { name, index };
                    (context.work_stealer.iter_peers()).for_each(|face| message.send(face, out));
                }
            }
            false
        });
        self.watched_indexes = indexes;
    }

    /// `report` is `None` if the peer does not serve the version.
    pub fn record_answer(&mut self, index: usize, face: FaceId, report: Option<PoolReport>) {
        if let Some(pool) = self.pools.get_mut(&index) {
            pool.record_answer(face, report);
        }
    }

    /// Adopts the plan of another node's survey, and returns the action that it needs here.
    pub fn apply_plan(
        &mut self,
        now: Time,
        index: usize,
        worker_count: u32,
        can_grow: bool,
        scheduler: &Scheduler,
    ) -> Option<Action> {
        self.pools.get_mut(&index)?.record_plan(now, can_grow);
        self.request_workers(index, worker_count, scheduler)
    }

    pub fn create_report(
        &mut self,
        now: Time,
        index: usize,
        scheduler: &Scheduler,
        can_claim: bool,
    ) -> PoolReport {
        let pool = self.pools.get_mut(&index);
        let (state, rank, jobs_per_second, missed_count) =
            pool.map_or_else(Default::default, |pool| {
                let jobs_per_second = pool.compute_arrival_rate(now);
                (
                    pool.state,
                    pool.rank,
                    jobs_per_second,
                    pool.take_missed_count(),
                )
            });
        let mut report = PoolReport {
            jobs_per_second,
            starting_count: state.starting_count,
            startup_duration: state.startup_duration,
            is_memory_short: state.is_memory_short,
            rank,
            ..scheduler.describe_demand(now, index, missed_count)
        };
        if !can_claim {
            (report.starting_count, report.max_count) = (0, 0);
        }
        let mut limit = report.count_workers() + state.startable_count;
        if state.is_memory_short {
            limit = limit.min(report.count_workers().max(1));
        }
        report.max_count = report.max_count.min(limit);
        report
    }

    fn end_survey(
        &mut self,
        now: Time,
        index: usize,
        context: &mut SurveyContext,
        out: &mut impl Outbox,
    ) {
        let scheduler = context.scheduler;
        let report = self.create_report(now, index, scheduler, context.can_claim);
        let pool = (self.pools.get_mut(&index)).expect("the pool has a survey");
        let plan = pool.end_survey(now, report, scheduler.iter_queue(index).next());
        for (face, worker_count) in plan.peer_counts {
            let message = PeerMessage::PoolPlan {
                name: context.catalog.get_version_name(index),
                worker_count,
                can_grow: plan.can_grow,
            };
            message.send(face, out);
        }
        (context.actions).extend(self.request_workers(index, plan.own_count, scheduler));
    }

    fn request_workers(
        &self,
        function_index: usize,
        worker_count: u32,
        scheduler: &Scheduler,
    ) -> Option<Action> {
        let starting_count = self.pools[&function_index].state.starting_count;
        let present_count = scheduler.count_ready_workers(function_index) + starting_count;
        (worker_count > present_count).then_some(Action::StartWorkers {
            function_index,
            worker_count,
        })
    }
}
