//! A reaper's idle child in the node's process group, which reveals when that group stops.
//!
//! A function has its own process group, so that SIGTERM or SIGINT to the node's group drains the
//! node without killing the function. SIGSTOP and SIGCONT must still apply to both.

use nix::sys::signal::{SigSet, Signal};
use nix::unistd::{Pid, pause, setpgid};
use rustix::process::WaitStatus;

use super::helper::HelperProcess;

pub(super) struct Sentinel(HelperProcess);

impl Sentinel {
    /// The calling process must have one thread.
    pub fn spawn(process_group: Pid) -> nix::Result<Self> {
        SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]).thread_block()?;
        let process = HelperProcess::spawn(|| {
            loop {
                pause();
            }
        })?;
        setpgid(process.pid, process_group)?;
        Ok(Self(process))
    }

    pub fn get_pid(&self) -> Pid {
        self.0.pid
    }

    /// Returns the signal for the function if `status` is a stop or continuation of the sentinel.
    pub fn find_relayed_signal(&self, pid: Pid, status: WaitStatus) -> Option<Signal> {
        match pid == self.0.pid {
            true if status.stopped() => Some(Signal::SIGSTOP),
            true if status.continued() => Some(Signal::SIGCONT),
            _ => None,
        }
    }
}
