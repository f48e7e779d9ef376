//! The global allocator, configured so that it never pauses an event loop for long.
//!
//! The `no_thp` feature stops it from asking for huge pages: in a virtual machine, faulting one in
//! can take 10 ms. See `journal/blob-transfer.md`.

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t, mi_thread_init};
use nix::sys::signal::{SigSet, SigmaskHow};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Until a purge, a new transfer reuses the pages of the previous one without faults.
const PURGE_INTERVAL: Duration = Duration::from_secs(5);

/// Starts the thread that returns freed memory to the kernel. Otherwise whichever thread next frees
/// a page does that, and purging a 64 MiB blob takes several milliseconds.
pub fn start_purge_thread() -> anyhow::Result<()> {
    // SAFETY: the option takes any number of milliseconds, and no other thread exists yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, (4 * PURGE_INTERVAL).as_millis() as _) };
    // The thread inherits this mask, so it takes no signal that another thread waits for.
    let signal_mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let builder = std::thread::Builder::new().name("memory-purge".into());
    builder.spawn(|| {
        loop {
            std::thread::sleep(PURGE_INTERVAL);
            // SAFETY: any thread may call these at any time.
            unsafe {
                mi_thread_init();
                mi_collect(true);
            }
        }
    })?;
    Ok(signal_mask.thread_set_mask()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn option_index_selects_the_purge_delay_with_its_default_of_one_second() {
        // SAFETY: reading an option has no precondition.
        let value = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(value, 1000);
    }
}
