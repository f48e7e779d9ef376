//! Settings for a host that runs many nodes per core. `journal/one-host-latency.md` has their gains.

use std::ffi::c_void;
use std::io;

/// Above this many nodes per core, nodes mostly preempt each other and start with cold caches.
const MAX_UNTUNED_NODES_PER_CORE: usize = 12;
/// The alignment of the executable's segments.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Affects the nodes that this thread starts afterwards.
pub fn tune_host(node_count: usize) -> io::Result<()> {
    if node_count <= MAX_UNTUNED_NODES_PER_CORE * std::thread::available_parallelism()?.get() {
        return Ok(());
    }
    move_code_to_huge_pages();
    set_batch_scheduling()
}

/// Under `SCHED_BATCH`, a node finishes its batch of events before the node that it woke runs.
fn set_batch_scheduling() -> io::Result<()> {
    // SAFETY: an all-zero `sched_param` is valid, and it outlives the call.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Asks the kernel to cache this executable in huge pages, which every node then maps.
fn move_code_to_huge_pages() {
    // The linker defines the start of the executable and the end of its code.
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let code = &raw const __executable_start as usize..&raw const etext as usize;
    for address in code.step_by(HUGE_PAGE_BYTES) {
        // SAFETY: the advice changes no memory contents. If it fails, the pages stay small.
        unsafe { libc::madvise(address as *mut c_void, HUGE_PAGE_BYTES, libc::MADV_COLLAPSE) };
    }
}
