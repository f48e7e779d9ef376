//! Keeps a function's workers running, and gives each one batch at a time.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use nearfield_membership::function::FunctionConfig;
use nearfield_transport::{Task, read_clock, spawn_scoped_task, spawn_task};
use tokio::sync::{Mutex, Notify};
use tokio::time::{sleep, timeout};

use super::gpus::GpuAssignment;
use super::health::PoolHealth;
use super::launch::build_command;
use super::shared_memory::SharedMemory;
use super::successor::{Successor, SuccessorSlot};
use super::worker::{BatchEnd, Worker, describe_execution_result};
use super::worker_state::{WorkerState, summarize_states};
use crate::context::FunctionContext;
use crate::run::{REPORT_INTERVAL, Run};
use crate::{ExecutionResult, WorkerStatus};

const WORKER_INDEX_VARIABLE: &str = "NEARFIELD_WORKER_INDEX";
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
    successor_slots: Vec<SuccessorSlot>,
    health: RefCell<PoolHealth>,
    accepts_batches: Cell<bool>,
    shared_memory: SharedMemory,
    /// The batches that no worker has taken, and how long each has waited.
    queue: RefCell<VecDeque<(Vec<Run>, Duration)>>,
    /// Wakes the worker that has been idle longest, so that their error rates are comparable.
    batch_added: Notify,
    /// A batch has found no idle worker.
    batch_delayed: Notify,
    /// One worker at a time waits for the node's startup limiter, so that functions take turns.
    startup_turn: Mutex<()>,
}

impl WorkerPool {
    /// Returns the pool, and the tasks that own its workers.
    pub fn start(function: Rc<FunctionContext>) -> (Rc<Self>, Vec<Task<()>>) {
        let worker_count = function.config.concurrency.unwrap_or(1) as usize;
        let pool = Rc::new(Self {
            function,
            states: RefCell::new(vec![WorkerState::Starting; worker_count]),
            successor_slots: (0..worker_count).map(|_| Default::default()).collect(),
            health: RefCell::new(PoolHealth::new(worker_count)),
            accepts_batches: Cell::new(false),
            shared_memory: SharedMemory::default(),
            queue: RefCell::default(),
            batch_added: Notify::new(),
            batch_delayed: Notify::new(),
            startup_turn: Mutex::new(()),
        });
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

    pub fn submit_batch(&self, runs: Vec<Run>) {
        self.queue.borrow_mut().push_back((runs, Duration::ZERO));
        self.batch_added.notify_one();
        if self.queue.borrow().len() > self.count_workers(&WorkerState::Idle) {
            self.batch_delayed.notify_one();
        }
    }

    pub fn submit_successor(&self, run: Run, predecessor_id: u64, timeout: Duration) {
        let mut slots = self.successor_slots.iter();
        match slots.find(|slot| slot.accepts_successor(predecessor_id)) {
            Some(slot) => slot.add_successor(run, timeout),
            None => spawn_task(async { end_unstarted_runs(vec![run], "no worker is ready") }),
        }
    }

    /// Keeps one worker running, for ever.
    async fn maintain_worker(self: Rc<Self>, index: usize) {
        self.report_status();
        let gpus = GpuAssignment::acquire(&self.function);
        let mut restart_delay = MIN_RESTART_DELAY;
        let mut is_first_worker = true;
        loop {
            let error = match self.start_worker(index, &gpus).await {
                Ok((mut worker, startup_duration)) => {
                    let is_quick = startup_duration <= QUICK_STARTUP_DURATION;
                    let mut request_limit = self.function.config.max_requests_per_worker;
                    if std::mem::take(&mut is_first_worker) && !is_quick {
                        // Workers with equal loads would otherwise all reload at the same time.
                        request_limit = request_limit
                            .map(|limit| rand::random_range(limit.div_ceil(2)..=limit));
                    }
                    let ready_time = Instant::now();
                    worker.request_limit = request_limit.unwrap_or(u64::MAX);
                    let reason = self.serve(index, &mut worker, is_quick).await;
                    if worker.request_count > 0 || ready_time.elapsed() >= MIN_IDLE_LIFETIME {
                        let FunctionConfig { name, version, .. } = &self.function.config;
                        tracing::info!(function = %name, version, reason, "replacing a worker");
                        (self.function).update_counters(|counters| counters.worker_restarts += 1);
                        restart_delay = MIN_RESTART_DELAY;
                        continue;
                    }
                    reason
                }
                Err(error) => error,
            };
            self.handle_startup_failure(index, error);
            sleep(restart_delay).await;
            restart_delay = MAX_RESTART_DELAY.min(2 * restart_delay);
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
            let permit = self.function.runner.startup_limiter.acquire_permit().await;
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

    /// Runs batches on `worker` until it is dead, and returns the reason.
    async fn serve(&self, index: usize, worker: &mut Worker, is_quick_to_start: bool) -> String {
        let leave_service = || match is_quick_to_start {
            true => self.set_state(index, WorkerState::Restarting),
            false => self.set_state(index, WorkerState::Starting),
        };
        let record_result = |run: &Run, execution_result: &ExecutionResult| {
            self.health
                .borrow_mut()
                .record_result(index, execution_result, run.has_local_fault)
        };
        self.accepts_batches.set(worker.accepts_batches);
        self.set_state(index, WorkerState::Idle);
        let slot = &self.successor_slots[index];
        let mut is_unhealthy = false;
        let reason = loop {
            let batch = if let Some(successor) = self.take_successor(slot) {
                worker.encode_successor(successor).await
            } else {
                worker.update_arena(&self.shared_memory);
                let accepts_batches = worker.accepts_batches;
                let runs = tokio::select! {
                    biased;
                    error = worker.wait_for_idle_failure() => {
                        leave_service();
                        break worker.stop_after_error(error).await;
                    }
                    () = self.shared_memory.arena_discarded.notified() => continue,
                    runs = self.take_batch(accepts_batches) => runs,
                };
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
            match worker
                .run_batch(batch, slot, is_queue_empty, on_reply)
                .await
            {
                BatchEnd::Answered(run, execution_result) => {
                    // A condemned worker's last request says nothing about its replacement.
                    if !is_unhealthy {
                        record_result(&run, &execution_result);
                        is_unhealthy =
                            (self.health.borrow_mut()).decide_replacement(index, read_clock());
                    }
                    if is_unhealthy {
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
                        return "it failed far more requests than its peers".into();
                    }
                    break "it reached max_requests_per_worker".into();
                }
                BatchEnd::Interrupted(runs, execution_result) => {
                    leave_service();
                    runs.into_iter()
                        .for_each(|run| run.end(execution_result.clone()));
                    break describe_execution_result(execution_result);
                }
                BatchEnd::Unread(runs, reason) => {
                    leave_service();
                    self.resubmit_unread_batch(runs, &reason);
                    break reason;
                }
            }
        };
        self.health.borrow_mut().clear_history(index);
        reason
    }

    /// A successor that has not been sent goes behind the batches that wait for a replacement.
    fn take_successor(&self, slot: &SuccessorSlot) -> Option<Successor> {
        let successor = slot.take_successor()?;
        self.function.report_start(successor.run.id);
        if successor.sent.is_some() || self.queue.borrow().is_empty() {
            return Some(successor);
        }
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
        self.batch_added.notify_one();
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

    fn report_status(&self) {
        self.function.set_status(self.compute_status());
    }

    fn compute_status(&self) -> WorkerStatus {
        summarize_states(&self.states.borrow(), self.accepts_batches.get())
    }
}

fn end_unstarted_runs(runs: Vec<Run>, message: &str) {
    for run in runs {
        run.end(ExecutionResult::NotStarted(message.to_owned().into()));
    }
}
