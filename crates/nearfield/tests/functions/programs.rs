use std::sync::{Arc, RwLock};
use std::time::Duration;

use nearfield_membership::function::FunctionKind::Program;
use nearfield_membership::function::ProgressMode;
use nix::sys::signal::{Signal, kill};

use crate::fixture::{START_DAEMON, TestRunner, assert_error_contains, is_process_alive};

fn run_script(script: &str, params: &str) -> Result<String, String> {
    TestRunner::new(Program, script, |_| {}).run_execution(params)
}

#[test]
fn a_program_reads_canonical_parameters() {
    let result = run_script("cat", r#"{"b": 1.0, "a": "$(id)\n"}"#);
    assert_eq!(result.unwrap(), "{\"a\":\"$(id)\\n\",\"b\":1}\n");
}

#[test]
fn input_larger_than_a_pipe_may_be_streamed_or_ignored() {
    let params = format!("{{\"text\":\"{}\"}}\n", "x".repeat(3 << 20));
    assert!(run_script("cat", &params).unwrap() == params);
    assert_eq!(run_script("true", &params).unwrap(), "");
}

#[test]
fn a_failure_quotes_stderr_and_discards_partial_output() {
    let result = run_script("echo partial; echo 'no such bay' >&2; exit 3", "{}");
    assert_eq!(
        result.unwrap_err(),
        "error: the program exited with code 3: no such bay"
    );
    assert_error_contains(
        run_script("echo partial; kill -TERM $$", "{}"),
        "crashed: the program died: killed by SIGTERM",
    );
}

#[test]
fn a_python_exception_precedes_its_traceback() {
    let script =
        r#"python3 -c 'import json; json.loads("{}", object_hook=lambda map: map["bay"])'"#;
    let message = run_script(script, "{}").unwrap_err();
    let expected = "error: the program exited with code 1: KeyError: 'bay'\nTraceback";
    assert!(message.starts_with(expected), "{message}");
}

#[test]
fn output_is_bounded() {
    assert_error_contains(run_script("cat /dev/zero", "{}"), "exceeds the limit");
    let message = run_script("seq 100000 >&2; false", "{}").unwrap_err();
    assert!(
        message.len() < 2100 && message.ends_with("\n100000"),
        "{message}"
    );
}

#[test]
fn blobs_are_files_named_by_digest() {
    let script = r#"cd "$NEARFIELD_BLOB_DIRECTORY" && ls && cat *"#;
    let mut runner = TestRunner::new(Program, script, |_| {});
    let id = runner.start_execution("{}", vec![([0xab; 32], "content".into())]);
    assert_eq!(
        runner.wait_for_result(id).unwrap(),
        "ab".repeat(32) + "\ncontent"
    );
}

#[test]
fn no_descendant_outlives_a_program() {
    let script = format!("exec > /dev/null; {START_DAEMON}");
    let mut runner = TestRunner::new(Program, &script, |_| {});
    runner.run_execution("{}").unwrap();
    assert!(!is_process_alive(&runner.get_path("daemon.pid")));
}

#[test]
fn a_result_includes_what_descendants_write_after_the_program_exits() {
    // `setsid` needs an answer from the reaper.
    let script = "echo first; (while kill -0 $$; do sleep 0.01; done; setsid -w echo last) &";
    assert_eq!(run_script(script, "{}").unwrap(), "first\nlast\n");
}

#[test]
fn killing_a_writer_of_stdout_is_a_crash() {
    let mut runner = TestRunner::new(Program, START_DAEMON, |_| {});
    assert_error_contains(
        runner.run_execution("{}"),
        "crashed: the program died: a descendant kept stdout open",
    );
    assert!(!is_process_alive(&runner.get_path("daemon.pid")));
}

#[test]
fn a_status_that_the_program_did_not_choose_is_a_crash() {
    // Signal 40 is a real-time signal, for which the reaper's `waitpid` fails.
    assert_error_contains(run_script("kill -40 $$", "{}"), "crashed: the program died");
    let mut runner = TestRunner::new(Program, "echo $PPID > reaper.pid; sleep 120", |_| {});
    let id = runner.start_execution("{}", Vec::new());
    kill(runner.wait_for_pid("reaper.pid"), Signal::SIGTERM).unwrap();
    assert_error_contains(runner.wait_for_result(id), "crashed: the program died");
}

#[test]
fn a_program_progresses_until_max_runtime_kills_it() {
    let script = format!("trap '' TERM; {START_DAEMON} sleep 120");
    let mut runner = TestRunner::new(Program, &script, |function| {
        function.max_runtime = Duration::from_secs(2)
    });
    assert_error_contains(runner.run_execution("{}"), "max_runtime of 2s");
    assert!(runner.fractions.len() >= 9, "{:?}", runner.fractions);
    assert!(!is_process_alive(&runner.get_path("daemon.pid")));
}

#[test]
fn in_reported_mode_only_the_program_reports_progress() {
    let script =
        "for fraction in 0.5 NaN 7; do echo nearfield-progress $fraction >&2; done; sleep 1";
    let mut runner = TestRunner::new(Program, script, |function| {
        function.progress = ProgressMode::Reported
    });
    runner.run_execution("{}").unwrap();
    let fractions: Vec<_> = runner.fractions.iter().flatten().collect();
    assert_eq!(fractions, [&0.5, &0.5, &1.0]);
}

#[test]
fn a_program_is_unavailable_until_it_is_installed() {
    let mut runner = TestRunner::new(Program, "echo installed", |function| {
        function.command[0] = "./sh".into()
    });
    runner.wait_until(|runner| runner.status.error.is_some());
    assert_error_contains(
        runner.run_execution("{}"),
        r#"not started: the node cannot start "./sh""#,
    );
    std::os::unix::fs::symlink("/bin/sh", runner.get_path("sh")).unwrap();
    runner.wait_until(|runner| runner.status.ready > 0);
    assert_eq!(runner.run_execution("{}").unwrap(), "installed\n");
}

#[test]
fn exit_codes_mark_transient_errors_and_crashes() {
    for (script, expected_text) in [
        (
            "echo 'no database' >&2; exit 75",
            "transient: the program exited with code 75: no database",
        ),
        (
            "sh -c 'kill -KILL $$'; exit $?",
            "crashed: the program exited with code 137",
        ),
        (
            "sh -c 'kill -TERM $$'; exit $?",
            "crashed: the program exited with code 143",
        ),
        (
            "exec env missing-interpreter",
            "transient: the program exited with code 127",
        ),
        ("/dev/null", "transient: the program exited with code 126"),
        ("exit 144", "error: the program exited with code 144"),
    ] {
        assert_error_contains(run_script(script, "{}"), expected_text);
    }
}

#[test]
fn thread_counts_fit_the_node_unless_the_function_sets_one() {
    let script = "echo $OMP_NUM_THREADS $RAYON_NUM_THREADS";
    let expected = std::env::var("OMP_NUM_THREADS").unwrap_or("1".into());
    assert_eq!(
        run_script(script, "{}").unwrap(),
        format!("{expected} {expected}\n")
    );
    let mut runner = TestRunner::new(Program, script, |function| {
        function.environment = [("OMP_NUM_THREADS".into(), "5".into())].into()
    });
    assert_eq!(runner.run_execution("{}").unwrap(), "5 5\n");
}

#[test]
fn dropped_log_lines_are_counted() {
    let mut runner = TestRunner::new(Program, "seq 5000 >&2", |_| {});
    runner.run_execution("{}").unwrap();
    // Each second that the execution lasts admits 200 lines.
    let dropped_count = runner.runner.get_counters(0).dropped_log_lines;
    assert!((3000..=4800).contains(&dropped_count), "{dropped_count}");
}

#[test]
fn a_function_is_the_first_choice_of_the_oom_killer() {
    assert_eq!(
        run_script("cat /proc/self/oom_score_adj", "{}").unwrap(),
        "1000\n"
    );
}

#[test]
fn the_pwd_variable_names_the_working_directory() {
    // A shell would correct the variable, so `env` copies it first.
    let script = r#"VALUE=${PWD} sh -c 'test "$VALUE" -ef .'"#;
    let mut runner = TestRunner::new(Program, "", |config| {
        config.command = ["env", "-S", script].map(String::from).into();
    });
    assert_eq!(runner.run_execution("{}").unwrap(), "");
}

#[test]
fn a_program_whose_start_hangs_on_the_disk_ends_after_max_runtime() {
    /// The size of Tokio's blocking pool.
    const BLOCKING_THREAD_COUNT: usize = 512;
    let mut runner = TestRunner::new(Program, "cat", |function| {
        function.max_runtime = Duration::from_secs(1);
        function.progress = ProgressMode::Reported;
    });
    // As on a hung disk, no file operation returns while the guard exists.
    let disk_lock = Arc::new(RwLock::new(()));
    let _guard = disk_lock.write().unwrap();
    runner.runtime.block_on(async {
        for disk_lock in vec![disk_lock.clone(); BLOCKING_THREAD_COUNT] {
            tokio::task::spawn_blocking(move || drop(disk_lock.read()));
        }
    });
    let id = runner.start_execution("{}", vec![([0; 32], "content".into())]);
    assert_error_contains(
        runner.wait_for_result(id),
        "not started: the node has not prepared",
    );
}

#[test]
fn a_program_whose_reaper_cannot_be_loaded_ends_and_never_runs() -> anyhow::Result<()> {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::PermissionsExt;

    use nix::libc;

    const DIRECTORY_VARIABLE: &str = "HUNG_REAPER_DIRECTORY";
    let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE).map(std::path::PathBuf::from) else {
        // A child that hangs in `exec` holds its parent's descriptors, so no other test may share them.
        let directory = tempfile::TempDir::new()?;
        let name = "programs::a_program_whose_reaper_cannot_be_loaded_ends_and_never_runs";
        let output = std::process::Command::new(std::env::current_exe()?)
            .args(["--exact", name])
            .env(DIRECTORY_VARIABLE, directory.path())
            .output()?;
        let report = String::from_utf8_lossy(&output.stdout);
        assert!(report.contains(" 1 passed"), "{report}");
        return Ok(());
    };
    let reaper_path = directory.join("reaper");
    let binary = env!("CARGO_BIN_EXE_nearfield");
    let wrapper = format!("#!/bin/sh\nexec {binary:?} \"$@\"\n");
    std::fs::write(&reaper_path, wrapper)?;
    std::fs::set_permissions(&reaper_path, std::fs::Permissions::from_mode(0o755))?;
    // As on a hung disk, `exec` blocks while another process has a lease on the file.
    let lease = std::fs::File::open(&reaper_path)?;
    // SAFETY: both commands take an integer, and the descriptor is open.
    unsafe {
        assert_eq!(
            libc::fcntl(lease.as_raw_fd(), libc::F_SETLEASE, libc::F_WRLCK),
            0
        );
        libc::fcntl(lease.as_raw_fd(), libc::F_SETOWN, 0);
    }
    let mut runner = TestRunner::with_options(
        Program,
        "echo run >> runs; cat runs",
        |function| function.max_runtime = Duration::from_secs(5),
        |options| options.reaper_executable = reaper_path,
    );
    assert_error_contains(runner.run_execution("{}"), "not started: ");
    // SAFETY: as above.
    unsafe { libc::fcntl(lease.as_raw_fd(), libc::F_SETLEASE, libc::F_UNLCK) };
    runner.run_for(Duration::from_millis(500));
    assert_eq!(runner.run_execution("{}").unwrap(), "run\n");
    Ok(())
}
