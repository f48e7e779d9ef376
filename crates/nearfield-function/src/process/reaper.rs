//! The parent of each function process, which kills it and all of its descendants when the process
//! exits, when the node asks, or when the node dies.
//!
//! `PR_SET_PDEATHSIG` alone reaches only a direct child, and a descendant can leave a process group.
//! A subreaper inherits every orphan below it, and needs no privilege.

use std::ffi::OsString;
use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{ExitCode, ExitStatus};
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::prctl::{set_child_subreaper, set_pdeathsig};
use nix::sys::signal::{SigSet, Signal, kill, killpg};
use nix::sys::signalfd::SignalFd;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{Pid, getppid};

use super::sentinel::Sentinel;

pub(super) const SUBCOMMAND: &str = "reap-function";
pub(super) const KILL_REQUEST: Signal = Signal::SIGTERM;
/// This signal wakes the reaper even if it has been stopped.
const NODE_DEATH_SIGNAL: Signal = Signal::SIGCONT;
/// As in a shell, the exit code for a process killed by a signal is this plus the signal's number.
const SIGNAL_EXIT_CODE_BASE: u8 = 128;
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
}

impl Command {
    /// The process must have no other thread, which could receive the signals that this one awaits.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::ReapFunction {
            node_pid,
            process_group,
            command,
        } = self;
        let signals = SigSet::from_iter([Signal::SIGCHLD, KILL_REQUEST, NODE_DEATH_SIGNAL]);
        signals.thread_block()?;
        set_child_subreaper(true)?;
        set_pdeathsig(NODE_DEATH_SIGNAL)?;
        let node_pid = Pid::from_raw(node_pid);
        anyhow::ensure!(getppid() == node_pid, "node process {node_pid} has exited");
        let children = Sentinel::spawn(Pid::from_raw(process_group))
            .map_err(std::io::Error::from)
            .and_then(|sentinel| Ok((sentinel, spawn_child(&command)?)));
        let (sentinel, child_pid) = match children {
            Ok(children) => children,
            Err(error) => {
                eprintln!("{START_FAILURE_PREFIX}{:?}: {error}", command[0]);
                return Ok(ExitCode::from(START_FAILURE_EXIT_CODE));
            }
        };
        let status = wait_for_child(child_pid, node_pid, sentinel, &signals);
        kill_descendants();
        Ok(match status? {
            Some(WaitStatus::Exited(_, code)) => ExitCode::from(code as u8),
            Some(WaitStatus::Signaled(_, signal, _)) => {
                eprintln!("killed by {signal}");
                ExitCode::from(SIGNAL_EXIT_CODE_BASE + signal as u8)
            }
            _ => ExitCode::FAILURE,
        })
    }
}

/// Returns whether a reaper that ended with `status` and printed `stderr` never ran its command.
pub(super) fn is_start_failure(status: ExitStatus, stderr: &str) -> bool {
    status.code() == Some(START_FAILURE_EXIT_CODE.into())
        && stderr.starts_with(START_FAILURE_PREFIX)
}

fn spawn_child(arguments: &[OsString]) -> std::io::Result<Pid> {
    let mut command = std::process::Command::new(&arguments[0]);
    command.args(&arguments[1..]).process_group(0);
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe {
        command.pre_exec(|| {
            SigSet::empty().thread_set_mask()?;
            Ok(set_pdeathsig(Signal::SIGKILL)?)
        });
    }
    Ok(Pid::from_raw(command.spawn()?.id() as i32))
}

/// Returns the child's final status, or `None` if the node died or requested a kill.
fn wait_for_child(
    child_pid: Pid,
    node_pid: Pid,
    sentinel: Sentinel,
    signals: &SigSet,
) -> nix::Result<Option<WaitStatus>> {
    let flags = WaitPidFlag::WNOHANG | WaitPidFlag::WUNTRACED | WaitPidFlag::WCONTINUED;
    let signals = SignalFd::new(signals)?;
    // The node is the sender of its death signal. The parent changes only once the node's last thread
    // has exited, which a hung disk can delay beyond the lease.
    while let Some(signal) = signals.read_signal()?
        && signal.ssi_signo != KILL_REQUEST as u32
        && signal.ssi_pid.cast_signed() != node_pid.as_raw()
        && getppid() == node_pid
    {
        loop {
            match waitpid(None, Some(flags))? {
                WaitStatus::StillAlive => break,
                status @ (WaitStatus::Exited(pid, _) | WaitStatus::Signaled(pid, ..))
                    if pid == child_pid =>
                {
                    return Ok(Some(status));
                }
                status => {
                    if let Some(signal) = sentinel.find_relayed_signal(status) {
                        let _ = killpg(child_pid, signal);
                    }
                }
            }
        }
    }
    // This is faster than the search for descendants.
    let _ = killpg(child_pid, Signal::SIGKILL);
    Ok(None)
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
