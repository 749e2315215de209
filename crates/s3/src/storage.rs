//! Object files on disk. Every method blocks. A file is synced before the catalog names it, and the catalog is synced
//! before a method returns. Files that the catalog does not name, unfinished uploads included, are removed at start.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::{Mutex, MutexGuard};
use xxhash_rust::xxh3::Xxh3;

use crate::catalog::{Catalog, Object, Record};
use crate::stats::{RequestCounters, Stats};

const COPY_BUFFER_BYTES: usize = 1 << 20;

pub struct Storage {
    object_directory: PathBuf,
    catalog: Mutex<Catalog>,
    pub counters: Arc<RequestCounters>,
}

/// A file that no catalog record names yet. Dropping it removes it.
pub struct PendingFile {
    path: PathBuf,
    pub object: Object,
}

impl Drop for PendingFile {
    fn drop(&mut self) {
        // After `publish` the path is empty. A file that cannot be removed now is removed at the next start.
        let _ = fs::remove_file(&self.path);
    }
}

impl PendingFile {
    pub fn open(&self) -> io::Result<File> {
        File::open(&self.path)
    }
}

pub struct FileWriter {
    pending_file: PendingFile,
    file: File,
    hasher: Xxh3,
}

impl FileWriter {
    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes)?;
        self.hasher.update(bytes);
        self.pending_file.object.size_bytes += bytes.len() as u64;
        Ok(())
    }

    pub fn finish(mut self) -> PendingFile {
        self.pending_file.object.content_hash = self.hasher.digest();
        self.pending_file
    }
}

impl Storage {
    pub fn open(data_directory: &Path, counters: Arc<RequestCounters>) -> io::Result<Self> {
        let object_directory = data_directory.join("objects");
        quirelog_process::create_private_directory(&object_directory)?;
        let catalog = Catalog::open(&data_directory.join("catalog.jsonl"))?;
        File::open(data_directory)?.sync_all()?;
        let file_names: HashSet<&str> = catalog.objects().map(|object| object.file_name.as_str()).collect();
        for entry in fs::read_dir(&object_directory)? {
            let entry = entry?;
            if !file_names.contains(entry.file_name().to_string_lossy().as_ref()) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(Self { object_directory, catalog: Mutex::new(catalog), counters })
    }

    pub fn lock_catalog(&self) -> MutexGuard<'_, Catalog> {
        self.catalog.lock()
    }

    pub fn get_stats(&self) -> Stats {
        let catalog = self.catalog.lock();
        Stats {
            object_count: catalog.object_count,
            stored_bytes: catalog.stored_bytes,
            overwrite_count: catalog.overwrite_count,
            ..self.counters.get_stats()
        }
    }

    pub fn create_file(&self) -> io::Result<FileWriter> {
        let pending_file = self.allocate_file();
        Ok(FileWriter { file: File::create_new(&pending_file.path)?, pending_file, hasher: Xxh3::new() })
    }

    pub fn write_file(&self, mut contents: impl Read) -> io::Result<PendingFile> {
        let mut writer = self.create_file()?;
        let mut buffer = vec![0; COPY_BUFFER_BYTES];
        loop {
            match contents.read(&mut buffer)? {
                0 => return Ok(writer.finish()),
                size_bytes => writer.append_bytes(&buffer[..size_bytes])?,
            }
        }
    }

    /// Copies an object as a hard link.
    pub fn link_file(&self, source: &Object) -> io::Result<PendingFile> {
        let mut pending_file = self.allocate_file();
        fs::hard_link(self.object_directory.join(&source.file_name), &pending_file.path)?;
        pending_file.object.size_bytes = source.size_bytes;
        pending_file.object.content_hash = source.content_hash;
        Ok(pending_file)
    }

    pub fn open_file(&self, object: &Object) -> io::Result<File> {
        File::open(self.object_directory.join(&object.file_name))
    }

    pub fn publish(&self, bucket: String, key: String, mut pending_file: PendingFile) -> io::Result<Object> {
        pending_file.open()?.sync_data()?;
        File::open(&self.object_directory)?.sync_all()?;
        pending_file.path.clear();
        self.commit([Record::Put { bucket, key, object: pending_file.object.clone() }])?;
        Ok(pending_file.object.clone())
    }

    /// Makes `records` durable, then removes the files of the objects that they displaced.
    pub fn commit(&self, records: impl IntoIterator<Item = Record>) -> io::Result<()> {
        let mut catalog = self.catalog.lock();
        let displaced_objects: Vec<_> =
            records.into_iter().map(|record| catalog.append(record)).collect::<io::Result<_>>()?;
        let catalog_file = catalog.file();
        drop(catalog);
        catalog_file.sync_data()?;
        for object in displaced_objects.into_iter().flatten() {
            match fs::remove_file(self.object_directory.join(object.file_name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn allocate_file(&self) -> PendingFile {
        let file_name = uuid::Uuid::new_v4().simple().to_string();
        PendingFile {
            path: self.object_directory.join(&file_name),
            object: Object { file_name, size_bytes: 0, content_hash: 0, modified_at: SystemTime::now() },
        }
    }
}
