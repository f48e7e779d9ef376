//! Stops the workers of a version that nothing uses, and starts them again on demand. The version
//! stays offered meanwhile, so it can still be called by name.

use std::time::Duration;

use nearfield_wire::Time;
use tokio::time::sleep;

use super::FunctionHost;
use crate::node::driver::{Driver, demand_workers};
use crate::node::worker_pools::report_standby;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

impl FunctionHost {
    /// Keeps the workers of entry `id` running exactly while they are needed.
    pub(super) async fn manage_workers(&self, id: u64) -> ! {
        loop {
            sleep(CHECK_INTERVAL).await;
            self.reactor
                .with(|driver, now, _| update_workers(driver, now, id));
        }
    }
}

pub(super) fn update_workers(driver: &mut Driver, now: Time, id: u64) {
    let (functions, map) = (&driver.functions, driver.node.get_agent().get_map());
    let entry = &functions.entries[&id];
    let Some(index) = entry.function_index.filter(|_| entry.has_workers()) else {
        return;
    };
    let (function, version) = (&entry.status.function, &entry.status.version);
    if map.is_none_or(|map| {
        functions
            .warm_versions
            .contains_version(map, function, version)
    }) {
        demand_workers(driver, now, index);
        // The requests that it gets until it is superseded are no reason to keep it afterwards.
        driver.functions.edit_entry(id).demanded_until = None;
    } else if !entry.status.is_stopped
        && entry.demanded_until.is_none_or(|time| time <= now)
        && (driver.node.get_executor())
            .is_none_or(|executor| !executor.has_jobs_for_function(index))
    {
        driver.runner.remove_function(index);
        driver.functions.edit_entry(id).status.is_stopped = true;
        report_standby(driver, index);
    }
}
