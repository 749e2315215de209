//! The file of one pack: its blocks at their offsets in the pack, holes for the absent ones, and a trailer.
//! docs/formats.md has the layout.
//!
//! Nothing is synced. After a power loss the trailer may list blocks that never reached the disk, which then fail
//! their hash like any other damage.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use quirelog_format::{Block, PackId, SessionUid};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::table::BlockTable;
use crate::cache::PackKey;

const VERSION: u32 = 1;
/// The block count, the version and the hash.
const FOOTER_BYTES: u64 = 16;
/// The state and the size of one block.
const BLOCK_ENTRY_BYTES: u64 = 5;
/// Bounds the memory that a damaged footer can claim.
const MAX_BLOCK_COUNT: u64 = 1 << 24;
/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;

/// The name of a pack's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct FileName {
    pub uid: SessionUid,
    pub key: PackKey,
}

impl FileName {
    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split('-').map(|field| u64::from_str_radix(field, 16).ok());
        let (uid, id, index_hash) = (SessionUid(fields.next()??), PackId(fields.next()??), fields.next()??);
        Some(Self { uid, key: PackKey { id, index_hash } }).filter(|name| name.to_string() == text)
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:016x}-{:016x}-{:016x}", self.uid.0, self.key.id.0, self.key.index_hash)
    }
}

pub(super) struct PackFile(File);

impl PackFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).open(path).map(Self::disable_read_ahead)
    }

    /// Also creates the directory, which may be deleted at any time.
    pub fn create(path: &Path) -> io::Result<Self> {
        let create = || File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(path);
        let file = create().or_else(|_| path.parent().map(std::fs::create_dir_all).transpose().and_then(|_| create()));
        file.map(Self::disable_read_ahead)
    }

    fn disable_read_ahead(file: File) -> Self {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random).ok();
        Self(file)
    }

    pub fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.blocks() * STAT_BLOCK_BYTES)
    }

    pub fn read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.0.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes)
    }

    /// Returns `range` if the kernel has all of it in memory. It never waits for the disk, and fails with `Unsupported`
    /// on a file system that cannot promise that.
    pub fn try_read_range(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let buffers = &mut [io::IoSliceMut::new(&mut bytes)];
        let size_bytes = rustix::io::preadv2(&self.0, buffers, range.start, rustix::io::ReadWriteFlags::NOWAIT)?;
        if size_bytes == bytes.len() { Ok(bytes) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    pub fn write_blocks(&self, offset: u64, blocks: &[Block]) -> io::Result<()> {
        let parts: Vec<&[u8]> = blocks.iter().map(|block| &block.bytes()[..]).collect();
        self.0.write_all_at(&parts.concat(), offset)
    }

    /// Returns the space of `range` to the file system.
    pub fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        use rustix::fs::FallocateFlags as Flags;
        Ok(rustix::fs::fallocate(&self.0, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, range.start, range.end - range.start)?)
    }

    /// The states start the trailer, and are its only part that changes.
    pub fn write_states(&self, table: &BlockTable) -> io::Result<()> {
        self.0.write_all_at(&table.encode_states(), table.get_byte_range(table.list_blocks()).end)
    }

    pub fn write_trailer(&self, key: PackKey, table: &BlockTable) -> io::Result<()> {
        let blocks = table.list_blocks();
        let mut trailer = table.encode_states();
        let sizes_bytes = blocks.clone().map(|block_index| table.get_block_bytes(block_index) as u32);
        trailer.extend(sizes_bytes.chain([blocks.end, VERSION]).flat_map(u32::to_le_bytes));
        trailer.extend(xxh3_64_with_seed(&trailer[blocks.len()..], key.index_hash).to_le_bytes());
        self.0.write_all_at(&trailer, table.get_byte_range(blocks).end)
    }

    /// Fails unless the file ends in an intact trailer of this version for the pack `key`.
    pub fn read_trailer(&self, key: PackKey) -> io::Result<BlockTable> {
        let describe = |cause: &str| io::Error::new(io::ErrorKind::InvalidData, format!("trailer {cause}"));
        let file_bytes = self.0.metadata()?.len();
        let read_end = |size_bytes| {
            self.read_range(file_bytes.checked_sub(size_bytes).ok_or_else(|| describe("is truncated"))?..file_bytes)
        };
        let footer = read_end(FOOTER_BYTES)?;
        let fields = footer.as_chunks().0;
        let (block_count, version) = (u64::from(u32::from_le_bytes(fields[0])), u32::from_le_bytes(fields[1]));
        if version != VERSION || block_count > MAX_BLOCK_COUNT {
            return Err(describe(&format!("has version {version} and {block_count} blocks")));
        }
        let trailer = read_end(block_count * BLOCK_ENTRY_BYTES + FOOTER_BYTES)?;
        let (states, rest) = trailer.split_at(block_count as usize);
        let (hashed, hash) = rest.split_at(rest.len() - size_of::<u64>());
        let table = BlockTable::new(hashed.as_chunks().0[..states.len()].iter().copied().map(u32::from_le_bytes));
        if xxh3_64_with_seed(hashed, key.index_hash).to_le_bytes() != hash
            || table.get_byte_range(table.list_blocks()).end + trailer.len() as u64 != file_bytes
        {
            return Err(describe("does not match the file's name and size"));
        }
        table.decode_states(states);
        Ok(table)
    }
}
