//! An unlinked file that continues in memory if its disk is full, within the memory limit of the process's transactions.

use std::fs::{DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use roaring::RoaringTreemap;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::memory_budget::ProcessReservation;

/// The unit in which a sparse file takes memory.
const BLOCK_BYTES: u64 = 4096;

pub(crate) struct SpillFile {
    file: File,
    written_blocks: RoaringTreemap,
    is_in_memory: bool,
    /// It lasts as long as the file, which a write set keeps after its transaction.
    reservation: ProcessReservation,
}

impl SpillFile {
    pub fn create(directory: &Path, max_process_memory_bytes: u64) -> io::Result<Self> {
        let result = match tempfile::tempfile_in(directory) {
            // It may be inside a cache directory, which can be deleted at any time.
            Err(error) if error.kind() == ErrorKind::NotFound => (DirBuilder::new().recursive(true).mode(0o700))
                .create(directory)
                .and_then(|()| tempfile::tempfile_in(directory)),
            result => result,
        };
        let is_in_memory = result.as_ref().is_err_and(is_disk_full);
        let file = if is_in_memory { create_memory_file()? } else { result? };
        let reservation = ProcessReservation::new(max_process_memory_bytes);
        Ok(Self { file, written_blocks: RoaringTreemap::new(), is_in_memory, reservation })
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    pub fn write_all_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.written_blocks.insert_range(offset / BLOCK_BYTES..(offset + bytes.len() as u64).div_ceil(BLOCK_BYTES));
        self.change_file(|file| file.write_all_at(bytes, offset))
    }

    pub fn set_len(&mut self, size_bytes: u64) -> io::Result<()> {
        self.written_blocks.remove_range(size_bytes.div_ceil(BLOCK_BYTES)..);
        self.change_file(|file| file.set_len(size_bytes))
    }

    /// `change` is repeated in memory if it fails, perhaps halfway, on a full disk.
    fn change_file(&mut self, change: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
        if !self.is_in_memory {
            match change(&self.file) {
                Err(error) if is_disk_full(&error) => self.move_to_memory()?,
                result => return result,
            }
        }
        self.reserve_memory()?;
        change(&self.file)
    }

    fn move_to_memory(&mut self) -> io::Result<()> {
        self.reserve_memory()?;
        let (copy, size_bytes, mut buffer) =
            (create_memory_file()?, self.file.metadata()?.len(), [0; BLOCK_BYTES as usize]);
        copy.set_len(size_bytes)?;
        for offset in
            self.written_blocks.iter().map(|index| index * BLOCK_BYTES).take_while(|offset| *offset < size_bytes)
        {
            let block = &mut buffer[..BLOCK_BYTES.min(size_bytes - offset) as usize];
            self.file.read_exact_at(block, offset)?;
            copy.write_all_at(block, offset)?;
        }
        (self.file, self.is_in_memory) = (copy, true);
        Ok(())
    }

    /// Its error is the machine's fault, so it is not one of the transaction's limits.
    fn reserve_memory(&mut self) -> io::Result<()> {
        self.reservation.grow_to(self.written_blocks.len() * BLOCK_BYTES).map_err(|limit| {
            io::Error::new(ErrorKind::StorageFull, format!("the disk of the temporary directory is full, and {limit}"))
        })
    }
}

fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn create_memory_file() -> io::Result<File> {
    Ok(memfd_create("quirelog-spill", MemfdFlags::CLOEXEC)?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_file(max_process_memory_bytes: u64) -> SpillFile {
        SpillFile::create(&std::env::temp_dir(), max_process_memory_bytes).unwrap()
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
        let (mut file, mut expected) = (create_file(1 << 20), vec![0; 30_005]);
        for (offset, size_bytes) in [(10, 5_000), (20_000, 100)] {
            file.write_all_at(&vec![7; size_bytes], offset as u64).unwrap();
            expected[offset..][..size_bytes].fill(7);
        }
        let has_failed = std::cell::Cell::new(false);
        let result = file.change_file(|file| match has_failed.replace(true) {
            false => file.write_all_at(b"ab", 30_000).and(Err(ErrorKind::StorageFull.into())),
            true => file.write_all_at(b"abcde", 30_000),
        });
        result.unwrap();
        expected[30_000..].copy_from_slice(b"abcde");
        let mut actual = vec![1; expected.len()];
        file.read_exact_at(&mut actual, 0).unwrap();
        assert!(file.is_in_memory && actual == expected);
    }
}
