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
            match random.random_range(0..4) {
                0 => bytes[target..][..length].fill(0),
                1 => random.fill_bytes(&mut bytes[target..][..length]),
                _ => bytes.copy_within(source..source + length, target),
            }
        }
        Page::new(number, bytes.clone().into())
    });
    PageWrite { before: random.random_bool(0.8).then_some(before), after }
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
    fn mutated_record_never_yields_another_page(seed: u64, mutation in generate_mutation()) {
        let write = build_write(seed, 512);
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
fn unknown_version_is_named_in_the_error() {
    let expected = FormatError::UnsupportedVersion { format: "commit record", version: 2 };
    assert_eq!(split_deltas(&Bytes::from_static(&[2]), 512), Err(expected));
}
