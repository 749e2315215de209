//! Value files that the device cannot read.
//!
//! Such an error may pass, and on all replicas at once if they share their storage. So it never counts as damage, which
//! would discard values. Parity rebuilds what it can. Otherwise the node marks the file and exits. If the file is still
//! unreadable at the next start, its map stays on disk unopened until a leader's snapshot replaces it.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::io::Errno;

use super::parity::correct_sector;
use super::sector::{SECTOR_BYTES, Sector, SectorFile};
use super::value_file::FILE_EXTENSION;

const MARK_EXTENSION: &str = "unreadable";
const CHECKED_RANGE_BYTES: usize = 1 << 20;

fn is_device_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(Errno::IO.raw_os_error())
}

/// Returns zeros, which fail their CRC, for each sector that the device cannot read.
pub(super) struct ZeroFillingFile<'a, F> {
    file: &'a F,
    has_failed: Cell<bool>,
}

impl<'a, F> ZeroFillingFile<'a, F> {
    pub fn new(file: &'a F) -> Self {
        Self { file, has_failed: Cell::new(false) }
    }

    /// Call it if a sector or a value fails its check, which proves damage only if the device has read every sector.
    pub fn require_complete_reads(&self) -> io::Result<()> {
        if self.has_failed.get() { Err(Errno::IO.into()) } else { Ok(()) }
    }
}

impl<F: SectorFile> ZeroFillingFile<'_, F> {
    /// Returns whether `sector`, which is at `index`, passes its CRC now. The rest of its group must be readable: an odd
    /// number of zero-filled sectors would give a wrong sector with a valid CRC.
    pub fn correct_sector(&self, index: usize, sector: &mut Sector) -> io::Result<bool> {
        if correct_sector(self.file, index, sector)? { Ok(true) } else { self.require_complete_reads().map(|()| false) }
    }
}

impl<F: SectorFile> SectorFile for ZeroFillingFile<'_, F> {
    fn get_size_bytes(&self) -> io::Result<u64> {
        self.file.get_size_bytes()
    }

    /// `offset` is that of a sector.
    fn read_range(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        match self.file.read_range(buffer, offset) {
            Err(error) if is_device_error(&error) => {}
            result => return result,
        }
        let mut size_bytes = 0;
        for (sector, offset) in buffer.chunks_mut(SECTOR_BYTES).zip((offset..).step_by(SECTOR_BYTES)) {
            size_bytes += match self.file.read_range(sector, offset) {
                Err(error) if is_device_error(&error) => {
                    self.has_failed.set(true);
                    sector.fill(0);
                    sector.len()
                }
                result => result?,
            };
        }
        Ok(size_bytes)
    }
}

/// Without the mark, which may fail too, the node only exits again.
pub(super) fn mark_if_unreadable(value_path: &Path, error: &io::Error) {
    if is_device_error(error) {
        _ = File::create(value_path.with_extension(MARK_EXTENSION));
    }
}

/// Reads the marked files of a map again, and removes the mark of each that the device can read now.
pub(super) fn has_unreadable_file(map_path: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(map_path)? {
        let mark_path = entry?.path();
        if mark_path.extension().is_some_and(|extension| extension == MARK_EXTENSION) {
            match read_whole_file(&mark_path.with_extension(FILE_EXTENSION)) {
                Err(error) if is_device_error(&error) => return Ok(true),
                _ => fs::remove_file(mark_path)?,
            }
        }
    }
    Ok(false)
}

fn read_whole_file(path: &Path) -> io::Result<()> {
    let (file, mut buffer, mut offset) = (File::open(path)?, vec![0; CHECKED_RANGE_BYTES], 0);
    while file.read_range(&mut buffer, offset)? == buffer.len() {
        offset += buffer.len() as u64;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::disk::parity::encode_file;
    use crate::disk::sector::read_payload;

    struct FailingFile {
        contents: Vec<u8>,
        unreadable_sectors: Range<usize>,
    }

    impl SectorFile for FailingFile {
        fn get_size_bytes(&self) -> io::Result<u64> {
            Ok(self.contents.len() as u64)
        }

        fn read_range(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
            let mut sectors = offset as usize / SECTOR_BYTES..(offset as usize + buffer.len()).div_ceil(SECTOR_BYTES);
            if sectors.any(|index| self.unreadable_sectors.contains(&index)) {
                return Err(Errno::IO.into());
            }
            (&self.contents[..]).read_range(buffer, offset)
        }
    }

    #[test]
    fn parity_rebuilds_an_unreadable_block_and_a_longer_range_stays_an_error_of_the_device() {
        let payload: Vec<u8> = (0..20_000).map(|index| (index % 251) as u8).collect();
        for (unreadable_sectors, is_rebuilt) in [(8..16, true), (8..24, false), (8..32, false)] {
            let contents = encode_file([&payload[..]].into_iter(), payload.len()).flatten().collect();
            let file = FailingFile { contents, unreadable_sectors };
            let file = ZeroFillingFile::new(&file);
            let result =
                read_payload(&file, 0, payload.len(), |index, sector| file.correct_sector(index, sector).map(drop));
            assert_eq!(
                result.map_err(|error| is_device_error(&error)),
                is_rebuilt.then(|| payload.clone()).ok_or(true)
            );
        }
    }
}
