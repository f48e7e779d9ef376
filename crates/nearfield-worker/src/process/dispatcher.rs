//! Chooses the multiplexed worker that gets a pool's next request.

use std::cell::Cell;

use nearfield_membership::function::FunctionConfig;
use tokio::sync::Notify;

#[derive(Default)]
struct WorkerLoad {
    request_count: Cell<usize>,
    /// The worker's task is in [`Dispatcher::wait_for_turn`].
    is_waiting: Cell<bool>,
    is_stalled: Cell<bool>,
    wakeup: Notify,
}

pub(super) struct Dispatcher {
    workers: Vec<WorkerLoad>,
    max_request_count: usize,
    min_worker_count: usize,
}

/// Keeps a worker eligible. Its turn passes to another when this is dropped.
struct WaitGuard<'a>(&'a Dispatcher, usize);

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.withdraw_worker(self.1);
    }
}

impl Dispatcher {
    pub fn new(config: &FunctionConfig) -> Self {
        Self {
            workers: Vec::from_iter((0..config.get_max_workers()).map(|_| Default::default())),
            max_request_count: config.get_requests_per_worker() as usize,
            min_worker_count: config.get_min_workers() as usize,
        }
    }

    /// Waits until it is the turn of the worker `index` and `take_request` has one. It may be cancelled.
    pub async fn wait_for_turn<T>(&self, index: usize, take_request: impl Fn() -> Option<T>) -> T {
        let worker = &self.workers[index];
        worker.is_waiting.set(true);
        let _guard = WaitGuard(self, index);
        loop {
            if self.select_worker() != Some(index) {
                self.wake_selected_worker();
            } else if let Some(request) = take_request() {
                worker.request_count.update(|count| count + 1);
                return request;
            }
            worker.wakeup.notified().await;
        }
    }

    /// The worker's pending [`Self::wait_for_turn`], if it has one, never completes.
    pub fn withdraw_worker(&self, index: usize) {
        self.workers[index].is_waiting.set(false);
        self.wake_selected_worker();
    }

    /// A stalled worker gets no turn. Returns whether this has changed its state.
    pub fn set_stalled(&self, index: usize, is_stalled: bool) -> bool {
        let has_changed = self.workers[index].is_stalled.replace(is_stalled) != is_stalled;
        self.wake_selected_worker();
        has_changed
    }

    pub fn end_request(&self, index: usize) {
        self.workers[index].request_count.update(|count| count - 1);
        self.wake_selected_worker();
    }

    pub fn wake_selected_worker(&self) {
        if let Some(index) = self.select_worker() {
            self.workers[index].wakeup.notify_one();
        }
    }

    /// Selects the least loaded of the first `min_workers`, or of as many as the requests need. The
    /// others become idle, and can stop.
    fn select_worker(&self) -> Option<usize> {
        let get_load = |worker: &WorkerLoad| worker.request_count.get();
        let request_count: usize = self.workers.iter().map(get_load).sum();
        let needed_count = (request_count + 1).div_ceil(self.max_request_count);
        (self.workers.iter().enumerate())
            .filter(|(_, worker)| worker.is_waiting.get() && !worker.is_stalled.get())
            .take(needed_count.max(self.min_worker_count))
            .min_by_key(|(_, worker)| get_load(worker))
            .filter(|(_, worker)| get_load(worker) < self.max_request_count)
            .map(|(index, _)| index)
    }
}
