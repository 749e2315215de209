//! A journal, sort file or TEMP database: in memory up to the spill threshold, then in an unlinked file.

use std::cell::Cell;

use crate::LimitExceeded;
use crate::context::Context;
use crate::error::Failure;
use crate::spill_file::SpillFile;

/// Holds the rollback journal of a typical step without reallocation.
const INITIAL_CAPACITY_BYTES: usize = 64 << 10;

thread_local! {
    /// The allocator would rotate through several blocks of this size, and so through the CPU's cache.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(crate) enum TemporaryFile {
    Memory(Vec<u8>),
    Disk { file: SpillFile, size_bytes: u64 },
}

impl Default for TemporaryFile {
    fn default() -> Self {
        let mut contents = SPARE_BUFFER.try_with(Cell::take).unwrap_or_default();
        contents.clear();
        contents.reserve_exact(INITIAL_CAPACITY_BYTES);
        Self::Memory(contents)
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        if let Self::Memory(contents) = self
            && contents.capacity() == INITIAL_CAPACITY_BYTES
        {
            _ = SPARE_BUFFER.try_with(|spare| spare.set(std::mem::take(contents)));
        }
    }
}

impl TemporaryFile {
    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Memory(contents) => contents.len() as u64,
            Self::Disk { size_bytes, .. } => *size_bytes,
        }
    }

    /// Returns the number of bytes read, which is less than `buffer.len()` only at the end of the file.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> Result<usize, Failure> {
        let read_size = self.size_bytes().saturating_sub(offset).min(buffer.len() as u64) as usize;
        let buffer = &mut buffer[..read_size];
        match self {
            _ if read_size == 0 => {}
            Self::Memory(contents) => buffer.copy_from_slice(&contents[offset as usize..][..read_size]),
            Self::Disk { file, .. } => file.read_exact_at(buffer, offset).map_err(Failure::Io)?,
        }
        Ok(read_size)
    }

    pub fn write(&mut self, context: &Context, bytes: &[u8], offset: u64) -> Result<(), Failure> {
        let end = offset + bytes.len() as u64;
        if let Self::Memory(contents) = self
            && end > context.options.spill_threshold_bytes
        {
            let mut file = context.create_temporary_file()?;
            file.write_all_at(contents, 0).map_err(Failure::Io)?;
            *self = Self::Disk { file, size_bytes: contents.len() as u64 };
        }
        match self {
            Self::Memory(contents) if offset == contents.len() as u64 => contents.extend_from_slice(bytes),
            Self::Memory(contents) => {
                contents.resize(contents.len().max(end as usize), 0);
                contents[offset as usize..end as usize].copy_from_slice(bytes);
            }
            Self::Disk { file, size_bytes } => {
                let limit_bytes = context.limits.get().max_database_size_bytes.saturating_mul(2);
                if end > limit_bytes {
                    return Err(Failure::Limit(LimitExceeded::TemporaryFileSize { limit_bytes }));
                }
                file.write_all_at(bytes, offset).map_err(Failure::Io)?;
                *size_bytes = end.max(*size_bytes);
            }
        }
        Ok(())
    }

    pub fn truncate(&mut self, new_size_bytes: u64) -> Result<(), Failure> {
        match self {
            Self::Memory(contents) => contents.truncate(new_size_bytes as usize),
            Self::Disk { file, size_bytes } => {
                file.set_len(new_size_bytes).map_err(Failure::Io)?;
                *size_bytes = new_size_bytes;
            }
        }
        Ok(())
    }
}
