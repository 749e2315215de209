//! Prints the size and CPU cost of page deltas and packs on the pages of a real SQLite ledger.

#[path = "../tests/format/ledger.rs"]
mod ledger;

use std::hint::black_box;
use std::time::{Duration, Instant};

use ledger::{Ledger, PAGE_SIZE};
use quirelog_format::{
    Compression, PackId, PackIndex, PackOptions, PackWriter, Page, Tier, encode_deltas, split_deltas,
};

const MEASURED_STEP_COUNT: usize = 2000;

fn main() {
    let mut ledger = Ledger::new();
    for skipped_step_count in [0, 30_000] {
        (0..skipped_step_count).for_each(|_| ledger.post_invoice());
        ledger.take_writes();
        measure_deltas(&mut ledger);
    }
    for compression in [Compression::Lz4, Compression::Zstd] {
        for block_size_bytes in [4 << 10, 16 << 10, 64 << 10, 256 << 10] {
            measure_pack(&ledger.pages, PackOptions { compression, block_size_bytes });
        }
    }
}

fn measure_deltas(ledger: &mut Ledger) {
    let (mut encode_time, mut apply_time, mut page_count) = (Duration::ZERO, Duration::ZERO, 0);
    let mut sizes = Vec::new();
    for _ in 0..MEASURED_STEP_COUNT {
        ledger.post_invoice();
        let writes = ledger.take_writes();
        // A real step has just read and written these pages, while `take_writes` has flushed the CPU's caches.
        for page in writes.iter().flat_map(|write| write.before.iter().chain([&write.after])) {
            black_box(Page::new(page.number(), page.to_bytes()));
        }
        let started_at = Instant::now();
        let record = encode_deltas(&writes);
        encode_time += started_at.elapsed();
        let started_at = Instant::now();
        for (delta, write) in split_deltas(&record, PAGE_SIZE).unwrap().iter().zip(&writes) {
            assert_eq!(delta.apply(write.before.as_ref()).unwrap().hash(), write.after.hash());
        }
        apply_time += started_at.elapsed();
        page_count += writes.len();
        sizes.push(record.len());
    }
    sizes.sort_unstable();
    println!(
        "ledger of {} pages: {:.1} pages a step, bytes p50 {} mean {} p99 {}, encode {:.1?}, apply {:.1?}",
        ledger.pages.len(),
        page_count as f64 / sizes.len() as f64,
        sizes[sizes.len() / 2],
        sizes.iter().sum::<usize>() / sizes.len(),
        sizes[sizes.len() * 99 / 100],
        encode_time / sizes.len() as u32,
        apply_time / sizes.len() as u32,
    );
}

fn measure_pack(pages: &[Page], options: PackOptions) {
    let started_at = Instant::now();
    let mut writer = PackWriter::new(PAGE_SIZE, options);
    pages.iter().for_each(|page| writer.add_page(page).unwrap());
    let pack = writer.finish(PackId(1), Tier::Bulk).unwrap();
    let write_time = started_at.elapsed();
    let index = PackIndex::decode(&pack.info, &pack.index).unwrap();
    let blocks = index.verify_blocks(0..index.block_count(), pack.bytes).unwrap();
    let started_at = Instant::now();
    for page in pages {
        let position = index.locate_page(page.number()).unwrap();
        let decoded = blocks[position.block_index as usize].read_page(page.number(), position.index_in_block);
        assert_eq!(decoded.unwrap().hash(), page.hash());
    }
    let input_bytes = pages.len() as f64 * f64::from(PAGE_SIZE);
    println!(
        "{options:?}: ratio {:.2}, index {:.0} KiB per GiB, write and check {:.1?} a page, read {:.1?} a page",
        input_bytes / pack.info.size_bytes as f64,
        pack.index.len() as f64 / input_bytes * f64::from(1 << 20),
        write_time / pages.len() as u32,
        started_at.elapsed() / pages.len() as u32,
    );
}
