//! The Raft logs of all groups in one raft-engine. Each write is one checksummed batch and one fdatasync.
//!
//! Recovery cuts the newest file at its first bad batch. `sync_mark` tells whether that was damage or a torn write.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use quirelog_protocol::codec::{decode_message, encode_message};
use raft_engine::internals::LogQueue;
use raft_engine::{Command, Config, Engine, Error, LogBatch, MessageExt, ReadableSize, RecoveryMode};

use super::DiskConfig;
use super::directory::{DataDirectory, describe_io_error};
use super::erasure::ErasureTimer;
use super::log_file::DirectFileSystem;
use super::sync_mark::{RecordHashes, SyncMark, SyncMarkFile};
use crate::storage::{DiskError, DiskResult, Entry, GroupId, LogStorage, LogWrite, WriteStamp};

/// The engine's id for data of the whole node. It is outside the range of `GroupId`.
const NODE_REGION: u64 = 1 << 32;
const STAMP_KEY: &[u8] = b"stamp";
const MARK_KEY: &[u8] = b"mark";
/// Present from the start that finds a loss until the next write.
const LOSS_KEY: &[u8] = b"loss";
const RECORD_KEY: &[u8] = b"record";
/// The engine allocates an index for the whole requested range.
const MAX_ENTRIES_PER_READ: u64 = 16_384;

struct EntryCodec;

impl MessageExt for EntryCodec {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

pub(super) struct EngineLog {
    engine: Engine<DirectFileSystem>,
    file_system: Arc<DirectFileSystem>,
    /// The kernel drops dirty pages after a failed fsync, so a later success would prove nothing.
    write_failure: OnceLock<DiskError>,
    /// The mark of the last synced batch.
    mark: Mutex<SyncMark>,
    mark_file: Mutex<SyncMarkFile>,
    record_hashes: Mutex<RecordHashes>,
    is_loss_stored: AtomicBool,
    /// Held by a write, and by an erasure, which could otherwise purge the file of a write that is not indexed yet.
    write_lock: Mutex<()>,
    /// The last index that recovery found, for each region without an append since. The engine purges the file with a
    /// truncation but keeps older copies of the entries, so recovery can revive them. It panics at an append after a gap.
    recovered_last_indexes: Mutex<BTreeMap<u64, u64>>,
    erasure_timer: ErasureTimer,
    /// The most files that the log has, recycled ones included.
    max_file_count: u64,
    /// The number of the newest file at the last erasure.
    erased_file_number: AtomicU64,
    /// For the next erasure: the files that the engine found before a gap in the file numbers, and never deletes.
    ignored_paths: Mutex<Vec<PathBuf>>,
    _directory: Arc<DataDirectory>,
}

impl EngineLog {
    pub fn open(path: &Path, config: DiskConfig, directory: Arc<DataDirectory>) -> DiskResult<Self> {
        let erasure_timer = ErasureTimer::open(path.with_file_name("log-erased"), config.erasure_interval)?;
        let max_file_count = 2 * config.log_purge_threshold_bytes.div_ceil(config.log_file_bytes);
        let config = Config {
            dir: path.to_str().ok_or_else(|| describe_io_error(path, "path is not UTF-8"))?.to_owned(),
            recovery_mode: RecoveryMode::TolerateTailCorruption,
            // Compression would run between a proposal and its fsync, and deltas and packs are already compact.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(config.log_file_bytes),
            purge_threshold: ReadableSize(config.log_purge_threshold_bytes),
            enable_log_recycle: true,
            ..Config::default()
        };
        let mark_file = SyncMarkFile::open(path)?;
        let file_system = Arc::new(DirectFileSystem::new(path).map_err(|error| describe_io_error(path, error))?);
        let open_engine = || Engine::open_with_file_system(config, file_system.clone());
        let engine = catch_panic(|| open_engine().map_err(classify_read_error))?;
        let append_file_number = engine.file_span(LogQueue::Append).1;
        file_system.sync_newest_files(path, append_file_number).map_err(|error| describe_io_error(path, error))?;
        let encoded_mark = engine.get(NODE_REGION, MARK_KEY).unwrap_or_default();
        let (last_mark, record_hashes) = (SyncMark::decode(&encoded_mark), hash_records(&engine));
        let [batch_count, synced_count] =
            [last_mark, mark_file.mark].map(|mark| mark.map_or(0, |mark| mark.batch_count));
        let is_rewrite_cut = file_system.get_rewrite_end() < mark_file.rewrite_end;
        let lacks_record = record_hashes.differs_from(&encoded_mark);
        let has_lost_writes = batch_count < synced_count || is_rewrite_cut || lacks_record;
        if has_lost_writes {
            let path = path.display();
            tracing::error!(
                %path, batch_count, synced_count, is_rewrite_cut, lacks_record,
                "the log lacks writes that were synced"
            );
        }
        let is_loss_stored = has_lost_writes || engine.get(NODE_REGION, LOSS_KEY).is_some();
        let find_last_index = |region| Some((region, engine.last_index(region)?));
        let log = Self {
            write_lock: Mutex::default(),
            recovered_last_indexes: Mutex::new(engine.raft_groups().into_iter().filter_map(find_last_index).collect()),
            erasure_timer,
            max_file_count,
            erased_file_number: append_file_number.into(),
            ignored_paths: Mutex::new(
                list_ignored_files(path, &engine).map_err(|error| describe_io_error(path, error))?,
            ),
            engine,
            file_system,
            write_failure: OnceLock::new(),
            mark: Mutex::new(SyncMark::generate(batch_count)),
            mark_file: Mutex::new(mark_file),
            record_hashes: Mutex::new(record_hashes),
            is_loss_stored: is_loss_stored.into(),
            _directory: directory,
        };
        log.write_batch(
            |batch| if is_loss_stored { batch.put(NODE_REGION, LOSS_KEY.to_vec(), Vec::new()) } else { Ok(()) },
        )?;
        log.store_mark(&mut log.mark_file.lock())?;
        Ok(log)
    }

    fn write_batch(&self, fill_batch: impl FnOnce(&mut LogBatch) -> Result<(), Error>) -> DiskResult<()> {
        if let Some(failure) = self.write_failure.get() {
            return Err(failure.clone());
        }
        let _write_guard = self.write_lock.lock();
        let (mut batch, mark) = (LogBatch::default(), self.mark.lock().get_next());
        catch_panic(|| {
            let result = fill_batch(&mut batch)
                .and_then(|()| {
                    batch.put(NODE_REGION, MARK_KEY.to_vec(), self.record_hashes.lock().encode_with_mark(mark))
                })
                .and_then(|()| self.engine.write(&mut batch, true));
            result.map(drop).map_err(|error| DiskError::Io(format!("Raft log write: {error}")))
        })
        .map_err(|error| self.write_failure.get_or_init(|| error).clone())?;
        *self.mark.lock() = mark;
        Ok(())
    }

    /// Leaves no file with entries that were truncated before the previous call. The engine purges only by size.
    fn erase_truncated_entries(&self) {
        let (manager, get_newest_number) = (self.engine.purge_manager(), || self.engine.file_span(LogQueue::Append).1);
        // A busy log has overwritten all of its files by itself, and has too many entries to move.
        if get_newest_number() - self.erased_file_number.load(Ordering::Relaxed) <= self.max_file_count {
            self.file_system.is_erasing.store(true, Ordering::Relaxed);
            // The first round frees every file. Each later one takes the oldest recycled file.
            for _ in 0..=self.max_file_count {
                let _write_guard = self.write_lock.lock();
                manager.must_rewrite_append_queue(None, None);
            }
        }
        manager.must_rewrite_rewrite_queue();
        self.erased_file_number.store(get_newest_number(), Ordering::Relaxed);
    }

    /// Call it only after an open or a purge has succeeded, since both end with a sync of the rewrite queue.
    fn store_mark(&self, mark_file: &mut SyncMarkFile) -> DiskResult<()> {
        let mark = *self.mark.lock();
        mark_file.write_mark(mark, self.file_system.get_rewrite_end())
    }
}

impl Drop for EngineLog {
    fn drop(&mut self) {
        // After a failed first write, the file is the only evidence of a loss.
        let mark_file = self.mark_file.get_mut();
        if self.write_failure.get().is_none()
            && let Err(error) = mark_file.write_mark(*self.mark.get_mut(), mark_file.rewrite_end)
        {
            tracing::warn!(%error, "cannot store the mark of the log's last write");
        }
    }
}

impl LogStorage for EngineLog {
    fn read_stamp(&self) -> DiskResult<Option<WriteStamp>> {
        let stamp = self.engine.get(NODE_REGION, STAMP_KEY).map(|value| decode_message(&value));
        stamp.transpose().map_err(|error| DiskError::Corrupt(format!("Raft log stamp: {error}")))
    }

    fn has_lost_writes(&self) -> bool {
        self.is_loss_stored.load(Ordering::Relaxed)
    }

    fn read_records(&self) -> DiskResult<Vec<(GroupId, Bytes)>> {
        let mut regions = self.engine.raft_groups();
        regions.sort_unstable();
        let get_record = |region| Some((convert_region(region)?, self.engine.get(region, RECORD_KEY)?.into()));
        Ok(regions.into_iter().filter_map(get_record).collect())
    }

    fn read_record(&self, group: GroupId) -> DiskResult<Option<Bytes>> {
        Ok(self.engine.get(group.0.into(), RECORD_KEY).map(Bytes::from))
    }

    fn read_entries(&self, group: GroupId, indexes: Range<u64>, max_bytes: usize) -> DiskResult<Vec<Entry>> {
        let end = indexes.end.min(indexes.start.saturating_add(MAX_ENTRIES_PER_READ)).max(indexes.start);
        let fetch_entries = || {
            let mut entries = Vec::new();
            self.engine
                .fetch_entries_to::<EntryCodec>(group.0.into(), indexes.start, end, Some(max_bytes), &mut entries)
                .map_err(classify_read_error)?;
            if entries.is_empty() {
                return Err(DiskError::Corrupt(format!("Raft log of {group} lacks entries {indexes:?}")));
            }
            Ok(entries)
        };
        // A concurrent purge can move the entries and remove their file between the index lookup and the read.
        fetch_entries().or_else(|_| fetch_entries())
    }

    fn write(&self, stamp: WriteStamp, writes: &[LogWrite]) -> DiskResult<()> {
        self.write_batch(|batch| {
            let mut recovered_last_indexes = self.recovered_last_indexes.lock();
            for write in writes {
                let region = u64::from(write.group.0);
                if write.clear {
                    batch.add_command(region, Command::Clean);
                }
                if let Some(first) = write.entries.first()
                    && recovered_last_indexes.remove(&region).is_some_and(|last_index| last_index + 1 < first.index)
                {
                    batch.add_command(region, Command::Compact { index: first.index });
                }
                batch.add_entries::<EntryCodec>(region, &write.entries)?;
                if let Some(index) = write.truncate_before {
                    batch.add_command(region, Command::Compact { index });
                }
                batch.put(region, RECORD_KEY.to_vec(), write.record.to_vec())?;
                self.record_hashes.lock().set_record(region, &write.record);
            }
            if self.is_loss_stored.swap(false, Ordering::Relaxed) {
                batch.delete(NODE_REGION, LOSS_KEY.to_vec());
            }
            batch.put(NODE_REGION, STAMP_KEY.to_vec(), encode_message(&stamp))
        })
    }

    fn reclaim_space(&self) -> DiskResult<Vec<GroupId>> {
        let mut mark_file = self.mark_file.lock();
        let regions = catch_panic(|| self.engine.purge_expired_files().map_err(classify_read_error))?;
        if self.erasure_timer.take_turn() {
            let result = catch_panic(|| {
                self.erase_truncated_entries();
                Ok(())
            });
            self.file_system.is_erasing.store(false, Ordering::Relaxed);
            // The engine's forced rewrites unwrap the error that a purge returns for a damaged entry.
            result.map_err(|error| match error {
                DiskError::Io(message) if message.contains("Corruption(") => DiskError::Corrupt(message),
                error => error,
            })?;
            for path in std::mem::take(&mut *self.ignored_paths.lock()) {
                fs::remove_file(&path).map_err(|error| describe_io_error(&path, error))?;
            }
            self.erasure_timer.record_completion()?;
        }
        self.store_mark(&mut mark_file)?;
        metrics::gauge!("quirelog_store_log_disk_bytes").set(self.engine.get_used_size() as f64);
        Ok(regions.into_iter().filter_map(convert_region).collect())
    }
}

fn hash_records(engine: &Engine<DirectFileSystem>) -> RecordHashes {
    let mut hashes = RecordHashes::default();
    for region in engine.raft_groups() {
        if let Some(record) = engine.get(region, RECORD_KEY) {
            hashes.set_record(region, &record);
        }
    }
    hashes
}

/// Call it right after the open, when the engine has no recycled files.
fn list_ignored_files(directory: &Path, engine: &Engine<DirectFileSystem>) -> std::io::Result<Vec<PathBuf>> {
    let is_ignored = |name: &str| {
        let (number, extension) = name.split_once('.')?;
        let first_number = match extension {
            "raftlog" => engine.file_span(LogQueue::Append).0,
            "rewrite" => engine.file_span(LogQueue::Rewrite).0,
            "raftlog.reserved" => u64::MAX,
            _ => return None,
        };
        Some(number.parse::<u64>().ok()? < first_number)
    };
    let mut entries = fs::read_dir(directory)?.collect::<std::io::Result<Vec<_>>>()?;
    entries.retain(|entry| entry.file_name().to_str().and_then(is_ignored) == Some(true));
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

fn convert_region(region: u64) -> Option<GroupId> {
    u32::try_from(region).ok().map(GroupId)
}

fn classify_read_error(error: Error) -> DiskError {
    let message = format!("Raft log: {error}");
    match error {
        Error::Corruption(_) | Error::Codec(_) | Error::Protobuf(_) | Error::EntryCompacted | Error::EntryNotFound => {
            DiskError::Corrupt(message)
        }
        _ => DiskError::Io(message),
    }
}

/// raft-engine panics on a failed fsync.
fn catch_panic<T>(operation: impl FnOnce() -> DiskResult<T>) -> DiskResult<T> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(operation)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        Err(DiskError::Io(format!("raft-engine panicked: {}", message.unwrap_or("no message"))))
    })
}
