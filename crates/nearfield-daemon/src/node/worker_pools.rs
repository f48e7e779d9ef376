//! Connects the runner's worker pools to the executor, which decides when they grow.

use nearfield_executor::PoolState;
use nearfield_membership::function::FunctionConfig;
use nearfield_worker::{StartCause, WorkerStatus};

use super::driver::Driver;
use super::hints::append_files_hint;

/// Tells the executor which workers an installed function has, and how many more it can have.
pub(super) fn report_workers(driver: &mut Driver, function_index: usize, status: WorkerStatus) {
    let usable_count = status.count_usable();
    let start_error = (status.error.filter(|_| usable_count == 0)).map(append_files_hint);
    driver.node.set_start_error(function_index, start_error);
    (driver.node).set_ready_workers(function_index, usable_count, status.accepts_batches);
    if let Some(executor) = driver.node.get_executor_mut()
        && executor.get_installed(function_index).follows_demand()
    {
        let state = PoolState {
            starting_count: status.starting + status.starting_on_demand,
            startable_count: if status.dead == 0 { status.stopped } else { 0 },
            startup_duration: status.startup_duration,
            is_memory_short: status.is_memory_short,
        };
        executor.set_pool_state(function_index, state);
    }
}

/// Reports a version that the runner no longer has, so that its next request reaches
/// [`demand_workers`](super::driver::demand_workers). For a fixed pool, that takes an execution.
pub(super) fn report_standby(driver: &mut Driver, function_index: usize) {
    let Some(executor) = driver.node.get_executor() else {
        return;
    };
    let config = executor.get_installed(function_index);
    let status = WorkerStatus {
        ready: u32::from(!config.follows_demand()),
        stopped: config.get_max_workers(),
        ..WorkerStatus::default()
    };
    report_workers(driver, function_index, status);
}

/// Starts as many workers as the function has in use on this node, in any version, so that moving
/// its requests here makes none wait for a model.
pub(super) fn preload_workers(driver: &Driver, function_index: usize) {
    let Some(executor) = driver.node.get_executor() else {
        return;
    };
    let name = &executor.get_installed(function_index).name;
    let worker_counts = (driver.functions.entries.values())
        .filter(|entry| entry.config.name == *name && entry.has_workers() && entry.has_served())
        .filter_map(|entry| {
            Some(
                driver
                    .runner
                    .get_status(entry.function_index?)
                    .count_usable(),
            )
        });
    let worker_count = worker_counts.max().unwrap_or(0);
    (driver.runner).start_workers(function_index, worker_count, StartCause::Deployment);
}

/// Counts the workers without which a pool that follows demand is unhealthy or not yet deployed.
pub(super) fn count_expected_workers(config: &FunctionConfig, status: &WorkerStatus) -> u32 {
    (config.get_max_workers()).saturating_sub(status.stopped + status.starting_on_demand)
}
