//! mimalloc behind a bounded, thread-local stack of freed blocks for each size class.
//!
//! mimalloc hands out a page's whole free list before it reuses a block that was just freed. In a heap that holds
//! thousands of sessions those blocks are scattered, so each short-lived allocation misses the CPU's caches. A stack
//! returns the block that is still in them. journal/step-roofline.md has the measurements.
//!
//! Invariant: every block whose layout has a size class was allocated with that class's layout, so it can serve any
//! other layout of the class. The 4 KiB class comes from `page_pool` instead of mimalloc.

#![allow(unsafe_code)]

#[cfg(target_os = "linux")]
mod exit_helper;
#[cfg(target_os = "linux")]
mod huge_pages;
mod page_pool;
mod release;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

#[cfg(target_os = "linux")]
pub use exit_helper::start_exit_helper;
#[cfg(target_os = "linux")]
pub use huge_pages::start_huge_page_thread;
use mimalloc::MiMalloc;
pub use page_pool::release_unused_blocks;
pub use release::{defer_heap_collection, start_release_thread};

const ALIGNMENT_BYTES: usize = 16;
const MAX_CLASS_SIZE_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = compute_class_index(MAX_CLASS_SIZE_BYTES) + 1;
/// With these three, a thread keeps at most 1.6 MiB.
const MAX_STACK_BLOCK_COUNT: usize = 63;
const MAX_STACK_SIZE_BYTES: usize = 64 << 10;
/// The class of a page in SQLite's cache, with its header. A step uses dozens, so `MAX_STACK_SIZE_BYTES` does not apply.
const CACHED_PAGE_BLOCK_SIZE_BYTES: usize = 5 << 10;

/// The global allocator of the `quirelog` binary, recommended for every serving process.
///
/// ```
/// #[global_allocator]
/// static ALLOCATOR: quirelog_allocator::Allocator = quirelog_allocator::Allocator;
/// ```
pub struct Allocator;

/// Multiples of 16 bytes up to 64, then four classes per power of two, like mimalloc's own.
#[inline]
const fn compute_class_index(size_bytes: usize) -> usize {
    let last_offset = size_bytes - 1;
    let shift = (last_offset | 64).ilog2() as usize - 2;
    (shift - 4) * 4 + (last_offset >> shift)
}

#[inline]
const fn compute_class_size(class_index: usize) -> usize {
    match class_index {
        0..4 => (class_index + 1) << 4,
        _ => (class_index % 4 + 5) << (class_index / 4 + 3),
    }
}

/// The size of the block that `Allocator` uses for `size_bytes`. A layout of that size gets a block of the same size.
#[inline]
pub fn compute_block_size(size_bytes: usize) -> usize {
    match size_bytes {
        1..=MAX_CLASS_SIZE_BYTES => compute_class_size(compute_class_index(size_bytes)),
        // SAFETY: it accepts any size.
        _ => unsafe { libmimalloc_sys::mi_good_size(size_bytes) },
    }
}

#[inline]
fn find_class_index(layout: Layout) -> Option<usize> {
    let has_class = (1..=MAX_CLASS_SIZE_BYTES).contains(&layout.size()) && layout.align() <= ALIGNMENT_BYTES;
    has_class.then(|| compute_class_index(layout.size()))
}

#[inline]
fn get_class_layout(class_index: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and a class's size is at most `MAX_CLASS_SIZE_BYTES`.
    unsafe { Layout::from_size_align_unchecked(compute_class_size(class_index), ALIGNMENT_BYTES) }
}

fn is_pooled(class_index: usize) -> bool {
    class_index == compute_class_index(page_pool::BLOCK_SIZE_BYTES) && *page_pool::IS_ENABLED
}

fn allocate_class_block(class_index: usize) -> *mut u8 {
    if is_pooled(class_index) {
        return page_pool::allocate_block();
    }
    // SAFETY: a class's size is above zero.
    unsafe { MiMalloc.alloc(get_class_layout(class_index)) }
}

/// # Safety
/// `block` is a live result of `allocate_class_block(class_index)`.
unsafe fn free_class_block(block: *mut u8, class_index: usize) {
    // SAFETY: `is_pooled` is constant for a class, so `block` returns to its source.
    unsafe {
        if is_pooled(class_index) {
            page_pool::free_block(block);
        } else {
            MiMalloc.dealloc(block, get_class_layout(class_index));
        }
    }
}

/// The blocks are listed here rather than linked, so that neither a push nor a pop touches a block's memory.
struct Stack {
    block_count: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_STACK_BLOCK_COUNT],
}

impl Stack {
    #[inline]
    fn pop_block(&self) -> Option<*mut u8> {
        let index = self.block_count.get().checked_sub(1)?;
        self.block_count.set(index);
        self.blocks.get(index).map(Cell::get)
    }

    /// Returns false if the stack is full.
    #[inline]
    fn push_block(&self, block: *mut u8, size_bytes: usize) -> bool {
        let index = self.block_count.get();
        let has_capacity = index < MAX_STACK_BLOCK_COUNT
            && (index * size_bytes < MAX_STACK_SIZE_BYTES || size_bytes == CACHED_PAGE_BLOCK_SIZE_BYTES);
        if has_capacity {
            self.blocks[index].set(block);
            self.block_count.set(index + 1);
        }
        has_capacity
    }
}

struct ThreadCache([Stack; CLASS_COUNT]);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class_index, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop_block() {
                // SAFETY: the stack owned `block`, which is of this class.
                unsafe { free_class_block(block, class_index) };
            }
        }
    }
}

thread_local! {
    static CACHE: ThreadCache = const {
        ThreadCache([const {
            Stack { block_count: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; MAX_STACK_BLOCK_COUNT] }
        }; CLASS_COUNT])
    };
}

// SAFETY: a block is in at most one stack, and only while it is free. Its size and alignment cover every layout of its
// class. The cache never allocates, and calls made after its destructor has run bypass it.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class_index) = find_class_index(layout) else {
            // SAFETY: the caller guarantees a size above zero.
            return unsafe { MiMalloc.alloc(layout) };
        };
        let block = CACHE.try_with(|cache| cache.0[class_index].pop_block()).ok().flatten();
        block.unwrap_or_else(|| allocate_class_block(class_index))
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class_index) = find_class_index(layout) else {
            // SAFETY: mimalloc allocated `block` with this layout.
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if CACHE.try_with(|cache| cache.0[class_index].push_block(block, layout.size())) != Ok(true) {
            // SAFETY: `block` was allocated for a layout of this class.
            unsafe { free_class_block(block, class_index) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees a size above zero, and a block that is not null has that many bytes.
        unsafe {
            if find_class_index(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size_bytes: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that the new size is valid for its alignment.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size_bytes, layout.align());
            match (find_class_index(layout), find_class_index(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, new_size_bytes),
                (class_index, new_class_index) if class_index == new_class_index => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size_bytes));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}
