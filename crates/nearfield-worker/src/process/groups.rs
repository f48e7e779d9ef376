//! Has the kernel kill every process group of a function when its reaper dies, even by SIGKILL.
//!
//! A socket in signal-driven mode signals a process group when its peer closes, and the signal may
//! be SIGKILL. The reaper holds such a socket pair for each group. A seccomp filter suspends
//! `setsid` and `setpgid` until the new group has one. See `journal/function-processes.md`.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use nix::errno::Errno;
use nix::libc::{self, c_int, c_long, seccomp_notif};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, getpid};
use procfs::process::Process;

pub(super) const SYSTEM_CALLS: [c_long; 2] = [libc::SYS_setsid, libc::SYS_setpgid];
/// The `libc` crate lacks this command of `fcntl`.
const F_SETSIG: c_int = 10;
const MAX_ANCESTOR_WALKS: u32 = 8;

/// The process groups of one function process and its descendants. Dropping it kills them.
#[derive(Default)]
pub(super) struct ProcessGroups {
    kill_sockets: HashMap<Pid, [UnixStream; 2]>,
}

impl ProcessGroups {
    /// Adds the group that the process `leader` leads or is about to create.
    pub fn add_group(&mut self, leader: Pid) -> io::Result<()> {
        let sockets = <[UnixStream; 2]>::from(UnixStream::pair()?);
        // Both ends signal, so the order in which the kernel closes them does not matter.
        for socket in &sockets {
            set_option(socket, libc::F_SETOWN, -leader.as_raw())?;
            set_option(socket, F_SETSIG, libc::SIGKILL)?;
            set_option(socket, libc::F_SETFL, libc::O_ASYNC)?;
        }
        // The ID may have been reused, or else the old pair names the same group.
        for socket in self.kill_sockets.insert(leader, sockets).iter().flatten() {
            set_option(socket, libc::F_SETFL, 0)?;
        }
        Ok(())
    }

    /// Adds the group that a suspended call of [`SYSTEM_CALLS`] is about to create.
    pub fn handle_call(&mut self, call: &seccomp_notif) -> io::Result<()> {
        self.remove_ended_groups();
        // Any other group is already known, or is not the function's to kill.
        match find_descendant(get_requested_group(call)).map(|leader| self.add_group(leader)) {
            // With `ESRCH`, the leader has just been reaped, so no group can be created.
            Some(Err(error)) if error.raw_os_error() != Some(libc::ESRCH) => Err(error),
            _ => Ok(()),
        }
    }

    pub fn send_signal(&self, signal: Signal) {
        for &group in self.kill_sockets.keys() {
            // Another process may have been given the ID of a group that has ended.
            if find_descendant(group).is_some() || Process::new(group.as_raw()).is_err() {
                let _ = killpg(group, signal);
            }
        }
    }

    /// Closes the sockets of groups that have ended, so that a long-lived worker leaks none.
    fn remove_ended_groups(&mut self) {
        self.kill_sockets.retain(|&group, _| {
            killpg(group, None) != Err(Errno::ESRCH) || Process::new(group.as_raw()).is_ok()
        });
    }
}

fn set_option(socket: &UnixStream, command: c_int, value: c_int) -> nix::Result<()> {
    // SAFETY: each `command` takes an integer, and the descriptor is open.
    Errno::result(unsafe { libc::fcntl(socket.as_raw_fd(), command, value) }).map(drop)
}

/// In `setpgid(pid, pgid)`, a `pgid` of zero stands for `pid`, and a `pid` of zero for the caller.
fn get_requested_group(call: &seccomp_notif) -> Pid {
    let is_setpgid = call.data.nr == libc::SYS_setpgid as c_int;
    let arguments = [call.data.args[1] as i32, call.data.args[0] as i32];
    let group = arguments.into_iter().find(|&id| is_setpgid && id != 0);
    Pid::from_raw(group.unwrap_or(call.pid as i32))
}

/// Returns the process of the thread `thread_id`, if it descends from this process.
fn find_descendant(thread_id: Pid) -> Option<Pid> {
    let read_status = |pid| Process::new(pid).and_then(|process| process.status()).ok();
    // If an ancestor exits during the walk, its children have a new parent in the next one.
    for _ in 0..MAX_ANCESTOR_WALKS {
        let status = read_status(thread_id.as_raw())?;
        let mut ancestor = Some(status.ppid);
        while let Some(pid) = ancestor {
            match pid {
                0 => return None,
                _ if pid == getpid().as_raw() => return Some(Pid::from_raw(status.tgid)),
                _ => ancestor = read_status(pid).map(|status| status.ppid),
            }
        }
    }
    None
}
