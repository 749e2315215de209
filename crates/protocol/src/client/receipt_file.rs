//! Keeps a process's receipts in a file, so that they outlast its crash. See docs/formats.md.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{decode_message, encode_message};
use crate::shard::{KnownHistory, Receipt};

const FORMAT_VERSION: u8 = 1;
/// Divides a sector, so that a power loss tears no entry.
const ENTRY_BYTES: usize = 128;
const HASH_OFFSET: usize = ENTRY_BYTES - size_of::<u64>();

pub(super) struct ReceiptFile {
    path: PathBuf,
    /// `None` before the first write and after a failed one.
    file: Option<Arc<File>>,
    /// By `ShardId`: the marker's receipt as of `read_histories`, which stays until this run has read a later one.
    recorded_receipts: Option<Vec<Receipt>>,
}

impl ReceiptFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, file: None, recorded_receipts: None }
    }

    pub fn is_loaded(&self) -> bool {
        self.recorded_receipts.is_some()
    }

    pub fn get_recorded_receipts(&self) -> &[Receipt] {
        self.recorded_receipts.as_deref().unwrap_or_default()
    }

    /// Returns the stored histories by `ShardId`. That of a damaged entry is the default.
    pub fn read_histories(&mut self) -> io::Result<Vec<KnownHistory>> {
        let bytes = match std::fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result?,
        };
        let histories: Vec<_> =
            bytes.as_chunks().0.iter().map(|entry| decode_entry(entry).unwrap_or_default()).collect();
        self.recorded_receipts = Some(histories.iter().map(|known| known.recorded).collect());
        Ok(histories)
    }

    /// Returns the file for `sync_file`. Every entry is written, because a failed sync may have dropped any page.
    pub fn write_histories(&mut self, histories: &[KnownHistory]) -> io::Result<Arc<File>> {
        let mut histories = histories.to_vec();
        for (known, receipt) in histories.iter_mut().zip(self.get_recorded_receipts()) {
            known.recorded = known.recorded.max(*receipt);
        }
        let entries: Vec<_> = histories.into_iter().map(encode_entry).collect();
        let file = self.file.take().map_or_else(|| self.open_file().map(Arc::new), Ok)?;
        quirelog_faults::reach("receipt_file.writing");
        file.write_all_at(&entries.concat(), 0)?;
        require_link(&file)?;
        Ok(self.file.insert(file).clone())
    }

    /// The next write opens or creates the file again.
    pub fn close_file(&mut self) {
        self.file = None;
    }

    /// The cache directory may be new too, so its own entry is synced, unless its parent is unreadable.
    fn open_file(&self) -> io::Result<File> {
        let directory = self.path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        std::fs::create_dir_all(directory)?;
        let file = OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(&self.path)?;
        File::open(directory)?.sync_all()?;
        let _ = File::open(directory.join("..")).and_then(|parent| parent.sync_all());
        Ok(file)
    }
}

pub(super) fn sync_file(file: &File) -> io::Result<()> {
    quirelog_faults::reach("receipt_file.syncing");
    file.sync_data()?;
    require_link(file)
}

fn require_link(file: &File) -> io::Result<()> {
    if file.metadata()?.nlink() == 0 { Err(io::Error::other("the file was deleted")) } else { Ok(()) }
}

fn encode_entry(known: KnownHistory) -> Vec<u8> {
    let body = encode_message(&known);
    let mut entry = [&[FORMAT_VERSION, body.len() as u8], &body[..]].concat();
    entry.resize(HASH_OFFSET, 0);
    entry.extend(xxh3_64(&entry).to_le_bytes());
    entry
}

fn decode_entry(entry: &[u8; ENTRY_BYTES]) -> Option<KnownHistory> {
    let (contents, hash) = entry.split_at(HASH_OFFSET);
    let [FORMAT_VERSION, size_bytes, body @ ..] = contents else { return None };
    let body = body.get(..usize::from(*size_bytes)).filter(|_| hash == xxh3_64(contents).to_le_bytes())?;
    decode_message(body).ok()
}

#[cfg(test)]
mod tests {
    use quirelog_format::{Epoch, Lsn, SessionUid};

    use super::*;
    use crate::shard::{Ownership, RecordId, WriterId};

    #[test]
    fn largest_entry_is_read_back_and_one_with_a_flipped_bit_is_ignored() {
        let receipt = Receipt { generation: u64::MAX, sequence: u64::MAX, writer: WriterId::from_random(u64::MAX) };
        let ownership = Ownership { uid: SessionUid(u64::MAX), epoch: Epoch(u64::MAX) };
        let buffered = Some(RecordId { ownership, lsn: Lsn(u64::MAX) });
        let known = KnownHistory { acknowledged: receipt, recorded: receipt, buffered };
        let entry: [u8; ENTRY_BYTES] = encode_entry(known).try_into().unwrap();
        assert_eq!(decode_entry(&entry), Some(known));
        for index in 0..ENTRY_BYTES {
            let mut damaged_entry = entry;
            damaged_entry[index] ^= 1;
            assert_eq!(decode_entry(&damaged_entry), None, "byte {index}");
        }
    }
}
