//! Samples the cluster's storage use, bulk traffic and resident memory during a run.

use std::time::{Duration, Instant};

use quirelog_client::Client;
use quirelog_dev::Node;

use quirelog_testkit::{BulkProbe, Stats};
use serde::Deserialize;

use super::cluster::read_memory_mib;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Part of the reply to `GET /v1/cluster`.
#[derive(Clone, Deserialize)]
pub struct ClusterUsage {
    pub hot_bytes: u64,
    pub hot_budget_bytes: u64,
    pub promotion_backlog_bytes: u64,
    unavailable_shards: Vec<u16>,
}

#[derive(Clone)]
pub struct ClusterSample {
    pub time_s: f64,
    pub usage: ClusterUsage,
    pub bulk: Stats,
    /// Of the serving process that uses the most.
    pub resident_mib: f64,
}

pub struct Monitor {
    pub client: Client,
    pub bulk: BulkProbe,
    pub servers: Vec<Node>,
    pub started_at: Instant,
}

impl Monitor {
    pub async fn take_sample(&self) -> anyhow::Result<ClusterSample> {
        let usage: ClusterUsage = serde_json::from_value(self.client.get_cluster().await?)?;
        anyhow::ensure!(usage.unavailable_shards.is_empty(), "shards {:?} did not answer", usage.unavailable_shards);
        // A process that the scenario killed has no status.
        let resident_mib =
            self.servers.iter().filter_map(|node| read_memory_mib(node, "VmRSS").ok()).fold(0.0, f64::max);
        let bulk = self.bulk.get_stats().await?;
        Ok(ClusterSample { time_s: self.started_at.elapsed().as_secs_f64(), usage, bulk, resident_mib })
    }
}
