//! Makes a thread that computes for long offer its core at short intervals.
//!
//! Linux normally ends a time slice only at a scheduler tick, so an event loop that does not win the
//! core when it wakes waits up to 4 ms. A parser or a hash has no point at which it could yield, so
//! a timer's signal does that for it. See `journal/blob-transfer.md`.

use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::Once;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::time::Duration;

use nix::libc;
use nix::sys::signal::{
    SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction,
};
use nix::sys::time::TimeSpec;
use nix::unistd::gettid;

use crate::runtime::set_time_slice;

/// Its default action is to do nothing, and the kernel sends it only to the owner of a socket.
const YIELD_SIGNAL: Signal = Signal::SIGURG;
/// The time from the end of one yield to the next. Timer interrupts are slow in a virtual machine.
const YIELD_INTERVAL: Duration = Duration::from_micros(500);

static HANDLER_INSTALLATION: Once = Once::new();

thread_local! {
    /// Null outside [`run_with_yields`].
    static TIMER: AtomicPtr<libc::timer_t> = const { AtomicPtr::new(null_mut()) };
}

/// Runs `work`, without yields if the handler is not installed or the kernel refuses a timer.
pub(super) fn run_with_yields<T>(work: impl FnOnce() -> T) -> T {
    let Some(mut timer) = HANDLER_INSTALLATION
        .is_completed()
        .then(create_timer)
        .flatten()
    else {
        return work();
    };
    // A yield forfeits the rest of the slice, so a long slice would reduce this thread's share.
    set_time_slice(libc::SCHED_BATCH, YIELD_INTERVAL);
    let _guard = scopeguard::guard(timer, |timer| {
        TIMER.with(|pointer| pointer.store(null_mut(), Ordering::SeqCst));
        // SAFETY: `timer` is valid, and the signal handler can no longer find it.
        unsafe { libc::timer_delete(timer) };
    });
    TIMER.with(|pointer| pointer.store(&raw mut timer, Ordering::SeqCst));
    arm_timer();
    work()
}

/// Only a node calls this. The client library leaves the signal to the program that embeds it.
pub(crate) fn install_yield_handler() {
    HANDLER_INSTALLATION.call_once(|| {
        let handler = SigHandler::Handler(handle_yield_signal);
        let action = SigAction::new(handler, SaFlags::SA_RESTART, SigSet::empty());
        // SAFETY: the handler takes no lock. Its system calls cannot fail, so it preserves `errno`.
        unsafe { sigaction(YIELD_SIGNAL, &action) }.expect("the signal may have a handler");
    });
}

fn create_timer() -> Option<libc::timer_t> {
    let notification = SigevNotify::SigevThreadId {
        signal: YIELD_SIGNAL,
        thread_id: gettid().as_raw(),
        si_value: 0,
    };
    let (mut event, mut timer) = (SigEvent::new(notification).sigevent(), null_mut());
    // SAFETY: both pointers outlive the call.
    let status = unsafe { libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) };
    (status == 0).then_some(timer)
}

/// A periodic timer would expire during a yield, and the thread would yield again without progress.
fn arm_timer() {
    let expiry = libc::itimerspec {
        it_interval: *TimeSpec::new(0, 0).as_ref(),
        it_value: *TimeSpec::from(YIELD_INTERVAL).as_ref(),
    };
    // SAFETY: `TIMER` is null, or points to a valid timer on this thread's stack.
    unsafe {
        if let Some(&timer) = TIMER
            .with(|pointer| pointer.load(Ordering::SeqCst))
            .as_ref()
        {
            libc::timer_settime(timer, 0, &expiry, null_mut());
        }
    }
}

extern "C" fn handle_yield_signal(_: c_int) {
    // SAFETY: `sched_yield` has no precondition.
    unsafe { libc::sched_yield() };
    arm_timer();
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_wait_interrupted(timeout_ms: c_int) -> bool {
        // SAFETY: an empty descriptor list is not accessed.
        unsafe { libc::poll(null_mut(), 0, timeout_ms) == -1 }
    }

    #[test]
    fn signals_repeat_during_the_work_and_end_with_it() {
        assert!(!run_with_yields(|| is_wait_interrupted(5)));
        install_yield_handler();
        assert!(run_with_yields(
            || (0..5).all(|_| is_wait_interrupted(30_000))
        ));
        assert!(!is_wait_interrupted(5));
    }
}
