//! Execution slots, per-function concurrency limits and the queues in front of them.

use std::collections::VecDeque;

use nearfield_config::{ComputeSettings, FunctionClass};
use nearfield_wire::Key;

use crate::SlotUsage;

/// The right to run one execution of a function.
#[derive(Debug)]
#[must_use = "a slot stays in use until it is released"]
pub(crate) struct Slot {
    function_index: usize,
}

impl Slot {
    pub fn get_function_index(&self) -> usize {
        self.function_index
    }
}

/// The slots and the queue of one function class.
#[derive(Debug)]
struct Pool {
    total: u32,
    free: u32,
    /// Each waiting job's key and function index, oldest first.
    queue: VecDeque<(Key, usize)>,
    queue_per_slot: u32,
}

#[derive(Debug)]
struct FunctionUsage {
    class: FunctionClass,
    /// The lower of the function's concurrency limit and its pool's size.
    total: u32,
    free: u32,
    queued: u32,
    /// How many of `total` executions would have to wait for a worker to start.
    unready: u32,
}

#[derive(Debug)]
pub(crate) struct Scheduler {
    /// Indexed by `FunctionClass`.
    pools: [Pool; 2],
    functions: Vec<FunctionUsage>,
}

impl Scheduler {
    /// `functions` has the class and concurrency limit of each installed function.
    pub fn new(
        settings: &ComputeSettings,
        functions: impl IntoIterator<Item = (FunctionClass, Option<u32>)>,
    ) -> Self {
        let pools = [
            (settings.slots, settings.queue_per_slot),
            (settings.long_slots, settings.long_queue_per_slot),
        ]
        .map(|(total, queue_per_slot)| Pool {
            total,
            free: total,
            queue: VecDeque::new(),
            queue_per_slot,
        });
        let functions = functions
            .into_iter()
            .map(|(class, concurrency)| {
                let total = pools[class as usize]
                    .total
                    .min(concurrency.unwrap_or(u32::MAX));
                FunctionUsage {
                    class,
                    total,
                    free: total,
                    queued: 0,
                    unready: 0,
                }
            })
            .collect();
        Self { pools, functions }
    }

    /// Returns how many more executions of the function could start now.
    pub fn count_free_slots(&self, function_index: usize) -> u32 {
        let function = &self.functions[function_index];
        function.free.min(self.pools[function.class as usize].free)
    }

    /// Like [`Self::count_free_slots`], without the slots whose worker is still starting.
    pub fn count_ready_slots(&self, function_index: usize) -> u32 {
        let function = &self.functions[function_index];
        self.count_free_slots(function_index)
            .min(function.free.saturating_sub(function.unready))
    }

    pub fn set_ready_workers(&mut self, function_index: usize, ready_count: u32) {
        let function = &mut self.functions[function_index];
        function.unready = function.total.saturating_sub(ready_count);
    }

    pub fn acquire_slot(&mut self, function_index: usize) -> Option<Slot> {
        (self.count_free_slots(function_index) > 0).then(|| {
            let function = &mut self.functions[function_index];
            function.free -= 1;
            self.pools[function.class as usize].free -= 1;
            Slot { function_index }
        })
    }

    pub fn release_slot(&mut self, slot: Option<Slot>) {
        if let Some(Slot { function_index }) = slot {
            let function = &mut self.functions[function_index];
            function.free += 1;
            self.pools[function.class as usize].free += 1;
        }
    }

    /// A function's share of the queue follows its concurrency limit, so that its backlog neither
    /// waits longer than others nor crowds them out.
    pub fn has_queue_space(&self, function_index: usize) -> bool {
        let function = &self.functions[function_index];
        let pool = &self.pools[function.class as usize];
        function.queued < function.total.saturating_mul(pool.queue_per_slot)
            && pool.queue.len() < pool.total as usize * pool.queue_per_slot as usize
    }

    pub fn enqueue_job(&mut self, key: Key, function_index: usize) {
        let function = &mut self.functions[function_index];
        function.queued += 1;
        self.pools[function.class as usize]
            .queue
            .push_back((key, function_index));
    }

    /// Removes the oldest queued job that can have a slot, and acquires that slot.
    pub fn dequeue_runnable_job(&mut self) -> Option<(Key, Slot)> {
        let functions = &mut self.functions;
        let (key, function_index) = self
            .pools
            .iter_mut()
            .filter(|pool| pool.free > 0)
            .find_map(|pool| {
                let position = pool
                    .queue
                    .iter()
                    .position(|(_, index)| functions[*index].free > 0)?;
                pool.queue.remove(position)
            })?;
        functions[function_index].queued -= 1;
        Some((key, self.acquire_slot(function_index)?))
    }

    /// Removes `key` from its queue, if it is in one.
    pub fn remove_job(&mut self, key: Key) {
        for pool in &mut self.pools {
            let position = pool.queue.iter().position(|(queued, _)| *queued == key);
            if let Some((_, function_index)) =
                position.and_then(|position| pool.queue.remove(position))
            {
                self.functions[function_index].queued -= 1;
            }
        }
    }

    /// Empties both queues.
    pub fn dequeue_all_jobs(&mut self) -> Vec<Key> {
        self.functions
            .iter_mut()
            .for_each(|function| function.queued = 0);
        self.pools
            .iter_mut()
            .flat_map(|pool| pool.queue.drain(..))
            .map(|(key, _)| key)
            .collect()
    }

    pub fn get_usage(&self, class: FunctionClass) -> SlotUsage {
        let pool = &self.pools[class as usize];
        SlotUsage {
            used: (pool.total - pool.free).into(),
            total: pool.total.into(),
            queued: pool.queue.len() as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT: usize = 0;
    const LIMITED: usize = 1;
    const LONG: usize = 2;

    fn create_scheduler() -> Scheduler {
        let settings = ComputeSettings {
            slots: 2,
            long_slots: 1,
            queue_per_slot: 1,
            ..ComputeSettings::default()
        };
        let functions = [
            (FunctionClass::Short, None),
            (FunctionClass::Short, Some(1)),
            (FunctionClass::Long, None),
        ];
        Scheduler::new(&settings, functions)
    }

    #[test]
    fn classes_do_not_share_slots() {
        let mut scheduler = create_scheduler();
        assert!(scheduler.acquire_slot(LONG).is_some());
        assert!(scheduler.acquire_slot(LONG).is_none());
        assert_eq!(scheduler.count_free_slots(SHORT), 2);
    }

    #[test]
    fn function_at_its_concurrency_limit_does_not_block_the_queue() {
        let mut scheduler = create_scheduler();
        let limited_slot = scheduler.acquire_slot(LIMITED);
        assert!(scheduler.acquire_slot(LIMITED).is_none());
        let short_slot = scheduler.acquire_slot(SHORT);

        scheduler.enqueue_job(Key([1; 32]), LIMITED);
        assert!(!scheduler.has_queue_space(LIMITED));
        assert!(scheduler.has_queue_space(SHORT));
        scheduler.enqueue_job(Key([2; 32]), SHORT);
        assert!(!scheduler.has_queue_space(SHORT));
        assert!(scheduler.dequeue_runnable_job().is_none());

        scheduler.release_slot(short_slot);
        assert_eq!(scheduler.dequeue_runnable_job().unwrap().0, Key([2; 32]));
        scheduler.release_slot(limited_slot);
        assert_eq!(scheduler.dequeue_runnable_job().unwrap().0, Key([1; 32]));
    }
}
