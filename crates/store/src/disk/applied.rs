//! The applied state on fjall: one keyspace per group and generation, and a catalog of the current generations.
//!
//! The Raft log is already the write-ahead log, so every write is an ingestion: it goes straight to sorted files and
//! becomes visible atomically, bypassing fjall's journal and memtable. Large values live in blob files, which
//! compaction does not rewrite. fjall verifies a checksum on every block and blob that it reads.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fjall::config::CompressionPolicy;
use fjall::{
    CompressionType, Database, Error, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, LsmError, Readable,
    Snapshot,
};
use parking_lot::Mutex;

use super::DiskConfig;
use super::directory::DataDirectory;
use crate::storage::{AppliedStorage, AppliedView, DiskError, DiskResult, GroupId};

const CATALOG_NAME: &str = "catalog";
const SEPARATION_THRESHOLD_BYTES: u32 = 512;
/// With more, the first worker requeues compaction requests in a busy loop while the others are occupied.
const WORKER_THREAD_COUNT: usize = 1;

#[derive(Default)]
struct GroupKeyspaces {
    current: Option<Keyspace>,
    staged: Option<Keyspace>,
}

pub(super) struct FjallStorage {
    /// Never held during I/O.
    groups: Mutex<BTreeMap<GroupId, GroupKeyspaces>>,
    /// Maps a group to the name of its current keyspace.
    catalog: Keyspace,
    database: Database,
    _directory: Arc<DataDirectory>,
}

impl FjallStorage {
    pub fn open(path: &Path, config: DiskConfig, directory: Arc<DataDirectory>) -> DiskResult<Self> {
        let builder = Database::builder(path).cache_size(config.cache_bytes).worker_threads(WORKER_THREAD_COUNT);
        let database = builder.open()?;
        let catalog = database.keyspace(CATALOG_NAME, KeyspaceCreateOptions::default)?;
        let mut unused_names = database.list_keyspace_names();
        unused_names.retain(|name| &**name != CATALOG_NAME);
        let mut groups = BTreeMap::new();
        for pair in catalog.iter() {
            let (key, name) = pair.into_inner()?;
            let index = unused_names.iter().position(|unused| unused.as_bytes() == &*name);
            let (Some(index), Ok(group)) = (index, (*key).try_into()) else {
                return Err(DiskError::Corrupt(format!("keyspace {} is missing", String::from_utf8_lossy(&name))));
            };
            let current = Some(database.keyspace(&unused_names.swap_remove(index), create_keyspace_options)?);
            groups.insert(GroupId(u32::from_be_bytes(group)), GroupKeyspaces { current, staged: None });
        }
        for name in unused_names {
            database.delete_keyspace(database.keyspace(&name, create_keyspace_options)?)?;
        }
        Ok(Self { groups: Mutex::new(groups), catalog, database, _directory: directory })
    }

    fn access_group<T>(&self, group: GroupId, access: impl FnOnce(&mut GroupKeyspaces) -> T) -> T {
        access(self.groups.lock().entry(group).or_default())
    }

    fn get_staged(&self, group: GroupId) -> DiskResult<Keyspace> {
        self.access_group(group, |keyspaces| keyspaces.staged.clone())
            .ok_or_else(|| DiskError::Io(format!("{group} has no staged state")))
    }

    /// The name is unique: the database's sequence number rises with every keyspace that it creates.
    fn create_keyspace(&self, group: GroupId) -> DiskResult<Keyspace> {
        Ok(self.database.keyspace(&format!("{group}-{}", self.database.seqno()), create_keyspace_options)?)
    }

    fn install_keyspace(&self, group: GroupId, keyspace: Keyspace) -> DiskResult<()> {
        ingest_changes(&self.catalog, [(&group.0.to_be_bytes()[..], Some(keyspace.name().as_bytes()))])?;
        self.delete_keyspace(self.access_group(group, |keyspaces| keyspaces.current.replace(keyspace)))
    }

    /// Its files remain until the last view of it is dropped.
    fn delete_keyspace(&self, keyspace: Option<Keyspace>) -> DiskResult<()> {
        keyspace.map_or(Ok(()), |keyspace| Ok(self.database.delete_keyspace(keyspace)?))
    }
}

impl AppliedStorage for FjallStorage {
    fn open_view(&self, group: GroupId) -> Arc<dyn AppliedView> {
        self.access_group(group, |keyspaces| {
            Arc::new(FjallView { keyspace: keyspaces.current.clone(), snapshot: self.database.snapshot() })
        })
    }

    fn write(&self, group: GroupId, changes: &[(Bytes, Option<Bytes>)]) -> DiskResult<()> {
        let changes = changes.iter().map(|(key, value)| (&key[..], value.as_deref()));
        if let Some(keyspace) = self.access_group(group, |keyspaces| keyspaces.current.clone()) {
            return ingest_changes(&keyspace, changes);
        }
        let keyspace = self.create_keyspace(group)?;
        ingest_changes(&keyspace, changes)?;
        self.install_keyspace(group, keyspace)
    }

    fn begin_staging(&self, group: GroupId) -> DiskResult<()> {
        let keyspace = self.create_keyspace(group)?;
        self.delete_keyspace(self.access_group(group, |keyspaces| keyspaces.staged.replace(keyspace)))
    }

    fn stage(&self, group: GroupId, pairs: &[(Bytes, Bytes)]) -> DiskResult<()> {
        ingest_changes(&self.get_staged(group)?, pairs.iter().map(|(key, value)| (&key[..], Some(&value[..]))))
    }

    fn install_staged(&self, group: GroupId) -> DiskResult<()> {
        let keyspace = self.get_staged(group)?;
        self.access_group(group, |keyspaces| keyspaces.staged = None);
        self.install_keyspace(group, keyspace)
    }
}

struct FjallView {
    keyspace: Option<Keyspace>,
    snapshot: Snapshot,
}

impl AppliedView for FjallView {
    fn get(&self, key: &[u8]) -> DiskResult<Option<Bytes>> {
        let Some(keyspace) = &self.keyspace else { return Ok(None) };
        Ok(self.snapshot.get(keyspace, key)?.map(Bytes::from_owner))
    }

    fn scan(&self, prefix: &[u8], after: Option<&[u8]>, max_bytes: usize) -> DiskResult<Vec<(Bytes, Bytes)>> {
        let Some(keyspace) = &self.keyspace else { return Ok(Vec::new()) };
        let start = after.filter(|after| *after >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let (mut pairs, mut size_bytes) = (Vec::new(), 0);
        for pair in self.snapshot.range::<&[u8], _>(keyspace, (start, Bound::Unbounded)) {
            let (key, Some(value)) = pair.into_inner_if(|key| key.starts_with(prefix))? else { break };
            size_bytes += key.len() + value.len();
            pairs.push((Bytes::from_owner(key), Bytes::from_owner(value)));
            if size_bytes >= max_bytes {
                break;
            }
        }
        Ok(pairs)
    }
}

fn create_keyspace_options() -> KeyspaceCreateOptions {
    let separation = KvSeparationOptions::default()
        .separation_threshold(SEPARATION_THRESHOLD_BYTES)
        .compression(CompressionType::None);
    KeyspaceCreateOptions::default()
        .data_block_compression_policy(CompressionPolicy::disabled())
        .with_kv_separation(Some(separation))
}

fn ingest_changes<'a>(
    keyspace: &Keyspace,
    changes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
) -> DiskResult<()> {
    let mut changes = changes.into_iter().peekable();
    if changes.peek().is_none() {
        return Ok(());
    }
    let mut ingestion = keyspace.start_ingestion()?;
    for (key, value) in changes {
        match value {
            Some(value) => ingestion.write(key, value)?,
            None => ingestion.write_tombstone(key)?,
        }
    }
    Ok(ingestion.finish()?)
}

impl From<Error> for DiskError {
    fn from(error: Error) -> Self {
        let is_corruption = match &error {
            // A damaged length or a missing file surfaces as an I/O error.
            Error::Io(error) | Error::Storage(LsmError::Io(error)) => {
                matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidData | ErrorKind::NotFound)
            }
            Error::Poisoned | Error::Locked | Error::KeyspaceDeleted => false,
            _ => true,
        };
        let message = format!("applied state: {error}");
        if is_corruption { Self::Corrupt(message) } else { Self::Io(message) }
    }
}
