//! Keeps a function's workers running, and leases each to one execution at a time.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use nearfield_server::spawn_task;
use tokio::sync::{Notify, oneshot};

use super::worker::Worker;
use super::{Launcher, convert_params_to_json};
use crate::progress::ProgressReporter;
use crate::{Execution, FunctionResult, StartError};

/// Starting workers can occupy every core. A restarted node registers first, because the reruns of
/// its predecessor's work wait for that.
const FIRST_START_DELAY: Duration = Duration::from_millis(150);
const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);

/// A borrowed worker. Dropping `return_channel` without a send makes the pool start a replacement.
struct Lease {
    worker: Worker,
    return_channel: oneshot::Sender<Worker>,
}

struct PoolState {
    launcher: Rc<Launcher>,
    /// The executions that wait for a worker, oldest first.
    waiters: RefCell<std::collections::VecDeque<oneshot::Sender<Result<Lease, String>>>>,
    waiter_added: Notify,
    /// The number of workers that are idle or running a request.
    ready_count: Cell<u32>,
    is_available: Cell<bool>,
}

pub(crate) struct WorkerPool {
    state: Rc<PoolState>,
}

impl WorkerPool {
    pub fn start(launcher: Rc<Launcher>) -> Self {
        let state = Rc::new(PoolState {
            launcher,
            waiters: RefCell::default(),
            waiter_added: Notify::new(),
            ready_count: Cell::new(0),
            is_available: Cell::new(true),
        });
        for _ in 0..state.launcher.config.concurrency.unwrap_or(1) {
            spawn_task(state.clone().maintain_worker());
        }
        Self { state }
    }

    pub fn count_ready_workers(&self) -> u32 {
        self.state.ready_count.get()
    }

    pub async fn run_execution(
        &self,
        execution: Execution,
        progress: &ProgressReporter,
    ) -> Result<FunctionResult, StartError> {
        let preparation = async {
            let params_json = convert_params_to_json(execution.params).await?;
            Ok::<_, String>((params_json, self.acquire_lease().await?))
        };
        let (
            params_json,
            Lease {
                mut worker,
                return_channel,
            },
        ) = progress.report_during(preparation).await?;
        let request = worker.run_request(&params_json, &execution.blobs, progress);
        let config = &self.state.launcher.config;
        Ok(match progress.supervise_execution(config, request).await {
            Ok(Ok(result)) => {
                let _ = return_channel.send(worker);
                result
            }
            Ok(Err(error)) => Err(worker.stop_after_error(error).await),
            Err(timeout_message) => {
                worker.kill_and_wait().await;
                Err(timeout_message)
            }
        })
    }

    async fn acquire_lease(&self) -> Result<Lease, String> {
        let (sender, receiver) = oneshot::channel();
        self.state.waiters.borrow_mut().push_back(sender);
        self.state.waiter_added.notify_last();
        receiver.await.expect("the pool answers every waiter")
    }
}

impl PoolState {
    /// Keeps one worker running, for ever.
    async fn maintain_worker(self: Rc<Self>) {
        tokio::time::sleep(FIRST_START_DELAY).await;
        let mut restart_delay = MIN_RESTART_DELAY;
        loop {
            match Worker::start(&self.launcher).await {
                Ok(worker) => {
                    self.ready_count.update(|count| count + 1);
                    if !self.is_available.replace(true) {
                        self.launcher.report_availability(None);
                    }
                    let request_count = self.lease_worker_until_failure(worker).await;
                    self.ready_count.update(|count| count - 1);
                    if request_count > 0 {
                        restart_delay = MIN_RESTART_DELAY;
                        continue;
                    }
                }
                Err(error) => self.handle_startup_failure(&error),
            }
            tokio::time::sleep(restart_delay).await;
            restart_delay = MAX_RESTART_DELAY.min(2 * restart_delay);
        }
    }

    /// Returns the number of requests that `worker` was given.
    async fn lease_worker_until_failure(&self, mut worker: Worker) -> u64 {
        let function = &self.launcher.config.name;
        let mut request_count = 0;
        loop {
            let waiter = tokio::select! {
                biased;
                error = worker.wait_for_idle_failure() => {
                    let error = worker.stop_after_error(error).await;
                    tracing::warn!(%function, error, "replacing an idle worker");
                    return request_count;
                }
                waiter = self.take_waiter() => waiter,
            };
            request_count += 1;
            let (return_channel, returned_worker) = oneshot::channel();
            let _ = waiter.send(Ok(Lease {
                worker,
                return_channel,
            }));
            let Ok(healthy_worker) = returned_worker.await else {
                tracing::warn!(%function, "replacing a worker that crashed or timed out");
                return request_count;
            };
            worker = healthy_worker;
        }
    }

    async fn take_waiter(&self) -> oneshot::Sender<Result<Lease, String>> {
        loop {
            if let Some(waiter) = self.waiters.borrow_mut().pop_front() {
                return waiter;
            }
            self.waiter_added.notified().await;
        }
    }

    fn handle_startup_failure(&self, error: &str) {
        if self.ready_count.get() > 0 {
            let function = &self.launcher.config.name;
            return tracing::warn!(%function, error, "a worker failed to start");
        }
        let message = format!("no worker became ready: {error}");
        for waiter in self.waiters.take() {
            let _ = waiter.send(Err(message.clone()));
        }
        self.is_available.set(false);
        self.launcher.report_availability(Some(message));
    }
}
