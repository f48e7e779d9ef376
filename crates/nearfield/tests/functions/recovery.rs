//! Workers that exit, stop, keep failing or load slowly.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_membership::function::FunctionKind::{Program, Worker};
use nearfield_membership::function::ProgressMode;
use nix::sys::signal::{Signal, kill};

use crate::fixture::{TestRunner, assert_error_contains, build_worker_script, is_process_alive};

/// Writes `running.pid` from a grandchild of the reaper, as under a shell wrapper.
const BLOCKING_COMMAND: &str =
    "sh -c 'echo $$ > running.pid; until [ -e released ]; do sleep 0.01; done'";

#[test]
fn a_request_that_an_exiting_worker_never_read_runs_on_its_replacement() {
    let script = build_worker_script(
        "",
        "head -c $size > /dev/null; send_result $$; sleep 0.1; exit",
    );
    // The second size exceeds the socket's buffer.
    for size in [0, 4 << 20] {
        let mut runner = TestRunner::new(Worker, &format!("size={size}; {script}"), |_| {});
        let pids = [(); 5].map(|()| {
            let id = runner.start_execution("{}", vec![([0; 32], vec![0; size].into())]);
            runner.wait_for_result(id).unwrap()
        });
        assert_eq!(BTreeSet::from(pids).len(), 5);
    }
}

#[test]
fn a_worker_that_dies_after_reading_part_of_a_request_has_crashed() {
    let mut runner = TestRunner::new(Worker, &build_worker_script("", "exit"), |_| {});
    let id = runner.start_execution("{}", vec![([0; 32], vec![0; 4 << 20].into())]);
    assert_error_contains(runner.wait_for_result(id), "crashed: ");
}

#[test]
fn a_worker_can_mark_an_error_as_transient() {
    let handler = r#"echo '{"type":"error","id":1,"message":"no database","transient":true}' >&0"#;
    let mut runner = TestRunner::new(Worker, &build_worker_script("", handler), |_| {});
    assert_eq!(
        runner.run_execution("{}").unwrap_err(),
        "transient: no database"
    );
}

#[test]
fn a_worker_gets_end_of_file_after_max_requests_per_worker() {
    let script = build_worker_script("", "send_result $$") + "echo $$ >> exited";
    let mut runner = TestRunner::new(Worker, &script, |function| {
        function.max_requests_per_worker = Some(2)
    });
    let pids = [(); 5].map(|()| runner.run_execution("{}").unwrap());
    assert!(pids[0] == pids[1] && pids[2] == pids[3], "{pids:?}");
    let exited_pids = std::fs::read_to_string(runner.get_path("exited")).unwrap();
    assert_eq!(exited_pids, format!("{}\n{}\n", pids[0], pids[2]));
}

#[test]
fn a_worker_with_corrupt_state_is_replaced_and_bad_inputs_replace_one_at_most() {
    let handler = r#"
        case $request in *corrupt*) is_corrupt=1 ;; esac
        case $is_corrupt$request in
            1*|*invalid*) echo '{"type":"error","id":'$id',"message":"failed"}' >&0 ;;
            *) send_result done ;;
        esac"#;
    let mut runner = TestRunner::new(Worker, &build_worker_script("", handler), |function| {
        function.concurrency = Some(3)
    });
    let count_errors = |runner: &mut TestRunner, params, request_count| {
        runner.wait_until(|runner| runner.status.ready == 3);
        (0..request_count)
            .filter(|_| runner.run_execution(params).is_err())
            .count()
    };
    assert_eq!(count_errors(&mut runner, r#"{"corrupt":1}"#, 1), 1);
    assert_eq!(count_errors(&mut runner, "{}", 60), 4);
    assert_eq!(count_errors(&mut runner, r#"{"invalid":1}"#, 300), 300);
    assert!(runner.runner.get_counters(0).unhealthy_workers <= 2);
}

#[test]
fn a_stopped_process_makes_no_progress() {
    let worker_script = build_worker_script("", &format!("{BLOCKING_COMMAND}; send_result ''"));
    for (kind, script) in [
        (Worker, &*worker_script),
        (Program, &format!("{BLOCKING_COMMAND}; :")),
    ] {
        let mut runner = TestRunner::new(kind, script, |_| {});
        let id = runner.start_execution("{}", Vec::new());
        let pid = runner.wait_for_pid("running.pid");
        kill(pid, Signal::SIGSTOP).unwrap();
        runner.run_for(Duration::from_millis(400));
        runner.fractions.clear();
        runner.run_for(Duration::from_secs(1));
        assert_eq!(runner.fractions, []);
        kill(pid, Signal::SIGCONT).unwrap();
        runner.wait_until(|runner| !runner.fractions.is_empty());
        std::fs::write(runner.get_path("released"), "").unwrap();
        assert_eq!(runner.wait_for_result(id).unwrap(), "");
    }
}

#[test]
fn a_stop_that_outlasts_max_runtime_is_a_crash() {
    let script = build_worker_script("", "kill -STOP $$");
    let mut runner = TestRunner::new(Worker, &script, |function| {
        function.max_runtime = Duration::from_secs(1)
    });
    assert_error_contains(
        runner.run_execution("{}"),
        "crashed: the function's process was stopped",
    );
}

#[test]
fn a_worker_that_was_stopped_while_idle_fails_no_request() {
    let script = build_worker_script("echo $$ > worker.pid", "send_result $$");
    let mut runner = TestRunner::new(Worker, &script, |_| {});
    let first_pid = runner.run_execution("{}").unwrap();
    kill(runner.wait_for_pid("worker.pid"), Signal::SIGSTOP).unwrap();
    assert_ne!(runner.run_execution("{}").unwrap(), first_pid);
}

#[test]
fn a_heartbeat_repeats_a_report_until_it_expires() {
    let handler = format!(
        r#"echo '{{"type":"progress","fraction":0.5,"heartbeat_ms":1000}}' >&0; {BLOCKING_COMMAND}"#
    );
    let mut runner = TestRunner::new(Worker, &build_worker_script("", &handler), |function| {
        function.progress = ProgressMode::Reported
    });
    runner.start_execution("{}", Vec::new());
    let count_reports = |runner: &TestRunner| runner.fractions.iter().flatten().count();
    runner.wait_until(|runner| count_reports(runner) == 6);
    runner.run_for(Duration::from_secs(1));
    assert_eq!(count_reports(&runner), 6);
}

#[test]
fn a_cancelled_execution_ends_after_its_processes() {
    for (kind, script) in [
        (Worker, &*build_worker_script("", BLOCKING_COMMAND)),
        (Program, BLOCKING_COMMAND),
    ] {
        let mut runner = TestRunner::new(kind, script, |_| {});
        let id = runner.start_execution("{}", Vec::new());
        runner.wait_for_pid("running.pid");
        runner.runner.cancel(id);
        assert_eq!(runner.wait_for_result(id).unwrap_err(), "cancelled");
        assert!(!is_process_alive(&runner.get_path("running.pid")));
    }
}

#[test]
fn loads_that_use_a_core_are_paced_and_loads_that_wait_are_not() {
    let load_limit = (std::thread::available_parallelism().unwrap().get() / 2).max(1);
    let startup = "mkfifo -m 600 $$.fifo; until [ -e released ]; do :; done; read -r _ < $$.fifo";
    let mut runner = TestRunner::new(Worker, &build_worker_script(startup, ":"), |function| {
        function.concurrency = Some(load_limit as u32 + 2)
    });
    let count_loads = |runner: &TestRunner| {
        let entries = std::fs::read_dir(runner.get_path("")).unwrap().flatten();
        (entries.filter(|entry| entry.path().extension() == Some("fifo".as_ref()))).count()
    };
    runner.wait_until(|runner| count_loads(runner) >= load_limit);
    runner.run_for(Duration::from_millis(500));
    assert_eq!(count_loads(&runner), load_limit);
    std::fs::write(runner.get_path("released"), "").unwrap();
    runner.wait_until(|runner| count_loads(runner) == load_limit + 2);
}
