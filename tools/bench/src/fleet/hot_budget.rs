//! Sets the hot budget, and samples each shard's use of its share together with the steps that it refused.

use std::ops::RangeBounds;

use quirelog_client::{Client, Request};
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;

use super::cluster::BYTES_PER_MIB;
use super::run::Fleet;
use crate::cpu::read_stolen_seconds;

pub const UNLIMITED_BUDGET_BYTES: u64 = 1 << 40;

pub async fn set_hot_budget(client: &Client, hot_budget_bytes: u64) -> anyhow::Result<()> {
    let request = Request::new(Method::PUT, "/v1/cluster/hot_budget");
    client.send(request.with_body(json!({ "hot_budget_bytes": hot_budget_bytes }))).await?;
    Ok(())
}

/// An element of `shards` in the reply to `GET /v1/cluster`.
#[derive(Deserialize)]
pub struct ShardSample {
    shard: u16,
    pub hot_bytes: u64,
    pub hot_budget_bytes: u64,
    pub promotion_backlog_bytes: u64,
    /// Waits for credit that ended in `hot_tier_full` so far, including those that the client retried.
    #[serde(skip)]
    refusal_count: f64,
}

impl ShardSample {
    pub fn get_usage_percent(&self) -> f64 {
        100.0 * self.hot_bytes as f64 / self.hot_budget_bytes as f64
    }
}

pub struct BudgetSample {
    pub time_s: f64,
    pub shards: Vec<ShardSample>,
    pub throttled_count: f64,
    pub stolen_s: f64,
}

impl BudgetSample {
    pub async fn take(fleet: &Fleet) -> anyhow::Result<Self> {
        let mut status = fleet.monitor.client.get_cluster().await?;
        anyhow::ensure!(status["unavailable_shards"] == json!([]), "shards {} are down", status["unavailable_shards"]);
        let mut shards: Vec<ShardSample> = serde_json::from_value(status["shards"].take())?;
        for shard in &mut shards {
            let series = format!("quirelog_refused_steps_total{{shard=\"{}\"}}", shard.shard);
            shard.refusal_count = fleet.sum_metric(&series).await?;
        }
        let throttled_count = fleet.sum_metric("quirelog_throttled_steps_total").await?;
        Ok(Self { time_s: fleet.get_time_s(), shards, throttled_count, stolen_s: read_stolen_seconds()? })
    }
}

/// Prints each shard's range of use in `period_s`, and the lowest use at which it refused a step.
pub fn print_shard_usage(label: &str, samples: &[BudgetSample], period_s: impl RangeBounds<f64>) {
    let samples: Vec<_> = samples.iter().filter(|sample| period_s.contains(&sample.time_s)).collect();
    let (Some(first), Some(last)) = (samples.first(), samples.last()) else { return };
    println!("{label}: {} steps throttled", last.throttled_count - first.throttled_count);
    for (index, shard) in last.shards.iter().enumerate() {
        let history: Vec<_> = samples.iter().map(|sample| &sample.shards[index]).collect();
        let percents = || history.iter().map(|shard| shard.get_usage_percent());
        let (min_percent, max_percent) = (percents().fold(f64::INFINITY, f64::min), percents().fold(0.0, f64::max));
        let backlog_mib = history.iter().map(|shard| shard.promotion_backlog_bytes).max().unwrap_or(0) as f64;
        // A refusal happened between two samples, so the fuller one is the nearest evidence of the use at that time.
        let refusal_percent = (history.array_windows().filter(|[start, end]| end.refusal_count > start.refusal_count))
            .map(|[start, end]| start.get_usage_percent().max(end.get_usage_percent()))
            .reduce(f64::min);
        println!(
            "  shard {}: {min_percent:.1} to {max_percent:.1}% of its share, {:.1}% at the end; backlog up to {:.0} \
            MiB; {} refusals{}",
            shard.shard,
            shard.get_usage_percent(),
            backlog_mib / BYTES_PER_MIB,
            shard.refusal_count - history[0].refusal_count,
            refusal_percent.map_or(String::new(), |percent| format!(", at {percent:.1}% or more")),
        );
    }
}
