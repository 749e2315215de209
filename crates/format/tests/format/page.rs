use proptest::prelude::*;
use quirelog_format::{Checksum, Page, PageNumber};

proptest! {
    #[test]
    fn a_page_keeps_its_bytes_and_hash_whatever_runs_of_zeros_it_has(
        size_exponent in 9..=16_u32,
        number in 1..=u32::MAX,
        runs in prop::collection::vec((any::<prop::sample::Index>(), 1..3000_usize, any::<u8>()), 0..6),
    ) {
        let mut bytes = vec![0; 1 << size_exponent];
        for (start, length, value) in runs {
            bytes.iter_mut().skip(start.index(1 << size_exponent)).take(length).for_each(|byte| *byte = value);
        }
        let page = Page::copy_from_slice(PageNumber(number), &bytes);
        prop_assert_eq!(&page, &Page::new(PageNumber(number), bytes.clone().into()));
        prop_assert_eq!(page.hash(), Checksum(xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, number.into())));
        prop_assert_eq!(page.size_bytes(), bytes.len());
        prop_assert_eq!(&page.to_bytes(), &bytes);
        let mut used_buffer = vec![0xff; 5000];
        prop_assert_eq!(page.get_bytes(&mut used_buffer), &bytes);
        prop_assert!(page.get_memory_bytes() <= bytes.len() as u64);
    }
}

#[test]
fn a_nearly_empty_page_takes_little_memory() {
    let mut bytes = vec![0; 4096];
    bytes[..20].fill(1);
    bytes[4000..].fill(2);
    assert!(Page::new(PageNumber(2), bytes.into()).get_memory_bytes() < 256);
}
