//! A Python worker that runs many requests at once.

mod known_issues;

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use nearfield_membership::function::FunctionKind::Worker;
use nearfield_membership::function::{FunctionConfig, ProgressMode};
use serde_json::{Value, json};

use crate::fixture::{TestRunner, assert_error_contains};

const TIMEOUT_MESSAGE: &str = "error: the function exceeded its max_runtime";

fn start_workers(configure: impl FnOnce(&mut FunctionConfig)) -> TestRunner {
    let module_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/nearfield");
    let mut runner = TestRunner::new(Worker, "", |function| {
        let script = include_str!("async_worker.py");
        function.command = ["python3", "-B", "-c", script].map(String::from).into();
        (function.environment).insert("PYTHONPATH".into(), module_directory.into());
        function.max_requests_in_flight = Some(200);
        configure(function);
    });
    runner.wait_until(|runner| runner.status.ready > 0 && runner.status.starting == 0);
    runner
}

fn start_request(runner: &mut TestRunner, params: Value) -> u64 {
    runner.start_execution(&params.to_string(), Vec::new())
}

/// Returns the process of each run, once `count` have started.
fn wait_for_runs(runner: &mut TestRunner, count: usize) -> Vec<String> {
    let path = runner.get_path("runs");
    let list_pids = || {
        let text = fs::read_to_string(&path).unwrap_or_default();
        Vec::from_iter((text.lines()).filter_map(|line| Some(line.split_once(' ')?.1.to_owned())))
    };
    runner.wait_until(|_| list_pids().len() >= count);
    list_pids()
}

fn release_requests(runner: &TestRunner) {
    fs::write(runner.get_path("released"), "").unwrap();
}

fn get_worker_pid(runner: &mut TestRunner) -> String {
    runner.wait_until(|runner| runner.status.ready > 0);
    runner.run_execution(r#"{"action":"get_pid"}"#).unwrap()
}

#[test]
fn each_request_in_flight_gets_its_own_outcome_and_blobs() {
    let mut runner = start_workers(|function| function.concurrency = Some(2));
    let ids = Vec::from_iter((0..=u8::MAX).map(|n| {
        let action = ["echo", "raise", "read_blob"][usize::from(n % 3)];
        let params = json!({"n": n, "action": action, "file": "released"}).to_string();
        // The larger blobs go through shared memory.
        let length = [100, 200_000][usize::from(n % 2)];
        runner.start_execution(&params, vec![([0; 32], vec![n; length].into())])
    }));
    let pids = wait_for_runs(&mut runner, ids.len());
    assert_eq!(BTreeSet::from_iter(pids).len(), 2);
    assert!(runner.results.is_empty());
    release_requests(&runner);
    for (n, id) in ids.into_iter().enumerate() {
        let expected = match n % 3 {
            0 => Ok(n.to_string()),
            1 => Err(format!("error: ValueError: {n}")),
            _ => Ok(format!("[{n}]")),
        };
        assert_eq!(runner.wait_for_result(id), expected);
    }
}

#[test]
fn a_worker_gets_no_more_than_max_requests_in_flight() {
    for limit in [None, Some(3)] {
        let mut runner = start_workers(|function| function.max_requests_in_flight = limit);
        let ids =
            [0, 1, 2, 3].map(|n| start_request(&mut runner, json!({"n": n, "file": "released"})));
        let expected_count = limit.unwrap_or(1) as usize;
        wait_for_runs(&mut runner, expected_count);
        runner.run_for(Duration::from_millis(300));
        assert_eq!(wait_for_runs(&mut runner, 0).len(), expected_count);
        release_requests(&runner);
        let results = ids.map(|id| runner.wait_for_result(id).unwrap());
        assert_eq!(results, ["0", "1", "2", "3"]);
    }
}

#[test]
fn a_report_is_progress_only_of_its_own_request() {
    let mut runner = start_workers(|function| function.progress = ProgressMode::Reported);
    start_request(&mut runner, json!({"action": "hang"}));
    let reporting_id = start_request(&mut runner, json!({"action": "report"}));
    runner.wait_until(|runner| runner.fractions.contains(&Some(0.5)));
    runner.run_for(Duration::from_millis(700));
    assert_eq!(runner.ids_with_progress, [reporting_id].into());
}

#[test]
fn a_stopped_request_with_work_in_an_existing_thread_ends_only_after_its_worker_is_dead() {
    for is_timeout in [false, true] {
        let mut runner = start_workers(|function| function.max_runtime = Duration::from_secs(5));
        let id = start_request(&mut runner, json!({"action": "use_thread_pool"}));
        let pid = wait_for_runs(&mut runner, 1).remove(0);
        if is_timeout {
            runner.run_for(Duration::from_secs(3));
        }
        let neighbour_id = start_request(&mut runner, json!({"n": 1, "file": "released"}));
        wait_for_runs(&mut runner, 2);
        if !is_timeout {
            runner.runner.cancel(id);
        }
        runner.wait_until(|runner| runner.get_path("cancelled").exists());
        let later_id = start_request(&mut runner, json!({"action": "get_pid"}));
        runner.run_for(Duration::from_millis(500));
        assert!(runner.results.is_empty(), "{:?}", runner.results);

        release_requests(&runner);
        assert_eq!(runner.wait_for_result(neighbour_id).as_deref(), Ok("1"));
        let expected_error = if is_timeout {
            TIMEOUT_MESSAGE
        } else {
            "cancelled"
        };
        assert_error_contains(runner.wait_for_result(id), expected_error);
        assert!(!fs::exists(format!("/proc/{pid}")).unwrap());
        assert_ne!(runner.wait_for_result(later_id).unwrap(), pid);
    }
}

#[test]
fn a_request_that_fails_while_its_thread_continues_ends_only_after_its_worker_is_dead() {
    let mut runner = start_workers(|_| {});
    let neighbour_id = start_request(&mut runner, json!({"n": 1, "file": "released"}));
    let id = start_request(&mut runner, json!({"action": "fail_beside_thread"}));
    let pid = wait_for_runs(&mut runner, 2).remove(0);
    runner.wait_until(|runner| runner.status.ready == 0 || !runner.results.is_empty());
    runner.run_for(Duration::from_millis(500));
    assert!(runner.results.is_empty(), "{:?}", runner.results);

    release_requests(&runner);
    assert_eq!(runner.wait_for_result(neighbour_id).as_deref(), Ok("1"));
    assert_error_contains(runner.wait_for_result(id), "transient: TimeoutError");
    assert!(!fs::exists(format!("/proc/{pid}")).unwrap());
    assert_ne!(get_worker_pid(&mut runner), pid);
}

#[test]
fn an_error_with_unfinished_work_in_a_batch_ends_after_the_others_and_their_worker() {
    let script = r#"
        echo '{"type":"ready","protocol":1,"batch":true}' >&0
        echo $$ > worker.pid
        read -r _; read -r _; read -r _
        for id in 1 2; do
            echo '{"type":"error","id":'$id',"message":"late","transient":true,"unfinished_work":true}' >&0
        done
        echo '{"type":"result","id":3,"length":0}' >&0
        sleep 120"#;
    let mut runner = TestRunner::new(Worker, script, |function| function.max_batch_size = 3);
    let pid = runner.wait_for_pid("worker.pid");
    let ids = runner.start_batch(["{}"; 3]);
    for id in &ids[..2] {
        assert_eq!(runner.wait_for_result(*id), Err("transient: late".into()));
        assert!(!fs::exists(format!("/proc/{pid}")).unwrap());
    }
    assert_eq!(runner.results[&ids[2]].as_deref(), Ok(""));
}

#[test]
fn a_cancelled_request_ends_only_with_its_worker_and_after_its_neighbours() {
    for action in [
        "hang",
        "ignore_cancellation",
        "leave_thread",
        "leave_task",
        "leave_process",
    ] {
        let mut runner = start_workers(|_| {});
        let neighbour_id = start_request(&mut runner, json!({"n": 1, "file": "released"}));
        let id = start_request(&mut runner, json!({"action": action}));
        let pid = wait_for_runs(&mut runner, 2).remove(0);
        runner.runner.cancel(id);
        runner.wait_until(|runner| runner.status.ready == 0);
        runner.run_for(Duration::from_millis(500));
        assert!(runner.results.is_empty(), "{action}: {:?}", runner.results);

        release_requests(&runner);
        assert_eq!(runner.wait_for_result(neighbour_id).as_deref(), Ok("1"));
        assert_error_contains(runner.wait_for_result(id), "cancelled");
        assert!(!fs::exists(format!("/proc/{pid}")).unwrap(), "{action}");
        assert_ne!(get_worker_pid(&mut runner), pid);
    }
}

#[test]
fn a_blocked_event_loop_saves_no_timeout_and_uses_no_attempt_of_unread_requests() {
    let mut runner = start_workers(|function| function.max_runtime = Duration::from_secs(2));
    let neighbour_id = start_request(&mut runner, json!({"action": "hang"}));
    let blocking_id = start_request(&mut runner, json!({"action": "block"}));
    wait_for_runs(&mut runner, 2);
    runner.run_for(Duration::from_secs(1));
    let unread_id = start_request(&mut runner, json!({"n": 1}));
    for id in [neighbour_id, blocking_id] {
        assert_error_contains(runner.wait_for_result(id), "crashed: the worker was killed");
    }
    assert_eq!(runner.wait_for_result(unread_id).as_deref(), Ok("1"));

    let neighbour_id = start_request(&mut runner, json!({"action": "hang"}));
    start_request(&mut runner, json!({"action": "block", "seconds": 1}));
    assert_error_contains(
        runner.wait_for_result(neighbour_id),
        "crashed: TransientError: the request exceeded max_runtime, but some handler blocked",
    );

    runner.wait_until(|runner| runner.results.len() == 5);
    let result = runner.run_execution(r#"{"action":"block"}"#);
    assert_error_contains(result, TIMEOUT_MESSAGE);
}

#[test]
fn a_request_spends_no_max_runtime_in_the_socket_of_a_blocked_worker() {
    let mut runner = start_workers(|function| function.max_runtime = Duration::from_secs(12));
    start_request(&mut runner, json!({"action": "block_until_released"}));
    wait_for_runs(&mut runner, 1);
    let id = start_request(&mut runner, json!({"n": 1, "file": "finished"}));
    runner.run_for(Duration::from_secs(7));
    release_requests(&runner);
    runner.run_for(Duration::from_secs(7));
    fs::write(runner.get_path("finished"), "").unwrap();
    assert_eq!(runner.wait_for_result(id).as_deref(), Ok("1"));
}

#[test]
fn a_worker_that_reads_no_request_for_max_runtime_is_replaced() {
    let mut runner = start_workers(|function| function.max_runtime = Duration::from_secs(2));
    let pid = (runner.run_execution(r#"{"action":"block_after_reply"}"#)).unwrap();
    runner.wait_until(|runner| runner.get_path("blocked").exists());
    assert_ne!(get_worker_pid(&mut runner), pid);
}

#[test]
fn a_worker_gets_no_new_request_while_its_event_loop_is_blocked() {
    let mut runner = start_workers(|function| function.concurrency = Some(2));
    start_request(&mut runner, json!({"action": "block_until_released"}));
    let blocked_pid = wait_for_runs(&mut runner, 1).remove(0);
    // These alternate between the workers.
    for _ in 0..4 {
        start_request(&mut runner, json!({"action": "hang"}));
    }
    runner.wait_until(|runner| runner.status.ready == 1);
    let ids = [(); 6].map(|()| start_request(&mut runner, json!({"action": "get_pid"})));
    for id in ids {
        assert_ne!(runner.wait_for_result(id).unwrap(), blocked_pid);
    }
    release_requests(&runner);
    runner.wait_until(|runner| runner.status.ready == 2);
    assert_eq!(runner.runner.get_counters(0).worker_restarts, 0);
}

#[test]
fn a_worker_finishes_its_requests_before_max_requests_per_worker_replaces_it() {
    let mut runner = start_workers(|function| function.max_requests_per_worker = Some(2));
    let ids = [0, 1, 2].map(|n| start_request(&mut runner, json!({"n": n, "file": "released"})));
    wait_for_runs(&mut runner, 2);
    release_requests(&runner);
    assert_eq!(
        ids.map(|id| runner.wait_for_result(id).unwrap()),
        ["0", "1", "2"]
    );
    let pids = wait_for_runs(&mut runner, 3);
    assert!(pids[0] == pids[1] && pids[1] != pids[2], "{pids:?}");
}
