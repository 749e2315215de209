use proptest::prelude::*;
use quirelog_format::{
    Compression, EncodedBlock, FinishedPack, FormatError, PackId, PackIndex, PackOptions, PackWriter, Page, PageNumber,
    StoredPage, Tier, verify_pack,
};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64;

use crate::{generate_mutation, mutate_bytes};

/// Pages with gaps between their numbers, from all zeros to incompressible.
fn build_pages(seed: u64, page_size: usize) -> Vec<Page> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut number = 0;
    (0..random.random_range(1..30))
        .map(|_| {
            number += [1, 1, 3, 100_000][random.random_range(0..4)];
            let mut bytes = vec![0; page_size];
            let random_bytes = random.random_range(0..=4) * page_size / 4;
            random.fill_bytes(&mut bytes[..random_bytes]);
            Page::new(PageNumber(number), bytes.into())
        })
        .collect()
}

fn generate_options() -> impl Strategy<Value = PackOptions> {
    (prop::sample::select(vec![Compression::Lz4, Compression::Zstd]), 0..20_000u32)
        .prop_map(|(compression, block_size_bytes)| PackOptions { compression, block_size_bytes })
}

fn write_pack(pages: &[Page], page_size: u32, options: PackOptions) -> Result<FinishedPack, FormatError> {
    let mut writer = PackWriter::new(page_size, options);
    let mut streamed = Vec::new();
    for page in pages {
        writer.add_page(page)?;
        streamed.extend(writer.take_output(700).unwrap_or_default());
    }
    let pack = writer.finish(PackId(1), Tier::Bulk)?;
    Ok(FinishedPack { bytes: [&streamed[..], &pack.bytes].concat().into(), ..pack })
}

fn read_page(index: &PackIndex, bytes: &[u8], number: PageNumber) -> Option<Page> {
    let position = index.locate_page(number)?;
    let range = index.get_byte_range(position.block_index..position.block_index + 1);
    let stored = bytes.get(range.start as usize..range.end as usize)?.to_vec();
    index.verify_block(position.block_index, stored.into()).ok()?.read_page(number, position.index_in_block).ok()
}

proptest! {
    #[test]
    fn streamed_pack_returns_each_page_from_one_block(seed: u64, size_bits in 9..=16u32, options in generate_options()) {
        let pages = build_pages(seed, 1usize << size_bits);
        let pack = write_pack(&pages, 1u32 << size_bits, options).unwrap();
        verify_pack(&pack.info, &pack.bytes, &pages).unwrap();
        let index = PackIndex::decode(&pack.info, &pack.index).unwrap();
        for page in &pages {
            prop_assert_eq!(read_page(&index, &pack.bytes, page.number()), Some(page.clone()));
        }
        prop_assert_eq!(index.locate_page(PageNumber(pack.info.last_page.0 + 1)), None);
    }

    #[test]
    fn copied_pages_decode_to_their_sources_under_any_compression(seed: u64, source in generate_options(), target in generate_options()) {
        let pages = build_pages(seed, 512);
        let block = EncodedBlock::encode(&pages, 512, source.compression).unwrap().block().clone();
        let store_page = |(index_in_block, page): (u32, &Page)| StoredPage { number: page.number(), block: block.clone(), index_in_block };
        let stored_pages: Vec<_> = (0..).zip(&pages).map(store_page).step_by(2).collect();
        let expected_pages: Vec<_> = pages.into_iter().step_by(2).collect();
        let copy = EncodedBlock::copy_pages(&stored_pages, 512, target.compression).unwrap();
        let mut writer = PackWriter::new(512, PackOptions { block_size_bytes: 64 << 10, ..target });
        writer.add_block(copy).unwrap();
        let pack = writer.finish(PackId(1), Tier::Bulk).unwrap();
        verify_pack(&pack.info, &pack.bytes, &expected_pages).unwrap();
        prop_assert!(EncodedBlock::copy_pages(&stored_pages, 1024, target.compression).is_err());
    }

    #[test]
    fn any_mutation_fails_verification(seed: u64, options in generate_options(), mutation in generate_mutation()) {
        let pages = build_pages(seed, 512);
        let pack = write_pack(&pages, 512, options).unwrap();
        let mutated = mutate_bytes(&pack.bytes, &mutation);
        prop_assert_eq!(verify_pack(&pack.info, &mutated, &pages).is_ok(), mutated == pack.bytes);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    /// Recomputes the hashes after the mutation, to reach the parsers and decompressors behind them.
    #[test]
    fn decoders_survive_mutations_with_valid_hashes(
        seed: u64,
        options in generate_options(),
        mutation in generate_mutation(),
        is_index_mutated: bool,
    ) {
        const FIRST_BLOCK_HASH_OFFSET: usize = 14;
        let pages = build_pages(seed, 512);
        let FinishedPack { mut info, bytes, index } = write_pack(&pages, 512, options).unwrap();
        let (mut bytes, mut index) = (bytes.to_vec(), index.to_vec());
        if is_index_mutated {
            index = mutate_bytes(&index, &mutation);
        } else {
            let block_end = PackIndex::decode(&info, &index).unwrap().get_byte_range(0..1).end as usize;
            let block = mutate_bytes(&bytes[..block_end], &(mutation.0, None));
            bytes[..block_end].copy_from_slice(&block);
            index[FIRST_BLOCK_HASH_OFFSET..][..8].copy_from_slice(&xxh3_64(&block).to_le_bytes());
        }
        (info.index_hash, info.index_size_bytes) = (xxh3_64(&index), index.len() as u32);
        let decoded = PackIndex::decode(&info, &index);
        prop_assert!(is_index_mutated || decoded.is_ok());
        if let Ok(index) = decoded {
            for page in index.pages().iter().filter_map(|number| read_page(&index, &bytes, PageNumber(number))) {
                prop_assert_eq!(page.size_bytes(), index.page_size() as usize);
            }
        }
    }
}

#[test]
fn verification_notices_a_different_input() {
    let mut pages = build_pages(1, 512);
    let pack = write_pack(&pages, 512, PackOptions::HOT).unwrap();
    assert!(verify_pack(&pack.info, &pack.bytes, &pages[1..]).is_err());
    pages[0] = Page::new(pages[0].number(), vec![9; 512].into());
    assert!(verify_pack(&pack.info, &pack.bytes, &pages).is_err());
}

#[test]
fn writer_refuses_unordered_missized_and_empty_input() {
    let build_page = |number, size_bytes| Page::new(PageNumber(number), vec![1; size_bytes].into());
    for pages in [vec![build_page(2, 512), build_page(2, 512)], vec![build_page(1, 1024)], vec![]] {
        assert!(matches!(write_pack(&pages, 512, PackOptions::HOT), Err(FormatError::InvalidArgument(_))));
    }
}
