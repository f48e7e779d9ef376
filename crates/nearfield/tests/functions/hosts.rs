//! A function behaves as it does outside a node, on the hosts that operators have.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use anyhow::Result;
use nearfield_membership::function::FunctionKind::{self, Program, Worker};
use nearfield_membership::function::ProgressMode;
use nearfield_testkit::local::harness::{LocalCluster, wait_until};
use nearfield_worker::{Sandbox, SandboxMechanism};
use nix::libc;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{Signal, kill};
use tempfile::TempDir;

use crate::fixture::{
    TIMEOUT, TestRunner, assert_error_contains, build_worker_script, is_process_alive,
};

const PRIVATE_MOUNTS: &[&str] = &["unshare", "--user", "--map-root-user", "--mount"];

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

fn create_sandbox(root: &Path, mechanism: Option<SandboxMechanism>) -> Result<Sandbox> {
    fs::create_dir_all(root.join("credentials"))?;
    fs::write(root.join("credentials/key"), "key")?;
    Ok(Sandbox {
        mechanism,
        hidden_paths: vec![root.join("credentials")],
        ..Sandbox::default()
    })
}

/// Gives this thread and its future descendants a filter that allows every call, with a listener.
fn install_seccomp_listener() -> Result<()> {
    let mut instruction = libc::sock_filter {
        code: libc::BPF_RET as u16,
        jt: 0,
        jf: 0,
        k: libc::SECCOMP_RET_ALLOW,
    };
    let program = libc::sock_fprog {
        len: 1,
        filter: &raw mut instruction,
    };
    nix::sys::prctl::set_no_new_privs()?;
    let (mode, flags) = (
        libc::SECCOMP_SET_MODE_FILTER,
        libc::SECCOMP_FILTER_FLAG_NEW_LISTENER,
    );
    // SAFETY: `program` outlives the call.
    nix::errno::Errno::result(unsafe {
        libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program)
    })?;
    Ok(())
}

#[test]
fn an_inherited_seccomp_listener_allows_a_namespace_or_names_the_remedy() -> Result<()> {
    if !enter_wrapper(
        "an_inherited_seccomp_listener_allows_a_namespace_or_names_the_remedy",
        PRIVATE_MOUNTS,
    )? {
        return Ok(());
    }
    install_seccomp_listener()?;
    let directory = TempDir::new()?;
    let sandbox = create_sandbox(directory.path(), None)?;
    let script = format!("cat {:?}/credentials/key; echo done", directory.path());
    let mut runner = TestRunner::with_sandbox(Program, &script, |_| {}, sandbox.clone());
    assert_eq!(runner.run_execution("{}").unwrap(), "done\n");

    // The limit belongs to the wrapper's user namespace.
    fs::write("/proc/sys/user/max_user_namespaces", "0")?;
    for kind in [Program, Worker] {
        let mut runner = TestRunner::with_sandbox(kind, &script, |_| {}, sandbox.clone());
        runner.wait_until(|runner| runner.status.error.is_some());
        let error = runner.status.error.clone().unwrap();
        assert!(
            error.contains("seccomp listener") && error.contains("compute.sandbox = false"),
            "{error}"
        );
    }
    Ok(())
}

#[test]
fn a_broken_mount_beside_a_hidden_directory_stops_no_function() -> Result<()> {
    use std::os::fd::AsRawFd;

    use nix::mount::{MsFlags, mount, umount};

    // A container may lack the device.
    let open_device = || fs::File::options().read(true).write(true).open("/dev/fuse");
    if open_device().is_err()
        || !enter_wrapper(
            "a_broken_mount_beside_a_hidden_directory_stops_no_function",
            PRIVATE_MOUNTS,
        )?
    {
        return Ok(());
    }
    let directory = TempDir::new()?;
    let (device, path) = (open_device()?, directory.path().join("share"));
    fs::create_dir(&path)?;
    let options = format!(
        "fd={},rootmode=40000,user_id=0,group_id=0",
        device.as_raw_fd()
    );
    mount(
        Some("share"),
        &path,
        Some("fuse"),
        MsFlags::empty(),
        Some(&*options),
    )?;
    drop(device);
    assert_eq!(
        path.metadata().unwrap_err().raw_os_error(),
        Some(libc::ENOTCONN)
    );
    for mechanism in [SandboxMechanism::Namespace, SandboxMechanism::Landlock] {
        let sandbox = create_sandbox(directory.path(), Some(mechanism))?;
        let mut runner = TestRunner::with_sandbox(Program, "echo done", |_| {}, sandbox);
        assert_eq!(runner.run_execution("{}").unwrap(), "done\n");
    }
    Ok(umount(&path)?)
}

fn replace_file(path: impl AsRef<Path>, content: &str) -> Result<()> {
    let new_path = path.as_ref().with_extension("new");
    fs::write(&new_path, content)?;
    Ok(fs::rename(new_path, path)?)
}

fn create_landlock_runner(
    kind: FunctionKind,
    script: &str,
    max_requests_in_flight: Option<u32>,
) -> Result<TestRunner> {
    let sandbox = create_sandbox("/etc/nearfield".as_ref(), Some(SandboxMechanism::Landlock))?;
    let configure = |function: &mut nearfield_membership::function::FunctionConfig| {
        function.concurrency = Some(1);
        function.max_requests_in_flight = max_requests_in_flight;
    };
    Ok(TestRunner::with_sandbox(kind, script, configure, sandbox))
}

#[test]
fn a_replaced_hosts_file_reaches_workers_and_causes_no_saved_error() -> Result<()> {
    let wrapper = [
        PRIVATE_MOUNTS,
        &["sh", "-c", r#"mount -t tmpfs tmpfs /etc && exec "$0" "$@""#],
    ]
    .concat();
    if !enter_wrapper(
        "a_replaced_hosts_file_reaches_workers_and_causes_no_saved_error",
        &wrapper,
    )? {
        return Ok(());
    }
    let script = build_worker_script("", r#"send_result "$(cat /etc/hosts)""#)
        .replace(r#""protocol":1"#, r#""protocol":1,"multiplex":true"#);
    for max_requests_in_flight in [None, Some(4)] {
        replace_file("/etc/hosts", "first")?;
        let mut runner = create_landlock_runner(Worker, &script, max_requests_in_flight)?;
        assert_eq!(runner.run_execution("{}").unwrap(), "first");
        replace_file("/etc/hosts", "second")?;
        assert_eq!(runner.run_execution("{}").unwrap(), "second");
    }

    let script =
        "echo $$ > program.pid; until [ -e replaced ]; do sleep 0.01; done; cat /etc/hosts";
    let mut runner = create_landlock_runner(Program, script, None)?;
    let id = runner.start_execution("{}", Vec::new());
    runner.wait_for_pid("program.pid");
    replace_file("/etc/hosts", "third")?;
    fs::write(runner.get_path("replaced"), "")?;
    assert_error_contains(runner.wait_for_result(id), "transient: ");
    Ok(())
}

#[test]
fn a_result_that_hides_a_replaced_file_in_etc_is_not_saved() -> Result<()> {
    let script = r#"mount -t tmpfs tmpfs /etc && exec "$0" "$@""#;
    let wrapper = [PRIVATE_MOUNTS, &["sh", "-c", script]].concat();
    if !enter_wrapper(
        "a_result_that_hides_a_replaced_file_in_etc_is_not_saved",
        &wrapper,
    )? {
        return Ok(());
    }
    replace_file("/etc/timezone", "first")?;
    let script = "echo $$ > program.pid; until [ -e replaced ]; do sleep 0.01; done; cat /etc/timezone || echo UTC";
    let mut runner = create_landlock_runner(Program, script, None)?;
    let id = runner.start_execution("{}", Vec::new());
    runner.wait_for_pid("program.pid");
    replace_file("/etc/timezone", "second")?;
    fs::write(runner.get_path("replaced"), "")?;
    assert_error_contains(runner.wait_for_result(id), "transient: ");
    assert_eq!(runner.run_execution("{}").unwrap(), "second");
    Ok(())
}

/// Publishes the files as Kubernetes does: a new directory, and a renamed link.
fn refresh_volume(volume: &Path, revision: u32, mut check_keys: impl FnMut()) -> Result<()> {
    let name = format!("..{revision}");
    create_sandbox(&volume.join(&name), None)?;
    fs::write(volume.join(&name).join("settings"), "settings")?;
    check_keys();
    symlink(name, volume.join("..data_tmp"))?;
    fs::rename(volume.join("..data_tmp"), volume.join("..data"))?;
    let _ = fs::remove_dir_all(volume.join(format!("..{}", revision - 1)));
    check_keys();
    Ok(())
}

#[test]
fn replaced_configuration_stays_hidden_and_ends_no_worker() -> Result<()> {
    for mechanism in [SandboxMechanism::Namespace, SandboxMechanism::Landlock] {
        let directory = TempDir::new()?;
        let [volume, installed] = ["volume", "installed"].map(|name| directory.path().join(name));
        let mut sandbox = create_sandbox(&installed, Some(mechanism))?;
        refresh_volume(&volume, 1, || {})?;
        for name in ["credentials", "settings"] {
            symlink(format!("..data/{name}"), volume.join(name))?;
        }
        sandbox.hidden_paths.push(volume.join("credentials"));
        sandbox.read_only_paths.push(volume.join("settings"));
        sandbox.configuration_directories = vec![volume.clone(), installed.clone()];
        let startup = format!(
            "set -- {:?}; cat $1/volume/settings || exit",
            directory.path()
        );
        let handler =
            r#"send_result "$$ $(cat $1/*/credentials*/key $1/volume/..?*/credentials/key)""#;
        let script = build_worker_script(&startup, handler);
        let mut runner = TestRunner::with_sandbox(
            Worker,
            &script,
            |function| function.concurrency = Some(1),
            sandbox,
        );
        let expected = runner.run_execution("{}").unwrap();
        assert!(!expected.contains("key"), "{mechanism:?}");
        let mut check_keys = || {
            assert_eq!(
                runner.run_execution("{}").unwrap(),
                expected,
                "{mechanism:?}"
            )
        };

        refresh_volume(&volume, 2, &mut check_keys)?;
        fs::rename(
            installed.join("credentials"),
            installed.join("credentials.old"),
        )?;
        create_sandbox(&installed, None)?;
        check_keys();
        // The reaper checks the paths once a second.
        std::thread::sleep(std::time::Duration::from_millis(1500));
        check_keys();
    }
    Ok(())
}

#[test]
fn a_directory_with_other_files_beside_the_credentials_stays_visible() -> Result<()> {
    let directory = TempDir::new()?;
    let mut sandbox = create_sandbox(directory.path(), None)?;
    sandbox.configuration_directories = vec![directory.path().into()];
    fs::write(directory.path().join("model"), "model")?;
    let script = format!(
        "cat {0:?}/credentials/key; cat {0:?}/model",
        directory.path()
    );
    let mut runner = TestRunner::with_sandbox(Program, &script, |_| {}, sandbox);
    assert_eq!(runner.run_execution("{}").unwrap(), "model");
    Ok(())
}

#[test]
fn a_replaced_read_only_file_stays_readable_under_landlock() -> Result<()> {
    let directory = TempDir::new()?;
    let path = directory.path().join("settings");
    fs::write(&path, "first")?;
    let sandbox = Sandbox {
        mechanism: Some(SandboxMechanism::Landlock),
        read_only_paths: vec![path.clone()],
        ..Sandbox::default()
    };
    let script = build_worker_script(
        "",
        &format!(r#"send_result "$(: >> {path:?} && echo writable)$(cat {path:?})""#),
    );
    let mut runner = TestRunner::with_sandbox(
        Worker,
        &script,
        |function| function.concurrency = Some(1),
        sandbox,
    );
    assert_eq!(runner.run_execution("{}").unwrap(), "first");
    replace_file(&path, "second")?;
    assert_eq!(runner.run_execution("{}").unwrap(), "second");
    Ok(())
}

/// Returns whether a program leaks its shared memory if it ends with `last_statement` or by `end_run`.
fn leaks_shared_memory(last_statement: &str, end_run: impl FnOnce(&TestRunner, u64)) -> bool {
    // The forked child holds the resource tracker's pipe.
    let script = format!(
        r#"python3 -c '
import os, pathlib, time
from multiprocessing import shared_memory
block = shared_memory.SharedMemory(create=True, size=4096)
pathlib.Path("name").write_text(block.name)
if not os.fork():
    time.sleep(120)
pathlib.Path("program.pid").write_text(str(os.getpid()))
{last_statement}'"#
    );
    let mut runner = TestRunner::new(Program, &script, |function| {
        function.memory_bytes = Some(100 << 20)
    });
    let id = runner.start_execution("{}", Vec::new());
    runner.wait_for_pid("program.pid");
    end_run(&runner, id);
    runner.wait_for_result(id).unwrap_err();
    let name = fs::read_to_string(runner.get_path("name")).unwrap();
    fs::remove_file(format!("/dev/shm/{name}")).is_ok()
}

#[test]
fn a_crashed_or_killed_process_leaks_no_shared_memory() {
    assert!(!leaks_shared_memory("os.abort()", |_, _| {}));
    assert!(!leaks_shared_memory("time.sleep(120)", |runner, id| runner
        .runner
        .cancel(id)));
    assert!(!leaks_shared_memory(
        r#"excess = b"x" * (200 << 20); time.sleep(120)"#,
        |_, _| {}
    ));
}

#[test]
fn the_end_of_a_lease_leaks_no_shared_memory() {
    let has_leaked = leaks_shared_memory("time.sleep(120)", |runner, _| {
        runner.runner.kill_processes(0, "the lease has ended");
    });
    assert!(!has_leaked, "the block has leaked");
}

#[test]
fn a_crash_is_reported_only_after_a_process_that_ignores_sigterm_is_dead() {
    let startup = format!("trap '' TERM; {}", crate::fixture::START_DAEMON);
    let script = build_worker_script(&startup, "cp daemon.pid first.pid; kill -9 $$");
    let mut runner = TestRunner::new(Worker, &script, |function| function.concurrency = Some(1));
    assert_error_contains(runner.run_execution("{}"), "crashed: ");
    assert!(!is_process_alive(&runner.get_path("first.pid")));
}

#[test]
fn workers_clean_up_when_their_version_is_retired_and_when_their_node_drains() -> Result<()> {
    let (code, markers) = (TempDir::new()?, TempDir::new()?);
    let script = build_worker_script("touch $1/$$", "send_result done")
        + "sleep 0.1; echo exiting; rm $1/$$";
    fs::write(code.path().join("worker.sh"), script)?;
    let write_functions = |version: &str| -> Result<String> {
        let (directory, path) = (
            markers.path().join(version),
            code.path().join("functions.toml"),
        );
        fs::create_dir(&directory)?;
        let declaration = format!(
            r#"[[function]]
            name = "/test/worker"
            version = "{version}"
            kind = "worker"
            concurrency = 1
            command = ["sh", "worker.sh", {directory:?}]"#
        );
        fs::write(&path, declaration)?;
        Ok(path.to_string_lossy().into())
    };
    let wait_for_markers = |version: &str, count| {
        wait_until(
            &format!("version {version} has {count} markers"),
            TIMEOUT,
            || Ok(fs::read_dir(markers.path().join(version))?.count() == count),
        )
    };
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &["--compute-nodes", "4"])?;
    for version in ["1", "2"] {
        cluster.run_command(&["function", "deploy", &write_functions(version)?])?;
        wait_for_markers(version, 4)?;
    }
    cluster.run_command(&["function", "activate", "/test/worker", "2"])?;
    cluster.run_command(&["function", "retire", "/test/worker", "1"])?;
    wait_for_markers("1", 0)?;
    cluster.terminate_node("compute-0")?;
    wait_for_markers("2", 3)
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
