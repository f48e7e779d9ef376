//! An operator replaces the credentials, or the files beside them, while a function runs.

use std::fs;
use std::path::Path;

use anyhow::Result;
use nearfield_membership::function::FunctionConfig;
use nearfield_membership::function::FunctionKind::Worker;
use nearfield_testkit::local::harness::wait_until;
use nearfield_worker::SandboxMechanism::{Landlock, Namespace};
use nearfield_worker::{Sandbox, SandboxMechanism};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::fixture::{TIMEOUT, TestRunner, build_worker_script};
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
    let sandbox = Sandbox {
        mechanism: Some(mechanism),
        hidden_paths: vec![root.join("credentials"), root.join("key.pem")],
        configuration_directories: vec![root.into()],
        ..Sandbox::default()
    };
    let handler = format!(r#"send_result "$$ $(cat {globs} 2> /dev/null)""#);
    let configure = |function: &mut FunctionConfig| {
        function.directory = root.into();
        function.concurrency = Some(1);
    };
    let script = build_worker_script("", &handler);
    Ok(TestRunner::with_sandbox(
        Worker, &script, configure, sandbox,
    ))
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
    write_files(root, &["credentials.new/key", "key.pem.new"], "secret")?;
    fs::remove_file(root.join("deleted"))?;
    write_files(root, &["added/file", "model"], "new")?;
    wait_until("the new entries", TIMEOUT, || {
        let (pid, content) = read_files(&mut runner);
        assert!(pid == worker && !content.contains("secret"), "{content}");
        Ok(content == "newnew")
    })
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
