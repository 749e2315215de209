//! Limits and thresholds of a serving process's page layer.

use std::time::Duration;

use crate::read::ReadConfig;

#[derive(Clone, Debug)]
pub struct PagesConfig {
    /// Pack caches and the bulk scheduler. `read.use_blocking_threads` also applies to spilled write sets.
    pub read: ReadConfig,
    /// Memory for the tails of all open sessions. Above it, sessions are checkpointed, and the tails borrow up to two
    /// thirds of `read.memory_cache_bytes`. Beyond that, sessions are evicted and reload on their next use.
    pub tail_memory_bytes: u64,
    /// Bytes of hot blobs that the reply to an open may carry.
    pub preload_bytes: u32,
    /// Limit on the rate of opens. One that loads less than 256 KiB counts in proportion. `None` is 1,000 for each worker.
    pub max_opens_per_s: Option<u32>,
    /// Most commits of one session that may await acknowledgement.
    pub window_record_count: usize,
    /// Most bytes of commit records of one session that may await acknowledgement.
    pub window_bytes: u64,
    /// How long a step may wait for hot tier credit before it fails with `HotTierFull`.
    pub admission_timeout: Duration,
    /// Upper bound on one commit record and on the blobs of one edit. At most `MAX_BLOB_BYTES`.
    pub max_blob_bytes: usize,
    /// Upper bound on one hot pack, which is the most that a job adds to a store node's queues at a time.
    pub max_hot_pack_bytes: usize,
    /// A shorter tail is never checkpointed for its size.
    pub min_checkpoint_tail_bytes: u64,
    /// A tail of this size is checkpointed at once, and so is a quarter of it that took 10 s or more to grow. At three
    /// times this size, steps wait for the checkpoint.
    pub max_checkpoint_tail_bytes: u64,
    /// The same, for the bytes of the pages that a tail changes.
    pub max_checkpoint_page_bytes: u64,
    /// Least time between checkpoints of a session whose tail is below both maximums.
    pub checkpoint_interval: Duration,
    /// Number of packs of similar size that triggers a merge, in either tier.
    pub merge_fan_in: usize,
    /// Uncompressed size of the warm set. It is at most a quarter of the current promotion threshold.
    pub warm_set_bytes: u64,
    /// Upper bound on the uncompressed size of one bulk pack, and on the input of one compaction.
    pub max_bulk_pack_bytes: u64,
    /// Most checkpoints, hot merges and rewrites that run at once.
    pub hot_job_count: usize,
    /// Most promotions that run at once. A quarter as many compactions run beside them.
    pub bulk_job_count: usize,
    /// First delay after a failed maintenance job. It doubles up to 64 times this value.
    pub retry_delay: Duration,
}

impl PagesConfig {
    pub(crate) fn get_max_hot_pack_bytes(&self) -> usize {
        self.max_hot_pack_bytes.min(self.max_blob_bytes)
    }
}

impl Default for PagesConfig {
    fn default() -> Self {
        Self {
            read: ReadConfig::default(),
            tail_memory_bytes: 384 << 20,
            preload_bytes: 2 << 20,
            max_opens_per_s: None,
            window_record_count: 1024,
            window_bytes: 4 << 20,
            admission_timeout: Duration::from_secs(2),
            max_blob_bytes: quirelog_protocol::shard::MAX_BLOB_BYTES,
            max_hot_pack_bytes: 512 << 10,
            min_checkpoint_tail_bytes: 64 << 10,
            max_checkpoint_tail_bytes: 16 << 20,
            max_checkpoint_page_bytes: 64 << 20,
            checkpoint_interval: Duration::from_secs(1),
            merge_fan_in: 4,
            warm_set_bytes: 1 << 20,
            max_bulk_pack_bytes: 256 << 20,
            hot_job_count: 16,
            bulk_job_count: 8,
            retry_delay: Duration::from_millis(100),
        }
    }
}
