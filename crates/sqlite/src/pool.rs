//! The idle connections of a process.
//!
//! Each thread returns connections to one shard and takes the most recently used match, so a busy thread keeps reusing
//! a connection that is in its CPU's cache, under an uncontended lock. A full shard passes its oldest connection to
//! the process's `SchemaCache`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use crate::connection::{PooledConnection, Request};
use crate::error::Failure;
use crate::sandbox::initialize_sandbox;
use crate::schema::SchemaFingerprint;
use crate::schema_cache::SchemaCache;
use crate::{Database, PoolOptions, initialize_sqlite};

const MIN_SHARD_CAPACITY: usize = 16;

/// The connections of a process. Cloning shares them.
#[derive(Clone)]
pub struct ConnectionPool {
    shared: Arc<Shared>,
}

struct Shared {
    options: Arc<PoolOptions>,
    shards: Vec<Shard>,
    shard_capacity: usize,
    schema_cache: Mutex<SchemaCache>,
    open_count: AtomicUsize,
}

/// Least recently used first. Aligned so that no two shards share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<Vec<(SchemaFingerprint, Box<PooledConnection>)>>);

impl Shard {
    /// Also returns whether it was the most recently used one.
    fn take_connection(&self, request: &Request) -> Option<(Box<PooledConnection>, bool)> {
        let mut connections = self.0.lock();
        let index = connections
            .iter()
            .rposition(|(schema, connection)| *schema == request.schema && connection.can_serve(request))?;
        Some((connections.remove(index).1, index == connections.len()))
    }

    /// Returns the connection that no longer fits.
    fn push_connection(&self, connection: Box<PooledConnection>, capacity: usize) -> Option<Box<PooledConnection>> {
        let mut connections = self.0.lock();
        connections.push((connection.schema, connection));
        (connections.len() > capacity).then(|| connections.remove(0).1)
    }
}

impl ConnectionPool {
    /// # Panics
    /// If `options.page_size` is not a power of two from 512 to 65536.
    pub fn new(options: PoolOptions) -> Self {
        assert!(is_valid_page_size(options.page_size), "page_size {} is not a SQLite page size", options.page_size);
        initialize_sqlite();
        initialize_sandbox();
        let shard_count = (options.max_idle_connections / MIN_SHARD_CAPACITY).max(1);
        let shared = Shared {
            shards: (0..shard_count).map(|_| Shard::default()).collect(),
            shard_capacity: options.max_idle_connections / shard_count,
            schema_cache: Mutex::default(),
            open_count: AtomicUsize::new(0),
            options: Arc::new(options),
        };
        Self { shared: Arc::new(shared) }
    }

    /// Creates the handle of one session. It holds no connection, and is valid for any state of any database.
    pub fn create_database(&self) -> Database {
        Database::new(self.clone())
    }

    /// The number of connections opened so far. It rises with each transaction that no idle connection could serve.
    pub fn opened_connection_count(&self) -> usize {
        self.shared.open_count.load(Ordering::Relaxed)
    }

    /// The part of `PoolOptions::schema_cache_bytes` that is in use.
    pub fn get_schema_cache_bytes(&self) -> u64 {
        self.shared.schema_cache.lock().size_bytes
    }

    pub(crate) fn acquire_connection(&self, request: &Request) -> Result<Box<PooledConnection>, Failure> {
        let Shared { shards, schema_cache, open_count, options, .. } = &*self.shared;
        let idle_connection = (shards[self.get_shard_index()].take_connection(request))
            .or_else(|| Some((schema_cache.lock().take_connection(request)?, false)))
            .or_else(|| shards.iter().find_map(|shard| shard.take_connection(request)));
        if let Some((mut connection, is_most_recent)) = idle_connection {
            connection.keeps_pages = is_most_recent;
            return Ok(connection);
        }
        open_count.fetch_add(1, Ordering::Relaxed);
        metrics::counter!("quirelog_sqlite_connections_opened_total").increment(1);
        PooledConnection::open(options.clone(), request).map(Box::new)
    }

    pub(crate) fn release_connection(&self, connection: Box<PooledConnection>) {
        let Shared { shards, shard_capacity, schema_cache, options, .. } = &*self.shared;
        let displaced = shards[self.get_shard_index()].push_connection(connection, *shard_capacity);
        if let Some(mut connection) = displaced.filter(|_| *shard_capacity > 0) {
            let size_bytes = connection.shrink_memory();
            let evicted = schema_cache.lock().insert_connection(connection, size_bytes, options.schema_cache_bytes);
            drop(evicted);
        }
    }

    fn get_shard_index(&self) -> usize {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static THREAD_INDEX: usize = THREAD_COUNT.fetch_add(1, Ordering::Relaxed));
        THREAD_INDEX.with(|index| index % self.shared.shards.len())
    }
}

pub(crate) fn is_valid_page_size(page_size: u32) -> bool {
    page_size.is_power_of_two() && (512..=65536).contains(&page_size)
}
