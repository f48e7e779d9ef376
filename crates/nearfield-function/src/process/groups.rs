//! Has the kernel kill every process group of a function when its reaper dies, even by SIGKILL.
//!
//! A socket in signal-driven mode signals a process group when its peer closes, and the signal may
//! be SIGKILL. The reaper holds such a socket pair for each group. A seccomp filter suspends
//! `setsid` and `setpgid` until the new group has one. See `journal/function-processes.md`.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;

use nix::errno::Errno;
use nix::libc::{self, c_int, seccomp_notif, seccomp_notif_resp, sock_filter};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, getpid};
use procfs::process::Process;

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

/// Receives the `setsid` and `setpgid` calls of this process's later descendants. They fail once it
/// is closed.
pub(super) struct GroupListener(OwnedFd);

impl GroupListener {
    /// The calling process must not make either call afterwards.
    pub fn install() -> nix::Result<Self> {
        let instruction = |code: u32, jt, k| sock_filter {
            code: code as u16,
            jt,
            jf: 0,
            k,
        };
        let jump_if_equal = libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K;
        let mut filter = [
            // The system call's number is at offset 0.
            instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
            instruction(jump_if_equal, 2, libc::SYS_setsid as u32),
            instruction(jump_if_equal, 1, libc::SYS_setpgid as u32),
            instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
            instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_USER_NOTIF),
        ];
        let program = libc::sock_fprog {
            len: filter.len() as u16,
            filter: filter.as_mut_ptr(),
        };
        // Without `SPEC_ALLOW`, kernels before 5.16 turn on slow speculation mitigations.
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        nix::sys::prctl::set_no_new_privs()?;
        // SAFETY: `program` outlives the call, which returns a new descriptor.
        unsafe {
            let mode = libc::SECCOMP_SET_MODE_FILTER;
            let descriptor = libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program);
            Ok(Self(OwnedFd::from_raw_fd(Errno::result(descriptor)? as _)))
        }
    }

    /// Adds the group of one suspended call to `groups`, and lets the call continue.
    pub fn handle_call(&self, groups: &mut ProcessGroups) {
        let descriptor = self.0.as_raw_fd();
        // SAFETY: the structure holds only integers, and the kernel requires it to be zeroed.
        let mut call: seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: this request writes one `seccomp_notif`.
        if unsafe { libc::ioctl(descriptor, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) } != 0 {
            // A signal has interrupted the caller.
            return;
        }
        groups.remove_ended_groups();
        // Any other group is already in `groups`, or is not the function's to kill.
        let outcome = find_descendant(get_requested_group(&call))
            .map_or(Ok(()), |leader| groups.add_group(leader));
        let (error, flags) = match outcome {
            Ok(()) => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Err(_) => (-libc::EPERM, 0),
        };
        let response = seccomp_notif_resp {
            id: call.id,
            val: 0,
            error,
            flags,
        };
        // SAFETY: this request reads one `seccomp_notif_resp`.
        unsafe {
            libc::ioctl(
                descriptor,
                libc::SECCOMP_IOCTL_NOTIF_SEND,
                &raw const response,
            )
        };
    }
}

impl AsFd for GroupListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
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
