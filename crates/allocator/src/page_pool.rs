//! The blocks of one size class, 4 KiB, in a pool that can return each free block to the operating system.
//!
//! Database pages are most of a serving process's heap and are freed in random order. mimalloc can release or reassign
//! only a group of 16 free blocks, so this class stayed resident at its peak while others grew.
//! journal/serving-memory.md has the measurements.
//!
//! Invariant: both free lists have capacity for every block, so only `grow` allocates under the lock, and it allocates
//! more than `BLOCK_SIZE_BYTES`, which never enters the pool again.

use std::alloc::{GlobalAlloc, Layout};
use std::ptr;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use mimalloc::MiMalloc;

pub(crate) const BLOCK_SIZE_BYTES: usize = 4096;
const CHUNK_BLOCK_COUNT: usize = 1024;
const _: () = assert!(CHUNK_BLOCK_COUNT * size_of::<usize>() > BLOCK_SIZE_BYTES);

/// With larger system pages, releasing one block would discard its neighbours too.
pub(crate) static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: `sysconf` has no preconditions.
    cfg!(target_os = "linux") && unsafe { libc::sysconf(libc::_SC_PAGESIZE) } == BLOCK_SIZE_BYTES as libc::c_long
});

static POOL: Mutex<Pool> = Mutex::new(Pool {
    resident_addresses: Vec::new(),
    released_addresses: Vec::new(),
    block_count: 0,
    unused_count: 0,
});

struct Pool {
    resident_addresses: Vec<usize>,
    released_addresses: Vec<usize>,
    /// Free or not. A chunk is never returned to mimalloc.
    block_count: usize,
    /// The minimum length of `resident_addresses` since the last release.
    unused_count: usize,
}

impl Pool {
    fn pop_address(&mut self) -> Option<usize> {
        let address = self.resident_addresses.pop();
        self.unused_count = self.unused_count.min(self.resident_addresses.len());
        address.or_else(|| self.released_addresses.pop())
    }

    /// Both lists are empty. Returns `None` if the system is out of memory.
    fn grow(&mut self) -> Option<()> {
        let block_count = self.block_count + CHUNK_BLOCK_COUNT;
        self.resident_addresses.try_reserve(block_count).ok()?;
        self.released_addresses.try_reserve(block_count).ok()?;
        let layout = Layout::from_size_align(CHUNK_BLOCK_COUNT * BLOCK_SIZE_BYTES, BLOCK_SIZE_BYTES).ok()?;
        // SAFETY: the layout's size is above zero.
        let chunk_address = ptr::NonNull::new(unsafe { MiMalloc.alloc(layout) })?.expose_provenance().get();
        let addresses = (0..CHUNK_BLOCK_COUNT).rev().map(|index| chunk_address + index * BLOCK_SIZE_BYTES);
        self.released_addresses.extend(addresses);
        self.block_count = block_count;
        Some(())
    }
}

fn lock_pool() -> MutexGuard<'static, Pool> {
    POOL.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns null if the system is out of memory.
pub(crate) fn allocate_block() -> *mut u8 {
    let mut pool = lock_pool();
    let address = pool.pop_address().or_else(|| pool.grow().and_then(|()| pool.pop_address()));
    address.map_or(ptr::null_mut(), ptr::with_exposed_provenance_mut)
}

/// # Safety
/// `block` is a live result of `allocate_block`.
pub(crate) unsafe fn free_block(block: *mut u8) {
    lock_pool().resident_addresses.push(block.expose_provenance());
}

/// Returns to the operating system as many free 4 KiB blocks as were not needed since the previous call. It takes up to
/// one system call per block, so call it on a thread that may block.
pub fn release_unused_blocks() {
    let unused_count = lock_pool().unused_count;
    let mut addresses = Vec::with_capacity(unused_count);
    let mut pool = lock_pool();
    let retained_count = pool.resident_addresses.len() - unused_count.min(pool.unused_count);
    addresses.extend(pool.resident_addresses.drain(retained_count..));
    pool.unused_count = retained_count;
    drop(pool);

    addresses.sort_unstable();
    for run in addresses.chunk_by(|address, next_address| address + BLOCK_SIZE_BYTES == *next_address) {
        let start = ptr::with_exposed_provenance_mut(run[0]);
        // SAFETY: the run is whole system pages, and this call owns them. After a failure they only stay resident.
        unsafe { libc::madvise(start, run.len() * BLOCK_SIZE_BYTES, libc::MADV_DONTNEED) };
    }
    lock_pool().released_addresses.extend_from_slice(&addresses);
}
