//! Keeps a process's receipts in a file, so that they outlast its crash. See docs/formats.md.
//!
//! A receipt is written before the call that it covers completes. The sync follows on another thread, so a slow disk
//! delays no step, and only a crash of the machine can lose the newest receipts.

use std::fs::{File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use quirelog_format::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use crate::codec::{decode_message, encode_message};
use crate::shard::{KnownHistory, Receipt};

const FORMAT_VERSION: u8 = 1;
/// Divides a sector, so that a power loss tears no entry.
const ENTRY_BYTES: usize = 128;
const HASH_OFFSET: usize = ENTRY_BYTES - size_of::<u64>();
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct ReceiptFile {
    file: File,
    /// By `ShardId`: the marker's receipt as of `open`, which stays until this run has read a later one.
    recorded_receipts: Vec<Receipt>,
    sync_requests: SyncSender<()>,
}

impl ReceiptFile {
    /// Also returns the stored history of each shard. That of an absent or damaged entry is the default.
    pub fn open(path: &Path, shard_count: usize) -> io::Result<(Self, Vec<KnownHistory>)> {
        let mut file = OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        bytes.resize(shard_count * ENTRY_BYTES, 0);
        let histories: Vec<_> =
            bytes.as_chunks().0.iter().map(|entry| decode_entry(entry).unwrap_or_default()).collect();

        let (sync_requests, receiver) = mpsc::sync_channel(1);
        let (synced_file, directory) = (file.try_clone()?, path.parent().map(File::open).transpose()?);
        thread::Builder::new().name("receipt-sync".to_owned()).spawn(move || {
            directory.inspect(|directory| count_failure(directory.sync_all()));
            for () in receiver {
                count_failure(synced_file.sync_data());
                thread::sleep(MIN_SYNC_INTERVAL);
            }
        })?;
        let recorded_receipts = histories.iter().map(|known| known.recorded).collect();
        Ok((Self { file, recorded_receipts, sync_requests }, histories))
    }

    /// A failure does not stop the process: the marker still gets the receipt, later.
    pub fn write_history(&self, shard: ShardId, mut known: KnownHistory) {
        let index = usize::from(shard.0);
        known.recorded = known.recorded.max(self.recorded_receipts[index]);
        count_failure(self.file.write_all_at(&encode_entry(known), (index * ENTRY_BYTES) as u64));
        // If the channel is full, a sync has yet to start.
        let _ = self.sync_requests.try_send(());
    }
}

fn count_failure(result: io::Result<()>) {
    if let Err(error) = result {
        tracing::debug!(%error, "cannot write the receipt file");
        metrics::counter!("quirelog_receipt_file_failures_total").increment(1);
    }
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
