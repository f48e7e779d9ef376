//! Suspends chosen system calls of a function until its reaper has answered them.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use nix::errno::Errno;
use nix::libc::{self, c_long, seccomp_notif, seccomp_notif_resp, sock_filter};

/// Receives calls of this process's later descendants. They fail once it is closed.
pub(super) struct CallListener(OwnedFd);

impl CallListener {
    /// The calling process must make none of `system_calls` afterwards.
    pub fn install(system_calls: &[c_long]) -> nix::Result<Self> {
        let instruction = |code: u32, jt, k| sock_filter {
            code: code as u16,
            jt,
            jf: 0,
            k,
        };
        let jump_if_equal = libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K;
        // The system call's number is at offset 0.
        let mut filter = vec![instruction(
            libc::BPF_LD | libc::BPF_W | libc::BPF_ABS,
            0,
            0,
        )];
        for (number, offset) in system_calls
            .iter()
            .zip((1..=system_calls.len() as u8).rev())
        {
            filter.push(instruction(jump_if_equal, offset, *number as u32));
        }
        filter.push(instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW));
        filter.push(instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_USER_NOTIF));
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

    /// Lets one suspended call continue, or fails it with the error that `check` returns.
    pub fn answer_call(&self, check: impl FnOnce(&seccomp_notif) -> nix::Result<()>) {
        let descriptor = self.0.as_raw_fd();
        // SAFETY: the structure holds only integers, and the kernel requires it to be zeroed.
        let mut call: seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: this request writes one `seccomp_notif`.
        if unsafe { libc::ioctl(descriptor, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) } != 0 {
            // A signal has interrupted the caller.
            return;
        }
        let (error, flags) = match check(&call) {
            Ok(()) => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Err(errno) => (-(errno as i32), 0),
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

impl AsFd for CallListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
