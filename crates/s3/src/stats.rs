//! What `GET /_stats` reports, and the counters of requests behind it.

use std::collections::HashMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::catalog::is_counted_key;

/// The reply of `GET /_stats`. Request counts start at 0 with the process; the others are durable. Keys under
/// `meta/` are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    pub get_count: u64,
    pub get_bytes: u64,
    pub put_count: u64,
    pub put_bytes: u64,
    pub copy_count: u64,
    pub delete_count: u64,
    pub object_count: u64,
    pub stored_bytes: u64,
    /// PUTs of different bytes to a key that was ever used before.
    pub overwrite_count: u64,
}

#[derive(Default)]
pub struct RequestCounters {
    totals: Mutex<Stats>,
    get_bytes_by_key: Mutex<HashMap<String, u64>>,
}

impl RequestCounters {
    /// The fields about objects are 0.
    pub fn get_stats(&self) -> Stats {
        *self.totals.lock()
    }

    pub fn sum_get_bytes(&self, key_part: &str) -> u64 {
        let bytes_by_key = self.get_bytes_by_key.lock();
        bytes_by_key.iter().filter(|(key, _)| key.contains(key_part)).map(|(_, size_bytes)| size_bytes).sum()
    }

    pub fn record_get(&self, key: &str, size_bytes: u64) {
        if is_counted_key(key) {
            *self.get_bytes_by_key.lock().entry(key.into()).or_default() += size_bytes;
            let mut totals = self.totals.lock();
            totals.get_count += 1;
            totals.get_bytes += size_bytes;
        }
    }

    pub fn record_put(&self, key: &str, size_bytes: u64) {
        if is_counted_key(key) {
            let mut totals = self.totals.lock();
            totals.put_count += 1;
            totals.put_bytes += size_bytes;
        }
    }

    pub fn record_copy(&self) {
        self.totals.lock().copy_count += 1;
    }

    pub fn record_delete(&self, key: &str) {
        self.totals.lock().delete_count += u64::from(is_counted_key(key));
    }
}
