//! Packs and their index. The hashes are recomputed after the edits, so that the decoders behind them get the damage.

#![no_main]

use bytes::Bytes;
use quirelog_format::{
    Compression, FinishedPack, PackId, PackIndex, PackInfo, PackOptions, PackWriter, Page, PageNumber, Tier,
    verify_pack,
};
use quirelog_fuzz::apply_edits;
use xxhash_rust::xxh3::xxh3_64;

const PAGE_SIZE: u32 = 512;
const MAX_READ_PAGE_COUNT: usize = 64;

libfuzzer_sys::fuzz_target!(|input: &[u8]| quirelog_fuzz::run_with_allocation_limit(|| check_input(input)));

fn check_input(input: &[u8]) {
    let [selector, page_count, edits @ ..] = input else { return };
    let compression = if selector & 1 == 0 { Compression::Lz4 } else { Compression::Zstd };
    // The strides give the page bitmap runs, arrays and several containers.
    let stride = [1, 3, 40_000, 500_000_000][usize::from(selector >> 1 & 3)];
    let pages: Vec<_> = (0..=u32::from(selector >> 5)).map(|index| create_page(1 + index * stride)).collect();
    let mut writer = PackWriter::new(PAGE_SIZE, PackOptions { compression, block_size_bytes: 3 * PAGE_SIZE });
    pages.iter().for_each(|page| writer.add_page(page).unwrap());
    let original = writer.finish(PackId(1), Tier::Hot).unwrap();

    let mut bytes = original.bytes.to_vec();
    apply_edits(&mut bytes, edits);
    if bytes != original.bytes {
        assert!(verify_pack(&original.info, &bytes, &pages).is_err(), "a damaged pack passed its checksums");
    }
    let mut info = recompute_hashes(&original, &mut bytes);
    info.page_count ^= u32::from(*page_count) << ((selector >> 3 & 3) * 8);
    let _ = verify_pack(&info, &bytes, &pages);
    read_pages(&info, bytes.into());
}

fn create_page(number: u32) -> Page {
    Page::new(PageNumber(number), (0..PAGE_SIZE).map(|offset| ((offset % 7) ^ (offset / 128) ^ number) as u8).collect())
}

fn recompute_hashes(original: &FinishedPack, bytes: &mut [u8]) -> PackInfo {
    let index = PackIndex::decode(&original.info, &original.index).unwrap();
    let (blocks, index_bytes) = bytes.split_at_mut(bytes.len() - original.index.len());
    for block_index in 0..index.block_count() {
        let range = index.get_byte_range(block_index..block_index + 1);
        let hash_block = |bytes: &[u8]| xxh3_64(&bytes[range.start as usize..range.end as usize]).to_le_bytes();
        let original_hash = hash_block(&original.bytes);
        let offset = original.index.windows(8).position(|window| window == original_hash).unwrap();
        index_bytes[offset..][..8].copy_from_slice(&hash_block(blocks));
    }
    PackInfo { index_hash: xxh3_64(index_bytes), ..original.info.clone() }
}

fn read_pages(info: &PackInfo, bytes: Bytes) {
    let Ok(index) = PackIndex::decode_from_pack(info, &bytes) else { return };
    let Ok(blocks) = index.verify_blocks(0..index.block_count(), bytes) else { return };
    for number in index.pages().iter().take(MAX_READ_PAGE_COUNT).map(PageNumber) {
        let position = index.locate_page(number).unwrap();
        if let Ok(page) = blocks[position.block_index as usize].read_page(number, position.index_in_block) {
            assert_eq!(page.size_bytes(), index.page_size() as usize);
        }
    }
}
