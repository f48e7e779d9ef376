//! mimalloc behind last-in, first-out lists of the blocks that the event loop has freed.
//!
//! mimalloc hands out all of a page's free blocks before it reuses one, so after a wake-up nearly
//! every allocation misses the CPU's cache. See `journal/request-cost.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use libmimalloc_sys::mi_malloc;
use mimalloc::MiMalloc;

/// The smallest block, and the alignment that `mi_malloc` gives to every multiple of it.
const MIN_BLOCK_BYTES: usize = 16;
/// It exceeds a TLS record.
const MAX_BLOCK_BYTES: usize = 32 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;
const MAX_BLOCKS_PER_LIST: usize = 64;
const MAX_BYTES_PER_LIST: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq)]
struct SizeClass {
    index: usize,
    block_bytes: usize,
}

impl SizeClass {
    /// Like mimalloc, it has four classes for each doubling of `size`, which must be positive.
    const fn from_size(size: usize) -> Self {
        let shift = ((size - 1) | (4 * MIN_BLOCK_BYTES)).ilog2() - 2;
        let step_count = (size - 1) >> shift;
        Self {
            index: 4 * (shift - MIN_BLOCK_BYTES.ilog2()) as usize + step_count,
            block_bytes: (step_count + 1) << shift,
        }
    }

    /// Returns `None` for a layout that bypasses the lists.
    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= MIN_BLOCK_BYTES)
            .then(|| Self::from_size(layout.size()))
    }
}

/// Free blocks of one class. Each starts with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    remaining_capacity: Cell<usize>,
}

impl FreeList {
    const fn new() -> Self {
        Self {
            head: Cell::new(null_mut()),
            remaining_capacity: Cell::new(0),
        }
    }

    fn pop_block(&self) -> Option<*mut u8> {
        let block = Some(self.head.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push_block` wrote an address there, and the list has owned the block since.
        self.head.set(unsafe { block.cast::<*mut u8>().read() });
        self.remaining_capacity.update(|count| count + 1);
        Some(block)
    }

    /// Returns `false` if the list is full.
    ///
    /// # Safety
    ///
    /// `block` must be an unused block of the list's class.
    unsafe fn push_block(&self, block: *mut u8) -> bool {
        if self.remaining_capacity.get() == 0 {
            return false;
        }
        // SAFETY: a block of any class has the size and the alignment of an address.
        unsafe { block.cast::<*mut u8>().write(self.head.replace(block)) };
        self.remaining_capacity.update(|count| count - 1);
        true
    }
}

thread_local! {
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const { [const { FreeList::new() }; CLASS_COUNT] };
}

/// Lets this thread keep up to 5 MiB of freed blocks, which leak if it ends before the process.
pub fn enable_on_this_thread() {
    for size in (MIN_BLOCK_BYTES..=MAX_BLOCK_BYTES).step_by(MIN_BLOCK_BYTES) {
        let class = SizeClass::from_size(size);
        let capacity = MAX_BLOCKS_PER_LIST.min(MAX_BYTES_PER_LIST / class.block_bytes);
        FREE_LISTS.with(|lists| lists[class.index].remaining_capacity.set(capacity));
    }
}

pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc, and one whose layout has a class has that class's size.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = SizeClass::from_layout(layout) else {
            // SAFETY: the caller's contract is the same.
            return unsafe { MiMalloc.alloc(layout) };
        };
        let block = FREE_LISTS.with(|lists| lists[class.index].pop_block());
        // SAFETY: `mi_malloc` has no preconditions.
        block.unwrap_or_else(|| unsafe { mi_malloc(class.block_bytes) }.cast())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the padded layout has a positive size.
        unsafe { MiMalloc.alloc_zeroed(pad_layout(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let is_cached = SizeClass::from_layout(layout).is_some_and(|class| {
            // SAFETY: the caller gives up `block`, which it allocated with `layout`.
            FREE_LISTS.with(|lists| unsafe { lists[class.index].push_block(block) })
        });
        if !is_cached {
            // SAFETY: `block` came from mimalloc.
            unsafe { MiMalloc.dealloc(block, pad_layout(layout)) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the new layout is valid, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

/// Returns the layout of the block that serves `layout`.
fn pad_layout(layout: Layout) -> Layout {
    SizeClass::from_layout(layout)
        .and_then(|class| Layout::from_size_align(class.block_bytes, MIN_BLOCK_BYTES).ok())
        .unwrap_or(layout)
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn each_size_fits_its_class_and_each_class_has_one_block_size() {
        let mut block_sizes = [None; CLASS_COUNT];
        for size in 1..=MAX_BLOCK_BYTES {
            let SizeClass { index, block_bytes } = SizeClass::from_size(size);
            assert!((size..size + MIN_BLOCK_BYTES.max(size / 4)).contains(&block_bytes));
            assert_eq!(block_bytes % MIN_BLOCK_BYTES, 0);
            assert_eq!(*block_sizes[index].get_or_insert(block_bytes), block_bytes);
        }
    }

    #[test]
    fn last_freed_block_is_reused_first() {
        enable_on_this_thread();
        let create_buffer = |size| black_box(Vec::<u8>::with_capacity(size));
        let buffers = [1000, 1010].map(create_buffer);
        let expected_address = buffers[1].as_ptr();
        drop(buffers);
        let buffer = create_buffer(1024);
        assert_eq!(buffer.as_ptr(), expected_address);
    }

    #[test]
    fn zeroed_allocation_has_no_content_of_a_freed_block() {
        enable_on_this_thread();
        drop(black_box(vec![7_u8; 1000]));
        assert_eq!(black_box(vec![0_u8; 1000]), [0; 1000]);
    }

    #[test]
    fn list_keeps_a_bounded_number_of_blocks() {
        enable_on_this_thread();
        let create_buffer = |_| black_box(Vec::<u8>::with_capacity(MAX_BLOCK_BYTES));
        drop(Vec::from_iter((0..100).map(create_buffer)));
        let pop_block = || FREE_LISTS.with(|lists| lists[CLASS_COUNT - 1].pop_block());
        let block_count = std::iter::from_fn(pop_block).count();
        assert_eq!(block_count, MAX_BYTES_PER_LIST / MAX_BLOCK_BYTES);
    }

    #[test]
    fn content_and_alignment_survive_growing_and_shrinking() {
        enable_on_this_thread();
        let mut values = Vec::<u128>::new();
        let length = 2 * MAX_BLOCK_BYTES as u128 / 16;
        for value in 0..length {
            values.reserve_exact(1);
            values.push(value);
            assert!(values.as_ptr().is_aligned());
        }
        while values.pop().is_some() {
            values.shrink_to_fit();
            assert!(values.iter().copied().eq(0..values.len() as u128));
        }
    }
}
