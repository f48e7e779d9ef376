//! The CPU priority, memory limit and counters of a function's processes.

use std::fs;
use std::time::Duration;

use nearfield_membership::function::FunctionKind::{Program, Worker};
use nearfield_membership::function::{FunctionClass, FunctionConfig};
use nix::libc;

use crate::fixture::{
    START_DAEMON, TestRunner, assert_error_contains, build_worker_script, is_process_alive,
};

const MEMORY_LIMIT_BYTES: u64 = 100 << 20;
/// Starts a process that holds 40 MiB, and that is neither a child of the script nor in its session.
const START_ALLOCATOR: &str =
    r#"(setsid python3 -c 'import time; data = b"x" * (40 << 20); time.sleep(120)' >&2 &)"#;

fn set_memory_limit(function: &mut FunctionConfig) {
    function.memory_bytes = Some(MEMORY_LIMIT_BYTES);
}

fn read_own_nice_value() -> i32 {
    let output = std::process::Command::new("nice").output().unwrap();
    String::from_utf8(output.stdout)
        .unwrap()
        .trim()
        .parse()
        .unwrap()
}

#[test]
fn long_functions_have_a_lower_priority_than_short_ones_and_their_reapers_have_the_nodes() {
    let node_value = read_own_nice_value();
    for (class, nice_value, policy) in [
        (
            FunctionClass::Short,
            (node_value + 3).min(19),
            libc::SCHED_OTHER,
        ),
        (
            FunctionClass::Long,
            (node_value + 6).min(19),
            libc::SCHED_OTHER,
        ),
    ] {
        let script = "exec cut -d' ' -f19,41 /proc/self/stat /proc/$PPID/stat";
        let mut runner = TestRunner::new(Program, script, |function| function.class = class);
        let expected = format!(
            "{nice_value} {policy}\n{node_value} {}\n",
            libc::SCHED_OTHER
        );
        assert_eq!(runner.run_execution("{}"), Ok(expected));
    }
}

#[test]
fn the_further_processes_of_a_long_function_share_the_weight_of_one() {
    let node_value = read_own_nice_value();
    let format_priority =
        |increment: i32, policy: i32| format!("{} {policy}", (node_value + increment).min(19));
    for (child_count, expected) in [
        (8, format_priority(15, libc::SCHED_OTHER)),
        (24, format_priority(20, libc::SCHED_IDLE)),
    ] {
        let script = format!(
            "for _ in $(seq {child_count}); do (while :; do :; done) & done
             echo $! > child.pid; echo $$ > parent.pid; while :; do :; done"
        );
        let mut runner = TestRunner::new(Program, &script, |function| {
            function.class = FunctionClass::Long
        });
        runner.start_execution("{}", Vec::new());
        let [child_pid, parent_pid] =
            ["child.pid", "parent.pid"].map(|name| runner.wait_for_pid(name));
        let read_priority = |pid| {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
            let fields = Vec::from_iter(stat.split(' '));
            format!("{} {}", fields[18], fields[40])
        };
        runner.wait_until(|_| read_priority(child_pid) == expected);
        assert_eq!(
            read_priority(parent_pid),
            format_priority(6, libc::SCHED_OTHER)
        );
    }
}

#[test]
fn new_session_of_a_function_gets_its_priority_and_the_nodes_session_does_not() {
    // A kernel without autogroups schedules by nice values alone.
    let Ok(node_autogroup) = fs::read_to_string("/proc/self/autogroup") else {
        return;
    };
    let script = build_worker_script(START_DAEMON, ":");
    let mut runner = TestRunner::new(Worker, &script, |_| {});
    let path = format!("/proc/{}/autogroup", runner.wait_for_pid("daemon.pid"));
    let expected = format!(" nice {}\n", (read_own_nice_value() + 3).min(19));
    runner.wait_until(|_| fs::read_to_string(&path).unwrap().ends_with(&expected));
    assert_eq!(
        fs::read_to_string("/proc/self/autogroup").unwrap(),
        node_autogroup
    );
}

#[test]
fn program_whose_descendants_together_exceed_the_limit_crashes() {
    let script = format!("{START_DAEMON} for _ in 1 2 3; do {START_ALLOCATOR}; done; sleep 120");
    let mut runner = TestRunner::new(Program, &script, set_memory_limit);
    let message = runner.run_execution("{}").unwrap_err();
    assert!(
        message.starts_with("crashed: the program was killed: its processes used"),
        "{message}"
    );
    assert!(
        message.ends_with("exceeds its memory_bytes of 104857600"),
        "{message}"
    );
    assert!(!is_process_alive(&runner.get_path("daemon.pid")));
}

#[test]
fn worker_that_exceeds_the_limit_is_replaced() {
    let handler = format!(
        "case $request in *leak*) for _ in 1 2 3; do {START_ALLOCATOR}; done; sleep 120;; esac; send_result $id"
    );
    let mut runner = TestRunner::new(Worker, &build_worker_script("", &handler), set_memory_limit);
    assert_eq!(runner.run_execution("{}").as_deref(), Ok("1"));
    let message = runner.run_execution(r#"{"leak":1}"#);
    assert_error_contains(
        message,
        "crashed: the worker was killed: its processes used",
    );
    assert_eq!(runner.run_execution("{}").as_deref(), Ok("1"));
}

#[test]
fn a_last_attempt_gets_a_new_worker_once_the_limit_has_been_exceeded() {
    let handler = format!(
        "case $request in *leak*) for _ in 1 2 3; do {START_ALLOCATOR}; done; sleep 120;; esac; send_result $id"
    );
    for max_requests_in_flight in [None, Some(10)] {
        let script = build_worker_script("", &handler);
        let script = script.replace(r#""protocol":1"#, r#""protocol":1,"multiplex":true"#);
        let mut runner = TestRunner::new(Worker, &script, |function| {
            set_memory_limit(function);
            function.max_requests_in_flight = max_requests_in_flight;
        });
        assert_error_contains(runner.run_execution(r#"{"leak":1}"#), "memory_bytes");
        // Each result is the number of requests that its process has had.
        assert_eq!(runner.run_execution("{}").as_deref(), Ok("1"));
        assert_eq!(runner.run_execution("{}").as_deref(), Ok("2"));
        for _ in 0..3 {
            assert_eq!(runner.run_last_attempt("{}").as_deref(), Ok("1"));
        }
    }
}

#[test]
fn worker_that_exceeds_the_limit_while_it_loads_names_the_key() {
    let startup = format!("for _ in 1 2 3; do {START_ALLOCATOR}; done; sleep 120");
    let mut runner = TestRunner::new(
        Worker,
        &build_worker_script(&startup, ":"),
        set_memory_limit,
    );
    runner.wait_until(|runner| runner.status.error.is_some());
    assert_error_contains(
        Err(runner.status.error.unwrap()),
        "exceeds its memory_bytes",
    );
}

#[test]
fn forked_pages_count_once_and_read_only_files_not_at_all() {
    let script = r#"python3 -c '
import mmap, os, time
data = b"x" * (40 << 20)
with open("model", "w+b") as file:
    file.truncate(200 << 20)
    model = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
sum(model[offset] for offset in range(0, len(model), 4096))
os.fork(), os.fork()
while not os.path.exists("continue"):
    time.sleep(0.01)'"#;
    let mut runner = TestRunner::new(Program, script, set_memory_limit);
    let id = runner.start_execution("{}", Vec::new());
    runner.wait_until(|runner| runner.runner.get_counters(0).resident_bytes > 350 << 20);
    fs::write(runner.get_path("continue"), "").unwrap();
    assert_eq!(runner.wait_for_result(id).as_deref(), Ok(""));
    assert_eq!(runner.runner.get_counters(0).resident_bytes, 0);
}

#[test]
fn a_child_counts_nothing_between_vfork_and_exec() {
    // The child of `posix_spawn` opens the pipe before its `exec`, and so waits for a writer.
    let script = r#"mkfifo pipe; python3 -c '
import os
data = b"x" * (60 << 20)
os.posix_spawnp("true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "pipe", os.O_RDONLY, 0)])'"#;
    let mut runner = TestRunner::new(Program, script, set_memory_limit);
    let id = runner.start_execution("{}", Vec::new());
    runner.wait_until(|runner| {
        runner.runner.get_counters(0).resident_bytes > 120 << 20 || !runner.results.is_empty()
    });
    runner.run_for(Duration::from_millis(500));
    assert!(runner.results.is_empty(), "{:?}", runner.results);
    fs::write(runner.get_path("pipe"), "").unwrap();
    assert_eq!(runner.wait_for_result(id).as_deref(), Ok(""));
}

#[test]
fn the_limit_applies_beside_a_mapped_file_whose_name_is_not_utf_8() {
    let script = r#"python3 -c '
import mmap, time
with open(b"mod\xe8le", "w+b") as file:
    file.truncate(4096)
    model = mmap.mmap(file.fileno(), 0)
data = b"x" * (120 << 20)
time.sleep(120)'"#;
    let mut runner = TestRunner::new(Program, script, set_memory_limit);
    assert_error_contains(runner.run_execution("{}"), "exceeds its memory_bytes");
}

const SPIN_COMMAND: &str = "python3 -c 'import time\nwhile time.process_time() < 0.2: pass'";

#[test]
fn cpu_time_includes_programs_that_end_between_two_samples() {
    let mut runner = TestRunner::new(Program, &format!("{SPIN_COMMAND}; :"), |_| {});
    for run_count in 1..=3 {
        runner.run_execution("{}").unwrap();
        let cpu_time = runner.runner.get_counters(0).cpu_time;
        assert!(
            cpu_time >= run_count * Duration::from_millis(200),
            "{cpu_time:?}"
        );
    }
}

#[test]
fn cpu_time_includes_the_ended_children_of_a_running_worker_once() {
    let handler = format!("{SPIN_COMMAND}; {SPIN_COMMAND}; send_result $$");
    let mut runner = TestRunner::new(Worker, &build_worker_script("", &handler), |_| {});
    let worker_pid = runner.run_execution("{}").unwrap().parse().unwrap();
    let get_cpu_time = |runner: &TestRunner| runner.runner.get_counters(0).cpu_time;
    // `/proc` rounds each of its four figures down to 10 ms.
    runner.wait_until(|runner| get_cpu_time(runner) >= Duration::from_millis(360));
    runner.run_for(Duration::from_millis(2500));
    let sampled_time = get_cpu_time(&runner);
    nix::sys::signal::kill(
        nix::unistd::Pid::from_raw(worker_pid),
        nix::sys::signal::SIGKILL,
    )
    .unwrap();
    runner.wait_until(|runner| runner.runner.get_counters(0).worker_restarts == 1);
    assert!(get_cpu_time(&runner) < 2 * sampled_time);
}
