use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;
use quirelog_format::{FormatError, Page, PageNumber, PageWrite, apply_deltas, encode_deltas, split_deltas};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ledger::{Ledger, PAGE_SIZE};
use crate::{generate_mutation, mutate_bytes};

/// Two versions of a page that differ by overwritten, zeroed and moved ranges.
fn build_write(seed: u64, page_size: usize) -> PageWrite {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut bytes = vec![0; page_size];
    let number = PageNumber(random.random_range(1..=u32::MAX));
    let [before, after] = [(); 2].map(|()| {
        for _ in 0..random.random_range(0..20) {
            let max_length = [3, 40, page_size][random.random_range(0..3)];
            let length = random.random_range(1..=max_length);
            let [source, target] = [(); 2].map(|()| random.random_range(0..page_size).min(page_size - length));
            match random.random_range(0..5) {
                0 => bytes[target..][..length].fill(0),
                4 => {
                    let mut cell = vec![0; random.random_range(1..30)];
                    for chunk in bytes[target..][..length].chunks_mut(cell.len()) {
                        let index = random.random_range(0..cell.len());
                        cell[index] = random.random();
                        chunk.copy_from_slice(&cell[..chunk.len()]);
                    }
                }
                1 => random.fill_bytes(&mut bytes[target..][..length]),
                _ => bytes.copy_within(source..source + length, target),
            }
        }
        Page::new(number, bytes.clone().into())
    });
    PageWrite { before: random.random_bool(0.8).then_some(before), after }
}

/// Two versions of a B-tree page that differ by new pointers, new cells and overwritten ranges. The header's fields may
/// be invalid, and any range may overwrite them.
fn build_btree_write(seed: u64, page_size: usize) -> PageWrite {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut bytes = vec![0; page_size];
    bytes[0] = [0x02, 0x05, 0x0a, 0x0d][random.random_range(0..4)];
    let header_bytes = if bytes[0] < 0x0a { 12 } else { 8 };
    let (mut cell_count, mut content_start) = (0, page_size);
    let [before, after] = [page_size / 16, 6].map(|max_insertion_count| {
        for _ in 0..random.random_range(0..max_insertion_count) {
            let (pointers_end, cell_bytes) = (header_bytes + 2 * cell_count, random.random_range(0..40));
            if pointers_end + 2 + cell_bytes > content_start {
                break;
            }
            content_start -= cell_bytes;
            let cell = &mut bytes[content_start..][..cell_bytes];
            cell.fill_with(|| if random.random_bool(0.3) { random.random() } else { 7 });
            let offset = header_bytes + 2 * random.random_range(0..=cell_count);
            let pointer = if random.random_bool(0.8) { content_start as u16 } else { random.random() };
            bytes.copy_within(offset..pointers_end, offset + 2);
            bytes[offset..][..2].copy_from_slice(&pointer.to_be_bytes());
            cell_count += 1;
        }
        bytes[3..7]
            .copy_from_slice([cell_count, content_start].map(|field| (field as u16).to_be_bytes()).as_flattened());
        for _ in 0..random.random_range(0..4) {
            let offset = [0, header_bytes + 2 * cell_count, content_start, random.random_range(0..page_size)];
            let offset = (offset[random.random_range(0..4)] + random.random_range(0..24)).saturating_sub(12);
            let max_length = [3, 12, 100][random.random_range(0..3)];
            let length = random.random_range(1..max_length);
            let range = offset.min(page_size)..(offset + length).min(page_size);
            bytes[range].fill_with(|| [0, 7, random.random()][random.random_range(0..3)]);
        }
        Page::new(PageNumber(2), bytes.clone().into())
    });
    PageWrite { before: Some(before), after }
}

#[test]
fn delta_reproduces_a_btree_page_at_every_page_size() {
    const SEED_COUNT: u64 = 8_000;
    const EDIT_ENCODING: u8 = 2;
    let mut edit_count = 0;
    for seed in 0..SEED_COUNT {
        let page_size = 512 << (seed % 8);
        let write = build_btree_write(seed, page_size);
        let record = encode_deltas(std::slice::from_ref(&write));
        let deltas = split_deltas(&record, page_size as u32).unwrap();
        assert_eq!(deltas[0].apply(write.before.as_ref()), Ok(write.after), "seed {seed}");
        edit_count += u64::from(record[2] & 3 == EDIT_ENCODING);
    }
    assert!((SEED_COUNT / 4..SEED_COUNT * 3 / 4).contains(&edit_count), "{edit_count} deltas were edits");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn delta_reproduces_the_page_at_every_page_size(seed: u64, size_bits in 9..=16u32) {
        let write = build_write(seed, 1usize << size_bits);
        let deltas = split_deltas(&encode_deltas(std::slice::from_ref(&write)), 1u32 << size_bits).unwrap();
        prop_assert_eq!(deltas.len(), 1);
        prop_assert!(write.before.is_some() || !deltas[0].needs_base());
        let base = write.before.as_ref().filter(|_| deltas[0].needs_base());
        prop_assert_eq!(deltas[0].apply(base).unwrap(), write.after);
    }

    #[test]
    fn mutated_record_never_yields_another_page(seed: u64, is_btree: bool, mutation in generate_mutation()) {
        let write = if is_btree { build_btree_write(seed, 512) } else { build_write(seed, 512) };
        let record = mutate_bytes(&encode_deltas(std::slice::from_ref(&write)), &mutation);
        for delta in split_deltas(&record.into(), 512).into_iter().flatten() {
            prop_assert!(delta.apply(write.before.as_ref()).ok().is_none_or(|page| page == write.after));
        }
    }

    #[test]
    fn arbitrary_operations_are_rejected(operations in prop::collection::vec(any::<u8>(), 0..60)) {
        let header = [1, 1, (operations.len() as u8) << 1];
        let record = [&header[..], &[0; 8], &operations].concat();
        prop_assert!(split_deltas(&record.into(), 512).unwrap()[0].apply(None).is_err());
    }

    #[test]
    fn arbitrary_edit_is_rejected(seed: u64, edit in prop::collection::vec(prop_oneof![0..6_u8, any::<u8>()], 0..32)) {
        let header = [2, 2, (edit.len() as u8) << 2 | 2];
        let record = [&header[..], &[0; 8], &edit].concat();
        let base = build_btree_write(seed, 512).before;
        prop_assert!(split_deltas(&record.into(), 512).unwrap()[0].apply(base.as_ref()).is_err());
    }
}

#[test]
fn invoice_steps_are_small_and_apply_lazily_page_by_page() {
    const STEP_COUNT: usize = 1000;
    let mut ledger = Ledger::new();
    ledger.take_writes();
    let base_pages = ledger.pages.clone();
    let mut chains = BTreeMap::<_, Vec<_>>::new();
    let mut total_bytes = 0;
    for _ in 0..STEP_COUNT {
        ledger.post_invoice();
        let record = encode_deltas(&ledger.take_writes());
        total_bytes += record.len();
        for delta in split_deltas(&record, PAGE_SIZE).unwrap() {
            chains.entry(delta.number()).or_default().push(delta);
        }
    }
    assert!(total_bytes / STEP_COUNT <= 1024, "mean record has {} bytes", total_bytes / STEP_COUNT);
    for (index, expected) in ledger.pages.iter().enumerate() {
        let base = base_pages.get(index);
        let actual = chains.get(&expected.number()).map(|chain| apply_deltas(base, chain).unwrap());
        assert_eq!(actual.as_ref().or(base), Some(expected));
    }
}

#[test]
fn wrong_or_absent_base_is_an_error() {
    let build_page =
        |first_byte, other_bytes| Page::new(PageNumber(7), [&[first_byte][..], &[other_bytes; 511]].concat().into());
    let record = encode_deltas(&[PageWrite { before: Some(build_page(1, 5)), after: build_page(2, 5) }]);
    let delta = &split_deltas(&record, 512).unwrap()[0];
    assert!(matches!(delta.apply(Some(&build_page(1, 6))), Err(FormatError::ChecksumMismatch(_))));
    assert!(matches!(delta.apply(None), Err(FormatError::InvalidArgument(_))));
}

#[test]
fn deltas_of_both_versions_apply_in_one_chain() {
    let build_page = |head: &[u8], tail: &[u8]| {
        Page::new(PageNumber(2), [head, &vec![0; 512 - head.len() - tail.len()], tail].concat().into())
    };
    let pages = [
        build_page(&[0x0d, 0, 0, 0, 1, 1, 0xfc, 0, 1, 0xfc], b"abcd"),
        build_page(&[0x0d, 0, 0, 0, 1, 1, 0xfc, 0, 1, 0xfc], b"abcD"),
        build_page(&[0x0d, 0, 0, 0, 2, 1, 0xf8, 0, 1, 0xfc, 1, 0xf8], b"abxDAbcD"),
    ];
    let build_record = |header: &[u8], page: &Page, payload: &[u8]| {
        Bytes::from([header, &page.hash().0.to_le_bytes(), payload].concat())
    };
    // Keeps 511 bytes, and writes one.
    let released_record = build_record(&[1, 2, 4 << 1 | 1], &pages[1], &[0xfc, 0x0f, 1 << 2 | 1, b'D']);
    // One pointer, four masked bytes of cells, and a patch of one byte at offset 508.
    let edit = [1, 1, 0, 4 << 1 | 1, 0b0100, b'x', 0xfc, 0x03, 1 << 1, b'A'];
    let record = build_record(&[2, 2, 10 << 2 | 2], &pages[2], &edit);
    assert_eq!(encode_deltas(&[PageWrite { before: Some(pages[1].clone()), after: pages[2].clone() }]), record);
    let deltas = [released_record, record].map(|record| split_deltas(&record, 512).unwrap().remove(0));
    assert_eq!(apply_deltas(Some(&pages[0]), &deltas).as_ref(), Ok(&pages[2]));
}

#[test]
fn unknown_version_is_named_in_the_error() {
    let expected = FormatError::UnsupportedVersion { format: "commit record", version: 3 };
    assert_eq!(split_deltas(&Bytes::from_static(&[3]), 512), Err(expected));
}
