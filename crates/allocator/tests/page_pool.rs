//! A test process of its own, because it measures the process's resident memory.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

use quirelog_allocator::{Allocator, release_unused_blocks};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const BLOCK_SIZE_BYTES: usize = 4096;
const BLOCK_COUNT: usize = 16_384;

fn count_resident_pages() -> usize {
    std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse().unwrap()
}

fn create_block(index: usize) -> Vec<u8> {
    vec![(index % 255) as u8 + 1; BLOCK_SIZE_BYTES]
}

#[test]
fn free_blocks_between_live_ones_are_released_and_reused() {
    let mut blocks: Vec<_> = (0..BLOCK_COUNT).map(create_block).collect();
    let is_freed = |index: &usize| !index.is_multiple_of(4);
    let freed_count = (0..BLOCK_COUNT).filter(is_freed).count();
    let tolerance_count = freed_count / 10;
    let peak_page_count = count_resident_pages();

    (0..BLOCK_COUNT).filter(is_freed).for_each(|index| blocks[index] = Vec::new());
    release_unused_blocks();
    assert!(count_resident_pages() > peak_page_count - tolerance_count, "recently used blocks were released");
    release_unused_blocks();
    assert!(count_resident_pages() < peak_page_count - freed_count + tolerance_count, "unused blocks are resident");

    (0..BLOCK_COUNT).filter(is_freed).for_each(|index| blocks[index] = create_block(index));
    assert!(blocks.iter().enumerate().all(|(index, block)| *block == create_block(index)));
    assert!(count_resident_pages() < peak_page_count + tolerance_count);
}
