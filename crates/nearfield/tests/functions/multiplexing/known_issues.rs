//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use std::time::Instant;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::*;
use crate::fixture::build_worker_script;

/// Runs the runner's tasks for up to 10 s, and returns whether `condition` has held.
fn poll_runner(runner: &mut TestRunner, condition: impl Fn(&TestRunner) -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(10);
    runner.wait_until(|runner| condition(runner) || Instant::now() >= deadline);
    condition(runner)
}

fn start_worker() -> TestRunner {
    start_workers(|function| {
        (function.concurrency, function.max_runtime) = (Some(1), Duration::from_secs(3600));
    })
}

/// The watchdog skips `handle_live_process` for a stopped process, and only that function detects a
/// stall or a cancel.
#[test]
#[should_panic(expected = "the stopped worker counts as ready")]
fn a_stopped_worker_gets_no_new_requests() {
    // A worker that is starved of CPU time before it stops lets a round pass.
    for _ in 0..5 {
        let mut runner = start_worker();
        start_request(&mut runner, json!({"action": "hang"}));
        let pid = Pid::from_raw(wait_for_runs(&mut runner, 1)[0].parse().unwrap());
        runner.wait_until(|runner| runner.runner.get_status(0).ready == 1);
        kill(pid, Signal::SIGSTOP).unwrap();
        let status_path = format!("/proc/{pid}/status");
        runner.wait_until(|_| {
            fs::read_to_string(&status_path)
                .unwrap()
                .contains("(stopped)")
        });
        start_request(&mut runner, json!({"action": "get_pid"}));
        let is_withdrawn =
            poll_runner(&mut runner, |runner| runner.runner.get_status(0).ready == 0);
        assert!(is_withdrawn, "the stopped worker counts as ready");
    }
}

/// `retire_worker` reports a worker that finishes its requests as starting. The scaler then waits
/// for it, and with `min_workers = 0` no node starts another.
#[test]
#[should_panic(expected = "a worker counts as starting, and none starts")]
fn a_worker_that_finishes_its_requests_after_a_cancel_does_not_count_as_starting() {
    // A worker that is killed for a stall of the host lets a round pass.
    for _ in 0..5 {
        let mut runner = start_worker();
        let id = start_request(&mut runner, json!({"action": "use_thread_pool"}));
        start_request(&mut runner, json!({"action": "hang"}));
        wait_for_runs(&mut runner, 2);
        runner.runner.cancel(id);
        runner.wait_until(|runner| runner.get_path("cancelled").exists());
        let has_settled = poll_runner(&mut runner, |runner| {
            runner.runner.get_status(0).starting == 0
        });
        assert!(has_settled, "a worker counts as starting, and none starts");
    }
}

/// `kill_processes` kills only the processes that exist. A rerun that waits for its turn in
/// `acquire_worker` stays an execution, so a node without a lease is killed by its timer.
#[test]
#[should_panic(expected = "a rerun has outlasted the kill")]
fn the_end_of_the_lease_ends_reruns_that_wait_for_a_worker() {
    const RERUN_COUNT: u64 = 2;
    // Only the function's first worker becomes ready.
    let startup = "[ $NEARFIELD_WORKER_INDEX = 0 ] || { echo $$ > rerun.pid; sleep 3600; }";
    let mut runner = TestRunner::new(Worker, &build_worker_script(startup, ""), |function| {
        (function.concurrency, function.max_requests_in_flight) = (Some(1), Some(200));
    });
    for id in 1..=RERUN_COUNT {
        let execution = nearfield_worker::Execution {
            traceparent: None,
            id,
            params: b"\xa0"[..].into(),
            blobs: Vec::new(),
        };
        (runner.runtime).block_on(async { runner.runner.start_rerun(0, execution, None) });
    }
    runner.wait_for_pid("rerun.pid");
    (runner.runtime).block_on(async { runner.runner.kill_processes(0, "the lease has ended") });
    runner.wait_until(|runner| !runner.results.is_empty());
    let have_ended = poll_runner(&mut runner, |runner| {
        runner.results.len() as u64 == RERUN_COUNT
    });
    assert!(have_ended, "a rerun has outlasted the kill");
}

/// Returns whether a killed worker is replaced while another function's workers load for ever.
fn is_worker_replaced_during_loads() -> bool {
    let mut runner = start_worker();
    let pid = Pid::from_raw(get_worker_pid(&mut runner).parse().unwrap());
    let permit_count = (std::thread::available_parallelism().unwrap().get() / 2).max(1);
    // The loads share one core, so that they delay no other test.
    let script = "import os\nos.sched_setaffinity(0, [max(os.sched_getaffinity(0))]); os.nice(19)\n\
                  print(file=open('loads', 'a'), flush=True)\nwhile True: pass";
    let model = FunctionConfig {
        command: ["python3", "-c", script].map(String::from).into(),
        directory: runner.get_path(""),
        concurrency: Some(permit_count as u32),
        ..FunctionConfig::new("/test/model".parse().unwrap(), "1", Worker)
    };
    (runner
        .runtime
        .block_on(async { runner.runner.add_function(1, model) }))
    .unwrap();
    let path = runner.get_path("loads");
    runner.wait_until(|_| fs::read(&path).is_ok_and(|lines| lines.len() >= permit_count));
    kill(pid, Signal::SIGKILL).unwrap();
    runner.wait_until(|runner| runner.runner.get_status(0).ready == 0);
    poll_runner(&mut runner, |runner| runner.runner.get_status(0).ready > 0)
}

/// A replacement waits for the same permits of `StartupLimiter` as a deployment.
#[test]
#[should_panic(expected = "the replacement waits for the other function")]
fn a_crashed_worker_is_replaced_while_another_function_loads() {
    // A load that the limiter has taken for idle lets a round pass.
    for _ in 0..5 {
        assert!(
            is_worker_replaced_during_loads(),
            "the replacement waits for the other function"
        );
    }
}
