//! Where a process's options say that the cluster's objects are.

use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BulkLocation {
    /// The bucket and the prefix.
    pub path: String,
    /// A hash, because the URL may hold a credential. Several endpoints can lead to one bucket.
    pub endpoint_hash: u64,
}

impl BulkLocation {
    pub(super) fn new(endpoint: &str, bucket: &str, prefix: &str) -> Self {
        Self { path: format!("{bucket}/{prefix}"), endpoint_hash: xxh3_64(endpoint.trim_end_matches('/').as_bytes()) }
    }

    pub fn compute_hash(&self) -> u64 {
        xxh3_64(self.path.as_bytes()) ^ self.endpoint_hash
    }
}
