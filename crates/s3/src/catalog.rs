//! The durable list of buckets and objects: an append-only file of JSON lines, replayed at start.
//!
//! It also remembers the content hash of every key that was ever written, in order to count overwrites.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;

/// The statistics are about packs. They leave out the marker, which every serving process polls and one rewrites.
pub fn is_counted_key(key: &str) -> bool {
    !key.contains("/meta/")
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Object {
    pub file_name: String,
    pub size_bytes: u64,
    pub content_hash: u64,
    pub modified_at: SystemTime,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Version(u32),
    CreateBucket { bucket: String },
    Put { bucket: String, key: String, object: Object },
    Delete { bucket: String, key: String },
}

pub struct Catalog {
    file: Arc<File>,
    pub buckets: BTreeMap<String, BTreeMap<String, Object>>,
    pub object_count: u64,
    pub stored_bytes: u64,
    pub overwrite_count: u64,
    last_content_hashes: HashMap<(String, String), u64>,
}

impl Catalog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().create(true).read(true).append(true).open(path)?;
        file.try_lock().map_err(|error| io::Error::other(format!("cannot lock {}: {error}", path.display())))?;
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        // A line without its newline was never acknowledged.
        contents.truncate(contents.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1));
        file.set_len(contents.len() as u64)?;

        let mut catalog = Self {
            file: Arc::new(file),
            buckets: BTreeMap::new(),
            object_count: 0,
            stored_bytes: 0,
            overwrite_count: 0,
            last_content_hashes: HashMap::new(),
        };
        for record in serde_json::Deserializer::from_slice(&contents).into_iter() {
            match record? {
                Record::Version(version) if version != FORMAT_VERSION => {
                    return Err(io::Error::other(format!("catalog has version {version}, expected {FORMAT_VERSION}")));
                }
                record => catalog.apply(record),
            };
        }
        if contents.is_empty() {
            catalog.append(Record::Version(FORMAT_VERSION))?;
        }
        Ok(catalog)
    }

    /// Returns the object that `record` displaced. The record is durable once `file` has been synced.
    pub fn append(&mut self, record: Record) -> io::Result<Option<Object>> {
        let mut line = serde_json::to_vec(&record)?;
        line.push(b'\n');
        let previous_size_bytes = self.file.metadata()?.len();
        if let Err(error) = self.file.write_all(&line) {
            self.file.set_len(previous_size_bytes)?;
            return Err(error);
        }
        Ok(self.apply(record))
    }

    pub fn file(&self) -> Arc<File> {
        self.file.clone()
    }

    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.buckets.values().flat_map(BTreeMap::values)
    }

    fn update_totals(&mut self, key: &str, added_bytes: Option<u64>, removed: Option<&Object>) {
        if is_counted_key(key) {
            self.object_count = self.object_count + u64::from(added_bytes.is_some()) - u64::from(removed.is_some());
            self.stored_bytes =
                self.stored_bytes + added_bytes.unwrap_or(0) - removed.map_or(0, |object| object.size_bytes);
        }
    }

    fn apply(&mut self, record: Record) -> Option<Object> {
        match record {
            Record::Version(_) => None,
            Record::CreateBucket { bucket } => {
                self.buckets.entry(bucket).or_default();
                None
            }
            Record::Put { bucket, key, object } => {
                let previous_hash = self.last_content_hashes.insert((bucket.clone(), key.clone()), object.content_hash);
                let is_overwrite = previous_hash.is_some_and(|hash| hash != object.content_hash);
                self.overwrite_count += u64::from(is_overwrite && is_counted_key(&key));
                let size_bytes = object.size_bytes;
                let replaced = self.buckets.entry(bucket).or_default().insert(key.clone(), object);
                self.update_totals(&key, Some(size_bytes), replaced.as_ref());
                replaced
            }
            Record::Delete { bucket, key } => {
                let removed = self.buckets.get_mut(&bucket)?.remove(&key);
                self.update_totals(&key, None, removed.as_ref());
                removed
            }
        }
    }
}
