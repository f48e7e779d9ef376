//! Suspends chosen system calls of a function until its reaper has answered them.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

use nix::errno::Errno;
use nix::libc::{self, c_long, seccomp_notif, seccomp_notif_resp, sock_filter};

/// Offsets in `seccomp_data`. The last is that of the sixth argument, on a little-endian processor.
const NUMBER_OFFSET: u32 = 0;
const ARCHITECTURE_OFFSET: u32 = 4;
const BYPASS_KEY_OFFSET: u32 = 56;
/// `__AUDIT_ARCH_64BIT`.
const ARCHITECTURE_64_BIT_FLAG: u32 = 0x8000_0000;
/// Marks the number of a call in the x32 ABI.
const X32_NUMBER_FLAG: u32 = 0x4000_0000;
/// The `libc` crate lacks `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`.
const SYNC_WAKE_UP_FLAG: u64 = 1;

/// System calls by their numbers.
#[derive(Default)]
pub(super) struct CallRules {
    pub suspended: Vec<c_long>,
    /// These and the next fail with `ENOSYS`. If there are any, so does every call of the x32 ABI.
    pub refused: &'static [c_long],
    pub refused_32_bit: &'static [c_long],
}

/// What becomes of a suspended call that does not fail.
pub(super) enum CallAction {
    Continue,
    /// The reaper has made the call, so it returns 0.
    Skip,
}

impl CallRules {
    fn build_filter(&self, bypass_key: u64) -> Vec<sock_filter> {
        let instruction = |code: u32, jt: usize, jf: usize, k: u32| sock_filter {
            code: code as u16,
            jt: jt as u8,
            jf: jf as u8,
            k,
        };
        let load = |offset| instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0, offset);
        let skip_unless_equal =
            |count, value| instruction(libc::BPF_JMP | libc::BPF_JEQ, 0, count, value);
        let test_flag = |jt, jf, flag| instruction(libc::BPF_JMP | libc::BPF_JSET, jt, jf, flag);
        let [allow, suspend, refuse] = [
            libc::SECCOMP_RET_ALLOW,
            libc::SECCOMP_RET_USER_NOTIF,
            libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32,
        ]
        .map(|action| instruction(libc::BPF_RET, 0, 0, action));
        let refuse_call = |number: &c_long| [skip_unless_equal(1, *number as u32), refuse];

        let mut filter = vec![
            load(ARCHITECTURE_OFFSET),
            test_flag(
                2 * self.refused_32_bit.len() + 2,
                0,
                ARCHITECTURE_64_BIT_FLAG,
            ),
            load(NUMBER_OFFSET),
        ];
        filter.extend(self.refused_32_bit.iter().flat_map(refuse_call));
        filter.extend([allow, load(NUMBER_OFFSET)]);
        if !self.refused.is_empty() {
            filter.extend([test_flag(0, 1, X32_NUMBER_FLAG), refuse]);
        }
        filter.extend(self.refused.iter().flat_map(refuse_call));
        for number in &self.suspended {
            filter.extend([
                skip_unless_equal(6, *number as u32),
                load(BYPASS_KEY_OFFSET),
                skip_unless_equal(3, bypass_key as u32),
                load(BYPASS_KEY_OFFSET + 4),
                skip_unless_equal(1, (bypass_key >> 32) as u32),
                allow,
                suspend,
            ]);
        }
        filter.push(allow);
        filter
    }
}

/// Receives calls of this process's later descendants. They fail once it is closed.
pub(super) struct CallListener {
    descriptor: OwnedFd,
    /// A call with this sixth argument is not suspended. A function can read neither it nor the filter.
    pub bypass_key: u64,
}

impl CallListener {
    /// Afterwards, the calling process may make a suspended call only with `bypass_key`.
    pub fn install(rules: &CallRules) -> nix::Result<Self> {
        let bypass_key = rand::random();
        let mut filter = rules.build_filter(bypass_key);
        let program = libc::sock_fprog {
            len: filter.len() as u16,
            filter: filter.as_mut_ptr(),
        };
        // Without `SPEC_ALLOW`, kernels before 5.16 turn on slow speculation mitigations.
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        nix::sys::prctl::set_no_new_privs()?;
        let install_filter = |flags: libc::c_ulong| {
            let mode = libc::SECCOMP_SET_MODE_FILTER;
            // SAFETY: `program` outlives the call.
            Errno::result(unsafe {
                libc::syscall(libc::SYS_seccomp, mode, flags, &raw const program)
            })
        };
        // With this flag of Linux 5.19, a signal cannot interrupt a call that the reaper has received.
        let descriptor = match install_filter(flags | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV)
        {
            Err(Errno::EINVAL) => install_filter(flags)?,
            outcome => outcome?,
        } as RawFd;
        // From Linux 6.6, this shortens the time until then: the reaper wakes on the caller's core.
        // SAFETY: the request takes an integer.
        unsafe {
            libc::ioctl(
                descriptor,
                libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS,
                SYNC_WAKE_UP_FLAG,
            )
        };
        Ok(Self {
            // SAFETY: the descriptor is new.
            descriptor: unsafe { OwnedFd::from_raw_fd(descriptor) },
            bypass_key,
        })
    }

    /// Answers one suspended call with the action or the error that `check` returns.
    pub fn answer_call(&self, check: impl FnOnce(&seccomp_notif) -> nix::Result<CallAction>) {
        let descriptor = self.descriptor.as_raw_fd();
        // SAFETY: the structure holds only integers, and the kernel requires it to be zeroed.
        let mut call: seccomp_notif = unsafe { std::mem::zeroed() };
        // SAFETY: this request writes one `seccomp_notif`.
        if unsafe { libc::ioctl(descriptor, libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) } != 0 {
            // A signal has interrupted the caller.
            return;
        }
        let (error, flags) = match check(&call) {
            Ok(CallAction::Skip) => (0, 0),
            Ok(CallAction::Continue) => (0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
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
        self.descriptor.as_fd()
    }
}
