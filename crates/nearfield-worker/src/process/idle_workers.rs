//! Stops the workers above a function's `min_workers` after its `idle_timeout`, or sooner if the node
//! needs their memory.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use nearfield_transport::spawn_task;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::available_memory::measure_available_share;
use super::pool::WorkerPool;

/// One worker gives way in each interval, so that the next measurement shows the effect.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A stopped worker has exited or been killed after this time, and its GPU's driver has cleaned up.
const GPU_RELEASE_DELAY: Duration = Duration::from_millis(1500);

pub(crate) struct IdleWorkers {
    /// The pools that follow demand. The task of [`Self::check_pools`] runs while this is not empty.
    pools: RefCell<Vec<Weak<WorkerPool>>>,
    reserved_share: f64,
    is_memory_short: Cell<bool>,
}

impl IdleWorkers {
    pub fn new(memory_reserve_percent: u8) -> Rc<Self> {
        Rc::new(Self {
            pools: RefCell::default(),
            reserved_share: f64::from(memory_reserve_percent) / 100.0,
            is_memory_short: Cell::new(false),
        })
    }

    pub(super) fn add_pool(self: &Rc<Self>, pool: &Rc<WorkerPool>) {
        if self.pools.borrow().is_empty() {
            spawn_task(self.clone().check_pools());
        }
        self.pools.borrow_mut().push(Rc::downgrade(pool));
    }

    pub(super) fn is_memory_short(&self) -> bool {
        self.is_memory_short.get()
    }

    /// Delays a start for as long as idle workers are giving way.
    pub(super) async fn wait_for_memory(&self) {
        while self.is_memory_short() && self.find_longest_idle(|_| true).is_some() {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Stops every idle worker that has a GPU and may give way. Returns whether there was one, once
    /// its memory is free.
    pub(super) async fn release_gpu_memory(&self) -> bool {
        let mut has_stopped_worker = false;
        while let Some(pool) = self.find_longest_idle(WorkerPool::uses_gpus) {
            pool.stop_idle_worker("another worker has failed to start on a GPU");
            has_stopped_worker = true;
        }
        if has_stopped_worker {
            sleep(GPU_RELEASE_DELAY).await;
        }
        has_stopped_worker
    }

    async fn check_pools(self: Rc<Self>) {
        while !self.pools.borrow().is_empty() {
            let available_share = spawn_blocking(measure_available_share).await;
            let is_short = available_share.is_ok_and(|share| share < self.reserved_share);
            if self.is_memory_short.replace(is_short) != is_short {
                (self.list_pools().iter()).for_each(|pool| pool.report_status());
            }
            for pool in self.list_pools() {
                while (pool.find_surplus()).is_some_and(|surplus| surplus.has_timed_out) {
                    pool.stop_idle_worker("no request needs it");
                }
            }
            if is_short && let Some(pool) = self.find_longest_idle(|_| true) {
                pool.stop_idle_worker("available memory is below compute.memory_reserve_percent");
            }
            sleep(CHECK_INTERVAL).await;
            (self.pools.borrow_mut()).retain(|pool| pool.strong_count() > 0);
        }
        self.is_memory_short.set(false);
    }

    /// Returns the pool whose surplus worker gives way first.
    fn find_longest_idle(&self, is_eligible: fn(&WorkerPool) -> bool) -> Option<Rc<WorkerPool>> {
        let pools = (self.list_pools().into_iter()).filter(|pool| is_eligible(pool));
        let (_, pool) = pools
            .filter_map(|pool| Some((pool.find_surplus()?.idle_duration, pool)))
            .max_by_key(|(idle_duration, _)| *idle_duration)?;
        Some(pool)
    }

    fn list_pools(&self) -> Vec<Rc<WorkerPool>> {
        Vec::from_iter(self.pools.borrow().iter().filter_map(Weak::upgrade))
    }
}
