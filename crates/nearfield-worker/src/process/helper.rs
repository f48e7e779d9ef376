//! A child process that works for its reaper, outside the sandbox.

use std::io;

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, dup2_stdout, fork, getpid, getppid};

/// The process is killed when this is dropped, or when the reaper dies.
pub(super) struct HelperProcess {
    pub pid: Pid,
}

impl HelperProcess {
    /// Forks a process that exits when `run` returns. The calling process must have one thread.
    pub fn spawn(run: impl FnOnce()) -> nix::Result<Self> {
        let reaper_pid = getpid();
        // SAFETY: the process has one thread.
        if let ForkResult::Parent { child } = unsafe { fork()? } {
            return Ok(Self { pid: child });
        }
        let _ = set_pdeathsig(Signal::SIGKILL);
        // Only the function's own processes may keep its stdout open.
        let _ = dup2_stdout(io::stderr());
        if getppid() == reaper_pid {
            run();
        }
        // SAFETY: `_exit` has no precondition.
        unsafe { nix::libc::_exit(0) }
    }
}

impl Drop for HelperProcess {
    fn drop(&mut self) {
        // Once the process has been reaped, its ID may belong to another process.
        if waitpid(self.pid, Some(WaitPidFlag::WNOHANG)) == Ok(WaitStatus::StillAlive) {
            let _ = kill(self.pid, Signal::SIGKILL);
            let _ = waitpid(self.pid, None);
        }
    }
}
