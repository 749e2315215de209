//! Samples the cluster's storage use, bulk traffic and resident memory during a run.

use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use quirelog_client::{Client, Method, Request};
use quirelog_testkit::{BulkProbe, Stats, sum_samples};
use serde::Deserialize;

use super::cluster::BYTES_PER_MIB;

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const RESIDENT_MEMORY_SERIES: &str = "process_resident_memory_bytes";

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
    /// One for each serving process, without retries.
    pub server_clients: Vec<Client>,
    pub started_at: Instant,
    pub resident_mib: Mutex<f64>,
}

impl Monitor {
    pub async fn take_sample(&self) -> anyhow::Result<ClusterSample> {
        let usage: ClusterUsage = serde_json::from_value(self.client.get_cluster().await?)?;
        anyhow::ensure!(usage.unavailable_shards.is_empty(), "shards {:?} did not answer", usage.unavailable_shards);
        let bulk = self.bulk.get_stats().await?;
        let resident_mib = *self.resident_mib.lock();
        Ok(ClusterSample { time_s: self.started_at.elapsed().as_secs_f64(), usage, bulk, resident_mib })
    }

    /// Separate from `take_sample`, which a paused serving process must not delay.
    pub async fn track_resident_memory(&self) -> std::convert::Infallible {
        loop {
            let requests = self.server_clients.iter().map(|client| read_metrics(client, [RESIDENT_MEMORY_SERIES]));
            let max_bytes = join_all(requests).await.into_iter().flatten().flatten().fold(0.0, f64::max);
            *self.resident_mib.lock() = max_bytes / BYTES_PER_MIB;
            tokio::time::sleep(MEMORY_SAMPLE_INTERVAL).await;
        }
    }

    /// Sums each series over the serving processes, which must all be running.
    pub async fn sum_metrics<const COUNT: usize>(&self, series: [&str; COUNT]) -> anyhow::Result<[f64; COUNT]> {
        let values = try_join_all(self.server_clients.iter().map(|client| read_metrics(client, series))).await?;
        Ok(std::array::from_fn(|index| values.iter().map(|server_values| server_values[index]).sum()))
    }
}

pub async fn read_metrics<const COUNT: usize>(client: &Client, series: [&str; COUNT]) -> anyhow::Result<[f64; COUNT]> {
    let text = client.send(Request::new(Method::GET, "/metrics")).await?.text().await?;
    let mut values = [0.0; COUNT];
    for (value, series) in values.iter_mut().zip(series) {
        *value = sum_samples(&text, series)?;
    }
    Ok(values)
}
