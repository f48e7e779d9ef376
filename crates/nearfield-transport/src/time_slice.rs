//! Asks the kernel to run an event loop ahead of threads that compute for long.

use std::time::Duration;

use nix::libc;

/// The shortest slice that Linux grants. The thread's share of the CPU does not change.
const TIME_SLICE: Duration = Duration::from_micros(100);

/// Lets this thread, when it wakes, preempt a hash, a flush or a function on its core, instead of
/// waiting for the rest of their 3 ms slice. See `journal/blob-transfer.md`.
///
/// It does nothing before Linux 6.12, or if the thread has been given another policy or a higher priority.
pub fn request_short_time_slice() {
    const SIZE: usize = size_of::<libc::sched_attr>();
    // SAFETY: an all-zero `sched_attr` is valid, and both calls access only its `SIZE` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, SIZE, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
            && attributes.sched_nice >= 0
        {
            attributes.sched_runtime = TIME_SLICE.as_nanos() as u64;
            // The threads and processes that this one starts keep the default slice.
            attributes.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
