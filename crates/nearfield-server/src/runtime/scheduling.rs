//! Asks the kernel to run an event loop ahead of threads that compute for long.

use std::cell::Cell;
use std::time::Duration;

use nix::libc;

/// The shortest slice that Linux grants. The thread's share of the CPU does not change.
const TIME_SLICE: Duration = Duration::from_micros(100);

thread_local! {
    static IS_YIELD_REQUESTED: Cell<bool> = const { Cell::new(false) };
}

/// Marks this turn of the event loop as one that copies large content. Once the turn has written its
/// output, another event loop on the same core runs first. See `journal/blob-transfer.md`.
pub fn yield_core_after_turn() {
    IS_YIELD_REQUESTED.set(true);
}

#[inline]
pub(super) fn yield_core_if_requested() {
    if IS_YIELD_REQUESTED.take() {
        std::thread::yield_now();
    }
}

/// Lets this thread, when it wakes, preempt a hash, a flush or a function on its core, instead of
/// waiting for the rest of their 3 ms slice. See `journal/blob-transfer.md`.
///
/// It does nothing before Linux 6.12, or if the thread has been given another policy or a higher priority.
pub fn request_short_time_slice() {
    set_time_slice(libc::SCHED_OTHER, TIME_SLICE);
}

/// Does nothing unless this thread has `expected_policy`.
pub(crate) fn set_time_slice(expected_policy: libc::c_int, time_slice: Duration) {
    const SIZE: usize = size_of::<libc::sched_attr>();
    // SAFETY: an all-zero `sched_attr` is valid, and both calls access only its `SIZE` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, SIZE, 0) == 0
            && attributes.sched_policy == expected_policy as u32
            && attributes.sched_nice >= 0
        {
            attributes.sched_runtime = time_slice.as_nanos() as u64;
            // The threads and processes that this one starts keep the default slice.
            attributes.sched_flags = libc::SCHED_FLAG_RESET_ON_FORK as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// Stops this thread, when it wakes, from preempting the event loop that woke it. Its share of the
/// CPU does not change, so it cannot starve. See `journal/http-uploads.md`.
///
/// The threads and processes that it starts inherit the policy. It does nothing if the thread has
/// been given another policy.
pub fn request_batch_scheduling() {
    // SAFETY: an all-zero `sched_param` is valid, and it outlives the call.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed());
        }
    }
}
