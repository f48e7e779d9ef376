//! Runs the scaler's surveys, and answers those of other nodes.

use nearfield_replication::Storage;
use nearfield_wire::{FaceId, Outbox, Time, compute_sha256};

use super::Executor;
use crate::Action;
use crate::peer_message::{PeerMessage, PoolReport, VersionName};
use crate::scaler::PoolState;
use crate::scheduler::{Admission, SchedulingOptions};

/// The most jobs of one function that wait for workers to start.
const MAX_EXTENDED_QUEUE_LENGTH: usize = 2048;

impl<S: Storage> Executor<S> {
    /// Describes the workers of an installed function that are not ready. From the first call on, the
    /// node asks for workers with [`Action::StartWorkers`].
    pub fn set_pool_state(&mut self, function_index: usize, state: PoolState) {
        let config = self.catalog.get_installed(function_index);
        self.scheduler.register_function(function_index, config);
        let digest =
            compute_sha256(format!("{} {}", self.replier.node_name, config.name).as_bytes());
        let pool = self.scaler.pools.entry(function_index).or_default();
        pool.rank = u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        pool.state = state;
        self.load.request_check();
    }

    /// Like [`Scheduler::decide_admission`](crate::scheduler::Scheduler::decide_admission), which
    /// counts only ready workers. A job may also wait for those that its function can still get, but
    /// such jobs leave half of the input memory to other functions.
    pub(super) fn decide_admission(
        &mut self,
        now: Time,
        index: usize,
        options: &SchedulingOptions,
        remote_count: usize,
    ) -> Admission {
        let config = self.catalog.get_installed(index);
        let admission =
            (self.scheduler).decide_admission(now, index, config, options, remote_count);
        if let Admission::TooLate { .. } | Admission::QueueFull { .. } = admission {
            if (self.scaler.pools.get(&index)).is_some_and(|pool| pool.has_extended_queue(now))
                && self.scheduler.count_waiting_jobs(index) < MAX_EXTENDED_QUEUE_LENGTH
                && !self.inputs.is_half_full()
            {
                return Admission::Queued;
            }
            self.scaler.record_miss(index);
        }
        admission
    }

    /// Begins and ends the surveys that are due.
    pub(super) fn scale_pools(&mut self, now: Time, out: &mut impl Outbox) {
        self.scaler.next_check = None;
        if self.scaler.pools.is_empty() {
            return;
        }
        let mut indexes = std::mem::take(&mut self.scaler.watched_indexes);
        indexes.extend(self.scheduler.iter_backlogs());
        indexes.retain(|&index| {
            let backlog_start = self.scheduler.get_backlog_start(index);
            while let Some(pool) = self.scaler.pools.get_mut(&index)
                && let Some(due_time) = pool.find_due_time(backlog_start)
            {
                if now < due_time {
                    let next_check = self.scaler.next_check.get_or_insert(due_time);
                    *next_check = due_time.min(*next_check);
                    return true;
                } else if pool.has_survey() {
                    self.end_survey(now, index, out);
                } else {
                    pool.begin_survey(now, self.work_stealer.iter_peers().collect());
                    let name = self.catalog.get_version_name(index);
                    let message = PeerMessage::PoolQuery { name, index };
                    (self.work_stealer.iter_peers()).for_each(|face| message.send(face, out));
                }
            }
            false
        });
        self.scaler.watched_indexes = indexes;
    }

    fn end_survey(&mut self, now: Time, index: usize, out: &mut impl Outbox) {
        let report = self.create_pool_report(now, index);
        let queue_head = self.scheduler.iter_queue(index).next();
        let pool = (self.scaler.pools.get_mut(&index)).expect("the pool has a survey");
        let plan = pool.end_survey(now, report, queue_head);
        for (face, worker_count) in plan.peer_counts {
            let message = PeerMessage::PoolPlan {
                name: self.catalog.get_version_name(index),
                worker_count,
                can_grow: plan.can_grow,
            };
            message.send(face, out);
        }
        self.start_workers(index, plan.own_count);
    }

    pub(super) fn answer_pool_query(
        &mut self,
        now: Time,
        face: FaceId,
        name: VersionName<'_>,
        index: usize,
        out: &mut impl Outbox,
    ) {
        let own_index = self.register_version(name);
        let report = own_index.map(|own_index| self.create_pool_report(now, own_index));
        PeerMessage::PoolAnswer { index, report }.send(face, out);
    }

    pub(super) fn handle_pool_plan(
        &mut self,
        now: Time,
        name: VersionName<'_>,
        worker_count: u32,
        can_grow: bool,
    ) {
        if let Some(index) = self.register_version(name)
            && let Some(pool) = self.scaler.pools.get_mut(&index)
        {
            pool.record_plan(now, can_grow);
            self.start_workers(index, worker_count);
        }
    }

    fn start_workers(&mut self, function_index: usize, worker_count: u32) {
        let starting_count = self.scaler.pools[&function_index].state.starting_count;
        if worker_count > self.scheduler.count_ready_workers(function_index) + starting_count {
            self.actions.push_back(Action::StartWorkers {
                function_index,
                worker_count,
            });
        }
    }

    fn create_pool_report(&mut self, now: Time, index: usize) -> PoolReport {
        let pool = self.scaler.pools.get_mut(&index);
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
            ..self.scheduler.describe_demand(now, index, missed_count)
        };
        if !self.load.reaches_replicas || self.find_refusal(now).is_some() {
            (report.starting_count, report.max_count) = (0, 0);
        }
        let mut limit = report.count_workers() + state.startable_count;
        if state.is_memory_short {
            limit = limit.min(report.count_workers().max(1));
        }
        report.max_count = report.max_count.min(limit);
        report
    }
}
