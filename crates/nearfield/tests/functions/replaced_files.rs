//! An operator replaces the credentials, or the files beside them, while a function runs.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Result;
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::function::FunctionKind::{self, Program, Worker};
use nearfield_testkit::local::harness::wait_until;
use nearfield_worker::SandboxMechanism::{Landlock, Namespace};
use nearfield_worker::{Sandbox, SandboxMechanism};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::fixture::{TIMEOUT, TestRunner, assert_error_contains, build_worker_script};
use crate::guard_process::stop_guard;

fn write_files(root: &Path, names: &[&str], content: &str) -> Result<()> {
    for path in names.iter().map(|name| root.join(name)) {
        fs::create_dir_all(path.parent().unwrap())?;
        fs::write(root.join("temporary"), content)?;
        fs::rename(root.join("temporary"), path)?;
    }
    Ok(())
}

/// Starts a worker in `root`, which has `credentials`, `key.pem` and `model`. Its result is its process ID
/// and the content of the files that `globs` match.
fn start_worker(root: &Path, mechanism: SandboxMechanism, globs: &str) -> Result<TestRunner> {
    write_files(root, &["credentials/key", "key.pem"], "secret")?;
    write_files(root, &["model"], "model")?;
    let handler = format!(r#"send_result "$$ $(cat {globs} 2> /dev/null)""#);
    Ok(create_runner(
        root,
        mechanism,
        Worker,
        &build_worker_script("", &handler),
    ))
}

fn create_runner(
    root: &Path,
    mechanism: SandboxMechanism,
    kind: FunctionKind,
    script: &str,
) -> TestRunner {
    let sandbox = Sandbox {
        mechanism: Some(mechanism),
        hidden_paths: vec![root.join("credentials"), root.join("key.pem")],
        configuration_directories: vec![root.into()],
        ..Sandbox::default()
    };
    let configure = |function: &mut FunctionConfig| {
        function.directory = root.into();
        function.concurrency = Some(1);
    };
    TestRunner::with_sandbox(kind, script, configure, sandbox)
}

fn read_files(runner: &mut TestRunner) -> (Pid, String) {
    let output = runner.run_execution("{}").unwrap();
    let (pid, content) = output.split_once(' ').unwrap();
    (Pid::from_raw(pid.parse().unwrap()), content.into())
}

#[test]
fn replaced_credentials_are_hidden_before_the_reaper_reacts() -> Result<()> {
    for mechanism in [Namespace, Landlock] {
        let directory = TempDir::new()?;
        let root = directory.path();
        let mut runner = start_worker(
            root,
            mechanism,
            "model key* $PWD/key* */key ../${PWD##*/}/*/key",
        )?;
        let (worker, content) = read_files(&mut runner);
        assert_eq!(content, "model");
        let guard = stop_guard(&mut runner, worker)?;
        fs::rename(root.join("credentials"), root.join("credentials.old"))?;
        write_files(root, &["credentials/key", "key.pem"], "secret")?;
        let outcome = read_files(&mut runner);
        kill(guard, Signal::SIGCONT)?;
        assert_eq!(outcome, (worker, content), "{mechanism:?}");
    }
    Ok(())
}

#[test]
fn copies_of_the_credentials_are_hidden_among_other_files() -> Result<()> {
    for mechanism in [Namespace, Landlock] {
        let directory = TempDir::new()?;
        let root = directory.path();
        let copies = [
            "credentials.new/key",
            "key.pem~",
            "key.old.pem",
            "key-2.pem",
        ];
        write_files(root, &copies, "secret")?;
        write_files(root, &["credentials.py", "keys.txt"], "other")?;
        let mut runner = start_worker(root, mechanism, "* */*")?;
        let content = read_files(&mut runner).1;
        assert_eq!(content, "otherothermodel", "{mechanism:?}");
    }
    Ok(())
}

#[test]
fn a_running_worker_sees_the_other_entries_beside_the_credentials_change() -> Result<()> {
    let directory = TempDir::new()?;
    let root = directory.path();
    write_files(root, &["deleted"], "deleted")?;
    let mut runner = start_worker(root, Namespace, "* */*")?;
    let (worker, content) = read_files(&mut runner);
    assert_eq!(content, "deletedmodel");
    // `write_files` would stage them as `temporary`, which is an ordinary entry.
    fs::create_dir(root.join("credentials.new"))?;
    for name in ["credentials.new/key", "key.pem.new"] {
        fs::write(root.join(name), "secret")?;
    }
    fs::remove_file(root.join("deleted"))?;
    write_files(root, &["added/file", "model"], "new")?;
    wait_until("the new entries", TIMEOUT, || {
        let (pid, content) = read_files(&mut runner);
        assert!(pid == worker && !content.contains("secret"), "{content}");
        Ok(content == "newnew")
    })
}

#[test]
fn a_replaced_file_beside_the_credentials_never_seems_empty_or_missing() -> Result<()> {
    let (directory, signals) = (TempDir::new()?, TempDir::new()?);
    let root = directory.path();
    write_files(root, &["credentials/key", "model"], "content")?;
    let script = format!(
        r#"python3 -c '
import contextlib, os, sys
open(sys.argv[1] + "/started", "w").close()
contents = set()
while "last" not in contents:
    with contextlib.suppress(PermissionError), open("model") as file:
        contents.add(file.read())
print(sorted(contents - {{"content"}}))
' {:?}"#,
        signals.path()
    );
    let mut runner = create_runner(root, Namespace, Program, &script);
    let id = runner.start_execution("{}", Vec::new());
    runner.wait_until(|_| signals.path().join("started").exists());
    for _ in 0..200 {
        write_files(root, &["model"], "content")?;
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    write_files(root, &["model"], "last")?;
    assert_eq!(runner.wait_for_result(id).unwrap(), "['last']\n");
    Ok(())
}

#[test]
fn a_directory_that_cannot_be_listed_keeps_its_other_entries() -> Result<()> {
    let directory = TempDir::new()?;
    let root = directory.path();
    write_files(root, &["credentials/key", "model"], "content")?;
    // The guard has no capability over another user's directory. Only root can create one.
    if std::os::unix::fs::chown(root, Some(65534), Some(65534)).is_err() {
        return Ok(());
    }
    fs::set_permissions(root, fs::Permissions::from_mode(0o711))?;
    let mut runner = create_runner(root, Namespace, Program, "cat credentials/key; cat model");
    assert_eq!(runner.run_execution("{}").unwrap(), "content");
    Ok(())
}

#[test]
fn a_file_that_is_replaced_beside_a_hidden_path_stays_readable_under_landlock() -> Result<()> {
    let directory = TempDir::new()?;
    let mut runner = start_worker(directory.path(), Landlock, "model")?;
    assert_eq!(read_files(&mut runner).1, "model");
    write_files(directory.path(), &["model"], "new")?;
    assert_eq!(read_files(&mut runner).1, "new");
    Ok(())
}

#[test]
fn a_replacement_during_every_run_makes_only_the_first_error_transient() -> Result<()> {
    let (directory, signals) = (TempDir::new()?, TempDir::new()?);
    let root = directory.path();
    write_files(root, &["credentials/key", "status.json"], "content")?;
    let script = format!(
        "cd {:?}; touch started; until [ -e replaced ]; do sleep 0.01; done; rm started replaced; exit 1",
        signals.path()
    );
    let mut runner = create_runner(root, Landlock, Program, &script);
    for expected in ["transient: ", "error: "] {
        let id = runner.start_execution("{}", Vec::new());
        runner.wait_until(|_| signals.path().join("started").exists());
        write_files(root, &["status.json"], "content")?;
        fs::write(signals.path().join("replaced"), "")?;
        assert_error_contains(runner.wait_for_result(id), expected);
    }
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a function read the new key")]
    fn replaced_credentials_in_the_temporary_directory_are_hidden_before_the_reaper_reacts() {
        let credentials = TempDir::new().unwrap();
        let sandbox = Sandbox {
            mechanism: Some(Namespace),
            hidden_paths: vec![credentials.path().into()],
            configuration_directories: vec![std::env::temp_dir()],
            ..Sandbox::default()
        };
        let handler = format!(r#"send_result "$$ $(cat {:?}/key)""#, credentials.path());
        let configure = |function: &mut FunctionConfig| function.concurrency = Some(1);
        let script = build_worker_script("", &handler);
        let mut runner = TestRunner::with_sandbox(Worker, &script, configure, sandbox);
        let worker = read_files(&mut runner).0;
        let guard = stop_guard(&mut runner, worker).unwrap();
        fs::remove_dir(credentials.path()).unwrap();
        write_files(credentials.path(), &["key"], "secret").unwrap();
        let content = read_files(&mut runner).1;
        kill(guard, Signal::SIGCONT).unwrap();
        assert_eq!(content, "", "a function read the new key");
    }

    #[test]
    #[should_panic(expected = "the result hides the failure")]
    fn a_result_that_hides_a_replaced_file_outside_etc_is_not_saved() {
        let (directory, signals) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let root = directory.path();
        write_files(root, &["credentials/key", "model"], "content").unwrap();
        let script = format!(
            "cd {:?}; touch started; until [ -e replaced ]; do sleep 0.01; done; cat {root:?}/model || echo default",
            signals.path()
        );
        let mut runner = create_runner(root, Landlock, Program, &script);
        let id = runner.start_execution("{}", Vec::new());
        runner.wait_until(|_| signals.path().join("started").exists());
        write_files(root, &["model"], "content").unwrap();
        fs::write(signals.path().join("replaced"), "").unwrap();
        let outcome = runner.wait_for_result(id);
        assert_ne!(
            outcome,
            Ok("default\n".into()),
            "the result hides the failure"
        );
    }
}
