//! The node that runs a request crashes or falls silent.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::wait_until;
use serde_json::json;

use crate::cluster::{RECOVERY_TIMEOUT, Request, start_cluster, wait_until_idle};
use crate::load::Load;
use crate::measurement::{
    compute_interval, read_unix_us, record_measurement, record_time, select_scale,
};

#[test]
fn crash_under_a_live_supervisor_reruns_once_without_a_failure() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let load = Load::start_port(&cluster, 4)?;
    let plan = Request::new_plan(1, 2500);
    let (first, callers) = plan.start_in_every_zone(&cluster)?;

    let crash_us = read_unix_us();
    cluster.crash_executor(&first)?;
    let second = plan.wait_for_execution(&cluster, 1)?;
    for caller in callers {
        caller
            .wait_for_replies()?
            .expect_no_retry()?
            .expect_result_of(&second)?;
    }

    load.check_promises()?.expect_only_results();
    assert_eq!(plan.count_executions(&cluster)?, 2);
    record_time(
        "crash to rerun",
        compute_interval(crash_us, second.unix_us),
        1000,
    );
    wait_until_idle(&cluster)
}

/// Silences the executor of a plan for `silence_ms`, which is shorter than its lease.
fn check_temporary_silence(fault: FaultAction, repair: FaultAction, silence_ms: u64) -> Result<()> {
    let cluster = start_cluster(&[])?;
    let load = Load::start_port(&cluster, silence_ms / 1000 + 2)?;
    // The plan outlasts the silence, so the executor holds its claim until it has renewed its lease.
    let plan = Request::new_plan(1, silence_ms + 3000);
    let (execution, callers) = plan.start_in_every_zone(&cluster)?;

    cluster.apply_fault(fault, &execution.node)?;
    let fault_us = read_unix_us();
    sleep(Duration::from_millis(silence_ms));
    cluster.apply_fault(repair, &execution.node)?;

    let mut last_notice_us = None;
    for caller in callers {
        let replies = caller.wait_for_replies()?;
        replies.expect_result_of(&execution)?;
        if silence_ms < 3000 {
            replies.expect_no_retry()?;
        } else {
            last_notice_us = last_notice_us.max(Some(replies.get_failure_notice_us()?));
        }
    }
    load.check_promises()?
        .select_unclaimed(fault_us)
        .expect_only_results();
    assert_eq!(plan.count_executions(&cluster)?, 1);
    assert!(is_process_alive(execution.pid));
    if let Some(notice_us) = last_notice_us {
        record_time(
            "silence to failure notice",
            compute_interval(fault_us, notice_us),
            3200,
        );
    }
    wait_until_idle(&cluster)
}

#[test]
fn pause_of_1500_ms_fails_no_plan() -> Result<()> {
    check_temporary_silence(FaultAction::Pause, FaultAction::Resume, 1500)
}

#[test]
fn pause_of_4_s_fails_the_waiters_and_their_retries_get_the_first_run() -> Result<()> {
    check_temporary_silence(FaultAction::Pause, FaultAction::Resume, 4000)
}

#[test]
#[ignore = "takes most of a lease"]
fn pause_of_8_s_causes_no_rerun() -> Result<()> {
    check_temporary_silence(FaultAction::Pause, FaultAction::Resume, 8000)
}

#[test]
#[ignore = "takes most of a lease"]
fn partition_of_8_s_causes_no_rerun() -> Result<()> {
    check_temporary_silence(FaultAction::Isolate, FaultAction::Heal, 8000)
}

/// Silences the executor of a plan until the plan has run again elsewhere.
fn check_permanent_silence(fault: FaultAction, repair: FaultAction) -> Result<()> {
    let cluster = start_cluster(&[])?;
    let load = Load::start_port(&cluster, 15)?;
    let plan = Request::new_plan(1, 2500);
    let (first, callers) = plan.start_in_every_zone(&cluster)?;

    cluster.apply_fault(fault, &first.node)?;
    let fault_us = read_unix_us();
    wait_until("the first process is dead", RECOVERY_TIMEOUT, || {
        Ok(!is_process_alive(first.pid))
    })?;
    let death_us = read_unix_us();
    let second = plan.wait_for_execution(&cluster, 1)?;
    assert!(
        death_us < second.unix_us,
        "the rerun began before the first process was dead"
    );

    let mut last_notice_us = 0;
    for caller in callers {
        let replies = caller.wait_for_replies()?;
        replies.expect_result_of(&second)?;
        last_notice_us = last_notice_us.max(replies.get_failure_notice_us()?);
    }
    assert_ne!(first.node, second.node);
    cluster.apply_fault(repair, &first.node)?;
    load.check_promises()?
        .select_unclaimed(fault_us)
        .expect_only_results();
    assert_eq!(plan.count_executions(&cluster)?, 2);
    record_time(
        "silence to failure notice",
        compute_interval(fault_us, last_notice_us),
        3200,
    );
    record_time(
        "silence to process death",
        compute_interval(fault_us, death_us),
        10_200,
    );
    record_time(
        "silence to rerun",
        compute_interval(fault_us, second.unix_us),
        15_000,
    );
    wait_until_idle(&cluster)
}

#[test]
fn paused_host_is_killed_by_its_timer_before_the_rerun() -> Result<()> {
    check_permanent_silence(FaultAction::Pause, FaultAction::Resume)
}

#[test]
#[ignore = "waits for a lease to expire"]
fn partitioned_host_is_killed_by_its_timer_before_the_rerun() -> Result<()> {
    check_permanent_silence(FaultAction::Isolate, FaultAction::Heal)
}

#[test]
#[ignore = "waits for a lease to expire"]
fn killed_host_causes_one_rerun_after_its_lease() -> Result<()> {
    check_permanent_silence(FaultAction::Kill, FaultAction::Restart)
}

#[test]
fn request_that_crashes_its_node_gets_two_attempts_until_it_is_reset() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let load = Load::start_port(&cluster, 4)?;
    let request = Request::new_fault(&json!({"run_ms": 100, "then": "crash"}));

    for expected_count in [2, 4] {
        for edge in ["edge-0", "edge-1", "edge-2"] {
            let replies = request.spawn_caller(&cluster, edge)?.wait_for_replies()?;
            assert_eq!(
                replies.last.get_error_code().as_deref(),
                Some("attempts-exhausted")
            );
            assert_eq!(request.count_executions(&cluster)?, expected_count);
        }
        cluster.run_command(&["reset", request.function, "--params", &request.params])?;
    }
    load.check_promises()?;
    wait_until_idle(&cluster)
}

#[test]
#[ignore = "repeats the crash to measure a rate"]
fn request_that_crashes_two_nodes_rarely_exhausts_another_request() -> Result<()> {
    let round_count = select_scale(3, 10);
    let cluster = start_cluster(&[])?;
    let load = Load::start_port(&cluster, round_count + 2)?;
    let mut failed_plan_count = 0;
    for round in 0..round_count {
        let plans = Vec::from_iter((0..4).map(|index| Request::new_plan(round * 4 + index, 1000)));
        let callers = plans
            .iter()
            .map(|plan| plan.spawn_caller(&cluster, "edge-0"))
            .collect::<Result<Vec<_>>>()?;
        for plan in &plans {
            plan.wait_for_execution(&cluster, 0)?;
        }
        let request = Request::new_fault(&json!({"run_ms": 10, "then": "crash", "round": round}));
        let replies = request
            .spawn_caller(&cluster, "edge-0")?
            .wait_for_replies()?;
        assert_eq!(
            replies.last.get_error_code().as_deref(),
            Some("attempts-exhausted")
        );
        assert_eq!(request.count_executions(&cluster)?, 2);
        for caller in callers {
            failed_plan_count += usize::from(caller.wait_for_replies()?.last.status != 200);
        }
    }
    let errors = load
        .check_promises()?
        .select_requests(|request| !request.is_repeat)
        .count_errors();
    record_measurement(
        &format!(
            "{failed_plan_count} of {} other plans failed; OCR: {errors:?}",
            round_count * 4
        ),
        failed_plan_count == 0,
    );
    wait_until_idle(&cluster)
}

/// A zombie, whose paused supervisor has not reaped it, counts as dead.
fn is_process_alive(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}
