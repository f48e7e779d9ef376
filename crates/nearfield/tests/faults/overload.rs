//! More requests arrive than the slots can run.

use std::time::Duration;

use anyhow::{Context, Result};
use nearfield_daemon::monitor::status::ComputeStatus;
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use nearfield_wire::{ErrorCode, Role};

use crate::cluster::{
    RECOVERY_TIMEOUT, Request, get_compute_status, start_cluster, wait_until_idle,
};
use crate::load::{Load, OCR_RUNTIME};
use crate::measurement::{
    compute_interval, read_unix_us, record_measurement, record_time, select_scale,
};

fn sum_over_nodes(cluster: &LocalCluster, get_value: impl Fn(ComputeStatus) -> u64) -> Result<u64> {
    cluster
        .list_nodes(Role::Compute)?
        .iter()
        .map(|node| get_compute_status(cluster, &node.name).map(&get_value))
        .sum()
}

/// Returns the highest peak resident size of any router or compute process.
fn read_peak_memory_mib(cluster: &LocalCluster) -> Result<u64> {
    let mut pids: Vec<_> = cluster
        .read_executions()?
        .iter()
        .map(|execution| execution.pid)
        .collect();
    pids.extend(cluster.load_inventory()?.nodes.iter().map(|node| node.pid));
    pids.sort_unstable();
    pids.dedup();
    pids.iter().try_fold(0, |peak, pid| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
        let kib = status
            .split_whitespace()
            .skip_while(|word| *word != "VmHWM:")
            .nth(1)
            .context("no VmHWM")?;
        Ok(peak.max(kib.parse::<u64>()? >> 10))
    })
}

#[test]
fn three_times_capacity_is_refused_as_busy_and_starves_no_plan() -> Result<()> {
    let (slots, duration_s): (u32, u64) = select_scale((1, 4), (8, 20));
    let capacity = 3 * slots * 1000 / OCR_RUNTIME.as_millis() as u32;
    let cluster = start_cluster(&["--compute-nodes", "3", "--slots", &slots.to_string()])?;
    let before = Load::start_distinct(&cluster, 1, capacity / 3, 1)?.check_promises()?;

    let load = Load::start_distinct(&cluster, duration_s, 3 * capacity, 2)?;
    wait_until("requests queue", RECOVERY_TIMEOUT, || {
        Ok(sum_over_nodes(&cluster, |status| status.short_slots.queued)? > 3)
    })?;
    let plan_caller = Request::new_plan(1, 1000).spawn_caller(&cluster, "edge-0")?;
    Load::start_distinct(&cluster, 1, capacity / 3, 1)?
        .check_promises()?
        .expect_same_results(&before);
    plan_caller
        .wait_for_replies()?
        .expect_no_retry()?
        .last
        .into_result()?;
    let requests = load.check_promises()?;
    let after = Load::start_distinct(&cluster, 1, capacity / 3, 3)?.check_promises()?;

    assert_eq!(
        Vec::from_iter(requests.count_errors().into_keys()),
        [ErrorCode::Busy]
    );
    after.expect_only_results();
    let peak_memory_mib = read_peak_memory_mib(&cluster)?;
    assert!(peak_memory_mib < 256, "a node used {peak_memory_mib} MiB");

    let end_us = requests
        .0
        .iter()
        .map(|request| request.scheduled_us)
        .max()
        .unwrap_or(0);
    let results = requests.select_requests(|request| {
        request
            .get_result()
            .is_some_and(|(_, received_us)| received_us <= end_us)
    });
    let percent = results.0.len() as f64 * 100.0 / (u64::from(capacity) * duration_s) as f64;
    let description = format!(
        "useful work: {percent:.1}% of capacity (target 90%), at p99 {:.0?} and {peak_memory_mib} MiB per node",
        results.compute_latency(0.99)
    );
    record_measurement(&description, percent >= 90.0);
    let refused = requests.select_requests(|request| request.get_failure().is_some());
    record_time("p99 of busy replies", refused.compute_latency(0.99), 20);
    record_time(
        "median latency in the next second",
        after.compute_latency(0.5),
        before.compute_latency(0.5).as_millis() as u64 + 5,
    );
    wait_until_idle(&cluster)
}

#[test]
fn plans_queue_for_over_3_s_without_a_failure_and_starve_no_ocr_request() -> Result<()> {
    let cluster = start_cluster(&[
        "--zones",
        "1",
        "--compute-nodes",
        "3",
        "--slots",
        "24",
        "--set",
        "compute.long_slots=1",
        "--set",
        "compute.long_queue_per_slot=1",
    ])?;
    let saved_plan = Request::new_plan(0, 300);
    let saved = saved_plan
        .spawn_caller(&cluster, "edge-0")?
        .wait_for_replies()?
        .last
        .into_result()?;
    let mut plans = Vec::new();
    for seed in 1..=3 {
        let plan = Request::new_plan(seed, 5000);
        let caller = plan.spawn_caller(&cluster, "edge-0")?;
        plan.wait_for_execution(&cluster, 0)?;
        plans.push((plan, caller));
    }
    let queued_plan = Request::new_plan(4, 300);
    plans.push((
        queued_plan.clone(),
        queued_plan.spawn_caller(&cluster, "edge-0")?,
    ));
    let count_queued = || sum_over_nodes(&cluster, |status| status.long_slots.queued);
    wait_until("the plan queues", RECOVERY_TIMEOUT, || {
        Ok(count_queued()? == 1)
    })?;
    let queued_us = read_unix_us();

    assert_eq!(
        cluster
            .call("edge-0", saved_plan.function, &saved_plan.params)?
            .into_result()?,
        saved
    );
    let requests =
        Load::start_distinct(&cluster, 3, select_scale(200, 2000), 1)?.check_promises()?;
    requests.expect_only_results();

    for (plan, caller) in plans {
        caller
            .wait_for_replies()?
            .expect_no_retry()?
            .expect_result_of(&plan.wait_for_execution(&cluster, 0)?)?;
        assert_eq!(plan.count_executions(&cluster)?, 1);
    }
    let queue_time = compute_interval(
        queued_us,
        queued_plan.wait_for_execution(&cluster, 0)?.unix_us,
    );
    assert!(
        queue_time > Duration::from_secs(3),
        "the plan queued for only {queue_time:?}"
    );
    record_time(
        "median OCR latency while plans hold every long slot",
        requests.compute_latency(0.5),
        25,
    );
    wait_until_idle(&cluster)
}
