//! Settings for a host that runs many nodes per core. `journal/one-host-latency.md` has their gains.

use std::ffi::c_void;
use std::fs::File;
use std::io;

use libc::{MADV_HUGEPAGE, MADV_PAGEOUT, MADV_POPULATE_READ};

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
    // A node then finishes its batch of events before the node that it woke runs.
    nearfield_server::request_batch_scheduling();
    Ok(())
}

/// Evicts this executable from the page cache and reads it back into huge pages, which every node
/// then maps. On a file system without large folios, the pages stay small.
fn move_code_to_huge_pages() {
    // The linker defines the start of the executable and the end of its code.
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    // Dirty pages, as after a build, cannot be evicted.
    let _ = File::open("/proc/self/exe").and_then(|file| file.sync_data());
    let code = &raw const __executable_start as usize..&raw const etext as usize;
    for address in code.step_by(HUGE_PAGE_BYTES) {
        // Only mapped pages can be evicted, so they are populated first too.
        for advice in [
            MADV_HUGEPAGE,
            MADV_POPULATE_READ,
            MADV_PAGEOUT,
            MADV_POPULATE_READ,
        ] {
            // SAFETY: none of this advice changes the contents of memory.
            unsafe { libc::madvise(address as *mut c_void, HUGE_PAGE_BYTES, advice) };
        }
    }
}
