//! A reaper's idle child in the node's process group, which reveals when that group stops.
//!
//! A function has its own process group, so that SIGTERM or SIGINT to the node's group drains the
//! node without killing the function. SIGSTOP and SIGCONT must still apply to both.

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork, getpid, getppid, pause, setpgid};

pub(super) struct Sentinel(Pid);

impl Sentinel {
    /// The calling process must have one thread.
    pub fn spawn(process_group: Pid) -> nix::Result<Self> {
        let reaper_pid = getpid();
        SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]).thread_block()?;
        // SAFETY: the child makes only async-signal-safe system calls.
        let ForkResult::Parent { child } = (unsafe { fork()? }) else {
            let _ = set_pdeathsig(Signal::SIGKILL);
            while getppid() == reaper_pid {
                pause();
            }
            // SAFETY: `_exit` has no precondition.
            unsafe { nix::libc::_exit(0) }
        };
        setpgid(child, process_group)?;
        Ok(Self(child))
    }

    /// Returns the signal for the function if `status` is a stop or continuation of the sentinel.
    pub fn find_relayed_signal(&self, status: WaitStatus) -> Option<Signal> {
        match status {
            WaitStatus::Stopped(pid, _) if pid == self.0 => Some(Signal::SIGSTOP),
            WaitStatus::Continued(pid) if pid == self.0 => Some(Signal::SIGCONT),
            _ => None,
        }
    }
}

impl Drop for Sentinel {
    fn drop(&mut self) {
        // Once the sentinel has been reaped, its process ID may belong to another process.
        if waitpid(self.0, Some(WaitPidFlag::WNOHANG)) == Ok(WaitStatus::StillAlive) {
            let _ = kill(self.0, Signal::SIGKILL);
            let _ = waitpid(self.0, None);
        }
    }
}
