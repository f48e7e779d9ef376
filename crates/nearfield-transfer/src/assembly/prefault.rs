//! Faults a buffer's pages in on a second thread. That takes about as long as hashing them.

use std::ops::Range;

use super::WorkSpawner;

/// Pages are faulted in at most two of these ahead of the content, so a source that only states a
/// length occupies little memory.
const BLOCK_BYTES: usize = 4 << 20;
/// One system call holds the lock of the address space for this much. It is a multiple of every
/// page size.
const CALL_BYTES: usize = 256 << 10;

/// Starts on the next block if appending `byte_count` bytes to `buffer` will enter a new one.
pub(super) fn prefault_ahead(buffer: &Vec<u8>, byte_count: usize, spawner: &WorkSpawner) {
    let block_start = buffer.len().next_multiple_of(BLOCK_BYTES);
    if buffer.len() + byte_count <= block_start {
        return;
    }
    let start = if block_start == 0 {
        0
    } else {
        block_start + BLOCK_BYTES
    };
    let end = (block_start + 2 * BLOCK_BYTES).min(buffer.capacity());
    let address = buffer.as_ptr().addr();
    if start < end {
        spawner.spawn_work(move || prefault_pages(address + start..address + end));
    }
}

fn prefault_pages(addresses: Range<usize>) {
    for start in (addresses.start.next_multiple_of(CALL_BYTES)..addresses.end).step_by(CALL_BYTES) {
        let length = CALL_BYTES.min(addresses.end - start);
        // SAFETY: this advice changes no content, so it is harmless even if the buffer has been
        // freed. Where it fails, the pages fault when they are written.
        unsafe { libc::madvise(start as *mut _, length, libc::MADV_POPULATE_WRITE) };
    }
}
