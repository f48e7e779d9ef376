//! A reaper's child: the function's process, and the helper processes that go with it.

use std::convert::Infallible;
use std::ffi::OsString;
use std::fs;
use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::errno::Errno;
use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::signalfd::SignalFd;
use nix::unistd::{ForkResult, Pid, fork, getpid, getppid};
use procfs::process::{FDTarget, Process};
use rustix::process::{WaitOptions, WaitStatus, wait};

use super::environment::restore_variables;
use super::groups::{self, ProcessGroups};
use super::helper::HelperProcess;
use super::output_pipe::{OutputPipe, PipeState};
use super::priority::lower_priority;
use super::reaper::{
    CLEANUP_TIMEOUT, KILL_REQUEST, STOP_REQUEST, exit_after_start_failure, print_error,
    read_children,
};
use super::resource_tracker::kill_all_but_trackers;
use super::seccomp::{CallAction, CallListener, CallRules};
use super::sentinel::Sentinel;
use crate::file_limit::set_soft_limit;
use crate::sandbox::{ModeGuard, ReplacementGuard, SANDBOX_VARIABLE, Sandbox};

const FUNCTION_OOM_SCORE_ADJUSTMENT: &str = "1000";
/// How long descendants may keep stdout open after their program has succeeded.
const STDOUT_CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// That timeout counts ticks, so that a pause of the host costs only one.
const TICK: Duration = Duration::from_millis(100);
const CLEANUP_INTERVAL_MS: u16 = 10;

/// Why the reaper ends the function's processes.
enum End {
    Exit(WaitStatus),
    StopRequest,
    /// Also the node's death.
    KillRequest,
}

#[derive(clap::Args)]
pub struct ResourceOptions {
    /// Give the command the priority of a long function
    #[arg(long)]
    low_priority: bool,
    /// The command's soft limit on open files
    #[arg(long)]
    file_limit: Option<u64>,
}

/// The function's process. Dropping it kills its process groups.
pub(super) struct Child {
    pid: Pid,
    groups: ProcessGroups,
    listener: Option<CallListener>,
    mode_guard: Option<ModeGuard>,
    /// It runs the [`ReplacementGuard`], so that a hung disk cannot delay the reaper.
    guard_process: Option<HelperProcess>,
    sentinel: Sentinel,
    is_stopped: bool,
    exit_status: Option<WaitStatus>,
}

impl Child {
    pub fn spawn(
        command: &[OsString],
        node_group: Pid,
        resources: &ResourceOptions,
    ) -> Result<Self> {
        let sentinel = Sentinel::spawn(node_group)?;
        let sandbox = Sandbox::from_environment()?;
        let mode_guard = sandbox.as_ref().and_then(Sandbox::create_mode_guard);
        let replacement_guard = sandbox.as_ref().map(ReplacementGuard::new);
        let mut listener = sandbox
            .as_ref()
            .map(install_listener)
            .transpose()?
            .flatten();
        let (guard_socket, function_socket) = UnixStream::pair()?;
        // `Command::spawn` would wait for the child's `setpgid`, which waits for this process.
        // SAFETY: the process has one thread.
        let ForkResult::Parent { child } = (unsafe { fork()? }) else {
            drop((listener, guard_socket));
            let Err(error) = execute_command(command, sandbox, function_socket, resources);
            exit_after_start_failure(command, error)
        };
        drop(function_socket);
        let guard_process = replacement_guard.map(|guard| {
            HelperProcess::spawn(|| {
                // Suspended calls fail only once its last descriptor has closed.
                listener = None;
                let Err(error) = run_guard(guard, guard_socket, child);
                print_error(&error);
            })
        });
        Ok(Self {
            pid: child,
            groups: ProcessGroups::default(),
            guard_process: (guard_process.transpose())
                .context("cannot watch the protected paths")?,
            listener,
            mode_guard,
            sentinel,
            is_stopped: false,
            exit_status: None,
        })
    }

    /// Returns the code that the process exited with, or `None` if the node died or ended it. With
    /// `is_stdout_result`, code 0 also means that every writer has closed stdout.
    pub fn wait(
        &mut self,
        node_pid: Pid,
        signals: &SignalFd,
        is_stdout_result: bool,
    ) -> Result<Option<u8>> {
        let end = self.wait_for_end(node_pid, signals, is_stdout_result)?;
        if matches!(end, End::KillRequest) {
            return Ok(None);
        }
        // The outcome is the process's, whatever becomes of the cleanup.
        let _ = self.wait_for_cleanup(signals);
        let End::Exit(status) = end else {
            return Ok(None);
        };
        if let Some(number) = status.terminating_signal() {
            bail!("killed by {}", format_signal(number));
        }
        Ok(status.exit_status().map(|code| code as u8))
    }

    /// Kills the function's remaining processes, and then the helpers.
    pub fn kill_processes(self) {
        kill_all_but_trackers(&self.list_helper_pids());
    }

    fn list_helper_pids(&self) -> Vec<Pid> {
        let guard_pid = self.guard_process.as_ref().map(|process| process.pid);
        guard_pid
            .into_iter()
            .chain([self.sentinel.get_pid()])
            .collect()
    }

    fn wait_for_end(
        &mut self,
        node_pid: Pid,
        signals: &SignalFd,
        is_stdout_result: bool,
    ) -> Result<End> {
        (self.groups.add_group(self.pid)).context("cannot watch the process group")?;
        let stdout = (is_stdout_result.then(OutputPipe::take_stdout).transpose())
            .context("cannot watch stdout")?;
        let mut remaining_time = STDOUT_CLOSE_TIMEOUT;
        loop {
            let awaited_pipe = stdout.as_ref().filter(|_| self.exit_status.is_some());
            let start_time = Instant::now();
            let has_call = self.wait_for_event(signals, awaited_pipe)?;
            while let Some(info) = signals.read_signal()? {
                let signal = Signal::try_from(info.ssi_signo.cast_signed())?;
                // The node is the sender of its death signal. The parent changes only once the node's
                // last thread has exited, which a hung disk can delay beyond the lease.
                let sender_pid = Pid::from_raw(info.ssi_pid.cast_signed());
                if getppid() != node_pid || (sender_pid == node_pid && signal != STOP_REQUEST) {
                    return Ok(End::KillRequest);
                } else if sender_pid == node_pid {
                    return Ok(End::StopRequest);
                }
                ensure!(
                    ![KILL_REQUEST, STOP_REQUEST].contains(&signal),
                    "process {sender_pid} sent {signal} to its reaper"
                );
                self.reap_children()?;
            }
            match (self.exit_status, &stdout) {
                (None, _) => {}
                (Some(status), Some(stdout)) if status.exit_status() == Some(0) => {
                    match stdout.get_state()? {
                        PipeState::Closed => return Ok(End::Exit(status)),
                        PipeState::Empty if !self.is_stopped => {
                            remaining_time =
                                remaining_time.saturating_sub(start_time.elapsed().min(TICK));
                            ensure!(
                                !remaining_time.is_zero(),
                                "a descendant kept stdout open for {STDOUT_CLOSE_TIMEOUT:?} after the \
                             program had exited; wait for it, or redirect its stdout"
                            );
                        }
                        PipeState::Empty | PipeState::Unread => {}
                    }
                }
                (Some(status), _) => return Ok(End::Exit(status)),
            }
            if has_call {
                self.answer_call()?;
            }
        }
    }

    /// Kills the process and its descendants, but lets those that ignore SIGTERM exit by themselves,
    /// as Python's resource tracker does once it has removed the others' shared memory. A pause of the
    /// node, its death or its kill request ends the wait.
    fn wait_for_cleanup(&mut self, signals: &SignalFd) -> Result<()> {
        let deadline = Instant::now() + CLEANUP_TIMEOUT;
        let helper_pids = self.list_helper_pids();
        while !self.is_stopped && Instant::now() < deadline {
            // A killed child's children become children of this process for the next pass. Scanning all
            // of `/proc`, for kernels without this list, could delay a kill request.
            let mut pids = read_children(getpid())?;
            pids.retain(|pid| !helper_pids.contains(pid));
            if pids.is_empty() {
                break;
            }
            for pid in pids {
                if pid == self.pid || !ignores_termination(pid) {
                    kill(pid, Signal::SIGKILL)?;
                }
            }
            poll(
                &mut [PollFd::new(signals.as_fd(), PollFlags::POLLIN)],
                CLEANUP_INTERVAL_MS,
            )?;
            while let Some(info) = signals.read_signal()? {
                if ![Signal::SIGCHLD as u32, STOP_REQUEST as u32].contains(&info.ssi_signo) {
                    return Ok(());
                }
            }
            self.reap_children()?;
        }
        Ok(())
    }

    /// Waits for a signal or a system call, and with `pipe` for its closing or a [`TICK`]. Returns
    /// whether there is a system call.
    fn wait_for_event(&self, signals: &SignalFd, pipe: Option<&OutputPipe>) -> nix::Result<bool> {
        let listener = self.listener.as_ref().map(AsFd::as_fd);
        let sources = (listener.into_iter().chain([signals.as_fd()]))
            .map(|descriptor| PollFd::new(descriptor, PollFlags::POLLIN))
            .chain(pipe.map(|pipe| PollFd::new(pipe.as_fd(), PollFlags::empty())));
        let mut sources = Vec::from_iter(sources);
        let timeout_ms = pipe.map(|_| TICK.as_millis() as u16);
        poll(&mut sources, PollTimeout::from(timeout_ms))?;
        Ok(listener.is_some() && sources[0].any() == Some(true))
    }

    fn answer_call(&mut self) -> Result<()> {
        let mut outcome = Ok(());
        let listener = self.listener.as_ref().expect("a call has a listener");
        listener.answer_call(|call| match &self.mode_guard {
            Some(guard) if ModeGuard::SYSTEM_CALLS.contains(&call.data.nr.into()) => {
                (guard.perform_call(call, listener.bypass_key)).map(|()| CallAction::Skip)
            }
            _ => {
                outcome = self.groups.handle_call(call);
                (outcome.as_ref().map(|()| CallAction::Continue)).map_err(|_| Errno::EPERM)
            }
        });
        outcome.context("cannot watch a new process group")
    }

    /// Relays the sentinel's stops and records `exit_status`.
    fn reap_children(&mut self) -> Result<()> {
        let options = WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED;
        let guard_pid = self.guard_process.as_ref().map(|process| process.pid);
        loop {
            // The `waitpid` of `nix` fails for the status of a real-time signal.
            let (pid, status) = match wait(options) {
                Ok(Some((pid, status))) => (Pid::from_raw(pid.as_raw_pid()), status),
                Ok(None) | Err(rustix::io::Errno::CHILD) => return Ok(()),
                Err(error) => return Err(error).context("cannot read a process's status"),
            };
            if let Some(signal) = self.sentinel.find_relayed_signal(pid, status) {
                self.is_stopped = signal == Signal::SIGSTOP;
                self.groups.send_signal(signal);
            }
            if !status.exited() && !status.signaled() {
                continue;
            }
            ensure!(
                Some(pid) != guard_pid,
                "killed because its sandbox cannot be maintained"
            );
            // Another descendant may get the ID of the process after its exit.
            if pid == self.pid {
                self.exit_status.get_or_insert(status);
            }
        }
    }
}

/// Python's resource tracker blocks the signal from its start until it ignores it.
fn ignores_termination(pid: Pid) -> bool {
    let status = Process::new(pid.as_raw()).and_then(|process| process.status());
    status.is_ok_and(|status| (status.sigign | status.sigblk) & 1 << (libc::SIGTERM - 1) != 0)
}

/// Returns `None` if the host has the one listener that Linux allows, and `sandbox` works without one.
pub(super) fn install_listener(sandbox: &Sandbox) -> Result<Option<CallListener>> {
    let mut rules = CallRules {
        suspended: groups::SYSTEM_CALLS.into(),
        ..CallRules::default()
    };
    if sandbox.uses_landlock() {
        rules.suspended.extend(ModeGuard::SYSTEM_CALLS);
        rules.refused = ModeGuard::REFUSED_CALLS;
        rules.refused_32_bit = ModeGuard::REFUSED_32_BIT_CALLS;
    }
    match CallListener::install(&rules) {
        Err(Errno::EBUSY) if sandbox.uses_landlock() => {
            bail!("the sandbox needs a seccomp listener, and the node has inherited another")
        }
        Err(Errno::EBUSY) => Ok(None),
        outcome => (outcome.map(Some)).context("cannot install the sandbox's seccomp filter"),
    }
}

/// The process `pid` writes to `socket` once it is in the sandbox, and then waits for the answer.
fn run_guard(mut guard: ReplacementGuard, mut socket: UnixStream, pid: Pid) -> Result<Infallible> {
    // Otherwise the process has failed to start, which the reaper reports.
    if socket.read_exact(&mut [0]).is_ok() {
        (guard.attach_process(pid)).context("cannot guard the sandbox")?;
        socket.write_all(&[0])?;
    }
    guard.watch_paths()
}

fn format_signal(number: i32) -> String {
    Signal::try_from(number).map_or_else(|_| format!("signal {number}"), |name| name.to_string())
}

/// Replaces this process with the function's.
fn execute_command(
    command: &[OsString],
    sandbox: Option<Sandbox>,
    mut guard_socket: UnixStream,
    resources: &ResourceOptions,
) -> Result<Infallible> {
    SigSet::empty().thread_set_mask()?;
    // When memory runs out, the kernel then kills a function, and not the node with all its work.
    let _ = fs::write("/proc/self/oom_score_adj", FUNCTION_OOM_SCORE_ADJUSTMENT);
    let mut function_command = std::process::Command::new(&command[0]);
    restore_variables(function_command.args(&command[1..]));
    if let Some(sandbox) = sandbox {
        // The node's lock on its directory is an open descriptor, and so a way around the sandbox.
        for entry in Vec::from_iter(Process::myself()?.fd()?.flatten()) {
            if matches!(&entry.target, FDTarget::Path(path) if path.is_dir()) {
                // SAFETY: the call changes only a flag, and fails if the descriptor has been closed.
                unsafe { libc::fcntl(entry.fd, libc::F_SETFD, libc::FD_CLOEXEC) };
            }
        }
        let alias = sandbox
            .enter()
            .context("cannot enter the sandbox; if the host has changed, restart the node")?;
        if let Some(alias) = alias {
            function_command = alias.apply_to(&function_command);
        }
        (guard_socket
            .write_all(&[0])
            .and_then(|()| guard_socket.read_exact(&mut [0])))
        .context("nothing watches the protected paths")?;
        // The guard may have covered the working directory.
        std::env::set_current_dir(std::env::current_dir()?)?;
    }
    lower_priority(resources.low_priority);
    resources.file_limit.map(set_soft_limit).transpose()?;
    let error = function_command
        .env_remove(SANDBOX_VARIABLE)
        .process_group(0)
        .exec();
    Err(error.into())
}
