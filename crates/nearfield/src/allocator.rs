//! The global allocator, and the thread that returns its free memory to the kernel.

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t, mi_thread_init};
use nix::sys::signal::{SigSet, SigmaskHow};

// Its `no_thp` feature is on, because in a virtual machine faulting a huge page in can take 10 ms.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// mimalloc's default delay.
const PURGE_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps purges off a node's event loop. By default mimalloc purges all free memory within some
/// `free`, which takes tens of milliseconds after a burst of uploads, and so makes replies late.
pub fn start_purge_thread() {
    let purge_periodically = || loop {
        // SAFETY: these functions have no preconditions. Other threads purge only after the delay,
        // which each collection restarts.
        unsafe {
            mi_thread_init();
            mi_option_set(PURGE_DELAY_OPTION, (10 * PURGE_INTERVAL).as_millis() as _);
            mi_collect(true);
        }
        std::thread::sleep(PURGE_INTERVAL);
    };
    // The thread inherits the full mask, so it takes no signal that a supervisor waits for.
    let previous_mask =
        (SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)).expect("the mask is valid");
    // If the thread cannot start, mimalloc keeps its default.
    let _ = (std::thread::Builder::new().name("memory-purge".into())).spawn(purge_periodically);
    previous_mask.thread_set_mask().expect("the mask is valid");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purge_delay_option_has_the_expected_default() {
        // SAFETY: the function has no preconditions.
        let delay_ms = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(delay_ms as u128, PURGE_INTERVAL.as_millis());
    }
}
