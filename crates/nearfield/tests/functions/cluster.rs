//! Workers on a running cluster.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{HttpReply, LocalCluster, wait_for_value, wait_until};
use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::fixture::{START_DAEMON, TIMEOUT, build_worker_script, is_process_alive};

const BLOCKING_HANDLER: &str = "echo $$ > running.pid; until [ -e released ]; do sleep 0.01; done; : > finished; send_result done";

/// A cluster in which only `compute-0` runs the worker `/test/worker`.
struct Deployment {
    cluster: LocalCluster,
    directory: TempDir,
}

impl Deployment {
    fn start(script: &str, extra_keys: &str) -> Result<Self> {
        Self::start_with_arguments(script, extra_keys, &[])
    }

    /// The worker writes `daemon.pid` and then `reaper.pid`.
    fn start_without_sandbox() -> Result<Self> {
        let startup = format!("[ -e daemon.pid ] || {{ {START_DAEMON} echo $PPID > reaper.pid; }}");
        let script = build_worker_script(&startup, ":");
        Self::start_with_arguments(&script, "", &["--set=compute.sandbox=false"])
    }

    fn start_with_arguments(
        script: &str,
        extra_keys: &str,
        extra_arguments: &[&str],
    ) -> Result<Self> {
        let directory = TempDir::new()?;
        // The worker runs from a read-only copy, and exchanges files with the test here.
        let script = format!("cd {:?}\n{script}", directory.path());
        fs::write(directory.path().join("worker.sh"), script)?;
        let functions_path = directory.path().join("functions.toml");
        let declaration = r#"
            [[function]]
            name = "/test/worker"
            version = "1"
            kind = "worker"
            command = ["sh", "worker.sh"]
            nodes = ["compute-0"]
        "#;
        fs::write(&functions_path, [declaration, extra_keys].concat())?;
        let arguments = [
            "--compute-nodes",
            "3",
            "--functions",
            functions_path.to_str().unwrap(),
        ];
        let arguments = [&arguments[..], extra_arguments].concat();
        let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &arguments)?;
        Ok(Self { cluster, directory })
    }

    /// The worker writes `daemon.pid` and then `node.pid`.
    fn start_with_daemon() -> Result<Self> {
        let startup = format!("{START_DAEMON} cut -d' ' -f4 /proc/$PPID/stat > node.pid");
        Self::start(&build_worker_script(&startup, ":"), "")
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn call_worker(&self, edge: &str) -> Result<HttpReply> {
        self.cluster.call(edge, "/test/worker", "{}")
    }

    /// Kills the worker, which must write `worker.pid`. Its replacement sees the file `broken`.
    fn break_worker(&self) -> Result<()> {
        // The death of a worker that has served nothing would itself count as a failed start.
        let reply = (self.cluster).call("edge-0", "/test/worker", r#"{"first":1}"#)?;
        assert_eq!(reply.status, 200);
        fs::write(self.get_path("broken"), "")?;
        Ok(kill(self.wait_for_pid("worker.pid")?, Signal::SIGKILL)?)
    }

    fn wait_for_result(&self) -> Result<String> {
        wait_for_value("the worker's result arrives", TIMEOUT, || {
            let reply = self.call_worker("edge-0")?;
            Ok((reply.status == 200).then(|| reply.get_text()))
        })
    }

    /// Returns once the request has been claimed. Its execution outlives the short deadline.
    fn start_execution(&self) -> Result<()> {
        let count_executions =
            || (self.cluster).get_metric("compute-0", "nearfield_executions_started_total");
        let previous_count = count_executions()?;
        wait_until("the execution starts", TIMEOUT, || {
            let deadline = Duration::from_millis(300);
            self.cluster
                .call_with_deadline("edge-0", "/test/worker", "{}", deadline)?;
            Ok(count_executions()? > previous_count)
        })
    }

    fn wait_until_unavailable(&self) -> Result<()> {
        wait_until("the node logs the cause", TIMEOUT, || {
            let log = self.cluster.read_log("compute-0");
            Ok(log.contains("function is unavailable"))
        })
    }

    fn wait_for_pid(&self, name: &str) -> Result<Pid> {
        wait_for_value(name, TIMEOUT, || {
            let text = fs::read_to_string(self.get_path(name))?;
            Ok(Some(Pid::from_raw(text.trim().parse()?)))
        })
    }
}

#[test]
fn no_descendant_outlives_its_node() -> Result<()> {
    let deployment = Deployment::start_with_daemon()?;
    let (cluster, daemon_path) = (&deployment.cluster, deployment.get_path("daemon.pid"));
    let wait_for_daemon_exit = || {
        wait_until("the daemon is gone", TIMEOUT, || {
            Ok(!is_process_alive(&daemon_path))
        })
    };

    // The kill timer does this: the node dies while its supervisor and workers are stopped.
    let node_pid = deployment.wait_for_pid("node.pid")?;
    cluster.apply_fault(FaultAction::Pause, "compute-0")?;
    assert!(is_process_alive(&daemon_path));
    kill(node_pid, Signal::SIGKILL)?;
    wait_for_daemon_exit()?;

    fs::remove_file(&daemon_path)?;
    cluster.apply_fault(FaultAction::Resume, "compute-0")?;
    deployment.wait_for_pid("daemon.pid")?;
    assert!(is_process_alive(&daemon_path));
    cluster.apply_fault(FaultAction::Kill, "compute-0")?;
    wait_for_daemon_exit()
}

#[test]
fn the_death_of_a_node_leaks_no_shared_memory() -> Result<()> {
    // The forked child ignores SIGTERM, and holds the resource tracker's pipe.
    let startup = r#"cut -d' ' -f4 /proc/$PPID/stat > node.pid
python3 -c '
import os, pathlib, signal, time
from multiprocessing import shared_memory
block = shared_memory.SharedMemory(create=True, size=4096)
signal.signal(signal.SIGTERM, signal.SIG_IGN)
if not os.fork():
    os.setsid()
    pathlib.Path("name").write_text(block.name)
    pathlib.Path("child.pid").write_text(str(os.getpid()))
time.sleep(120)' &"#;
    let deployment = Deployment::start(&build_worker_script(startup, ":"), "")?;
    let cluster = &deployment.cluster;
    // A pause precedes the kill at a lease's end, and `Kill` ends the supervisor too.
    for fault in [None, Some(FaultAction::Pause), Some(FaultAction::Kill)] {
        deployment.wait_for_pid("child.pid")?;
        fs::remove_file(deployment.get_path("child.pid"))?;
        let name = fs::read_to_string(deployment.get_path("name"))?;
        let block_path = PathBuf::from("/dev/shm").join(name);
        assert!(block_path.exists());
        let node_pid = deployment.wait_for_pid("node.pid")?;
        if let Some(action) = fault {
            cluster.apply_fault(action, "compute-0")?;
        }
        if fault != Some(FaultAction::Kill) {
            kill(node_pid, Signal::SIGKILL)?;
        }
        wait_until("the block is removed", TIMEOUT, || Ok(!block_path.exists()))?;
        if fault == Some(FaultAction::Pause) {
            cluster.apply_fault(FaultAction::Resume, "compute-0")?;
        }
    }
    Ok(())
}

#[test]
fn no_descendant_outlives_a_killed_reaper() -> Result<()> {
    // `timeout` calls `setpgid`, and the daemon calls `setsid`.
    let startup = format!(
        r#"{START_DAEMON}
        sleep 120 & echo $! > child.pid
        timeout 120 sh -c 'echo $$ > group.pid; exec sleep 120' &
        echo $PPID > reaper.pid"#
    );
    let deployment = Deployment::start(&build_worker_script(&startup, ":"), "")?;
    let names = ["daemon.pid", "child.pid", "group.pid"];
    for name in names {
        deployment.wait_for_pid(name)?;
    }
    let reaper_pid = deployment.wait_for_pid("reaper.pid")?;
    // Neither the node nor its supervisor can clean up.
    let cluster = &deployment.cluster;
    cluster.apply_fault(FaultAction::Pause, "compute-0")?;
    kill(reaper_pid, Signal::SIGKILL)?;
    for name in names {
        // The lease outlasts this timeout, so the node's death is not what ends the process.
        wait_until(name, Duration::from_secs(5), || {
            Ok(!is_process_alive(&deployment.get_path(name)))
        })?;
    }
    Ok(())
}

#[test]
fn a_daemon_does_not_outlive_its_killed_reaper_without_a_sandbox() -> Result<()> {
    let deployment = Deployment::start_without_sandbox()?;
    kill(deployment.wait_for_pid("reaper.pid")?, Signal::SIGKILL)?;
    wait_until("the daemon is gone", TIMEOUT, || {
        Ok(!is_process_alive(&deployment.get_path("daemon.pid")))
    })
}

#[test]
fn descendants_die_while_a_thread_of_their_killed_node_cannot_exit() -> Result<()> {
    let deployment = Deployment::start_with_daemon()?;
    let node_pid = deployment.wait_for_pid("node.pid")?;
    let daemon_path = deployment.get_path("daemon.pid");
    assert!(is_process_alive(&daemon_path));
    // Until the tracer ends, it keeps the node's main thread in the kernel, as a hung disk would.
    let tracer = std::thread::spawn(move || {
        ptrace::seize(node_pid, ptrace::Options::PTRACE_O_TRACEEXIT)?;
        kill(node_pid, Signal::SIGKILL)?;
        wait_until("the daemon is gone", TIMEOUT, || {
            Ok(!is_process_alive(&daemon_path))
        })?;
        wait_until("the node's main thread is held", TIMEOUT, || {
            let status = fs::read_to_string(format!("/proc/{node_pid}/status"))?;
            Ok(status.contains("tracing stop"))
        })
    });
    tracer.join().unwrap()
}

#[test]
fn a_termination_signal_to_the_process_group_lets_workers_finish() -> Result<()> {
    for signal in [Signal::SIGTERM, Signal::SIGINT] {
        let deployment = Deployment::start(&build_worker_script("", BLOCKING_HANDLER), "")?;
        let cluster = &deployment.cluster;
        deployment.start_execution()?;
        deployment.wait_for_pid("running.pid")?;
        killpg(
            Pid::from_raw(cluster.get_node("compute-0")?.pid.try_into()?),
            signal,
        )?;
        wait_until("the drain starts", TIMEOUT, || {
            Ok(cluster.read_log("compute-0").contains("draining"))
        })?;
        fs::write(deployment.get_path("released"), "")?;
        wait_until("the node exits", TIMEOUT, || {
            Ok(!cluster.get_node("compute-0")?.running)
        })?;

        fs::remove_file(deployment.get_path("running.pid"))?;
        cluster.apply_fault(FaultAction::Restart, "compute-0")?;
        assert_eq!(deployment.wait_for_result()?, "done", "{signal}");
        assert!(
            !deployment.get_path("running.pid").exists(),
            "{signal}: it ran again"
        );
    }
    Ok(())
}

#[test]
fn a_request_that_crashes_its_worker_runs_twice_and_shows_its_message() -> Result<()> {
    let script = build_worker_script("", "echo run >> runs; echo 'model not found'; exit 4");
    let deployment = Deployment::start(&script, "")?;
    let replies = ["edge-0", "edge-1", "edge-2"].map(|edge| deployment.call_worker(edge).unwrap());
    for reply in &replies {
        assert_eq!(
            reply.get_error_code().as_deref(),
            Some("attempts-exhausted")
        );
    }
    let text = replies[0].get_text();
    assert!(
        text.contains("exited with code 4: model not found"),
        "{text}"
    );
    assert_eq!(
        fs::read_to_string(deployment.get_path("runs"))?,
        "run\nrun\n"
    );
    Ok(())
}

#[test]
fn the_caller_of_a_killed_worker_gets_the_result_of_the_rerun() -> Result<()> {
    let handler = "if mkdir killed; then kill -KILL $$; fi; send_result rerun";
    let deployment = Deployment::start(&build_worker_script("", handler), "")?;
    assert_eq!(deployment.call_worker("edge-0")?.get_text(), "rerun");
    Ok(())
}

#[test]
fn a_transient_error_is_not_saved() -> Result<()> {
    let handler = r#"
        if [ -e connected ]; then send_result done
        else echo '{"type":"error","id":'$id',"message":"no database","transient":true}' >&0; fi"#;
    let deployment = Deployment::start(&build_worker_script("", handler), "")?;
    let error = &deployment.call_worker("edge-0")?.parse_json()?["error"];
    assert_eq!(error["code"], "unavailable", "{error}");
    assert!(
        error["retry_after_ms"].is_u64() && error.to_string().contains("no database"),
        "{error}"
    );
    fs::write(deployment.get_path("connected"), "")?;
    assert_eq!(deployment.wait_for_result()?, "done");
    Ok(())
}

#[test]
fn a_worker_that_is_replaced_after_each_request_fails_none() -> Result<()> {
    for (handler, keys) in [
        ("send_result $request; sleep 0.05; exit", ""),
        ("send_result $request", "max_requests_per_worker = 1"),
    ] {
        let deployment = Deployment::start(&build_worker_script("", handler), keys)?;
        for index in 0..10 {
            let params = format!(r#"{{"index":{index}}}"#);
            let reply = deployment.cluster.call("edge-0", "/test/worker", &params)?;
            let expected = format!(r#"{{"id":1,"blobs":[],"params":{params}}}"#);
            assert_eq!(reply.get_text(), expected);
        }
    }
    Ok(())
}

/// The timing of the grants decides which calls share a batch, and the assertions hold for any
/// division. The executor's `input_that_crashes_a_batch_exhausts_only_itself` fixes that timing.
#[test]
fn a_crashing_input_exhausts_only_its_own_attempts() -> Result<()> {
    // The first request occupies the worker until the others have queued.
    let handler = format!(
        r#"
        case $request in *first*) {BLOCKING_HANDLER}; continue ;; esac
        size=$(echo "$request" | sed -n 's/.*"batch_size":\([0-9]*\).*/\1/p')
        for _ in $(seq 2 ${{size:-1}}); do read -r line; request=$request$line; done
        case $request in *crash*) echo ${{size:-1}} >> crashed_sizes; exit 1 ;; esac
        id=$((id - 1))
        for _ in $(seq ${{size:-1}}); do id=$((id + 1)); send_result done; done"#
    );
    let script = build_worker_script("", &handler).replace(r#":1}"#, r#":1,"batch":true}"#);
    let deployment = Deployment::start(&script, "max_batch_size = 8")?;
    let cluster = &deployment.cluster;
    let codes = std::thread::scope(|scope| {
        let start_call = |key: &str| {
            let params = format!(r#"{{"{key}":1}}"#);
            scope.spawn(move || cluster.call("edge-0", "/test/worker", &params))
        };
        start_call("first");
        deployment.wait_for_pid("running.pid")?;
        let calls = ["a", "crash", "b", "c"].map(start_call);
        wait_until("the calls queue", TIMEOUT, || {
            Ok(cluster.get_metric("compute-0", "nearfield_pending_identities")? == 5.0)
        })?;
        fs::write(deployment.get_path("released"), "")?;
        anyhow::Ok(calls.map(|call| call.join().unwrap().unwrap().get_error_code()))
    })?;
    assert_eq!(codes, [None, Some("attempts-exhausted".into()), None, None]);
    let crashed_sizes = fs::read_to_string(deployment.get_path("crashed_sizes"))?;
    assert_eq!(Vec::from_iter(crashed_sizes.lines().skip(1)), ["1"]);
    Ok(())
}

#[test]
fn a_broken_deployment_saves_no_failure() -> Result<()> {
    let startup =
        "if [ -e broken ]; then echo 'No module named cv2'; exit 1; fi; echo $$ > worker.pid";
    let deployment = Deployment::start(&build_worker_script(startup, "send_result repaired"), "")?;
    deployment.break_worker()?;
    deployment.wait_until_unavailable()?;
    let error = &deployment.call_worker("edge-0")?.parse_json()?["error"];
    assert_eq!(error["retryable"], true, "{error}");
    assert!(error.to_string().contains("No module named cv2"), "{error}");
    fs::remove_file(deployment.get_path("broken"))?;
    assert_eq!(deployment.wait_for_result()?, "repaired");
    Ok(())
}

#[test]
fn a_startup_failure_after_the_claim_is_not_saved() -> Result<()> {
    let startup = r#"
        if [ -e broken ]; then : > loading; until [ -e released ]; do sleep 0.01; done; exit 1; fi
        echo $$ > worker.pid"#;
    let deployment = Deployment::start(&build_worker_script(startup, "send_result repaired"), "")?;
    deployment.break_worker()?;
    wait_until("the replacement loads", TIMEOUT, || {
        Ok(deployment.get_path("loading").exists())
    })?;
    deployment.start_execution()?;
    fs::write(deployment.get_path("released"), "")?;
    deployment.wait_until_unavailable()?;
    fs::remove_file(deployment.get_path("broken"))?;
    assert_eq!(deployment.wait_for_result()?, "repaired");
    Ok(())
}

#[test]
fn a_log_line_names_its_request() -> Result<()> {
    let script = build_worker_script("", "echo 'reading the crop'; send_result done");
    let deployment = Deployment::start(&script, "")?;
    let reply = deployment.call_worker("edge-0")?;
    let digest = reply.get_header("nearfield-params-sha256").unwrap();
    wait_until("the line is logged", TIMEOUT, || {
        let log = deployment.cluster.read_log("compute-0");
        Ok((log.lines()).any(|line| line.contains("reading the crop") && line.contains(digest)))
    })
}

#[test]
fn a_pause_longer_than_max_runtime_is_not_a_timeout() -> Result<()> {
    let deployment = Deployment::start(
        &build_worker_script("", BLOCKING_HANDLER),
        "max_runtime = '3s'",
    )?;
    deployment.start_execution()?;
    deployment.wait_for_pid("running.pid")?;
    deployment
        .cluster
        .apply_fault(FaultAction::Pause, "compute-0")?;
    std::thread::sleep(Duration::from_millis(3000));
    fs::write(deployment.get_path("released"), "")?;
    std::thread::sleep(Duration::from_millis(500));
    assert!(
        !deployment.get_path("finished").exists(),
        "the worker was not stopped"
    );
    deployment
        .cluster
        .apply_fault(FaultAction::Resume, "compute-0")?;
    assert_eq!(deployment.wait_for_result()?, "done");
    Ok(())
}

#[test]
fn request_that_exceeds_memory_bytes_exhausts_its_attempts_and_shows_in_the_metrics() -> Result<()>
{
    let handler = r#"case $request in *leak*)
        python3 -c 'import time; data = b"x" * (80 << 20); time.sleep(120)';; esac; send_result done"#;
    let deployment = Deployment::start(
        &build_worker_script("", handler),
        "memory_bytes = 40_000_000",
    )?;
    let cluster = &deployment.cluster;
    let reply = cluster.call("edge-0", "/test/worker", r#"{"leak":1}"#)?;
    assert_eq!(
        reply.get_error_code().as_deref(),
        Some("attempts-exhausted")
    );
    assert!(
        cluster
            .read_log("compute-0")
            .contains("exceeds its memory_bytes of 40000000")
    );
    assert_eq!(deployment.wait_for_result()?, "done");
    wait_until("the metrics show the function's use", TIMEOUT, || {
        Ok(
            cluster.get_metric("compute-0", "nearfield_function_cpu_seconds_total")? > 0.0
                && cluster.get_metric("compute-0", "nearfield_function_resident_bytes")? > 0.0,
        )
    })
}

mod known_issues {
    use super::*;

    /// The tracer delays the worker's exit, as a lack of CPU time does for a `long` function.
    #[test]
    #[should_panic(expected = "the restart has failed")]
    fn a_restart_waits_for_a_killed_worker_that_takes_8_s_to_exit() {
        let script = build_worker_script("echo $$ > worker.pid", ":");
        let deployment = Deployment::start(&script, "").unwrap();
        let cluster = &deployment.cluster;
        let worker_pid = deployment.wait_for_pid("worker.pid").unwrap();
        let has_failed = || cluster.read_log("compute-0").contains("cannot lock node");
        ptrace::seize(worker_pid, ptrace::Options::PTRACE_O_TRACEEXIT).unwrap();
        let arguments = ["fault", "restart", "compute-0"];
        let mut restart = cluster.build_command(&arguments).spawn().unwrap();
        _ = wait_until("the restart fails", Duration::from_secs(8), || {
            Ok(has_failed())
        });
        ptrace::detach(worker_pid, None).unwrap();
        restart.kill().unwrap();
        restart.wait().unwrap();
        assert!(!has_failed(), "the restart has failed");
    }

    /// Returns whether the daemon dies within `timeout`, and kills it otherwise.
    fn wait_for_daemon_exit(deployment: &Deployment, timeout: Duration) -> bool {
        let is_dead = || Ok(!is_process_alive(&deployment.get_path("daemon.pid")));
        let has_exited = wait_until("the daemon is gone", timeout, is_dead).is_ok();
        if !has_exited {
            let _ = kill(
                deployment.wait_for_pid("daemon.pid").unwrap(),
                Signal::SIGKILL,
            );
        }
        has_exited
    }

    /// Returns the reaper and the supervisor, which has stopped.
    fn stop_supervisor(deployment: &Deployment) -> Result<[Pid; 2]> {
        let reaper_pid = deployment.wait_for_pid("reaper.pid")?;
        let supervisor_pid =
            Pid::from_raw(deployment.cluster.get_node("compute-0")?.pid.try_into()?);
        kill(supervisor_pid, Signal::SIGSTOP)?;
        Ok([reaper_pid, supervisor_pid])
    }

    #[test]
    #[should_panic(expected = "the daemon has survived")]
    fn a_daemon_does_not_outlive_its_killed_reaper_and_supervisor_without_a_sandbox() {
        let deployment = Deployment::start_without_sandbox().unwrap();
        for pid in stop_supervisor(&deployment).unwrap() {
            kill(pid, Signal::SIGKILL).unwrap();
        }
        let has_exited = wait_for_daemon_exit(&deployment, Duration::from_secs(3));
        assert!(has_exited, "the daemon has survived");
    }

    /// A tracer holds the reaper in the kernel, as the cgroup v1 freezer does.
    #[test]
    #[should_panic(expected = "the daemon has survived")]
    fn a_function_is_killed_at_the_end_of_its_lease_while_its_reaper_cannot_run() {
        let deployment = Deployment::start_without_sandbox().unwrap();
        let [reaper_pid, supervisor_pid] = stop_supervisor(&deployment).unwrap();
        let stat = fs::read_to_string(format!("/proc/{reaper_pid}/stat")).unwrap();
        let node_pid = Pid::from_raw(stat.split(' ').nth(3).unwrap().parse().unwrap());
        let has_exited = std::thread::scope(|scope| {
            // The tracing ends with its thread.
            let tracer = scope.spawn(|| {
                ptrace::seize(reaper_pid, ptrace::Options::empty()).unwrap();
                ptrace::interrupt(reaper_pid).unwrap();
                kill(node_pid, Signal::SIGKILL).unwrap();
                wait_for_daemon_exit(&deployment, Duration::from_secs(12))
            });
            tracer.join().unwrap()
        });
        kill(supervisor_pid, Signal::SIGCONT).unwrap();
        assert!(has_exited, "the daemon has survived");
    }
}
