//! The global allocator, configured so that it never pauses an event loop for long.
//!
//! The `no_thp` feature stops it from asking for huge pages: in a virtual machine, faulting one in
//! can take 10 ms. See `journal/blob-transfer.md`.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t, mi_thread_init};
use nix::libc;
use nix::sys::signal::{SigSet, SigmaskHow};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Until a purge, a new transfer reuses the pages of the previous one without faults.
const PURGE_INTERVAL: Duration = Duration::from_secs(5);
/// Freeing this much occupies a core for about 0.1 ms.
const PURGE_STEP_BYTES: usize = 1 << 20;
const PURGE_STEP_PAUSE: Duration = Duration::from_micros(200);

thread_local! {
    static IS_PURGE_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Starts the thread that returns freed memory to the kernel. Otherwise whichever thread next frees
/// a page does that, and purging a 64 MiB blob takes several milliseconds.
pub fn start_purge_thread() -> anyhow::Result<()> {
    // SAFETY: the option takes any number of milliseconds, and no other thread exists yet.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, (4 * PURGE_INTERVAL).as_millis() as _) };
    // The thread inherits this mask, so it takes no signal that another thread waits for.
    let signal_mask = SigSet::all().thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let builder = std::thread::Builder::new().name("memory-purge".into());
    builder.spawn(|| {
        IS_PURGE_THREAD.set(true);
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

/// Replaces libc's function in this executable, because mimalloc cannot purge in steps. A whole purge
/// would occupy a core, and contend for the kernel's page allocator, for tens of milliseconds.
///
/// # Safety
///
/// As for libc's `madvise`.
#[unsafe(no_mangle)]
unsafe extern "C" fn madvise(address: *mut c_void, length: usize, advice: c_int) -> c_int {
    let advise_range = |offset: usize, byte_count: usize| {
        // SAFETY: the range lies within the caller's.
        unsafe {
            libc::syscall(
                libc::SYS_madvise,
                address.wrapping_byte_add(offset),
                byte_count,
                advice,
            ) as c_int
        }
    };
    if !IS_PURGE_THREAD.get() {
        return advise_range(0, length);
    }
    for offset in (0..length).step_by(PURGE_STEP_BYTES) {
        if advise_range(offset, PURGE_STEP_BYTES.min(length - offset)) != 0 {
            return -1;
        }
        std::thread::sleep(PURGE_STEP_PAUSE);
    }
    0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn purge_in_steps_discards_exactly_the_requested_range() {
        const MARGIN_BYTES: usize = 64 << 10;
        let length = 2 * PURGE_STEP_BYTES + MARGIN_BYTES;
        let mut buffer = vec![1u8; length + 2 * MARGIN_BYTES];
        let start = buffer.as_ptr().align_offset(MARGIN_BYTES);
        IS_PURGE_THREAD.set(true);
        // SAFETY: the range is whole pages of `buffer`, for which zeros are valid.
        let status = unsafe {
            madvise(
                buffer[start..].as_mut_ptr().cast(),
                length,
                libc::MADV_DONTNEED,
            )
        };
        assert_eq!(status, 0);
        for (index, byte) in buffer.into_iter().enumerate() {
            assert_eq!(byte == 0, (start..start + length).contains(&index));
        }
    }

    #[test]
    fn option_index_selects_the_purge_delay_with_its_default_of_one_second() {
        // SAFETY: reading an option has no precondition.
        let value = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) };
        assert_eq!(value, 1000);
    }
}
