//! The parent of each function process, which kills it and all of its descendants when the process
//! exits, when the node asks, or when the node dies.
//!
//! `PR_SET_PDEATHSIG` alone reaches only a direct child, and a descendant can leave a process group.
//! A subreaper inherits every orphan below it, and needs no privilege. If the reaper itself is
//! killed, the kernel kills them: see [`super::groups`].
//!
//! The node may save an exit code as the function's outcome. So the reaper exits only with the code
//! that the command chose, or with a start failure, and otherwise dies by a signal.

use std::ffi::OsString;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{env, fs, panic};

use anyhow::{Context, anyhow};
use nix::errno::Errno;
use nix::sys::prctl::{set_child_subreaper, set_pdeathsig};
use nix::sys::signal::{SigSet, Signal, kill, raise};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{Pid, getpid, getppid};

use super::child::{Child, ResourceOptions, install_listener};
use crate::sandbox::Sandbox;

pub(super) const SUBCOMMAND: &str = "reap-function";
pub(super) const PROBE_SUBCOMMAND: &str = "probe-sandbox";
pub(super) const KILL_REQUEST: Signal = Signal::SIGTERM;
/// Like [`KILL_REQUEST`], but all processes that ignore SIGTERM get [`CLEANUP_TIMEOUT`] to exit.
pub(super) const STOP_REQUEST: Signal = Signal::SIGUSR1;
/// How long a reaper waits for processes that clean up after the others.
pub const CLEANUP_TIMEOUT: Duration = Duration::from_secs(1);
/// This signal wakes the reaper even if it has been stopped.
const NODE_DEATH_SIGNAL: Signal = Signal::SIGCONT;
/// Precedes a program's input, for `--wait-for-stdin`.
pub(super) const START_BYTE: u8 = 0;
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
        #[command(flatten)]
        resources: ResourceOptions,
        /// The command's working directory
        #[arg(long)]
        directory: PathBuf,
        /// After the command succeeds, wait until its descendants have closed stdout
        #[arg(long)]
        wait_for_stdout: bool,
        /// Start the command only after reading one byte from stdin
        #[arg(long)]
        wait_for_stdin: bool,
        #[arg(last = true, required = true)]
        command: Vec<OsString>,
    },
    /// Exits with 0 if it can enter the functions' sandbox, and prints what that lacks
    #[command(name = PROBE_SUBCOMMAND, hide = true)]
    ProbeSandbox,
}

impl Command {
    /// The process must have no other thread, which could receive the signals that this one awaits.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::ReapFunction {
            node_pid,
            process_group,
            resources,
            directory,
            wait_for_stdout,
            wait_for_stdin,
            command,
        } = self
        else {
            return probe_sandbox();
        };
        panic::set_hook(Box::new(|panic| {
            print_error(&anyhow!("the reaper {panic}"));
            exit_by_signal()
        }));
        // The node closes stdin if it has given up waiting for this process.
        if wait_for_stdin && nix::unistd::read(io::stdin(), &mut [0]) != Ok(1) {
            exit_by_signal()
        }
        let startup = prepare_process(Pid::from_raw(node_pid), &directory).and_then(|signals| {
            Ok((
                signals,
                Child::spawn(&command, Pid::from_raw(process_group), &resources)?,
            ))
        });
        let (signals, mut child) =
            startup.unwrap_or_else(|error| exit_after_start_failure(&command, error));
        let outcome = child.wait(Pid::from_raw(node_pid), &signals, wait_for_stdout);
        child.kill_processes();
        kill_descendants(Duration::ZERO);
        match outcome.inspect_err(print_error) {
            Ok(Some(exit_code)) => Ok(exit_code.into()),
            Ok(None) | Err(_) => exit_by_signal(),
        }
    }
}

fn probe_sandbox() -> anyhow::Result<ExitCode> {
    let sandbox = Sandbox::from_environment()?.context("no sandbox is given")?;
    if install_listener(&sandbox)?.is_none() {
        println!(
            "the node has inherited a seccomp listener, so a function's processes that leave its \
             process group can outlive a killed reaper and supervisor"
        );
    }
    sandbox.enter()?;
    Ok(ExitCode::SUCCESS)
}

/// Asks a reaper, which the caller has not reaped, to kill its descendants and exit.
pub(super) fn request_kill(reaper_pid: Pid) {
    // The second makes a stopped reaper obey too.
    for signal in [KILL_REQUEST, NODE_DEATH_SIGNAL] {
        let _ = kill(reaper_pid, signal);
    }
}

/// Sends [`STOP_REQUEST`] to a reaper, which the caller has not reaped. A stopped reaper does not obey.
pub(super) fn request_stop(reaper_pid: Pid) {
    let _ = kill(reaper_pid, STOP_REQUEST);
}

/// Makes this process a reaper, and returns the signals that it awaits.
fn prepare_process(node_pid: Pid, directory: &Path) -> anyhow::Result<SignalFd> {
    let signals = SigSet::from_iter([
        Signal::SIGCHLD,
        KILL_REQUEST,
        STOP_REQUEST,
        NODE_DEATH_SIGNAL,
    ]);
    signals.thread_block()?;
    set_child_subreaper(true)?;
    set_pdeathsig(NODE_DEATH_SIGNAL)?;
    anyhow::ensure!(getppid() == node_pid, "node process {node_pid} has exited");
    env::set_current_dir(directory)
        .with_context(|| format!("cannot enter {}", directory.display()))?;
    let flags = SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK;
    Ok(SignalFd::with_flags(&signals, flags)?)
}

/// Unlike `eprintln`, this does not panic once the node has closed the pipe.
pub(super) fn print_error(error: &anyhow::Error) {
    let _ = io::stderr().write_all(format!("{error:#}\n").as_bytes());
}

fn exit_by_signal() -> ! {
    let _ = raise(Signal::SIGKILL);
    std::process::abort()
}

/// Returns whether a reaper that printed `stderr` and exited with `exit_code` never ran its command.
pub(super) fn is_start_failure(exit_code: i32, stderr: &str) -> bool {
    exit_code == i32::from(START_FAILURE_EXIT_CODE) && stderr.starts_with(START_FAILURE_PREFIX)
}

pub(super) fn exit_after_start_failure(command: &[OsString], error: anyhow::Error) -> ! {
    eprintln!("{START_FAILURE_PREFIX}{:?}: {error:#}", command[0]);
    std::process::exit(START_FAILURE_EXIT_CODE.into())
}

/// Kills and reaps every descendant of this process, which must be a child subreaper. They get
/// `exit_timeout` to exit by themselves.
pub fn kill_descendants(exit_timeout: Duration) {
    const POLL_INTERVAL: Duration = Duration::from_millis(1);
    let deadline = Instant::now() + exit_timeout;
    loop {
        match waitpid(None, Some(WaitPidFlag::WNOHANG | WaitPidFlag::__WALL)) {
            Err(Errno::ECHILD) => return,
            Ok(WaitStatus::StillAlive) if Instant::now() < deadline => {
                std::thread::sleep(POLL_INTERVAL)
            }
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

/// Includes the children that have exited, until they are reaped.
pub fn list_children() -> Vec<Pid> {
    read_children(getpid()).unwrap_or_else(|_| find_children().collect())
}

/// Fails on a kernel without `/proc/PID/task/TID/children`.
pub(super) fn read_children(pid: Pid) -> procfs::ProcResult<Vec<Pid>> {
    let mut pids = Vec::new();
    for task in procfs::process::Process::new(pid.as_raw())?.tasks()? {
        pids.extend((task?.children()?.iter()).map(|pid| Pid::from_raw(pid.cast_signed())));
    }
    Ok(pids)
}

/// Reads the parent of every process of the host.
fn find_children() -> impl Iterator<Item = Pid> {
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
