//! Serves a pool's requests on a worker that runs up to `max_requests_in_flight` at once.

use std::cell::{Cell, RefCell};
use std::future::pending;

use super::WorkerPool;
use crate::ExecutionResult;
use crate::process::dispatcher::Dispatcher;
use crate::process::in_flight::RequestSource;
use crate::process::worker::Worker;
use crate::process::worker_state::WorkerState;
use crate::run::Run;
use crate::sandbox::RuleSnapshot;

pub(super) struct MultiplexedService<'a> {
    pool: &'a WorkerPool,
    dispatcher: &'a Dispatcher,
    index: usize,
    /// How many more requests `max_requests_per_worker` allows.
    remaining_count: Cell<u64>,
    /// Once this is set, the worker only finishes its requests.
    retirement_reason: Cell<Option<&'static str>>,
    rule_snapshot: RefCell<RuleSnapshot>,
}

impl<'a> MultiplexedService<'a> {
    pub fn new(pool: &'a WorkerPool, dispatcher: &'a Dispatcher, index: usize) -> Self {
        Self {
            pool,
            dispatcher,
            index,
            remaining_count: Cell::default(),
            retirement_reason: Cell::default(),
            rule_snapshot: RefCell::default(),
        }
    }

    /// Runs requests on `worker` until it is dead. Returns the reason, unless the pool has stopped it.
    pub async fn serve(&self, worker: &mut Worker, is_quick_to_start: bool) -> Option<String> {
        let (pool, index) = (self.pool, self.index);
        self.remaining_count.set(worker.request_limit);
        self.rule_snapshot.replace(worker.get_rule_snapshot());
        self.dispatcher.set_stalled(index, false);
        pool.set_state(index, WorkerState::Idle);
        loop {
            worker.update_arena(&pool.shared_memory);
            let run = tokio::select! {
                biased;
                () = pool.wait_for_resize(index, WorkerState::Idle) => {
                    worker.retire().await;
                    return None;
                }
                error = worker.wait_for_idle_failure() => {
                    pool.leave_service(index, is_quick_to_start);
                    return Some(worker.stop_after_error(error).await);
                }
                () = pool.shared_memory.arena_discarded.notified() => continue,
                run = self.take_run() => run,
            };
            if self.retirement_reason.get() == Some(RuleSnapshot::REPLACEMENT_REASON) {
                pool.leave_service(index, is_quick_to_start);
                self.dispatcher.end_request(index);
                pool.return_batch(vec![run], Default::default());
            } else if let Err((interruption, reason)) = worker.run_multiplexed(run, self).await {
                pool.leave_service(index, is_quick_to_start);
                for run in interruption.unread.into_iter().rev() {
                    self.dispatcher.end_request(index);
                    pool.return_batch(vec![run], Default::default());
                }
                for (run, execution_result) in interruption.ended {
                    self.dispatcher.end_request(index);
                    let execution_result = (self.rule_snapshot.borrow())
                        .classify_result(&run.params, execution_result);
                    run.end(execution_result);
                }
                return Some(reason);
            }
            if let Some(reason) = self.retirement_reason.get() {
                worker.retire().await;
                return Some(reason.into());
            }
            self.set_stalled(false);
            pool.states.borrow_mut()[index] = WorkerState::Idle;
        }
    }
}

impl RequestSource for MultiplexedService<'_> {
    async fn take_run(&self) -> Run {
        if self.retirement_reason.get().is_some() {
            return pending().await;
        }
        // A multiplexed function has no batches.
        let take_run = || self.pool.queue.borrow_mut().pop_front()?.0.pop();
        let run = self.dispatcher.wait_for_turn(self.index, take_run).await;
        self.pool.states.borrow_mut()[self.index] = WorkerState::Busy;
        if self.rule_snapshot.borrow().is_outdated() {
            self.retire_worker(RuleSnapshot::REPLACEMENT_REASON);
        }
        self.remaining_count.update(|count| count - 1);
        if self.remaining_count.get() == 0 {
            self.retire_worker("it reached max_requests_per_worker");
        }
        run
    }

    fn end_run(&self, run: Run, execution_result: ExecutionResult) {
        let execution_result = self
            .rule_snapshot
            .borrow()
            .classify_result(&run.params, execution_result);
        let (pool, index) = (self.pool, self.index);
        (pool.usage.borrow_mut()).record_batch(pool.count_workers(&WorkerState::Busy));
        // A retiring worker's last requests say nothing about its replacement.
        let is_unhealthy = self.retirement_reason.get().is_none() && !run.is_cancelled() && {
            let mut health = pool.health.borrow_mut();
            health.record_result(index, &execution_result, run.has_local_fault);
            health.decide_replacement(index, nearfield_transport::read_clock())
        };
        if is_unhealthy {
            (pool.function).update_counters(|counters| counters.unhealthy_workers += 1);
            self.retire_worker(super::UNHEALTHY_REASON);
        }
        self.dispatcher.end_request(index);
        run.end(execution_result);
    }

    /// The node then counts the worker as not ready, so that routers prefer other nodes.
    fn set_stalled(&self, is_stalled: bool) {
        if self.retirement_reason.get().is_none()
            && self.dispatcher.set_stalled(self.index, is_stalled)
        {
            let state = match is_stalled {
                true => WorkerState::Starting,
                false => WorkerState::Busy,
            };
            self.pool.set_state(self.index, state);
        }
    }

    /// Its requests may take up to `max_runtime`, so the node must not wait for its replacement.
    fn retire_worker(&self, reason: &'static str) {
        if self.retirement_reason.get().is_none() {
            self.retirement_reason.set(Some(reason));
            self.dispatcher.withdraw_worker(self.index);
            self.pool.set_state(self.index, WorkerState::Starting);
        }
    }
}
