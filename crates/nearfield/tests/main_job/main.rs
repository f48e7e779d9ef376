//! The main job on a running cluster: merging, identity checks, long work, storage and bad input.

mod bad_requests;
mod forged_results;
mod long_work;
mod merging;
mod raw_device;
mod stale_requests;
mod storage;

use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::harness::{LocalCluster, wait_until};

const TIMEOUT: Duration = Duration::from_secs(20);

fn start_cluster(arguments: &[&str]) -> Result<LocalCluster> {
    LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), arguments)
}

fn wait_for_empty_pits(cluster: &LocalCluster) -> Result<()> {
    wait_until("every PIT is empty", TIMEOUT, || {
        Ok(cluster.count_pit_entries()? == 0)
    })
}

/// Runs `task` on `count` threads, released together, and returns their results in order.
fn run_concurrently<T: Send>(
    count: usize,
    task: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (task, barrier) = (&task, &std::sync::Barrier::new(count));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..count).map(|index| {
            scope.spawn(move || {
                barrier.wait();
                task(index)
            })
        }));
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    })
}
