//! Keeps a cluster under checked load while a test changes it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_testkit::local::harness::{
    LocalCluster, OCR_FUNCTION, PLAN_FUNCTION, build_ocr_params, build_plan_params, wait_for_value,
    wait_until,
};
use serde_json::Value;

use crate::support::TIMEOUT;

const BENCH_ARGUMENTS: &str =
    "bench --rate 200 --devices 30 --duration 3s --longest-plan 200ms --json";

static NEXT_SEED: AtomicU64 = AtomicU64::new(0);

pub struct LoadHistory {
    /// One report, or one error, for each run of `bench`. A violation is an error.
    bench_runs: Vec<Result<Value>>,
    /// The parameters and the reply of each request that a single device sent.
    replies: Vec<(String, Result<Value>)>,
}

/// Sets its flag when dropped, so that the load also stops when a test panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `action` while `bench` runs repeatedly and one more device sends distinct requests.
pub fn run_under_load(
    cluster: &LocalCluster,
    action: impl FnOnce() -> Result<()>,
) -> Result<LoadHistory> {
    let is_stopped = AtomicBool::new(false);
    let iterate_until_stopped = || (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed));
    let run_bench = |_| {
        Ok(serde_json::from_str(&cluster.run_command(
            &Vec::from_iter(BENCH_ARGUMENTS.split(' ')),
        )?)?)
    };
    let send_request = |_| {
        thread::sleep(Duration::from_millis(5));
        let params = build_ocr_params(NEXT_SEED.fetch_add(1, Ordering::Relaxed), 1).to_string();
        let reply = call_ocr(cluster, &params);
        (params, reply)
    };
    thread::scope(|scope| {
        let guard = StopGuard(&is_stopped);
        let initial_count = cluster.read_executions()?.len();
        let bench = scope.spawn(|| iterate_until_stopped().map(run_bench).collect());
        let device = scope.spawn(|| iterate_until_stopped().map(send_request).collect());
        wait_until("the load is running", TIMEOUT, || {
            Ok(cluster.read_executions()?.len() >= initial_count + 200)
        })?;
        action()?;
        drop(guard);
        Ok(LoadHistory {
            bench_runs: bench.join().unwrap(),
            replies: device.join().unwrap(),
        })
    })
}

pub fn call_ocr(cluster: &LocalCluster, params: &str) -> Result<Value> {
    cluster
        .call_with_deadline("edge-0", OCR_FUNCTION, params, Duration::from_secs(5))?
        .into_result()
}

impl LoadHistory {
    /// Checks that every request got a result, and that the results are saved.
    pub fn check_no_failures(self, cluster: &LocalCluster) -> Result<()> {
        for report in self.bench_runs.iter().flatten() {
            ensure!(
                report["results"] == report["requests"],
                "bench got {} busy replies and the failures {}\n{}",
                report["busy"],
                report["failures_by_code"],
                cluster.run_command(&["failures"])?
            );
        }
        self.check_device_results(cluster)
    }

    /// Checks that the single device, which is in zone 0, got only results.
    pub fn check_device_results(self, cluster: &LocalCluster) -> Result<()> {
        if let Some((params, Err(error))) = self.replies.iter().find(|(_, reply)| reply.is_err()) {
            anyhow::bail!("{params} failed: {error:#}");
        }
        self.check_promises(cluster)
    }

    /// Checks that `bench` found no violation, and that each result comes back with the same bytes,
    /// which include its execution's identifier.
    pub fn check_promises(self, cluster: &LocalCluster) -> Result<()> {
        self.bench_runs
            .into_iter()
            .try_for_each(|run| run.map(drop))?;
        let results = Vec::from_iter(
            self.replies
                .into_iter()
                .filter_map(|(params, reply)| Some((params, reply.ok()?))),
        );
        ensure!(!results.is_empty(), "the device got no result");
        for (params, expected) in results {
            ensure!(
                call_ocr(cluster, &params)? == expected,
                "{params} ran again"
            );
        }
        Ok(())
    }
}

/// Starts a plan of `runtime` through `edge`, and calls `action` with the name of its executor.
/// Checks that the plan succeeds with one execution.
pub fn run_during_plan(
    cluster: &LocalCluster,
    edge: &str,
    runtime: Duration,
    action: impl FnOnce(&str) -> Result<()>,
) -> Result<()> {
    let params = build_plan_params(
        NEXT_SEED.fetch_add(1, Ordering::Relaxed),
        runtime.as_millis() as usize / 3,
    )
    .to_string();
    thread::scope(|scope| {
        let caller = scope
            .spawn(|| cluster.call_with_deadline(edge, PLAN_FUNCTION, &params, runtime + TIMEOUT));
        let execution = wait_for_value("the plan starts", TIMEOUT, || {
            Ok(cluster.find_executions(&params)?.pop())
        })?;
        action(&execution.node)?;
        caller.join().unwrap()?.into_result()?;
        ensure!(
            cluster.find_executions(&params)?.len() == 1,
            "the plan ran again"
        );
        Ok(())
    })
}
