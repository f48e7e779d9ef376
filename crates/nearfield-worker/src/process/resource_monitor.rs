//! Adds up the CPU time and memory of each function's process trees, and enforces `memory_bytes` and
//! a long function's share of the CPU. It needs no cgroup. See `journal/function-resources.md`.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use nearfield_membership::function::FunctionClass;
use nearfield_transport::spawn_task;
use nix::unistd::Pid;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use super::process_table::ProcessTable;
use super::reaper;
use super::resource_sampler::{Sample, SampleTarget, sample_trees};
use crate::context::FunctionContext;

/// A sample reads two files for each tree, so the interval grows with their number, within this range.
const SAMPLE_INTERVAL_PER_TREE: Duration = Duration::from_millis(250);
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(15);
/// The interval for trees that have a limit, unless sampling would then take too much of a core.
const LIMIT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const INTERVAL_IN_SAMPLE_DURATIONS: u32 = 20;

/// What one reaper and its descendants have added to their function's counters.
pub(super) struct TreeUsage {
    function: Rc<FunctionContext>,
    /// `None` once the reaper has been reaped, after which another process may get its ID.
    reaper_pid: Cell<Option<Pid>>,
    cpu_time: Cell<Duration>,
    resident_bytes: Cell<u64>,
    kill_reason: RefCell<Option<String>>,
}

impl TreeUsage {
    /// Has the runner's monitor sample the tree until this is dropped.
    pub fn register(function: &Rc<FunctionContext>, reaper_pid: Pid) -> Rc<Self> {
        let usage = Rc::new(Self {
            function: function.clone(),
            reaper_pid: Cell::new(Some(reaper_pid)),
            cpu_time: Cell::default(),
            resident_bytes: Cell::default(),
            kill_reason: RefCell::default(),
        });
        function.runner.resource_monitor.add_tree(&usage);
        usage
    }

    /// Returns why the monitor has killed the tree, if it has.
    pub fn get_kill_reason(&self) -> Option<String> {
        self.kill_reason.borrow().clone()
    }

    /// Ends the sampling. `cpu_time` is the tree's total, or zero if that is unknown.
    pub fn record_exit(&self, cpu_time: Duration) {
        self.reaper_pid.take();
        self.record_usage(cpu_time, 0);
    }

    fn record_usage(&self, cpu_time: Duration, resident_bytes: u64) {
        let added_time = cpu_time.saturating_sub(self.cpu_time.get());
        self.cpu_time.update(|time| time + added_time);
        let previous_bytes = self.resident_bytes.replace(resident_bytes);
        self.function.update_counters(|counters| {
            counters.cpu_time += added_time;
            counters.resident_bytes = counters.resident_bytes - previous_bytes + resident_bytes;
        });
    }

    fn handle_sample(&self, sample: Sample) {
        let Some(reaper_pid) = self.reaper_pid.get() else {
            return;
        };
        self.record_usage(sample.cpu_time, sample.resident_bytes);
        if let Some((used_bytes, max_bytes)) = sample.excess_memory_bytes.zip(self.get_limit()) {
            let reason = format!(
                "its processes used {used_bytes} bytes, which exceeds its memory_bytes of {max_bytes}"
            );
            self.function.has_exceeded_memory.set(true);
            // A second excess comes from a process that the stop request has spared.
            if self.kill_reason.borrow().is_some() {
                return self.kill_tree(reason);
            }
            self.kill_reason.replace(Some(reason));
            reaper::request_stop(reaper_pid);
        }
    }

    fn kill_tree(&self, reason: String) {
        if let Some(reaper_pid) = self.reaper_pid.get() {
            self.kill_reason.borrow_mut().get_or_insert(reason);
            reaper::request_kill(reaper_pid);
        }
    }

    fn get_limit(&self) -> Option<u64> {
        self.function.config.memory_bytes
    }

    fn is_long(&self) -> bool {
        self.function.config.class == FunctionClass::Long
    }

    /// Returns whether the tree's memory or its share of the CPU is limited.
    fn has_limit(&self) -> bool {
        self.get_limit().is_some() || self.is_long()
    }
}

#[derive(Default)]
pub(crate) struct ResourceMonitor {
    trees: RefCell<Vec<Weak<TreeUsage>>>,
    limited_tree_added: Notify,
    is_started: Cell<bool>,
}

impl ResourceMonitor {
    fn add_tree(self: &Rc<Self>, usage: &Rc<TreeUsage>) {
        self.trees.borrow_mut().push(Rc::downgrade(usage));
        if usage.has_limit() {
            self.limited_tree_added.notify_one();
        }
        if !self.is_started.replace(true) {
            spawn_task(self.clone().sample_periodically());
        }
    }

    pub fn kill_trees(&self, function_index: usize, reason: &str) {
        for (tree, _) in self.list_trees(false) {
            if tree.function.index == function_index {
                tree.kill_tree(reason.into());
            }
        }
    }

    async fn sample_periodically(self: Rc<Self>) {
        let mut table = ProcessTable::default();
        let mut next_sample_time = Instant::now() + MIN_SAMPLE_INTERVAL;
        let mut check_interval = LIMIT_CHECK_INTERVAL;
        loop {
            if self.list_trees(true).is_empty() {
                let _ = timeout_at(next_sample_time, self.limited_tree_added.notified()).await;
            }
            tokio::time::sleep_until(next_sample_time.min(Instant::now() + check_interval)).await;
            let start_time = Instant::now();
            let is_limit_check = start_time < next_sample_time;
            let (trees, targets): (Vec<_>, Vec<_>) =
                self.list_trees(is_limit_check).into_iter().unzip();
            if !is_limit_check {
                let interval = SAMPLE_INTERVAL_PER_TREE * trees.len() as u32;
                next_sample_time =
                    start_time + interval.clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
            }
            if trees.is_empty() {
                continue;
            }
            let sampling = spawn_blocking(move || (sample_trees(&mut table, &targets), table));
            let samples;
            (samples, table) = sampling.await.unwrap_or_default();
            for (tree, sample) in trees.iter().zip(samples) {
                tree.handle_sample(sample);
            }
            check_interval =
                LIMIT_CHECK_INTERVAL.max(INTERVAL_IN_SAMPLE_DURATIONS * start_time.elapsed());
        }
    }

    /// Lists the running trees, or only those that have a limit.
    fn list_trees(&self, needs_limit: bool) -> Vec<(Rc<TreeUsage>, SampleTarget)> {
        let mut trees = self.trees.borrow_mut();
        trees.retain(|tree| tree.strong_count() > 0);
        let add_target = |tree: Rc<TreeUsage>| {
            let target = SampleTarget {
                reaper_pid: tree.reaper_pid.get()?.as_raw(),
                max_bytes: tree.get_limit(),
                is_long: tree.is_long(),
            };
            (!needs_limit || tree.has_limit()).then_some((tree, target))
        };
        trees
            .iter()
            .filter_map(Weak::upgrade)
            .filter_map(add_target)
            .collect()
    }
}
