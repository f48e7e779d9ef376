use std::time::Duration;

use nearfield_membership::function::FunctionKind::Worker;
use nearfield_testkit::local::harness::wait_until;

use crate::fixture::{
    START_DAEMON, TIMEOUT, TestRunner, assert_error_contains, build_worker_script, is_process_alive,
};

/// Returns a worker that replies with its pid, unless the name of a parameter selects a fault.
fn build_faulty_worker() -> String {
    let handler = r#"
        echo "text on stdout is harmless"
        case $request in
            *raise*) echo '{"type":"error","id":'$id',"message":"unreadable"}' >&0 ;;
            *crash*) echo "out of memory" >&2; kill -KILL $$ ;;
            *hang*) sleep 120 ;;
            *truncate*) printf '{"type":"result","id":%d,"length":9}\nabc' $id >&0; exit ;;
            *oversize*) echo '{"type":"result","id":'$id',"length":99999999999}' >&0 ;;
            *malformed*) echo 'not JSON' >&0 ;;
            *stale*) id=$((id - 1)); send_result "for the previous request" ;;
            *block*)
                echo '{"type":"progress","fraction":0.25}' >&0
                until [ -e released ]; do sleep 0.01; done
                send_result released ;;
            *) send_result $$ ;;
        esac"#;
    build_worker_script("", handler)
}

#[test]
fn one_process_serves_results_and_errors() {
    let mut runner = TestRunner::new(Worker, &build_faulty_worker(), |_| {});
    let pid = runner.run_execution("{}").unwrap();
    assert_eq!(
        runner.run_execution(r#"{"raise":1}"#).unwrap_err(),
        "error: unreadable"
    );
    let queued_ids = [(); 5].map(|()| runner.start_execution("{}", Vec::new()));
    for id in queued_ids {
        assert_eq!(runner.wait_for_result(id).unwrap(), pid);
    }
}

#[test]
fn a_request_is_a_line_followed_by_its_blobs() {
    let script = build_worker_script("", r#"send_result "$request$(head -c 3)""#);
    let mut runner = TestRunner::new(Worker, &script, |_| {});
    let id = runner.start_execution(r#"{"a": 1}"#, vec![([0xab; 32], "xyz".into())]);
    let digest = "ab".repeat(32);
    let expected =
        format!(r#"{{"id":1,"blobs":[{{"length":3,"sha256":"{digest}"}}],"params":{{"a":1}}}}xyz"#);
    assert_eq!(runner.wait_for_result(id).unwrap(), expected);
}

#[test]
fn a_faulty_worker_is_replaced_and_its_neighbour_continues() {
    let mut runner = TestRunner::new(Worker, &build_faulty_worker(), |function| {
        function.concurrency = Some(2)
    });
    let blocked_id = runner.start_execution(r#"{"block":1}"#, Vec::new());
    runner.wait_until(|runner| runner.fractions.contains(&Some(0.25)));
    for (fault, expected_text) in [
        (
            "crash",
            "crashed: the worker died: text on stdout is harmless\nout of memory\nkilled by SIGKILL",
        ),
        ("truncate", "crashed: the worker exited with code 0"),
        (
            "oversize",
            "error: the worker was killed: the result of 99999999999 bytes exceeds the limit",
        ),
        ("malformed", "invalid message"),
        ("stale", "expected a result or an error with id 3"),
    ] {
        let pid = runner.run_execution("{}").unwrap();
        assert_error_contains(
            runner.run_execution(&format!(r#"{{"{fault}":1}}"#)),
            expected_text,
        );
        assert_ne!(runner.run_execution("{}").unwrap(), pid);
    }
    std::fs::write(runner.get_path("released"), "").unwrap();
    assert_eq!(runner.wait_for_result(blocked_id).unwrap(), "released");
}

#[test]
fn transient_errors_replace_a_lone_worker_only_if_they_are_local_faults() {
    for is_local in [true, false] {
        let handler = format!(
            r#"echo '{{"type":"error","id":'$id',"message":"'$$'","transient":true,"local_fault":{is_local}}}' >&0"#
        );
        let mut runner = TestRunner::new(Worker, &build_worker_script("", &handler), |_| {});
        let messages = [(); 17].map(|()| runner.run_execution("{}").unwrap_err());
        assert_eq!(messages[0], messages[15]);
        assert_eq!(messages[0] != messages[16], is_local);
    }
}

#[test]
fn max_runtime_replaces_a_hung_worker_and_excludes_startup() {
    let script = format!("sleep 1.2; {}", build_faulty_worker());
    let mut runner = TestRunner::new(Worker, &script, |function| {
        function.max_runtime = Duration::from_secs(1)
    });
    let pid = runner.run_execution("{}").unwrap();
    assert_error_contains(runner.run_execution(r#"{"hang":1}"#), "max_runtime of 1s");
    assert_ne!(runner.run_execution("{}").unwrap(), pid);
}

#[test]
fn a_worker_that_exits_while_idle_fails_no_request() {
    let first_start = r#"
        if mkdir first; then echo '{"type":"ready","protocol":1}' >&0; exit; fi
        if mkdir second; then echo "No module named cv2" >&2; exit 1; fi
    "#;
    let script = build_worker_script(first_start, "send_result third");
    let mut runner = TestRunner::new(Worker, &script, |_| {});
    runner.wait_until(|runner| {
        (runner.status.error.as_ref()).is_some_and(|error| error.contains("No module named cv2"))
    });
    assert_eq!((runner.status.dead, runner.status.count_usable()), (1, 0));
    runner.wait_until(|runner| runner.status.ready == 1);
    assert_eq!(runner.status.error, None);
    assert_eq!(runner.run_execution("{}").unwrap(), "third");
}

#[test]
fn a_worker_must_become_ready_in_time() {
    let mut runner = TestRunner::new(Worker, "cat", |function| {
        function.startup_timeout = Duration::from_millis(300)
    });
    assert_error_contains(
        runner.run_execution("{}"),
        "not started: no worker became ready: the worker was killed: it was not ready within \
         its startup_timeout of 300ms",
    );
}

#[test]
fn ended_process_groups_leak_no_descriptor() {
    let handler = "setsid -w true; timeout 9 true; send_result $(ls /proc/$PPID/fd | wc -l)";
    let mut runner = TestRunner::new(Worker, &build_worker_script("", handler), |_| {});
    let counts = [(); 20].map(|()| runner.run_execution("{}").unwrap());
    assert_eq!(counts[1], counts[19]);
}

#[test]
fn no_descendant_outlives_the_runner() {
    let script = build_worker_script(START_DAEMON, "send_result ready");
    let directory = tempfile::tempdir().unwrap();
    let mut runner = TestRunner::new(Worker, &script, |function| {
        function.directory = directory.path().into()
    });
    runner.run_execution("{}").unwrap();
    let pid_path = directory.path().join("daemon.pid");
    assert!(is_process_alive(&pid_path));
    drop(runner);
    wait_until("the daemon is gone", TIMEOUT, || {
        Ok(!is_process_alive(&pid_path))
    })
    .unwrap();
}

#[test]
fn no_subprocess_of_a_python_worker_reads_its_requests() {
    let code = r#"
import subprocess
early_reader = subprocess.Popen(["cat"])
from nearfield import worker
subprocess.run(["cat"])
worker.function(lambda request: early_reader.wait()).serve()
"#;
    let mut runner = TestRunner::new(Worker, "", |function| {
        function.command = ["python3", "-B", "-c", code].map(String::from).into();
        function.directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python").into();
    });
    assert_eq!(runner.run_execution("{}").unwrap(), "0");
}
