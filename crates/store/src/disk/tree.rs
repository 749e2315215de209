//! One group's applied state in an LSM tree, with no journal, memtable or background thread.
//!
//! The Raft log is already the write-ahead log, so a write is an ingestion: it goes straight to sorted files and
//! becomes durable and visible atomically. Large values live in blob files, which most compactions leave alone.
//! Compaction runs in the writing thread, so its errors reach the caller and it can never fall behind.

use std::fs;
use std::io::ErrorKind;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, Error, Guard, KvSeparationOptions, SeqNo,
    SequenceNumberCounter,
};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::catch_panic;
use crate::storage::{AppliedView, DiskError, DiskResult};

const SEPARATION_THRESHOLD_BYTES: u32 = 512;
/// The share of a blob file that must be garbage before its live values are moved.
const BLOB_STALENESS_THRESHOLD: f32 = 0.5;
/// One step merges level 0; the next makes room in the level that received it.
const COMPACTION_STEPS_PER_WRITE: usize = 2;

/// Shared by the trees of a node, so that memory and open files do not grow with the number of groups.
pub(super) struct TreeCaches {
    pub blocks: Arc<Cache>,
    pub descriptors: Arc<DescriptorTable>,
}

pub(super) struct GroupTree {
    tree: AnyTree,
    visible_seqno: SequenceNumberCounter,
    /// Oldest first. Compaction keeps whatever the oldest live view can read.
    views: Mutex<Vec<(SeqNo, Weak<TreeView>)>>,
    /// Declared last, so the tree is closed before its directory is removed.
    directory: TreeDirectory,
}

struct TreeDirectory {
    path: PathBuf,
    is_obsolete: AtomicBool,
}

impl Drop for TreeDirectory {
    fn drop(&mut self) {
        if *self.is_obsolete.get_mut()
            && let Err(error) = fs::remove_dir_all(&self.path)
        {
            tracing::warn!(path = %self.path.display(), %error, "cannot remove replaced state until the next start");
        }
    }
}

impl GroupTree {
    pub fn recover(path: PathBuf, caches: &TreeCaches) -> DiskResult<Self> {
        verify_manifest(&path)?;
        catch_panic(DiskError::Corrupt, || Self::open(path, caches))
    }

    pub fn open(path: PathBuf, caches: &TreeCaches) -> DiskResult<Self> {
        let (next_seqno, visible_seqno) = (SequenceNumberCounter::default(), SequenceNumberCounter::default());
        let separation = KvSeparationOptions::default()
            .separation_threshold(SEPARATION_THRESHOLD_BYTES)
            .staleness_threshold(BLOB_STALENESS_THRESHOLD);
        let tree = Config::new(&path, next_seqno.clone(), visible_seqno.clone())
            .use_cache(caches.blocks.clone())
            .use_descriptor_table(Some(caches.descriptors.clone()))
            .with_kv_separation(Some(separation))
            .open()?;
        let seqno = tree.get_highest_seqno().unwrap_or(0) + 1;
        next_seqno.set(seqno);
        visible_seqno.set(seqno);
        let directory = TreeDirectory { path, is_obsolete: AtomicBool::new(false) };
        Ok(Self { tree, visible_seqno, views: Mutex::default(), directory })
    }

    pub fn get_path(&self) -> &Path {
        &self.directory.path
    }

    /// The files are removed once the last view is dropped.
    pub fn mark_obsolete(&self) {
        self.directory.is_obsolete.store(true, Ordering::Relaxed);
    }

    pub fn open_view(self: &Arc<Self>) -> Arc<dyn AppliedView> {
        let mut views = self.views.lock();
        views.retain(|(_, view)| view.strong_count() > 0);
        let view = Arc::new(TreeView { source: self.clone(), seqno: self.visible_seqno.get() });
        views.push((view.seqno, Arc::downgrade(&view)));
        view
    }

    /// `changes` are in ascending key order, and `None` deletes.
    pub fn write_changes<'a>(&self, changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> DiskResult<()> {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return Ok(());
        }
        // Compacting first lets it drop what only the view from before the previous write could read.
        for _ in 0..COMPACTION_STEPS_PER_WRITE {
            let compact = || Ok(self.tree.compact(Arc::new(Leveled::default()), self.get_oldest_readable_seqno())?);
            catch_panic(DiskError::Corrupt, compact)?;
        }
        let mut ingestion = self.tree.ingestion()?;
        for (key, value) in changes {
            match value {
                Some(value) => ingestion.write(key, value)?,
                None => ingestion.write_tombstone(key)?,
            }
        }
        Ok(ingestion.finish()?)
    }

    fn get_oldest_readable_seqno(&self) -> SeqNo {
        let views = self.views.lock();
        let oldest_view = views.iter().find(|(_, view)| view.strong_count() > 0);
        oldest_view.map_or_else(|| self.visible_seqno.get(), |(seqno, _)| *seqno)
    }
}

struct TreeView {
    source: Arc<GroupTree>,
    seqno: SeqNo,
}

// The library verifies a checksum on every block and blob, but panics on some kinds of damage.
impl AppliedView for TreeView {
    fn get(&self, key: &[u8]) -> DiskResult<Option<Bytes>> {
        catch_panic(DiskError::Corrupt, || Ok(self.source.tree.get(key, self.seqno)?.map(Bytes::from_owner)))
    }

    fn scan(&self, prefix: &[u8], after: Option<&[u8]>, max_bytes: usize) -> DiskResult<Vec<(Bytes, Bytes)>> {
        let start = after.filter(|after| *after >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        catch_panic(DiskError::Corrupt, || {
            let (mut pairs, mut size_bytes) = (Vec::new(), 0);
            for pair in self.source.tree.range::<&[u8], _>((start, Bound::Unbounded), self.seqno, None) {
                let (key, Some(value)) = pair.into_inner_if(|key| key.starts_with(prefix))? else { break };
                size_bytes += key.len() + value.len();
                pairs.push((Bytes::from_owner(key), Bytes::from_owner(value)));
                if size_bytes >= max_bytes {
                    break;
                }
            }
            Ok(pairs)
        })
    }
}

/// The file `current` holds the id and the checksum of the tree's manifest. The library writes that checksum but does
/// not verify it, and a damaged sequence number in the manifest would bring back overwritten values.
fn verify_manifest(path: &Path) -> Result<(), Error> {
    let current = fs::read(path.join("current"))?;
    let (id, remainder) = current.split_first_chunk().ok_or(Error::Unrecoverable)?;
    let checksum = remainder.first_chunk().ok_or(Error::Unrecoverable)?;
    let manifest = fs::read(path.join(format!("v{}", u64::from_le_bytes(*id))))?;
    if xxh3_128(&manifest) == u128::from_le_bytes(*checksum) { Ok(()) } else { Err(Error::Unrecoverable) }
}

impl From<Error> for DiskError {
    fn from(error: Error) -> Self {
        // A damaged length or a missing file surfaces as an I/O error.
        let corruption_kinds = [ErrorKind::UnexpectedEof, ErrorKind::InvalidData, ErrorKind::NotFound];
        let message = format!("applied state: {error}");
        match error {
            Error::Io(error) if !corruption_kinds.contains(&error.kind()) => Self::Io(message),
            _ => Self::Corrupt(message),
        }
    }
}
