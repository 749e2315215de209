//! The whole test process runs on the allocator.

use std::cell::RefCell;
use std::sync::mpsc;
use std::thread;

#[global_allocator]
static ALLOCATOR: quirelog_allocator::Allocator = quirelog_allocator::Allocator;

/// Above the largest size class.
const MAX_SIZE_BYTES: usize = 17 << 10;

#[test]
fn live_blocks_of_every_size_do_not_overlap() {
    for first_size in (1..MAX_SIZE_BYTES).step_by(128) {
        // The second round takes the blocks that the first one freed, for other sizes.
        for _ in 0..2 {
            let blocks: Vec<_> = (first_size..first_size + 128).map(|size| vec![size as u8; size]).collect();
            assert!(blocks.iter().all(|block| block.iter().all(|&byte| byte == block.len() as u8)));
        }
    }
}

#[test]
fn the_last_freed_block_is_reused_and_zeroed_on_request() {
    let block = std::hint::black_box(vec![0xff_u8; 1000]);
    let address = block.as_ptr().addr();
    drop(block);
    let block = std::hint::black_box(vec![0_u8; 990]);
    assert_eq!(block.as_ptr().addr(), address);
    assert!(block.iter().all(|&byte| byte == 0));
}

#[test]
fn growing_and_shrinking_keeps_the_contents() {
    let expected: Vec<u8> = (0..MAX_SIZE_BYTES).map(|index| (index % 251) as u8).collect();
    let mut block = Vec::new();
    for &byte in &expected {
        block.reserve_exact(1);
        block.push(byte);
    }
    while !block.is_empty() {
        assert_eq!(block, expected[..block.len()]);
        block.pop();
        block.shrink_to_fit();
    }
}

#[test]
fn a_larger_alignment_is_respected() {
    #[repr(align(256))]
    struct Aligned(#[expect(dead_code)] u8);
    drop((0..100).map(|_| vec![1_u8; 256]).collect::<Vec<_>>());
    let blocks: Vec<_> = (0..100).map(|_| Box::new(Aligned(0))).collect();
    assert!(blocks.iter().all(|block| std::hint::black_box((&raw const **block).addr()) % 256 == 0));
}

#[test]
fn blocks_outlive_their_thread_and_are_freed_during_thread_exit() {
    thread_local!(static RETAINED: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) });
    let (sender, receiver) = mpsc::channel();
    for index in 0..16_u8 {
        let sender = sender.clone();
        let allocate_blocks = move || {
            RETAINED.with_borrow_mut(|blocks| blocks.resize(100, vec![0xff; 100]));
            (0..200).for_each(|_| sender.send((index, vec![index; 100])).unwrap());
        };
        thread::spawn(allocate_blocks).join().unwrap();
    }
    drop(sender);
    assert_eq!(receiver.iter().filter(|(index, block)| *block == [*index; 100]).count(), 16 * 200);
}

#[test]
fn block_size_is_a_fixed_point_that_covers_the_request() {
    for size_bytes in (1..MAX_SIZE_BYTES).chain([1 << 20, (1 << 30) + 8]) {
        let block_size_bytes = quirelog_allocator::compute_block_size(size_bytes);
        assert!((size_bytes..=size_bytes * 5 / 4 + 16).contains(&block_size_bytes), "{size_bytes}");
        assert_eq!(quirelog_allocator::compute_block_size(block_size_bytes), block_size_bytes);
    }
}

#[test]
fn the_cached_pages_of_a_step_are_reused_by_the_next() {
    let allocate_pages = || [(); 48].map(|()| std::hint::black_box(Vec::<u8>::with_capacity(5 << 10)));
    let list_addresses = |pages: [Vec<u8>; 48]| pages.each_ref().map(|page| page.as_ptr().addr());
    let mut expected_addresses = list_addresses(allocate_pages());
    expected_addresses.reverse();
    assert_eq!(list_addresses(allocate_pages()), expected_addresses);
}
