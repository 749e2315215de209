//! An unlinked file that returns only what was written to it, and continues in memory if its disk is full or fails,
//! within the memory limit of the process's transactions.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use roaring::RoaringTreemap;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::memory_budget::ProcessReservation;

/// The unit of reads, writes and checksums, and that in which a sparse file takes memory.
const BLOCK_BYTES: u64 = 4096;
const CHECKSUMS_PER_CHUNK: u64 = 16;

type Block = [u8; BLOCK_BYTES as usize];

/// A byte that was never written reads as zero.
pub(crate) struct SpillFile {
    file: File,
    written_blocks: RoaringTreemap,
    /// The CRC-32 of each written block, by `block_index / CHECKSUMS_PER_CHUNK`.
    checksums: BTreeMap<u64, [u32; CHECKSUMS_PER_CHUNK as usize]>,
    is_in_memory: bool,
    /// It lasts as long as the file, which a write set keeps after its transaction.
    reservation: ProcessReservation,
}

impl SpillFile {
    pub fn create(directory: &Path, reservation: ProcessReservation) -> io::Result<Self> {
        let result = match tempfile::tempfile_in(directory) {
            // It may be inside a cache directory, which can be deleted at any time.
            Err(error) if error.kind() == ErrorKind::NotFound => (DirBuilder::new().recursive(true).mode(0o700))
                .create(directory)
                .and_then(|()| tempfile::tempfile_in(directory)),
            result => result,
        };
        let is_in_memory = result.is_err();
        let file = result.or_else(|error| create_memory_file(&error))?;
        Ok(Self { file, written_blocks: RoaringTreemap::new(), checksums: BTreeMap::new(), is_in_memory, reservation })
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
            self.file.set_len(block_count * BLOCK_BYTES).ok();
        }
        let discarded_bytes = (block_count * BLOCK_BYTES - size_bytes) as usize;
        self.write_all_at(&[0; size_of::<Block>()][..discarded_bytes], size_bytes)
    }

    /// The file is never synced, so the check is also the only sign that the kernel has dropped a failed write.
    fn read_block(&self, block_index: u64) -> io::Result<Block> {
        let mut block: Block = [0; _];
        if self.written_blocks.contains(block_index) {
            let offset = block_index * BLOCK_BYTES;
            self.file.read_exact_at(&mut block, offset)?;
            let chunk = &self.checksums[&(block_index / CHECKSUMS_PER_CHUNK)];
            if crc32fast::hash(&block) != chunk[(block_index % CHECKSUMS_PER_CHUNK) as usize] {
                let message = format!("the block at offset {offset} fails its checksum; check the disk");
                return Err(io::Error::new(ErrorKind::InvalidData, message));
            }
        }
        Ok(block)
    }

    fn write_block(&mut self, block_index: u64, block: &Block) -> io::Result<()> {
        self.write_block_with(block_index, block, |file| file.write_all_at(block, block_index * BLOCK_BYTES))
    }

    /// `write` is repeated in memory if it fails, perhaps halfway, on the disk.
    fn write_block_with(
        &mut self,
        block_index: u64,
        block: &Block,
        write: impl Fn(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        self.written_blocks.insert(block_index);
        let chunk = self.checksums.entry(block_index / CHECKSUMS_PER_CHUNK).or_default();
        chunk[(block_index % CHECKSUMS_PER_CHUNK) as usize] = crc32fast::hash(block);
        if !self.is_in_memory {
            let Err(error) = write(&self.file) else { return Ok(()) };
            self.move_to_memory(block_index, &error)?;
        }
        self.reserve_memory()?;
        write(&self.file)
    }

    fn move_to_memory(&mut self, failed_block_index: u64, cause: &io::Error) -> io::Result<()> {
        let copy = create_memory_file(cause)?;
        self.reserve_memory()?;
        for block_index in self.written_blocks.iter().filter(|&block_index| block_index != failed_block_index) {
            copy.write_all_at(&self.read_block(block_index)?, block_index * BLOCK_BYTES)?;
        }
        (self.file, self.is_in_memory) = (copy, true);
        Ok(())
    }

    /// Its error is the machine's fault, so it is not one of the transaction's limits.
    fn reserve_memory(&mut self) -> io::Result<()> {
        self.reservation.grow_to(self.written_blocks.len() * BLOCK_BYTES).map_err(|limit| {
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
        SpillFile::create(&std::env::temp_dir(), ProcessReservation::new(max_process_memory_bytes, Default::default()))
            .unwrap()
    }

    #[test]
    fn file_on_a_full_disk_grows_in_memory_up_to_the_limit() {
        let full_device = File::options().read(true).write(true).open("/dev/full").unwrap();
        let (mut file, mut buffer) = (SpillFile { file: full_device, ..create_file(1 << 20) }, [0; 3]);
        file.write_all_at(b"abc", 1 << 30).unwrap();
        file.read_exact_at(&mut buffer, 1 << 30).unwrap();
        assert_eq!(&buffer, b"abc");
        assert_eq!(file.write_all_at(&vec![1; 1 << 20], 0).unwrap_err().kind(), ErrorKind::StorageFull);
    }

    #[test]
    fn write_that_fills_the_disk_halfway_keeps_the_earlier_contents() {
        let (mut file, mut expected) = (create_file(UNREACHED_MEMORY_LIMIT_BYTES), vec![0; 30_005]);
        for (offset, size_bytes) in [(10, 5_000), (20_000, 100)] {
            file.write_all_at(&vec![7; size_bytes], offset as u64).unwrap();
            expected[offset..][..size_bytes].fill(7);
        }
        let has_failed = std::cell::Cell::new(false);
        let result = file.write_block_with(1, &[9; _], |file| match has_failed.replace(true) {
            false => file.write_all_at(&[9; 2], BLOCK_BYTES).and(Err(ErrorKind::StorageFull.into())),
            true => file.write_all_at(&[9; size_of::<Block>()], BLOCK_BYTES),
        });
        result.unwrap();
        expected[size_of::<Block>()..][..size_of::<Block>()].fill(9);
        let mut actual = vec![1; expected.len()];
        file.read_exact_at(&mut actual, 0).unwrap();
        assert!(file.is_in_memory && actual == expected);
    }

    #[test]
    fn write_that_fails_halfway_beyond_the_end_keeps_the_earlier_contents() {
        let (mut file, mut expected) = (create_file(UNREACHED_MEMORY_LIMIT_BYTES), vec![0; 8 * size_of::<Block>()]);
        expected[10..5_010].fill(7);
        file.write_all_at(&expected[10..5_010], 10).unwrap();
        let (offset, has_failed) = (7 * BLOCK_BYTES, std::cell::Cell::new(false));
        let result = file.write_block_with(7, &[9; _], |file| match has_failed.replace(true) {
            false => file.write_all_at(&[9; 2], offset).and(Err(ErrorKind::StorageFull.into())),
            true => file.write_all_at(&[9; size_of::<Block>()], offset),
        });
        result.unwrap();
        expected[offset as usize..].fill(9);
        let mut actual = vec![1; expected.len()];
        file.read_exact_at(&mut actual, 0).unwrap();
        assert!(file.is_in_memory && actual == expected);
    }

    #[test]
    fn unaligned_writes_and_truncations_match_a_vector() {
        let (mut file, mut expected, mut generator) = (create_file(0), vec![0; 100_000], ChaCha8Rng::seed_from_u64(1));
        for _ in 0..500 {
            let [offset, read_offset] = [(); 2].map(|()| generator.random_range(0..90_000));
            if generator.random_ratio(1, 10) {
                file.set_len(offset as u64).unwrap();
                expected[offset..].fill(0);
            } else {
                let bytes = &mut expected[offset..][..generator.random_range(0..10_000)];
                generator.fill(bytes);
                file.write_all_at(bytes, offset as u64).unwrap();
            }
            let mut actual = vec![1; expected.len() - read_offset];
            file.read_exact_at(&mut actual, read_offset as u64).unwrap();
            assert!(actual == expected[read_offset..]);
        }
    }
}
