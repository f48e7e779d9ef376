//! The parent of each function process, which kills it and all of its descendants when the process
//! exits, when the node asks, or when the node dies.
//!
//! `PR_SET_PDEATHSIG` alone reaches only a direct child, and a descendant can leave a process group.
//! A subreaper inherits every orphan below it, and needs no privilege. If the reaper itself is
//! killed, the kernel kills them: see [`super::groups`].

use std::convert::Infallible;
use std::ffi::OsString;
use std::fs;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use nix::errno::Errno;
use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::prctl::{set_child_subreaper, set_pdeathsig};
use nix::sys::signal::{SigSet, Signal, kill, raise};
use nix::sys::signalfd::SignalFd;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork, getppid};
use procfs::process::{FDTarget, Process};

use super::groups::{self, ProcessGroups};
use super::seccomp::CallListener;
use super::sentinel::Sentinel;
use crate::sandbox::{ModeGuard, SANDBOX_VARIABLE, Sandbox};

pub(super) const SUBCOMMAND: &str = "reap-function";
pub(super) const PROBE_SUBCOMMAND: &str = "probe-sandbox";
const KILL_REQUEST: Signal = Signal::SIGTERM;
/// This signal wakes the reaper even if it has been stopped.
const NODE_DEATH_SIGNAL: Signal = Signal::SIGCONT;
/// The node sends both, so that a stopped reaper obeys too.
pub(super) const KILL_SIGNALS: [Signal; 2] = [KILL_REQUEST, NODE_DEATH_SIGNAL];
const FUNCTION_OOM_SCORE_ADJUSTMENT: &str = "1000";
const START_FAILURE_EXIT_CODE: u8 = 127;
const START_FAILURE_PREFIX: &str = "the node cannot start ";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Runs a function's command, and kills its descendants when it or the node ends
    #[command(name = SUBCOMMAND, hide = true)]
    ReapFunction {
        #[arg(long)]
        node_pid: i32,
        /// The process group with which the command stops and continues
        #[arg(long)]
        process_group: i32,
        #[arg(last = true, required = true)]
        command: Vec<OsString>,
    },
    /// Exits with 0 if it can enter the functions' sandbox
    #[command(name = PROBE_SUBCOMMAND, hide = true)]
    ProbeSandbox,
}

impl Command {
    /// The process must have no other thread, which could receive the signals that this one awaits.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::ReapFunction {
            node_pid,
            process_group,
            command,
        } = self
        else {
            Sandbox::from_environment()?
                .map(Sandbox::enter)
                .transpose()?;
            return Ok(ExitCode::SUCCESS);
        };
        let signals = SigSet::from_iter([Signal::SIGCHLD, KILL_REQUEST, NODE_DEATH_SIGNAL]);
        signals.thread_block()?;
        set_child_subreaper(true)?;
        set_pdeathsig(NODE_DEATH_SIGNAL)?;
        let node_pid = Pid::from_raw(node_pid);
        anyhow::ensure!(getppid() == node_pid, "node process {node_pid} has exited");
        let child = match Child::spawn(&command, Pid::from_raw(process_group)) {
            Ok(child) => child,
            Err(error) => exit_after_start_failure(&command, error),
        };
        let status = child.wait(node_pid, &signals);
        kill_descendants();
        Ok(match status? {
            Some(WaitStatus::Exited(_, code)) => ExitCode::from(code as u8),
            Some(WaitStatus::Signaled(_, signal, _)) => {
                eprintln!("killed by {signal}");
                // No exit code would tell the node that the command did not choose it.
                raise(Signal::SIGKILL)?;
                ExitCode::FAILURE
            }
            _ => ExitCode::FAILURE,
        })
    }
}

/// Returns whether a reaper that printed `stderr` and exited with `exit_code` never ran its command.
pub(super) fn is_start_failure(exit_code: i32, stderr: &str) -> bool {
    exit_code == i32::from(START_FAILURE_EXIT_CODE) && stderr.starts_with(START_FAILURE_PREFIX)
}

fn exit_after_start_failure(command: &[OsString], error: anyhow::Error) -> ! {
    eprintln!("{START_FAILURE_PREFIX}{:?}: {error:#}", command[0]);
    std::process::exit(START_FAILURE_EXIT_CODE.into())
}

/// Replaces this process with the function's.
fn execute_command(command: &[OsString], sandbox: Option<Sandbox>) -> anyhow::Result<Infallible> {
    SigSet::empty().thread_set_mask()?;
    // When memory runs out, the kernel then kills a function, and not the node with all its work.
    let _ = fs::write("/proc/self/oom_score_adj", FUNCTION_OOM_SCORE_ADJUSTMENT);
    if let Some(sandbox) = sandbox {
        // The node's lock on its directory is an open descriptor, and so a way around the sandbox.
        for entry in Vec::from_iter(Process::myself()?.fd()?.flatten()) {
            if matches!(&entry.target, FDTarget::Path(path) if path.is_dir()) {
                // SAFETY: the call changes only a flag, and fails if the descriptor has been closed.
                unsafe { libc::fcntl(entry.fd, libc::F_SETFD, libc::FD_CLOEXEC) };
            }
        }
        sandbox.enter().context("cannot enter the sandbox")?;
    }
    let error = std::process::Command::new(&command[0])
        .args(&command[1..])
        .env_remove(SANDBOX_VARIABLE)
        .process_group(0)
        .exec();
    Err(error.into())
}

/// The function's process. Dropping it kills its process groups.
struct Child {
    pid: Pid,
    groups: ProcessGroups,
    listener: Option<CallListener>,
    mode_guard: Option<ModeGuard>,
    sentinel: Sentinel,
}

impl Child {
    fn spawn(command: &[OsString], node_group: Pid) -> anyhow::Result<Self> {
        let sentinel = Sentinel::spawn(node_group)?;
        let sandbox = Sandbox::from_environment()?;
        let mode_guard = sandbox.as_ref().and_then(Sandbox::create_mode_guard);
        let mut system_calls = groups::SYSTEM_CALLS.to_vec();
        if mode_guard.is_some() {
            system_calls.extend(ModeGuard::SYSTEM_CALLS);
        }
        let listener = (sandbox
            .is_some()
            .then(|| CallListener::install(&system_calls))
            .transpose())
        .context("cannot install the sandbox's seccomp filter")?;
        // `Command::spawn` would wait for the child's `setpgid`, which waits for this process.
        // SAFETY: the process has one thread.
        let ForkResult::Parent { child } = (unsafe { fork()? }) else {
            drop(listener);
            let Err(error) = execute_command(command, sandbox);
            exit_after_start_failure(command, error)
        };
        let mut groups = ProcessGroups::default();
        groups.add_group(child)?;
        Ok(Self {
            pid: child,
            groups,
            listener,
            mode_guard,
            sentinel,
        })
    }

    /// Returns the final status, or `None` if the node died or requested a kill.
    fn wait(mut self, node_pid: Pid, signals: &SigSet) -> nix::Result<Option<WaitStatus>> {
        let signals = SignalFd::new(signals)?;
        loop {
            if let Some(listener) = &self.listener {
                let mut sources = [signals.as_fd(), listener.as_fd()]
                    .map(|fd| PollFd::new(fd, PollFlags::POLLIN));
                poll(&mut sources, PollTimeout::NONE)?;
                if sources[0].any() != Some(true) {
                    listener.answer_call(|call| match &self.mode_guard {
                        Some(guard) if ModeGuard::SYSTEM_CALLS.contains(&call.data.nr.into()) => {
                            guard.check_call(call)
                        }
                        _ => self.groups.handle_call(call),
                    });
                    continue;
                }
            }
            // The node is the sender of its death signal. The parent changes only once the node's last
            // thread has exited, which a hung disk can delay beyond the lease.
            let is_kill_request = signals.read_signal()?.is_none_or(|signal| {
                signal.ssi_signo == KILL_REQUEST as u32
                    || signal.ssi_pid.cast_signed() == node_pid.as_raw()
            });
            if is_kill_request || getppid() != node_pid {
                return Ok(None);
            }
            if let Some(status) = self.reap_children()? {
                return Ok(Some(status));
            }
        }
    }

    /// Relays the sentinel's stops, and returns the function's status if its process has ended.
    fn reap_children(&self) -> nix::Result<Option<WaitStatus>> {
        let flags = WaitPidFlag::WNOHANG | WaitPidFlag::WUNTRACED | WaitPidFlag::WCONTINUED;
        loop {
            match waitpid(None, Some(flags))? {
                WaitStatus::StillAlive => return Ok(None),
                status @ (WaitStatus::Exited(pid, _) | WaitStatus::Signaled(pid, ..))
                    if pid == self.pid =>
                {
                    return Ok(Some(status));
                }
                status => {
                    if let Some(signal) = self.sentinel.find_relayed_signal(status) {
                        self.groups.send_signal(signal);
                    }
                }
            }
        }
    }
}

/// Kills and reaps every descendant of this process, which must be a child subreaper.
pub fn kill_descendants() {
    const POLL_INTERVAL: Duration = Duration::from_millis(1);
    loop {
        match waitpid(None, Some(WaitPidFlag::WNOHANG | WaitPidFlag::__WALL)) {
            Err(Errno::ECHILD) => return,
            // A killed child's children become children of this process for the next pass.
            Ok(WaitStatus::StillAlive) => {
                for child_pid in list_children() {
                    let _ = kill(child_pid, Signal::SIGKILL);
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            _ => {}
        }
    }
}

/// Reads every process's parent, because not all kernels have `/proc/PID/task/TID/children`.
fn list_children() -> impl Iterator<Item = Pid> {
    let own_pid = std::process::id().to_string();
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(move |entry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let status = fs::read(entry.path().join("stat")).ok()?;
        // The line is "PID (NAME) STATE PARENT ...", and NAME may contain any byte.
        let fields = status.rsplit(|&byte| byte == b')').next()?;
        let parent_pid = fields.split(|&byte| byte == b' ').nth(2)?;
        (parent_pid == own_pid.as_bytes()).then(|| Pid::from_raw(pid))
    })
}
