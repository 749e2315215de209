//! The idle connections that did not fit in a thread's shard of the pool, least recently used first out.
//!
//! A database that was migrated or analyzed by itself has its own root pages and statistics, which SQLite compiles into
//! statements, so it needs its own connection. Parsing 50 tables again costs as much as 20 steps.

use std::collections::BTreeMap;

use crate::connection::{PooledConnection, Request};
use crate::schema::SchemaFingerprint;

/// Tells apart the connections that have one schema.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Slot {
    Shared {
        sequence: u64,
    },
    /// A connection that serves one state replaces the earlier one of its database.
    Bound {
        database_id: u64,
    },
}

struct Entry {
    connection: Box<PooledConnection>,
    size_bytes: u64,
    sequence: u64,
}

#[derive(Default)]
pub(crate) struct SchemaCache {
    entries: BTreeMap<(SchemaFingerprint, Slot), Entry>,
    keys_by_sequence: BTreeMap<u64, (SchemaFingerprint, Slot)>,
    next_sequence: u64,
    pub size_bytes: u64,
}

impl SchemaCache {
    pub fn take_connection(&mut self, request: &Request) -> Option<Box<PooledConnection>> {
        let key = request.schema;
        let shared_range = (key, Slot::Shared { sequence: 0 })..=(key, Slot::Shared { sequence: u64::MAX });
        let find_bound = || self.entries.get_key_value(&(key, Slot::Bound { database_id: request.state.database_id }));
        let (&entry_key, entry) = self.entries.range(shared_range).next_back().or_else(find_bound)?;
        entry.connection.can_serve(request).then(|| self.remove_entry(entry_key))?
    }

    /// Returns the evicted connections. Closing them is slow, so the caller does that outside its lock.
    pub fn insert_connection(
        &mut self,
        connection: Box<PooledConnection>,
        size_bytes: u64,
        capacity_bytes: u64,
    ) -> Vec<PooledConnection> {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let slot = connection
            .get_bound_database()
            .map_or(Slot::Shared { sequence }, |database_id| Slot::Bound { database_id });
        let key = (connection.schema, slot);
        let mut evicted = Vec::from_iter(self.remove_entry(key).map(|connection| *connection));
        self.entries.insert(key, Entry { connection, size_bytes, sequence });
        self.keys_by_sequence.insert(sequence, key);
        self.size_bytes += size_bytes;
        while self.size_bytes > capacity_bytes
            && let Some((_, oldest_key)) = self.keys_by_sequence.pop_first()
        {
            evicted.extend(self.remove_entry(oldest_key).map(|connection| *connection));
        }
        evicted
    }

    fn remove_entry(&mut self, key: (SchemaFingerprint, Slot)) -> Option<Box<PooledConnection>> {
        let entry = self.entries.remove(&key)?;
        self.keys_by_sequence.remove(&entry.sequence);
        self.size_bytes -= entry.size_bytes;
        Some(entry.connection)
    }
}
