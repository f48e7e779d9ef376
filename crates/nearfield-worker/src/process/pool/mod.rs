//! Starts and stops a function's workers, and gives each one batch at a time.

mod multiplexed;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use nearfield_membership::function::FunctionConfig;
use nearfield_transport::{Task, read_clock, spawn_scoped_task, spawn_task};
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};

use self::multiplexed::MultiplexedService;
use super::dispatcher::Dispatcher;
use super::gpus::GpuAssignment;
use super::health::PoolHealth;
use super::launch::build_command;
use super::pool_usage::{PoolUsage, Surplus};
use super::shared_memory::SharedMemory;
use super::successor::{Successor, SuccessorSlot};
use super::worker::{BatchEnd, Worker, describe_execution_result};
use super::worker_state::{WorkerState, summarize_states};
use crate::context::FunctionContext;
use crate::run::{REPORT_INTERVAL, Run};
use crate::sandbox::RuleSnapshot;
use crate::{ExecutionResult, StartCause, WorkerStatus};

const UNHEALTHY_REASON: &str = "it failed far more requests than its peers";
const STALE_REPLY_REASON: &str =
    "its NDN client may not have read a reply to an earlier request's call";
pub(super) const WORKER_INDEX_VARIABLE: &str = "NEARFIELD_WORKER_INDEX";
const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
/// A worker that ends sooner without having read a request has failed to start.
const MIN_IDLE_LIFETIME: Duration = Duration::from_millis(250);
/// Requests wait for the replacement of a worker that started within this time.
const QUICK_STARTUP_DURATION: Duration = Duration::from_secs(2);
/// How long they wait.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct WorkerPool {
    function: Rc<FunctionContext>,
    states: RefCell<Vec<WorkerState>>,
    /// For each worker, signals that its state has become or ceased to be `Stopped`.
    resize_signals: Vec<Notify>,
    usage: RefCell<PoolUsage>,
    startup_duration: Cell<Duration>,
    successor_slots: Vec<SuccessorSlot>,
    health: RefCell<PoolHealth>,
    accepts_batches: Cell<bool>,
    shared_memory: SharedMemory,
    /// The batches that no worker has taken, and how long each has waited.
    queue: RefCell<VecDeque<(Vec<Run>, Duration)>>,
    /// Wakes the worker that has been idle longest, so that their error rates are comparable.
    batch_added: Notify,
    /// Replaces `batch_added` for a multiplexed function.
    dispatcher: Option<Dispatcher>,
    /// A batch has found no idle worker.
    batch_delayed: Notify,
    /// One worker at a time waits for the node's startup limiter, so that functions take turns.
    startup_turn: Mutex<()>,
    /// The runner has removed the function.
    is_closed: Cell<bool>,
}

impl WorkerPool {
    /// Returns the pool, and its tasks. The first of those own its workers, by their index.
    pub fn start(function: Rc<FunctionContext>) -> (Rc<Self>, Vec<Task<()>>) {
        let worker_count = function.config.get_max_workers() as usize;
        // Even without `min_workers`, one start shows whether the version works on this node.
        let initial_count = function.config.get_min_workers().max(1) as usize;
        let mut states = vec![WorkerState::Starting; initial_count];
        states.resize(worker_count, WorkerState::Stopped);
        let usage = PoolUsage::new(worker_count, function.config.get_idle_timeout());
        let pool = Rc::new(Self {
            dispatcher: (function.config.is_multiplexed())
                .then(|| Dispatcher::new(&function.config)),
            function,
            states: RefCell::new(states),
            resize_signals: (0..worker_count).map(|_| Notify::new()).collect(),
            usage: RefCell::new(usage),
            startup_duration: Cell::default(),
            successor_slots: (0..worker_count).map(|_| Default::default()).collect(),
            health: RefCell::new(PoolHealth::new(worker_count)),
            accepts_batches: Cell::new(false),
            shared_memory: SharedMemory::default(),
            queue: RefCell::default(),
            batch_added: Notify::new(),
            batch_delayed: Notify::new(),
            startup_turn: Mutex::new(()),
            is_closed: Cell::new(false),
        });
        if pool.function.config.follows_demand() {
            pool.function.runner.idle_workers.add_pool(&pool);
        }
        let tasks = (0..worker_count)
            .map(|index| spawn_scoped_task(pool.clone().maintain_worker(index)))
            .chain([spawn_scoped_task(pool.clone().watch_queue())])
            .chain([spawn_scoped_task({
                let pool = pool.clone();
                async move { pool.shared_memory.discard_oversized_arenas().await }
            })])
            .collect();
        (pool, tasks)
    }

    /// Starts workers until `worker_count` are ready or starting. A failed start ends the growth
    /// until its restart delay has passed.
    pub fn start_workers(&self, worker_count: usize, cause: StartCause) {
        let mut states = self.states.borrow_mut();
        if worker_count == 0 || states.iter().any(WorkerState::is_dead) {
            return;
        }
        self.usage.borrow_mut().record_demand();
        let mut active_count = states.iter().filter(|state| !state.is_stopped()).count();
        for (state, signal) in states.iter_mut().zip(&self.resize_signals) {
            if state.is_stopped() && active_count < worker_count {
                active_count += 1;
                *state = match cause {
                    StartCause::Requests => WorkerState::StartingOnDemand,
                    StartCause::Deployment => WorkerState::Starting,
                };
                signal.notify_one();
            }
        }
    }

    /// Returns since when the pool could have done without one of its workers, if it may stop one.
    pub(super) fn find_surplus(&self) -> Option<Surplus> {
        let idle_count = self.count_workers(&WorkerState::Idle);
        let ready_count = idle_count + self.count_workers(&WorkerState::Busy);
        let has_surplus = idle_count > self.queue.borrow().len()
            && ready_count > self.function.config.get_min_workers() as usize;
        has_surplus.then(|| self.usage.borrow().find_surplus(ready_count))?
    }

    /// Must follow [`Self::find_surplus`].
    pub(super) fn stop_idle_worker(&self, reason: &str) {
        let index = (self.states.borrow().iter()).rposition(|state| *state == WorkerState::Idle);
        let index = index.expect("the pool has a surplus");
        let FunctionConfig { name, version, .. } = &self.function.config;
        tracing::info!(function = %name, version, reason, "stopping an idle worker");
        self.set_state(index, WorkerState::Stopped);
        self.resize_signals[index].notify_one();
    }

    /// Stops the pool, whose tasks are `tasks`. Returns those of its idle workers, which end once these
    /// have exited. It kills the other workers.
    pub fn close(&self, tasks: impl Iterator<Item = Task<()>>) -> Vec<Task<()>> {
        self.is_closed.set(true);
        let mut idle_tasks = Vec::new();
        for (index, task) in (0..self.resize_signals.len()).zip(tasks) {
            if self.states.borrow()[index] == WorkerState::Idle {
                self.set_state(index, WorkerState::Stopped);
                self.resize_signals[index].notify_one();
                idle_tasks.push(task);
            }
        }
        idle_tasks
    }

    pub(super) fn uses_gpus(&self) -> bool {
        self.function.config.gpus > 0
    }

    pub fn submit_batch(&self, runs: Vec<Run>) {
        self.queue.borrow_mut().push_back((runs, Duration::ZERO));
        self.wake_worker();
        if self.queue.borrow().len() > self.count_workers(&WorkerState::Idle) {
            self.batch_delayed.notify_one();
        }
    }

    fn wake_worker(&self) {
        match &self.dispatcher {
            Some(dispatcher) => dispatcher.wake_selected_worker(),
            None => self.batch_added.notify_one(),
        }
    }

    pub fn submit_successor(&self, run: Run, predecessor_id: u64, timeout: Duration) {
        let mut slots = self.successor_slots.iter();
        match slots.find(|slot| slot.accepts_successor(predecessor_id)) {
            Some(slot) => slot.add_successor(run, timeout),
            None => spawn_task(async { end_unstarted_runs(vec![run], "no worker is ready") }),
        }
    }

    /// Keeps one worker running whenever its state is not `Stopped`.
    async fn maintain_worker(self: Rc<Self>, index: usize) {
        let mut restart_delay = MIN_RESTART_DELAY;
        while !self.is_closed.get() {
            (self.wait_for_resize(index, WorkerState::Stopped)).await;
            self.report_status();
            self.run_workers(index, &mut restart_delay).await;
        }
    }

    /// Waits until the worker's state is not `state`.
    async fn wait_for_resize(&self, index: usize, state: WorkerState) {
        while self.states.borrow()[index] == state {
            self.resize_signals[index].notified().await;
        }
    }

    /// Runs a worker and its replacements, until the pool stops it.
    async fn run_workers(&self, index: usize, restart_delay: &mut Duration) {
        let gpus = GpuAssignment::acquire(&self.function);
        let idle_workers = &self.function.runner.idle_workers;
        let mut is_first_worker = true;
        // A run for which the last worker has made way.
        let mut reserved_run = None;
        loop {
            let startup = async {
                idle_workers.wait_for_memory().await;
                self.start_worker(index, &gpus).await
            };
            let error = match hold_run_during(&mut reserved_run, startup).await {
                Ok((mut worker, startup_duration)) => {
                    let is_quick = startup_duration <= QUICK_STARTUP_DURATION;
                    let mut request_limit = self.function.config.max_requests_per_worker;
                    self.startup_duration.set(startup_duration);
                    if is_first_worker {
                        let ready_count = self.compute_status().ready as usize + 1;
                        self.usage.borrow_mut().record_use(ready_count);
                    }
                    if std::mem::take(&mut is_first_worker) && !is_quick {
                        // Workers with equal loads would otherwise all reload at the same time.
                        request_limit = request_limit
                            .map(|limit| rand::random_range(limit.div_ceil(2)..=limit));
                    }
                    let ready_time = Instant::now();
                    worker.request_limit = request_limit.unwrap_or(u64::MAX);
                    let reason = match &self.dispatcher {
                        Some(dispatcher) => {
                            let service = MultiplexedService::new(self, dispatcher, index);
                            service.serve(&mut worker, is_quick).await
                        }
                        None => (self.serve(index, &mut worker, is_quick, &mut reserved_run)).await,
                    };
                    if reason.as_deref() != Some(UNHEALTHY_REASON) {
                        self.health.borrow_mut().clear_history(index);
                    }
                    let Some(reason) = reason else {
                        *restart_delay = MIN_RESTART_DELAY;
                        return;
                    };
                    if worker.request_count > 0 || ready_time.elapsed() >= MIN_IDLE_LIFETIME {
                        let FunctionConfig { name, version, .. } = &self.function.config;
                        tracing::info!(function = %name, version, reason, "replacing a worker");
                        (self.function).update_counters(|counters| counters.worker_restarts += 1);
                        *restart_delay = MIN_RESTART_DELAY;
                        continue;
                    }
                    reason
                }
                Err(error) => error,
            };
            let message = format!("no worker for a rerun became ready: {error}");
            end_unstarted_runs(Vec::from_iter(reserved_run.take()), &message);
            // The node cannot measure a GPU's memory, so only a failed start shows that it is full.
            let is_first_failure = *restart_delay == MIN_RESTART_DELAY;
            if is_first_failure && self.uses_gpus() && idle_workers.release_gpu_memory().await {
                *restart_delay *= 2;
                continue;
            }
            self.handle_startup_failure(index, error);
            sleep(*restart_delay).await;
            *restart_delay = MAX_RESTART_DELAY.min(2 * *restart_delay);
            // A last worker keeps trying, because the node refuses the requests that would start it.
            let stopped_count = self.count_workers(&WorkerState::Stopped);
            let min_count = self.function.config.get_min_workers().max(1) as usize;
            if self.resize_signals.len() - stopped_count > min_count {
                return self.set_state(index, WorkerState::Stopped);
            }
        }
    }

    /// Returns a ready worker, and how long its process took to become ready.
    async fn start_worker(
        &self,
        index: usize,
        gpus: &GpuAssignment,
    ) -> Result<(Worker, Duration), String> {
        let mut command = build_command(&self.function);
        command.env(WORKER_INDEX_VARIABLE, index.to_string());
        gpus.set_variable(&mut command);
        let mut startup = pin!(async {
            let turn = self.startup_turn.lock().await;
            let limiter = &self.function.runner.startup_limiter;
            let permit = limiter.acquire_permit(self.function.config.class).await;
            drop(turn);
            let start_time = Instant::now();
            let worker = Worker::start(&self.function, command, permit).await?;
            Ok((worker, start_time.elapsed()))
        });
        if let Ok(outcome) = timeout(QUEUE_TIMEOUT, &mut startup).await {
            return outcome;
        }
        if self.states.borrow()[index] == WorkerState::Restarting {
            self.set_state(index, WorkerState::Starting);
        }
        startup.await
    }

    /// Runs `reserved_run` and further batches on `worker` until it is dead. Returns the reason, unless
    /// the pool has stopped it. A run that needs a new worker is left in `reserved_run`.
    async fn serve(
        &self,
        index: usize,
        worker: &mut Worker,
        is_quick_to_start: bool,
        reserved_run: &mut Option<Run>,
    ) -> Option<String> {
        let leave_service = || self.leave_service(index, is_quick_to_start);
        let record_result = |run: &Run, execution_result: &ExecutionResult| {
            self.health
                .borrow_mut()
                .record_result(index, execution_result, run.has_local_fault)
        };
        self.accepts_batches.set(worker.accepts_batches);
        match reserved_run {
            Some(_) => self.set_state(index, WorkerState::Busy),
            None => self.set_state(index, WorkerState::Idle),
        }
        let slot = &self.successor_slots[index];
        let mut is_unhealthy = false;
        loop {
            let batch = if let Some(run) = reserved_run.take() {
                worker.encode_batch(vec![run]).await
            } else if let Some(successor) = self.take_successor(index) {
                if successor.sent.is_none() && worker.may_have_stale_reply(&successor.run) {
                    leave_service();
                    successor.run.report_during(worker.retire()).await;
                    *reserved_run = Some(successor.run);
                    break Some(STALE_REPLY_REASON.into());
                }
                worker.encode_successor(successor).await
            } else {
                worker.update_arena(&self.shared_memory);
                let accepts_batches = worker.accepts_batches;
                let mut runs = tokio::select! {
                    biased;
                    () = self.wait_for_resize(index, WorkerState::Idle) => {
                        worker.retire().await;
                        break None;
                    }
                    error = worker.wait_for_idle_failure() => {
                        leave_service();
                        break Some(worker.stop_after_error(error).await);
                    }
                    () = self.shared_memory.arena_discarded.notified() => continue,
                    runs = self.take_batch(accepts_batches) => runs,
                };
                if worker.get_rule_snapshot().is_outdated() {
                    leave_service();
                    self.resubmit_unread_batch(runs, RuleSnapshot::REPLACEMENT_REASON);
                    worker.retire().await;
                    break Some(RuleSnapshot::REPLACEMENT_REASON.into());
                }
                if worker.may_have_stale_reply(&runs[0]) {
                    leave_service();
                    let run = runs.remove(0);
                    if !runs.is_empty() {
                        self.resubmit_unread_batch(runs, STALE_REPLY_REASON);
                    }
                    run.report_during(worker.retire()).await;
                    *reserved_run = Some(run);
                    break Some(STALE_REPLY_REASON.into());
                }
                if worker.request_count > 0
                    && let Some(run) = runs.pop_if(|run| run.needs_new_worker)
                {
                    leave_service();
                    run.report_during(worker.retire()).await;
                    *reserved_run = Some(run);
                    break Some("a last attempt needs all of its memory_bytes".into());
                }
                self.states.borrow_mut()[index] = WorkerState::Busy;
                worker.encode_batch(runs).await
            };
            let Some(batch) = batch else {
                self.states.borrow_mut()[index] = WorkerState::Idle;
                continue;
            };
            let is_queue_empty = self.queue.borrow().is_empty();
            let on_reply = |run: Run, execution_result| {
                record_result(&run, &execution_result);
                run.end(execution_result)
            };
            let batch_end = (worker.run_batch(batch, slot, is_queue_empty, on_reply)).await;
            (self.usage.borrow_mut()).record_batch(self.count_workers(&WorkerState::Busy));
            match batch_end {
                BatchEnd::Answered(run, execution_result) => {
                    // A condemned worker's last request says nothing about its replacement.
                    if !is_unhealthy {
                        record_result(&run, &execution_result);
                        is_unhealthy =
                            (self.health.borrow_mut()).decide_replacement(index, read_clock());
                    }
                    let is_outdated = worker.get_rule_snapshot().is_outdated();
                    if is_unhealthy || is_outdated {
                        worker.request_limit = worker.request_count;
                    }
                    // A worker that has read its next request must run it.
                    if worker.request_count < worker.request_limit
                        || !worker.withdraw_successor(slot)
                    {
                        if slot.is_empty() {
                            self.states.borrow_mut()[index] = WorkerState::Idle;
                        }
                        run.end(execution_result);
                        continue;
                    }
                    leave_service();
                    run.end(execution_result);
                    worker.retire().await;
                    if is_unhealthy {
                        (self.function).update_counters(|counters| counters.unhealthy_workers += 1);
                        break Some(UNHEALTHY_REASON.into());
                    }
                    break Some(match is_outdated {
                        true => RuleSnapshot::REPLACEMENT_REASON.into(),
                        false => "it reached max_requests_per_worker".into(),
                    });
                }
                BatchEnd::Interrupted(runs, execution_result) => {
                    leave_service();
                    runs.into_iter()
                        .for_each(|run| run.end(execution_result.clone()));
                    break Some(describe_execution_result(execution_result));
                }
                BatchEnd::Unread(runs, reason) => {
                    leave_service();
                    self.resubmit_unread_batch(runs, &reason);
                    break Some(reason);
                }
            }
        }
    }

    fn leave_service(&self, index: usize, is_quick_to_start: bool) {
        match is_quick_to_start {
            true => self.set_state(index, WorkerState::Restarting),
            false => self.set_state(index, WorkerState::Starting),
        }
    }

    /// A successor that has not been sent goes behind the batches that wait for a replacement.
    fn take_successor(&self, index: usize) -> Option<Successor> {
        let successor = self.successor_slots[index].take_successor()?;
        self.function.report_start(successor.run.id);
        if successor.sent.is_some() || self.queue.borrow().is_empty() {
            return Some(successor);
        }
        self.states.borrow_mut()[index] = WorkerState::Idle;
        self.submit_batch(vec![successor.run]);
        None
    }

    /// Waits for a batch. It may be cancelled.
    async fn take_batch(&self, accepts_batches: bool) -> Vec<Run> {
        loop {
            let Some((mut runs, wait_duration)) = self.queue.borrow_mut().pop_front() else {
                self.batch_added.notified().await;
                continue;
            };
            if !accepts_batches && runs.len() > 1 {
                self.return_batch(runs.split_off(1), wait_duration);
            }
            return runs;
        }
    }

    fn return_batch(&self, runs: Vec<Run>, wait_duration: Duration) {
        self.queue.borrow_mut().push_front((runs, wait_duration));
        self.wake_worker();
        self.batch_delayed.notify_one();
    }

    /// Gives the batch to another worker if one is free or about to be, and otherwise to the node.
    fn resubmit_unread_batch(&self, runs: Vec<Run>, reason: &str) {
        let free_count =
            self.count_workers(&WorkerState::Idle) + self.count_workers(&WorkerState::Restarting);
        if self.queue.borrow().len() < free_count {
            self.return_batch(runs, Duration::ZERO);
        } else {
            end_unstarted_runs(runs, &format!("no worker read the request: {reason}"));
        }
    }

    /// Reports progress for the batches that wait, until they are cancelled or time out.
    async fn watch_queue(self: Rc<Self>) {
        loop {
            if self.queue.borrow().is_empty() {
                self.batch_delayed.notified().await;
            }
            sleep(REPORT_INTERVAL).await;
            // An event's callback may submit a batch, so the queue cannot stay borrowed.
            // A run that caused the pool's start waits for it, which `startup_timeout` bounds.
            let is_loading = self.count_workers(&WorkerState::Starting)
                == self.states.borrow().len()
                && self.function.get_counters().worker_restarts == 0;
            for (runs, wait_duration) in self.queue.take().into_iter().rev() {
                if (wait_duration >= QUEUE_TIMEOUT && !is_loading)
                    || runs.iter().all(Run::is_cancelled)
                {
                    end_unstarted_runs(runs, "no worker is ready");
                } else {
                    runs.iter().for_each(|run| run.report_progress(None));
                    self.return_batch(runs, wait_duration + REPORT_INTERVAL);
                }
            }
        }
    }

    fn handle_startup_failure(&self, index: usize, error: String) {
        let message = format!("no worker became ready: {error}");
        self.set_state(index, WorkerState::Dead(error.clone()));
        if self.compute_status().count_usable() > 0 {
            let FunctionConfig { name, version, .. } = &self.function.config;
            return tracing::warn!(function = %name, version, error, "a worker failed to start");
        }
        for (runs, _) in self.queue.take() {
            end_unstarted_runs(runs, &message);
        }
    }

    fn count_workers(&self, expected_state: &WorkerState) -> usize {
        let states = self.states.borrow();
        (states.iter().filter(|state| *state == expected_state)).count()
    }

    fn set_state(&self, index: usize, state: WorkerState) {
        self.states.borrow_mut()[index] = state;
        // The worker may have been the one that a queued batch was meant for.
        self.batch_delayed.notify_one();
        self.report_status();
    }

    pub(super) fn report_status(&self) {
        if !self.is_closed.get() {
            self.function.set_status(self.compute_status());
        }
    }

    pub fn compute_status(&self) -> WorkerStatus {
        WorkerStatus {
            accepts_batches: self.accepts_batches.get(),
            startup_duration: self.startup_duration.get(),
            is_memory_short: self.function.runner.idle_workers.is_memory_short(),
            ..summarize_states(&self.states.borrow())
        }
    }
}

/// Reports the progress of the run in `slot` until `future` completes, and ends it if it is cancelled.
async fn hold_run_during<T>(slot: &mut Option<Run>, future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    if let Some(run) = slot {
        tokio::select! {
            output = run.report_during(&mut future) => return output,
            () = run.wait_for_cancellation() => {}
        }
    }
    if let Some(run) = slot.take() {
        run.end(ExecutionResult::Cancelled);
    }
    future.await
}

fn end_unstarted_runs(runs: Vec<Run>, message: &str) {
    for run in runs {
        run.end(ExecutionResult::NotStarted(message.to_owned().into()));
    }
}
