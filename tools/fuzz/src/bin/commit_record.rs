//! Commit records and their deltas: arbitrary bytes decode without a panic, and any two pages round-trip.

#![no_main]

use bytes::Bytes;
use quirelog_format::{CommitRecord, Page, PageNumber, PageWrite, apply_deltas, encode_deltas, split_deltas};
use quirelog_protocol::codec::decode_message;

const PAGE_SIZE: u32 = 512;

libfuzzer_sys::fuzz_target!(|input: &[u8]| quirelog_fuzz::run_with_allocation_limit(|| check_input(input)));

fn check_input(input: &[u8]) {
    if let Ok(record) = decode_message::<CommitRecord>(input) {
        decode_deltas(&record.deltas, record.state.page_size);
    }
    decode_deltas(&Bytes::copy_from_slice(input), PAGE_SIZE);
    check_round_trip(input);
}

fn create_page(pattern: &[u8], page_size: u32) -> Page {
    let bytes = pattern.iter().copied().cycle().chain(std::iter::repeat(0)).take(page_size as usize);
    Page::new(PageNumber(1), bytes.collect())
}

fn decode_deltas(record: &Bytes, page_size: u32) {
    let Ok(deltas) = split_deltas(record, page_size) else { return };
    let base = create_page(record, page_size);
    let _ = apply_deltas(Some(&base), &deltas);
    for delta in &deltas {
        if let Ok(page) = delta.apply(Some(&base)) {
            assert_eq!((page.hash(), page.size_bytes()), (delta.hash(), page_size as usize));
        }
    }
}

fn check_round_trip(input: &[u8]) {
    let (first_half, second_half) = input.split_at(input.len() / 2);
    let after = create_page(second_half, PAGE_SIZE);
    for before in [None, Some(create_page(first_half, PAGE_SIZE))] {
        let record = encode_deltas(&[PageWrite { before: before.clone(), after: after.clone() }]);
        let deltas = split_deltas(&record, PAGE_SIZE).unwrap();
        assert_eq!(apply_deltas(before.as_ref(), &deltas).as_ref(), Ok(&after));
    }
}
