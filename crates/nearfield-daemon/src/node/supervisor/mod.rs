//! The supervisor: restarts the node, and proves to the controllers that its predecessors are dead.

mod host_lock;

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, ensure};
use nearfield_membership::{HostLockId, Launch};
use nearfield_transport::read_clock;
use nearfield_wire::Role;
use nix::sys::prctl;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid, waitpid};
use nix::unistd::{Pid, alarm};
use serde::{Deserialize, Serialize};

use self::host_lock::HostLock;
use crate::config::NodeArguments;
use crate::logging::init_logging;
use crate::process::NodeContext;

/// The exit code with which a node tells its supervisor that an immediate restart would not help.
/// systemd still retries, since the cause may be an address that the host does not have yet.
pub const FATAL_EXIT_CODE: u8 = 78;
/// The exit code of a node whose certificate or data directory the cluster refuses. Only an operator
/// can change that, so it is the `RestartPreventExitStatus` of the generated units.
pub const REFUSED_EXIT_CODE: u8 = 77;

const LAUNCH_VARIABLE: &str = "NEARFIELD_LAUNCH";
/// A node that has run for this long starts a new series of restarts.
const STABLE_UPTIME: Duration = Duration::from_secs(5);
/// The number of restarts in a series that happen at once. Each later one waits a second.
const IMMEDIATE_RESTART_COUNT: u32 = 5;

#[derive(Serialize, Deserialize)]
struct LaunchVariable {
    supervisor_pid: u32,
    launch: Launch,
    dead_host_locks: Vec<HostLockId>,
}

/// In a process that a supervisor started, returns its launch and the host locks whose holders are
/// dead. Otherwise returns `None`.
pub fn get_launch() -> anyhow::Result<Option<(Launch, Vec<HostLockId>)>> {
    let Ok(text) = std::env::var(LAUNCH_VARIABLE) else {
        return Ok(None);
    };
    let variable: LaunchVariable =
        serde_json::from_str(&text).with_context(|| format!("{LAUNCH_VARIABLE} is invalid"))?;
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    ensure!(
        std::os::unix::process::parent_id() == variable.supervisor_pid,
        "the supervisor that set {LAUNCH_VARIABLE} (pid {}) is not the parent of this process",
        variable.supervisor_pid
    );
    Ok(Some((variable.launch, variable.dead_host_locks)))
}

/// Runs this program again, with the same arguments, until it drains or fails fatally. The process
/// must not have started another thread.
pub fn run(arguments: &NodeArguments) -> anyhow::Result<ExitCode> {
    let roles = [Role::Compute, Role::Witness];
    let host_lock = HostLock::acquire(&*NodeContext::load(arguments, &roles)?)?;
    // The path is read once, since it gains a suffix when an upgrade replaces the file.
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1));
    // SAFETY: the hook only calls pthread_sigmask, which is async-signal-safe.
    unsafe { command.pre_exec(|| Ok(SigSet::empty().thread_set_mask()?)) };
    prctl::set_child_subreaper(true)?;
    let signals = SigSet::from_iter([
        Signal::SIGTERM,
        Signal::SIGINT,
        Signal::SIGCHLD,
        Signal::SIGALRM,
    ]);
    signals.thread_block()?;
    // The kernel sends SIGHUP to a stopped process group that the node's death leaves orphaned.
    SigSet::from(Signal::SIGHUP).thread_block()?;
    init_logging();

    let mut restart_count = 0;
    loop {
        let started_at = read_clock();
        let variable = LaunchVariable {
            supervisor_pid: std::process::id(),
            launch: Launch {
                host_lock: host_lock.id,
                sequence: started_at.as_nanos(),
            },
            dead_host_locks: host_lock.dead_locks.clone(),
        };
        let mut node = command
            .env(LAUNCH_VARIABLE, serde_json::to_string(&variable)?)
            .spawn()
            .context("cannot start the node")?;
        let is_terminating = forward_signals_until_exit(&node, &signals)?;
        let status = node.wait()?;
        // The next launch tells the controllers that this one is dead, so its workers must be too.
        // Their reapers have had the death signal, and kill them without leaking their shared memory.
        nearfield_worker::kill_descendants(nearfield_worker::CLEANUP_TIMEOUT);

        match status.code().and_then(|code| u8::try_from(code).ok()) {
            Some(0) => return Ok(ExitCode::SUCCESS),
            Some(code @ (FATAL_EXIT_CODE | REFUSED_EXIT_CODE)) => return Ok(code.into()),
            _ if is_terminating => return Ok(ExitCode::FAILURE),
            _ => tracing::warn!(%status, pid = node.id(), "restarting the node"),
        }
        restart_count = if read_clock() - started_at >= STABLE_UPTIME {
            1
        } else {
            restart_count + 1
        };
        if restart_count > IMMEDIATE_RESTART_COUNT {
            alarm::set(1);
            let mut wake_signals = signals;
            wake_signals.remove(Signal::SIGCHLD);
            if wake_signals.wait()? != Signal::SIGALRM {
                return Ok(ExitCode::FAILURE);
            }
        }
    }
}

/// Returns whether `node` was asked to terminate. Meanwhile it kills the orphans of killed reapers.
fn forward_signals_until_exit(node: &Child, signals: &SigSet) -> anyhow::Result<bool> {
    let node_pid = Pid::from_raw(node.id().cast_signed());
    let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
    let mut is_terminating = false;
    let mut may_have_orphans = false;
    loop {
        match waitid(Id::All, flags)?.pid() {
            Some(pid) if pid == node_pid => return Ok(is_terminating),
            // A reaper's helper dies with it, and an orphan's death may leave further ones.
            Some(orphan_pid) => {
                waitpid(orphan_pid, None)?;
                may_have_orphans = true;
            }
            None if std::mem::take(&mut may_have_orphans) => {
                let pids = nearfield_worker::list_children();
                // After the node's exit the list has its reapers, which must clean up.
                if waitid(Id::Pid(node_pid), flags)?.pid().is_none() {
                    for pid in pids.into_iter().filter(|pid| *pid != node_pid) {
                        let _ = kill(pid, Signal::SIGKILL);
                    }
                }
            }
            None => {
                if let Signal::SIGTERM | Signal::SIGINT = signals.wait()? {
                    is_terminating = true;
                    kill(node_pid, Signal::SIGTERM)?;
                }
            }
        }
    }
}
