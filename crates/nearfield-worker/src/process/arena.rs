//! The shared memory from which one function's workers read their blobs.
//! `journal/worker-shared-memory.md` compares the designs.
//!
//! It is a sealed memfd. Only the node's mapping, which precedes the seals, can change it, and nobody
//! can resize it or free its pages. It has no name, so the kernel frees it with its last process.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use memmap2::{Advice, MmapRaw};
use nix::sys::resource::{Resource, getrlimit};
use range_alloc::RangeAllocator;
use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags, fallocate, fcntl_add_seals, memfd_create};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

/// The address space of an arena. Only the part that has been needed has pages.
const MAX_ARENA_BYTES: usize = 256 << 20;
/// The arena grows by multiples of this, which every page size divides.
const GROWTH_BYTES: usize = 256 << 10;
/// An arena that is this many times larger than its recent use is oversized.
const MAX_SIZE_TO_USE_RATIO: usize = 4;

pub(super) struct Arena {
    /// It is `None` only during the drop.
    memory: Option<(File, MmapRaw)>,
    usage: Mutex<Usage>,
    /// Held while the arena grows, which the event loop must not wait for.
    growth_lock: Mutex<()>,
}

struct Usage {
    /// Its range is the part of the arena that has pages.
    allocator: RangeAllocator<usize>,
    used_bytes: usize,
    /// The highest `used_bytes` since the last [`Arena::check_oversized`].
    peak_bytes: usize,
}

impl Arena {
    pub fn create() -> io::Result<Arc<Self>> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("nearfield-blobs", flags)?);
        // Exceeding this limit would raise SIGXFSZ.
        let (max_file_bytes, _) = getrlimit(Resource::RLIMIT_FSIZE)?;
        file.set_len(max_file_bytes.min(MAX_ARENA_BYTES as u64))?;
        let mapping = MmapRaw::map_raw(&file)?;
        let seals = SealFlags::FUTURE_WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
        fcntl_add_seals(&file, seals)?;
        let arena = Self {
            memory: Some((file, mapping)),
            usage: Mutex::new(Usage {
                allocator: RangeAllocator::new(0..0),
                used_bytes: 0,
                peak_bytes: 0,
            }),
            growth_lock: Mutex::new(()),
        };
        Ok(Arc::new(arena))
    }

    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.get_memory().0.as_fd()
    }

    /// Returns `None` if the arena is full, or the host has no memory for it. `length` must be positive.
    pub async fn allocate_extent(self: &Arc<Self>, length: usize) -> Option<Extent> {
        if let Some(extent) = self.find_free_extent(length) {
            return Some(extent);
        }
        if self.lock_usage().allocator.initial_range().end + length > self.get_memory().1.len() {
            return None;
        }
        let arena = self.clone();
        let growth = spawn_blocking(move || {
            let _guard = arena.growth_lock.lock().expect("growth does not panic");
            loop {
                match arena.find_free_extent(length) {
                    None => arena.grow_by(length).ok()?,
                    extent => return extent,
                }
            }
        });
        growth.await.ok().flatten()
    }

    /// Returns whether the arena is empty, and far larger than it has needed to be since the last call.
    pub fn check_oversized(&self) -> bool {
        let mut usage = self.lock_usage();
        let used_bytes = usage.used_bytes;
        let peak_bytes = std::mem::replace(&mut usage.peak_bytes, used_bytes);
        let max_bytes = MAX_SIZE_TO_USE_RATIO * peak_bytes.max(GROWTH_BYTES);
        used_bytes == 0 && usage.allocator.initial_range().end > max_bytes
    }

    fn find_free_extent(self: &Arc<Self>, length: usize) -> Option<Extent> {
        let mut usage = self.lock_usage();
        let range = usage.allocator.allocate_range(length).ok()?;
        usage.used_bytes += length;
        usage.peak_bytes = usage.peak_bytes.max(usage.used_bytes);
        let arena = self.clone();
        Some(Extent { arena, range })
    }

    fn grow_by(&self, min_bytes: usize) -> io::Result<()> {
        let (file, mapping) = self.get_memory();
        let start = self.lock_usage().allocator.initial_range().end;
        let length = min_bytes.max(start / 4).next_multiple_of(GROWTH_BYTES);
        let length = length.min(mapping.len() - start);
        if length < min_bytes {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        // A page fault that found no memory would raise SIGBUS, where this call returns an error.
        fallocate(file, FallocateFlags::empty(), start as u64, length as u64)?;
        // This only saves page faults, and needs Linux 5.14.
        let _ = mapping.advise_range(Advice::PopulateWrite, start, length);
        self.lock_usage().allocator.grow_to(start + length);
        Ok(())
    }

    fn get_memory(&self) -> &(File, MmapRaw) {
        self.memory
            .as_ref()
            .expect("the arena is not being dropped")
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("the allocator does not panic")
    }
}

impl Drop for Arena {
    /// Freeing the pages of a large arena takes milliseconds, which the event loop must not wait for.
    fn drop(&mut self) {
        if let (Some(memory), Ok(runtime)) = (self.memory.take(), Handle::try_current()) {
            runtime.spawn_blocking(move || drop(memory));
        }
    }
}

/// A range of an arena that no other request gets until it is dropped.
pub(super) struct Extent {
    arena: Arc<Arena>,
    range: Range<usize>,
}

impl Extent {
    pub fn get_offset(&self) -> usize {
        self.range.start
    }

    /// Copies the concatenation of `segments` to the arena at `offset`, which is inside this extent.
    ///
    /// # Safety
    ///
    /// No other thread may write to this extent meanwhile.
    pub unsafe fn write_segments(&self, mut offset: usize, segments: &[Bytes]) {
        let base = self.arena.get_memory().1.as_mut_ptr();
        for segment in segments {
            assert!(self.range.start <= offset && offset + segment.len() <= self.range.end);
            // SAFETY: the destination is in this extent, which has pages that the seals keep, and which
            // no reference of this process points to.
            unsafe { (base.add(offset)).copy_from_nonoverlapping(segment.as_ptr(), segment.len()) };
            offset += segment.len();
        }
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        let mut usage = self.arena.lock_usage();
        usage.used_bytes -= self.range.len();
        usage.allocator.free_range(self.range.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn full_arena_refuses_an_extent_until_another_is_dropped() {
        let arena = Arena::create().unwrap();
        assert!(arena.allocate_extent(MAX_ARENA_BYTES + 1).await.is_none());
        let first = arena.allocate_extent(MAX_ARENA_BYTES / 2).await.unwrap();
        let second = arena.allocate_extent(MAX_ARENA_BYTES / 2).await.unwrap();
        assert_eq!(
            (first.get_offset(), second.get_offset()),
            (0, MAX_ARENA_BYTES / 2)
        );
        assert!(arena.allocate_extent(1).await.is_none());
        drop(first);
        assert_eq!(arena.allocate_extent(1).await.unwrap().get_offset(), 0);
    }

    #[tokio::test]
    async fn arena_is_oversized_only_after_a_whole_interval_of_little_use() {
        let arena = Arena::create().unwrap();
        let extent = arena.allocate_extent(8 << 20).await;
        assert!(!arena.check_oversized());
        drop(extent);
        assert!(!arena.check_oversized());
        let extent = arena.allocate_extent(64 << 10).await;
        assert!(!arena.check_oversized());
        drop(extent);
        assert!(arena.check_oversized());
    }
}
