//! A worker's next request, given to it while it runs the current one.

use std::fs;
use std::time::Duration;

use nearfield_membership::function::FunctionConfig;
use nearfield_membership::function::FunctionKind::Worker;

use crate::fixture::{TIMEOUT, TestRunner, assert_error_contains};

/// Waits for the file that `wait` names, and returns whether another request is in its socket.
const SCRIPT: &str = r#"
import os, select, time
import worker

@worker.function
def handle_request(request):
    print(request.params.get("name"), file=open("starts", "a"))
    if path := request.params.get("wait"):
        while not os.path.exists(path):
            time.sleep(0.005)
    if request.params.get("exit"):
        os._exit(3)
    sockets = [int(n) for n in os.listdir("/proc/self/fd") if os.path.exists(f"/proc/self/fd/{n}")
               and os.readlink(f"/proc/self/fd/{n}").startswith("socket")]
    has_input = bool(select.select(sockets, [], [], 0)[0])
    return f"{request.params['name']} {has_input} {len(request.params.get('padding', ''))}"

handle_request.serve()
"#;

/// Returns a runner whose worker is running `params`, and that execution's id.
fn start_predecessor(
    script: &str,
    params: &str,
    configure: impl FnOnce(&mut FunctionConfig),
) -> (TestRunner, u64) {
    let mut runner = TestRunner::new(Worker, "", |function| {
        function.command = ["python3", "-B", "-c", script].map(String::from).into();
        let module_directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/nearfield");
        (function.environment).insert("PYTHONPATH".into(), module_directory.into());
        configure(function)
    });
    runner.wait_until(|runner| runner.status.ready == 1);
    let id = runner.start_execution(params, Vec::new());
    runner.wait_until(|runner| runner.get_path("starts").exists());
    (runner, id)
}

fn release_predecessor(runner: &mut TestRunner) {
    runner.run_for(Duration::from_millis(50));
    fs::write(runner.get_path("continue"), "").unwrap();
}

fn list_starts(runner: &TestRunner) -> String {
    let starts = fs::read_to_string(runner.get_path("starts")).unwrap();
    starts.trim().replace('\n', " ")
}

const WAITING_REQUEST: &str = r#"{"name":"a","wait":"continue"}"#;

#[test]
fn a_successor_waits_in_the_socket_only_if_the_worker_accepts_that() {
    let plain_script = SCRIPT.replace(
        "import worker",
        r#"import worker
encode = worker._encode_line
worker._encode_line = lambda message: encode(message | {"pipeline": False})"#,
    );
    for (script, expected) in [(SCRIPT, "a True 0"), (&plain_script, "a False 0")] {
        let (mut runner, first_id) = start_predecessor(script, WAITING_REQUEST, |_| {});
        let second_id = runner.start_after(first_id, TIMEOUT, r#"{"name":"b"}"#, Vec::new());
        release_predecessor(&mut runner);
        assert_eq!(runner.wait_for_result(first_id).unwrap(), expected);
        assert_eq!(runner.wait_for_result(second_id).unwrap(), "b False 0");
    }
}

#[test]
fn a_successor_of_any_size_is_run_once_or_withdrawn_whole() {
    for (padding_bytes, blob_bytes) in [(0, 0), (0, 5_000_000), (100_000, 0)] {
        let (mut runner, first_id) = start_predecessor(SCRIPT, WAITING_REQUEST, |_| {});
        let start_successor = |runner: &mut TestRunner, name: &str, timeout| {
            let padding = "x".repeat(padding_bytes);
            let params = format!(r#"{{"name":"{name}","padding":"{padding}"}}"#);
            let blobs = vec![([0; 32], vec![b'\n'; blob_bytes].into())];
            runner.start_after(first_id, timeout, &params, blobs)
        };
        let late_id = start_successor(&mut runner, "late", Duration::from_millis(50));
        assert_error_contains(runner.wait_for_result(late_id), "not started");
        let next_id = start_successor(&mut runner, "b", TIMEOUT);
        release_predecessor(&mut runner);
        let expected = format!("b False {padding_bytes}");
        assert_eq!(runner.wait_for_result(next_id).unwrap(), expected);
        assert_eq!(list_starts(&runner), "a b");
    }
}

#[test]
fn a_successor_is_not_started_if_its_worker_crashes_times_out_retires_or_is_cancelled() {
    for expected in ["crashed", "max_runtime", "a False", "cancelled"] {
        let params = format!(
            r#"{{"name":"a","wait":"continue","exit":{}}}"#,
            expected == "crashed"
        );
        let (mut runner, first_id) =
            start_predecessor(SCRIPT, &params, |function| match expected {
                "max_runtime" => function.max_runtime = Duration::from_secs(2),
                "a False" => function.max_requests_per_worker = Some(1),
                _ => {}
            });
        let second_id = runner.start_after(first_id, TIMEOUT, r#"{"name":"b"}"#, Vec::new());
        match expected {
            "cancelled" => runner.runner.cancel(first_id),
            "max_runtime" => {}
            _ => release_predecessor(&mut runner),
        }
        assert_error_contains(runner.wait_for_result(second_id), "not started");
        assert!(!runner.results.contains_key(&first_id), "{expected}");
        let (Ok(outcome) | Err(outcome)) = runner.wait_for_result(first_id);
        assert!(outcome.contains(expected), "{outcome}");
        assert_eq!(list_starts(&runner), "a");
    }
}

#[test]
fn a_successors_crash_is_its_own() {
    let (mut runner, first_id) = start_predecessor(SCRIPT, WAITING_REQUEST, |_| {});
    let second_id = runner.start_after(first_id, TIMEOUT, r#"{"exit":true}"#, Vec::new());
    release_predecessor(&mut runner);
    assert_eq!(runner.wait_for_result(first_id).unwrap(), "a True 0");
    assert_error_contains(runner.wait_for_result(second_id), "crashed");
}

#[test]
fn a_successor_that_the_worker_has_read_is_not_withdrawn() {
    let (mut runner, first_id) = start_predecessor(SCRIPT, WAITING_REQUEST, |_| {});
    let timeout = Duration::from_secs(1);
    let second_id = runner.start_after(first_id, timeout, r#"{"name":"b"}"#, Vec::new());
    release_predecessor(&mut runner);
    // The runner's tasks are paused while the worker runs both requests and the timeout passes.
    std::thread::sleep(2 * timeout);
    assert_eq!(runner.wait_for_result(second_id).unwrap(), "b False 0");
    assert_eq!(list_starts(&runner), "a b");
}

#[test]
fn successors_do_not_keep_overtaking_a_request_that_waits_for_a_worker() {
    let (mut runner, first_id) = start_predecessor(SCRIPT, WAITING_REQUEST, |_| {});
    let queued_id = runner.start_execution(r#"{"name":"queued"}"#, Vec::new());
    let second_params = r#"{"name":"b","wait":"continue-b"}"#;
    let second_id = runner.start_after(first_id, TIMEOUT, second_params, Vec::new());
    release_predecessor(&mut runner);
    // The worker can start `b` before the runner has read the reply that makes `b` its current request.
    runner.wait_for_result(first_id).unwrap();
    runner.wait_until(|runner| list_starts(runner).contains('b'));
    let third_id = runner.start_after(second_id, TIMEOUT, r#"{"name":"c"}"#, Vec::new());
    runner.run_for(Duration::from_millis(50));
    fs::write(runner.get_path("continue-b"), "").unwrap();
    for id in [queued_id, third_id] {
        runner.wait_for_result(id).unwrap();
    }
    assert!(
        list_starts(&runner).ends_with(" c"),
        "{}",
        list_starts(&runner)
    );
}
