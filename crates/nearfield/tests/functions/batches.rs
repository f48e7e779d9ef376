//! Several requests on one worker at once.

use std::sync::mpsc;
use std::time::Duration;

use nearfield_membership::function::FunctionKind::Worker;
use nearfield_membership::function::ProgressMode;
use nearfield_transport::{offload_work, spawn_task};

use crate::fixture::{TestRunner, assert_error_contains, build_worker_script};

/// Starts a worker that reads batches of two into `$request` and `$second`, whose id is `$id`.
fn start_batch_worker(handler: &str) -> TestRunner {
    let script = build_worker_script("", &format!("read -r second; id=$((id + 1)); {handler}"))
        .replace(r#""protocol":1"#, r#""protocol":1,"batch":true"#);
    let mut runner = TestRunner::new(Worker, &script, |function| {
        function.max_runtime = Duration::from_secs(2);
        function.progress = ProgressMode::Reported;
    });
    runner.wait_until(|runner| runner.status.accepts_batches);
    runner
}

#[test]
fn replies_may_come_in_any_order() {
    let mut runner = start_batch_worker(r#"send_result "$second"; id=1; send_result "$request""#);
    let ids = runner.start_batch([r#"{"a":1}"#, r#"{"b":2}"#]);
    assert_eq!(
        ids.map(|id| runner.wait_for_result(id).unwrap()),
        [
            r#"{"id":1,"batch_size":2,"blobs":[],"params":{"a":1}}"#,
            r#"{"id":2,"batch_size":2,"blobs":[],"params":{"b":2}}"#
        ]
    );
}

#[test]
fn a_fault_is_a_crash_of_the_unanswered_members_and_quotes_no_output() {
    for (fault, expected) in [
        ("echo \"$second\"; exit 3", "the worker exited with code 3"),
        ("sleep 120", "the function exceeded its max_runtime of 2s"),
        (
            "send_result again",
            "the worker was killed: expected a result or an error with id 1, got id 2",
        ),
    ] {
        let mut runner = start_batch_worker(&format!("send_result done; {fault}"));
        let results = runner
            .start_batch(["{}", "{}"])
            .map(|id| runner.wait_for_result(id));
        assert_eq!(
            results,
            [Err(format!("crashed: {expected}")), Ok("done".into())]
        );
    }
}

#[test]
fn the_conversion_of_one_members_parameters_is_progress_of_all() {
    const LARGE_BYTES: usize = 2 << 20;
    const CONVERSION_THREAD_COUNT: usize = 4;
    let mut runner = start_batch_worker("");
    // These occupy every thread for large buffers until their senders are dropped.
    let _senders = [(); CONVERSION_THREAD_COUNT].map(|()| {
        let (sender, receiver) = mpsc::channel::<()>();
        let work = offload_work(LARGE_BYTES, move || receiver.recv());
        runner.runtime.block_on(async { spawn_task(work) });
        sender
    });
    let large_params = format!(r#"{{"text":"{}"}}"#, "x".repeat(LARGE_BYTES));
    let ids = runner.start_batch(["{}", &large_params, "{}"]);
    runner.wait_until(|runner| runner.ids_with_progress == ids.into());
}

#[test]
fn an_exit_before_any_reply_is_a_crash_of_every_member() {
    let mut runner = start_batch_worker("exit 1");
    for id in runner.start_batch(["{}", "{}"]) {
        assert_error_contains(
            runner.wait_for_result(id),
            "crashed: the worker exited with code 1",
        );
    }
}

#[test]
fn cancelling_one_member_spares_the_other() {
    let mut runner = start_batch_worker("sleep 0.6; send_result second; id=1; send_result first");
    let [first_id, second_id] = runner.start_batch(["{}", "{}"]);
    runner.runner.cancel(second_id);
    assert_error_contains(runner.wait_for_result(second_id), "cancelled");
    assert_eq!(runner.wait_for_result(first_id).unwrap(), "first");
}

#[test]
fn a_worker_without_batch_support_gets_one_request_at_a_time() {
    let script = build_worker_script("", r#"send_result "$request""#);
    let mut runner = TestRunner::new(Worker, &script, |_| {});
    let ids = runner.start_batch(["{}", "{}"]);
    assert_eq!(
        ids.map(|id| runner.wait_for_result(id).unwrap()),
        [1, 2].map(|id| format!(r#"{{"id":{id},"blobs":[],"params":{{}}}}"#))
    );
}

#[test]
fn one_members_report_heartbeat_or_reply_is_progress_of_the_other() {
    let mut runner = start_batch_worker(
        r#"echo '{"type":"progress","id":2,"fraction":0.5,"heartbeat_ms":60000}' >&0
        until [ -e heartbeat_seen ]; do sleep 0.01; done; send_result second
        until [ -e reply_seen ]; do sleep 0.01; done; id=1; send_result first"#,
    );
    let [first_id, second_id] = runner.start_batch(["{}", "{}"]);
    runner.wait_until(|runner| runner.fractions.len() >= 4);
    assert_eq!(runner.fractions, [None, Some(0.5), None, Some(0.5)]);
    std::fs::write(runner.get_path("heartbeat_seen"), "").unwrap();
    assert_eq!(runner.wait_for_result(second_id).unwrap(), "second");
    runner.fractions.clear();
    runner.wait_until(|runner| runner.fractions == [None]);
    std::fs::write(runner.get_path("reply_seen"), "").unwrap();
    assert_eq!(runner.wait_for_result(first_id).unwrap(), "first");
}

#[test]
fn each_reply_restarts_max_runtime() {
    let mut runner =
        start_batch_worker("sleep 1.2; send_result second; sleep 1.2; id=1; send_result first");
    let ids = runner.start_batch(["{}", "{}"]);
    let results = ids.map(|id| runner.wait_for_result(id).unwrap());
    assert_eq!(results, ["first", "second"]);
}

#[test]
fn an_oversized_result_fails_only_its_own_request() {
    let mut runner = start_batch_worker(
        r#"echo '{"type":"result","id":2,"length":70000000}' >&0
        head -c 70000000 /dev/zero >&0; id=1; send_result first"#,
    );
    let [first_id, second_id] = runner.start_batch(["{}", "{}"]);
    let expected = "error: the result of 70000000 bytes exceeds the limit";
    assert_error_contains(runner.wait_for_result(second_id), expected);
    assert_eq!(runner.wait_for_result(first_id).unwrap(), "first");
}
