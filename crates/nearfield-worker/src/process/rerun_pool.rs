//! Temporary workers that each run one last attempt of a multiplexed function at a time.
//!
//! A crash uses an attempt of every request in flight. If their reruns shared a process again, the
//! request at fault would exhaust them all. The runner's caller limits how many run at once.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use nearfield_transport::{Task, spawn_scoped_task};
use tokio::sync::{Mutex, Notify};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::available_memory::measure_available_share;
use super::launch::build_command;
use super::pool::WORKER_INDEX_VARIABLE;
use super::successor::SuccessorSlot;
use super::worker::{BatchEnd, Worker};
use crate::ExecutionResult;
use crate::context::FunctionContext;
use crate::run::{REPORT_INTERVAL, Run};

/// A worker stops after one to two times this long without a rerun.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// The value of a worker's `NEARFIELD_WORKER_INDEX`, which is free again once this is dropped.
struct WorkerIndex(u32, Rc<RefCell<BTreeSet<u32>>>);

impl Drop for WorkerIndex {
    fn drop(&mut self) {
        self.1.borrow_mut().remove(&self.0);
    }
}

pub(crate) struct RerunPool {
    function: Rc<FunctionContext>,
    used_indexes: Rc<RefCell<BTreeSet<u32>>>,
    /// Each with the end of its last rerun, oldest first.
    idle_workers: RefCell<Vec<(Worker, WorkerIndex, Instant)>>,
    worker_added: Notify,
    /// Workers start one at a time, so that each start sees the memory that the last has taken.
    startup_turn: Mutex<()>,
}

impl RerunPool {
    pub fn new(function: Rc<FunctionContext>) -> Rc<Self> {
        Rc::new(Self {
            function,
            used_indexes: Rc::default(),
            idle_workers: RefCell::default(),
            worker_added: Notify::new(),
            startup_turn: Mutex::new(()),
        })
    }

    pub async fn stop_idle_workers(self: Rc<Self>) {
        loop {
            sleep(IDLE_TIMEOUT).await;
            let expired = Vec::from_iter(
                (self.idle_workers.borrow_mut())
                    .extract_if(.., |(_, _, time)| time.elapsed() >= IDLE_TIMEOUT),
            );
            for (mut worker, _index, _) in expired {
                worker.retire().await;
            }
        }
    }

    /// Returns a task for each idle worker, which ends once that has exited.
    pub fn close(&self) -> impl Iterator<Item = Task<()>> {
        let workers = self.idle_workers.take().into_iter();
        workers.map(|(mut worker, ..)| spawn_scoped_task(async move { worker.retire().await }))
    }

    pub async fn run_execution(self: Rc<Self>, run: Run) {
        let acquisition = async {
            tokio::select! {
                biased;
                outcome = self.acquire_worker() => outcome,
                () = run.wait_for_cancellation() => Err("the request was cancelled".into()),
            }
        };
        let (mut worker, index) = match run.report_during(acquisition).await {
            Ok(worker) => worker,
            Err(error) => {
                let message = format!("no worker for a rerun became ready: {error}");
                return run.end(ExecutionResult::NotStarted(message.into()));
            }
        };
        let Some(batch) = worker.encode_batch(vec![run]).await else {
            return worker.retire().await;
        };
        let slot = SuccessorSlot::default();
        let on_reply = |run: Run, execution_result| run.end(execution_result);
        let (runs, execution_result) = match worker.run_batch(batch, &slot, false, on_reply).await {
            BatchEnd::Answered(run, execution_result) => {
                let config = &self.function.config;
                // The memory that this request has left would count against the next one's limit.
                if run.has_local_fault
                    || config.memory_bytes.is_some()
                    || config.max_requests_per_worker == Some(worker.request_count)
                {
                    run.end(execution_result);
                    return worker.retire().await;
                }
                (self.idle_workers.borrow_mut()).push((worker, index, Instant::now()));
                self.worker_added.notify_one();
                (vec![run], execution_result)
            }
            BatchEnd::Interrupted(runs, execution_result) => (runs, execution_result),
            BatchEnd::Unread(runs, reason) => (runs, ExecutionResult::NotStarted(reason.into())),
        };
        (runs.into_iter()).for_each(|run| run.end(execution_result.clone()));
    }

    /// Takes an idle worker, or starts one. It may be cancelled.
    async fn acquire_worker(&self) -> Result<(Worker, WorkerIndex), String> {
        let _turn = tokio::select! {
            biased;
            worker = self.take_idle_worker() => return Ok(worker),
            turn = async {
                let turn = self.startup_turn.lock().await;
                self.wait_for_memory().await;
                turn
            } => turn,
        };
        let config = &self.function.config;
        let index = (config.get_max_workers()..)
            .find(|index| self.used_indexes.borrow_mut().insert(*index))
            .map(|index| WorkerIndex(index, self.used_indexes.clone()))
            .expect("an index is free");
        let mut command = build_command(&self.function);
        command.env(WORKER_INDEX_VARIABLE, index.0.to_string());
        let limiter = &self.function.runner.startup_limiter;
        let permit = limiter.acquire_permit(config.class).await;
        Ok((Worker::start(&self.function, command, permit).await?, index))
    }

    async fn take_idle_worker(&self) -> (Worker, WorkerIndex) {
        loop {
            if let Some((worker, index, _)) = self.idle_workers.borrow_mut().pop() {
                return (worker, index);
            }
            self.worker_added.notified().await;
        }
    }

    /// While memory is short, the pool has only one worker.
    async fn wait_for_memory(&self) {
        let reserved_share = f64::from(self.function.runner.options.memory_reserve_percent) / 100.0;
        while !self.used_indexes.borrow().is_empty()
            && (spawn_blocking(measure_available_share).await)
                .is_ok_and(|share| share < reserved_share)
        {
            sleep(REPORT_INTERVAL).await;
        }
    }
}
