//! A function behaves as it does outside a node, on the hosts that operators have.

use std::fs;

use anyhow::Result;
use nearfield_membership::function::FunctionKind::Program;
use nearfield_membership::function::ProgressMode;
use nearfield_testkit::local::harness::LocalCluster;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use tempfile::TempDir;

use crate::fixture::{TestRunner, assert_error_contains};

/// Runs the test `name` again after the command `wrapper`, and returns false. In that run, returns true.
fn enter_wrapper(name: &str, wrapper: &[&str]) -> Result<bool> {
    const INNER_RUN_VARIABLE: &str = "IS_WRAPPED_TEST";
    if std::env::var_os(INNER_RUN_VARIABLE).is_some() {
        return Ok(true);
    }
    let output = std::process::Command::new(wrapper[0])
        .args(&wrapper[1..])
        .arg(std::env::current_exe()?)
        .args(["--exact", &format!("hosts::{name}")])
        .env(INNER_RUN_VARIABLE, "1")
        .output()?;
    let [report, errors] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(report.contains(" 1 passed"), "{report}{errors}");
    Ok(false)
}

#[test]
fn a_real_time_signal_ends_only_its_target() {
    let script = r#"
        (sleep 120 > /dev/null 2>&1 & echo $! > orphan.pid)
        kill -40 $(cat orphan.pid)
        while [ -e /proc/$(cat orphan.pid) ]; do sleep 0.01; done
        echo done
    "#;
    let run_script = |script| TestRunner::new(Program, script, |_| {}).run_execution("{}");
    assert_eq!(run_script(script).unwrap(), "done\n");
    assert_error_contains(run_script("kill -40 $$"), "killed by signal 40");
}

#[test]
fn a_function_has_the_limits_that_its_node_started_with() -> Result<()> {
    if !enter_wrapper(
        "a_function_has_the_limits_that_its_node_started_with",
        &["env"],
    )? {
        return Ok(());
    }
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, 999, hard_limit)?;
    let directory = TempDir::new()?;
    let path = directory.path().join("functions.toml");
    let declaration = r#"
        [[function]]
        name = "/test/limits"
        version = "1"
        kind = "program"
        command = ["cat", "/proc/self/limits"]
    "#;
    fs::write(&path, declaration)?;
    let expected = fs::read_to_string("/proc/self/limits")?;
    let arguments = [
        "--compute-nodes",
        "3",
        "--functions",
        path.to_str().unwrap(),
    ];
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &arguments)?;
    let output = cluster.run_command(&["call", "/test/limits", "--params", "{}"])?;
    assert_eq!(output.trim(), expected.trim());
    Ok(())
}

#[test]
fn a_report_may_follow_an_unfinished_line_or_end_with_a_carriage_return() {
    let script = r"printf 'loading...nearfield-progress 0.25\n\r50%%\rnearfield-progress 0.5\r' >&2; sleep 120";
    let mut runner = TestRunner::new(Program, script, |function| {
        function.progress = ProgressMode::Reported
    });
    runner.start_execution("{}", Vec::new());
    runner.wait_until(|runner| runner.fractions.contains(&Some(0.5)));
    assert!(runner.fractions.contains(&Some(0.25)));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the call was interrupted")]
    fn a_signal_does_not_interrupt_setpgid() {
        // The timer fires while the reaper gets no CPU time.
        let script = r#"exec python3 -c '
import os, pathlib, signal, time
reaper = os.getppid()
pathlib.Path("reaper.pid").write_text(f"{reaper}\n")
while open(f"/proc/{reaper}/stat").read().rsplit(")")[-1].split()[0] != "T":
    time.sleep(0.01)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
try:
    os.setpgid(0, 0)
except InterruptedError:
    pathlib.Path("interrupted").touch()
pathlib.Path("done").touch()
'"#;
        let mut runner = TestRunner::new(Program, script, |_| {});
        runner.start_execution("{}", Vec::new());
        let reaper = runner.wait_for_pid("reaper.pid");
        kill(reaper, Signal::SIGSTOP).unwrap();
        runner.wait_until(|runner| runner.get_path("done").exists());
        kill(reaper, Signal::SIGCONT).unwrap();
        assert!(
            !runner.get_path("interrupted").exists(),
            "the call was interrupted"
        );
    }
}
