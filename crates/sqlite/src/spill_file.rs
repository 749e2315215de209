//! An unlinked file that returns only what was written to it, and continues in memory if its disk is full, fails or
//! blocks, within the memory limit of the process's transactions.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use roaring::RoaringTreemap;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::memory_budget::ProcessReservation;
use crate::spill_writer::{BLOCK_BYTES, Batch, Block, Blocks, STALL_TIMEOUT, SpillWriter};

const CHECKSUMS_PER_CHUNK: u64 = 16;
const BATCH_BLOCK_COUNT: usize = 32;
/// Once a batch has taken this long and the memory for further blocks is used up, a write fails.
const WRITE_TIMEOUT: Duration = Duration::from_secs(15);

/// A byte that was never written reads as zero.
pub(crate) struct SpillFile {
    writer: SpillWriter,
    /// These supersede the blocks of `batch`, which supersede those on the disk.
    pending_blocks: Blocks,
    batch: Option<Arc<Batch>>,
    /// Has all blocks once the disk has failed.
    memory_file: Option<File>,
    written_blocks: RoaringTreemap,
    /// The CRC-32 of each written block, by `block_index / CHECKSUMS_PER_CHUNK`.
    checksums: BTreeMap<u64, [u32; CHECKSUMS_PER_CHUNK as usize]>,
    /// It lasts as long as the file, which a write set keeps after its transaction.
    reservation: ProcessReservation,
}

impl SpillFile {
    pub fn new(directory: &Path, reservation: ProcessReservation) -> Self {
        Self {
            writer: SpillWriter::new(directory),
            pending_blocks: Blocks::new(),
            batch: None,
            memory_file: None,
            written_blocks: RoaringTreemap::new(),
            checksums: BTreeMap::new(),
            reservation,
        }
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        for (block_index, block_range, buffer_range) in split_into_blocks(offset, buffer.len()) {
            buffer[buffer_range].copy_from_slice(&self.read_block(block_index)?[block_range]);
        }
        Ok(())
    }

    pub fn write_all_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        for (block_index, block_range, buffer_range) in split_into_blocks(offset, bytes.len()) {
            let is_whole = block_range.len() == size_of::<Block>();
            let mut block = if is_whole { [0; _] } else { self.read_block(block_index)? };
            block[block_range].copy_from_slice(&bytes[buffer_range]);
            self.write_block(block_index, &block)?;
        }
        Ok(())
    }

    /// Discards the bytes from `size_bytes` on.
    pub fn set_len(&mut self, size_bytes: u64) -> io::Result<()> {
        let block_count = size_bytes.div_ceil(BLOCK_BYTES);
        if self.written_blocks.remove_range(block_count..) > 0 {
            // It only frees space, since a block outside `written_blocks` is never read.
            self.pending_blocks.split_off(&block_count);
            match &self.memory_file {
                Some(file) => _ = file.set_len(block_count * BLOCK_BYTES),
                None => self.writer.start_truncation(block_count),
            }
        }
        let discarded_bytes = (block_count * BLOCK_BYTES - size_bytes) as usize;
        self.write_all_at(&[0; size_of::<Block>()][..discarded_bytes], size_bytes)
    }

    /// The file is never synced, so the check is also the only sign that the kernel has dropped a failed write.
    fn read_block(&self, block_index: u64) -> io::Result<Block> {
        let mut block: Block = [0; _];
        if self.written_blocks.contains(block_index) {
            let find_in_batch = || self.batch.as_ref()?.blocks.get(&block_index);
            if let Some(block) = self.pending_blocks.get(&block_index).or_else(find_in_batch) {
                return Ok(**block);
            }
            let (offset, file) = (block_index * BLOCK_BYTES, self.memory_file.as_ref().or(self.writer.file.get()));
            file.ok_or(ErrorKind::NotFound)?.read_exact_at(&mut block, offset)?;
            let chunk = &self.checksums[&(block_index / CHECKSUMS_PER_CHUNK)];
            if crc32fast::hash(&block) != chunk[(block_index % CHECKSUMS_PER_CHUNK) as usize] {
                let message = format!("the block at offset {offset} fails its checksum; check the disk");
                return Err(io::Error::new(ErrorKind::InvalidData, message));
            }
        }
        Ok(block)
    }

    fn write_block(&mut self, block_index: u64, block: &Block) -> io::Result<()> {
        if self.pending_blocks.len() >= BATCH_BLOCK_COUNT {
            self.start_next_batch()?;
        }
        self.written_blocks.insert(block_index);
        let chunk = self.checksums.entry(block_index / CHECKSUMS_PER_CHUNK).or_default();
        chunk[(block_index % CHECKSUMS_PER_CHUNK) as usize] = crc32fast::hash(block);
        if self.memory_file.is_some() {
            self.reserve_memory(self.written_blocks.len())?;
        }
        match &self.memory_file {
            Some(file) => file.write_all_at(block, block_index * BLOCK_BYTES)?,
            None => _ = self.pending_blocks.insert(block_index, Box::new(*block)),
        }
        Ok(())
    }

    /// Waits for the previous batch first. While that is stalled, it only reserves the memory of the pending blocks.
    fn start_next_batch(&mut self) -> io::Result<()> {
        if let Some(batch) = self.batch.clone() {
            let result = match batch.wait_for_result(STALL_TIMEOUT) {
                Some(result) => result,
                None => match self.reserve_memory(self.pending_blocks.len() as u64) {
                    Ok(()) => return Ok(()),
                    Err(error) => batch.wait_for_result(WRITE_TIMEOUT).ok_or(error)?,
                },
            };
            if let Err(error) = result {
                return self.move_to_memory(&error);
            }
        }
        let blocks = std::iter::from_fn(|| self.pending_blocks.pop_first()).take(BATCH_BLOCK_COUNT).collect();
        self.batch = Some(self.writer.start_batch(blocks));
        Ok(())
    }

    /// The failed batch may be half written, but still has its blocks.
    fn move_to_memory(&mut self, cause: &io::Error) -> io::Result<()> {
        let copy = create_memory_file(cause)?;
        self.reserve_memory(self.written_blocks.len())?;
        for block_index in &self.written_blocks {
            copy.write_all_at(&self.read_block(block_index)?, block_index * BLOCK_BYTES)?;
        }
        (self.memory_file, self.pending_blocks, self.batch) = (Some(copy), Blocks::new(), None);
        self.writer.start_truncation(0);
        Ok(())
    }

    /// Its error is the machine's fault, so it is not one of the transaction's limits.
    fn reserve_memory(&mut self, block_count: u64) -> io::Result<()> {
        self.reservation.grow_to(block_count * BLOCK_BYTES).map_err(|limit| {
            let message = format!("the disk of the temporary directory is full or failing, and {limit}");
            io::Error::new(ErrorKind::StorageFull, message)
        })
    }
}

/// For each block that a buffer at `offset` overlaps: its index, and the overlap within the block and within the buffer.
fn split_into_blocks(offset: u64, size_bytes: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let file_offset = offset + start as u64;
        let block_start = (file_offset % BLOCK_BYTES) as usize;
        let overlap_bytes = (size_bytes - start).min(size_of::<Block>() - block_start);
        let buffer_range = start..start + overlap_bytes;
        start = buffer_range.end;
        (overlap_bytes > 0).then(|| (file_offset / BLOCK_BYTES, block_start..block_start + overlap_bytes, buffer_range))
    })
}

fn create_memory_file(cause: &io::Error) -> io::Result<File> {
    tracing::warn!(error = %cause, "cannot write to the temporary directory; keeping a temporary file in memory");
    Ok(memfd_create("quirelog-spill", MemfdFlags::CLOEXEC)?.into())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Reservations are process-wide, so it must exceed the limit that a concurrent test fills.
    const UNREACHED_MEMORY_LIMIT_BYTES: u64 = 2 << 20;

    fn create_file(max_process_memory_bytes: u64) -> SpillFile {
        SpillFile::new(&std::env::temp_dir(), ProcessReservation::new(max_process_memory_bytes, Default::default()))
    }

    #[test]
    fn file_on_a_full_disk_grows_in_memory_up_to_the_limit() {
        let full_device = File::options().read(true).write(true).open("/dev/full").unwrap();
        let (mut file, mut buffer) = (create_file(1 << 20), [0; 3]);
        file.writer.file.set(full_device).unwrap();
        file.write_all_at(b"abc", 1 << 30).unwrap();
        file.read_exact_at(&mut buffer, 1 << 30).unwrap();
        assert_eq!(&buffer, b"abc");
        assert_eq!(file.write_all_at(&vec![1; 1 << 20], 0).unwrap_err().kind(), ErrorKind::StorageFull);
    }

    fn assert_contents(file: &SpillFile, expected: &[u8]) {
        let mut actual = vec![1; expected.len()];
        file.read_exact_at(&mut actual, 0).unwrap();
        assert!(actual == expected);
    }

    /// A sealed file refuses to grow, so the write of the block across its end fails, perhaps halfway.
    #[test]
    fn write_that_fails_within_a_batch_keeps_the_earlier_contents() {
        for disk_bytes in [0, 5_000, 40 * BLOCK_BYTES + 2] {
            let disk = File::from(memfd_create("disk", MemfdFlags::ALLOW_SEALING).unwrap());
            disk.set_len(disk_bytes).unwrap();
            rustix::fs::fcntl_add_seals(&disk, rustix::fs::SealFlags::GROW).unwrap();
            let (mut file, mut expected) = (create_file(UNREACHED_MEMORY_LIMIT_BYTES), vec![0; 600_005]);
            file.writer.file.set(disk).unwrap();
            file.writer.queue = None;
            for (offset, size_bytes, value) in [(10, 5_000, 7), (20_000, 100, 8), (4_000, 2, 9), (30_000, 560_000, 10)]
            {
                expected[offset..][..size_bytes].fill(value);
                file.write_all_at(&expected[offset..][..size_bytes], offset as u64).unwrap();
            }
            assert!(file.memory_file.is_some());
            assert_contents(&file, &expected);
        }
    }

    #[test]
    fn writes_continue_in_memory_while_the_disk_blocks_and_reach_it_afterwards() {
        let (mut file, (sender, jobs)) = (create_file(UNREACHED_MEMORY_LIMIT_BYTES), std::sync::mpsc::channel());
        file.writer.queue = Some(sender);
        let mut expected = vec![0; 600_000];
        ChaCha8Rng::seed_from_u64(1).fill(&mut expected[..]);
        file.write_all_at(&expected[..500_000], 0).unwrap();
        assert_contents(&file, &expected[..500_000]);
        assert!(file.writer.file.get().is_none());

        jobs.try_iter().for_each(|job| job());
        file.writer.queue = None;
        file.write_all_at(&expected[500_000..], 500_000).unwrap();
        assert!(file.pending_blocks.len() <= BATCH_BLOCK_COUNT && file.memory_file.is_none());
        assert_contents(&file, &expected);
    }

    #[test]
    fn write_fails_once_the_disk_blocks_and_the_memory_is_used_up() {
        let (mut file, (sender, _jobs)) = (create_file(0), std::sync::mpsc::channel());
        file.writer.queue = Some(sender);
        assert_eq!(file.write_all_at(&vec![1; 1 << 20], 0).unwrap_err().kind(), ErrorKind::StorageFull);
    }

    #[test]
    fn unaligned_writes_and_truncations_match_a_vector() {
        // The larger file has several batches.
        [1, 20].into_iter().for_each(compare_with_vector);
    }

    fn compare_with_vector(scale: usize) {
        let (mut file, mut expected, mut generator) =
            (create_file(0), vec![0; 100_000 * scale], ChaCha8Rng::seed_from_u64(1));
        for _ in 0..500 {
            let [offset, read_offset] = [(); 2].map(|()| generator.random_range(0..90_000 * scale));
            if generator.random_ratio(1, 10) {
                file.set_len(offset as u64).unwrap();
                expected[offset..].fill(0);
            } else {
                let bytes = &mut expected[offset..][..generator.random_range(0..10_000 * scale)];
                generator.fill(bytes);
                file.write_all_at(bytes, offset as u64).unwrap();
            }
            let mut actual = vec![1; expected.len() - read_offset];
            file.read_exact_at(&mut actual, read_offset as u64).unwrap();
            assert!(actual == expected[read_offset..]);
        }
    }
}
