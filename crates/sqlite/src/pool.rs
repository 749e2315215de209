//! The idle connections of a process.
//!
//! Each thread returns connections to one shard and takes the most recently used match, so a busy thread keeps reusing
//! a connection that is in its CPU's cache, under an uncontended lock. A full shard passes its oldest connection to
//! another one, so a few threads can use the whole capacity.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use parking_lot::Mutex;

use crate::connection::{PooledConnection, Request};
use crate::error::Failure;
use crate::sandbox::initialize_sandbox;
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
    open_count: AtomicUsize,
}

/// Least recently used first. Aligned so that no two shards share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<Vec<(Instant, PooledConnection)>>);

impl Shard {
    /// Returns the connection that no longer fits. Closing it is slow, so that happens outside the lock.
    fn push_connection(&self, connection: PooledConnection, capacity: usize) -> Option<PooledConnection> {
        let mut connections = self.0.lock();
        connections.push((Instant::now(), connection));
        (connections.len() > capacity).then(|| connections.remove(0).1)
    }

    fn get_oldest_time_if_full(&self, capacity: usize) -> Option<Instant> {
        let connections = self.0.lock();
        connections.first().filter(|_| connections.len() >= capacity).map(|(pushed_at, _)| *pushed_at)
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

    pub(crate) fn acquire_connection(&self, request: &Request) -> Result<PooledConnection, Failure> {
        let (earlier_shards, later_shards) = self.shared.shards.split_at(self.get_shard_index());
        for shard in later_shards.iter().chain(earlier_shards) {
            let mut connections = shard.0.lock();
            if let Some(index) = connections.iter().rposition(|(_, connection)| connection.can_serve(request)) {
                return Ok(connections.remove(index).1);
            }
        }
        self.shared.open_count.fetch_add(1, Ordering::Relaxed);
        metrics::counter!("quirelog_sqlite_connections_opened_total").increment(1);
        PooledConnection::open(self.shared.options.clone(), request)
    }

    pub(crate) fn release_connection(&self, connection: PooledConnection) {
        let Shared { shards, shard_capacity, .. } = &*self.shared;
        let own_index = self.get_shard_index();
        let Some(displaced) = shards[own_index].push_connection(connection, *shard_capacity) else { return };
        let other_shards = shards[..own_index].iter().chain(&shards[own_index + 1..]);
        if let Some(shard) = other_shards.min_by_key(|shard| shard.get_oldest_time_if_full(*shard_capacity)) {
            shard.push_connection(displaced, *shard_capacity);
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
