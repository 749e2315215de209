//! The CPU time of a step in each tenth of one long workflow.

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::{Client, Method, Statement};
use serde_json::json;
use uuid::Uuid;

use super::{wait_for_counter, wait_for_output};
use crate::app::{COUNTER_SCHEMA, LongWorkflowPlan, configure_app};
use crate::cluster::{BenchCluster, ClusterOptions};
use crate::cpu::CpuSample;

const SEGMENT_COUNT: u32 = 10;
const CONCURRENT_SIGNAL_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct LongWorkflowOptions {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// Steps of each workflow
    #[arg(long, value_name = "COUNT", default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(10..))]
    steps: u32,
}

pub async fn run_long_workflows(options: LongWorkflowOptions) -> anyhow::Result<()> {
    let cluster = BenchCluster::start(&options.cluster, configure_app).await?;
    ensure!(cluster.local.is_some(), "this benchmark starts its own cluster; omit --urls");
    let client = Client::new(&cluster.urls)?;
    let segment_step_count = options.steps / SEGMENT_COUNT;
    println!("CPU time of all processes per step, in us, for each {segment_step_count} steps");
    for (label, has_signal_per_step, generate_key) in [
        ("consecutive steps", false, Uuid::now_v7 as fn() -> Uuid),
        ("a signal for each step, time-ordered keys", true, Uuid::now_v7),
        ("a signal for each step, random keys", true, Uuid::new_v4),
    ] {
        let session = client.session(label);
        session.transact(&[Statement::new(COUNTER_SCHEMA)]).await?;
        let plan = LongWorkflowPlan { segment_count: SEGMENT_COUNT, segment_step_count, has_signal_per_step };
        session.start_workflow("long", "run_segments", json!(plan)).await?;
        let signal = session.build_workflow_request(Method::POST, "long", "/signals/go")?;
        let mut step_costs_us = Vec::new();
        for segment_number in 1..=SEGMENT_COUNT {
            let earlier_sample = CpuSample::take(cluster.list_processes());
            let signal_count = if has_signal_per_step { segment_step_count } else { 1 };
            let signals = (0..signal_count).map(|_| client.send(signal.clone().with_key(&generate_key().to_string())));
            stream::iter(signals).buffer_unordered(CONCURRENT_SIGNAL_COUNT).try_for_each(async |_| Ok(())).await?;
            wait_for_counter(&session, (segment_number * segment_step_count).into()).await?;
            let seconds_by_role = CpuSample::take(cluster.list_processes()).compute_seconds_since(&earlier_sample);
            step_costs_us.push(seconds_by_role.values().sum::<f64>() * 1e6 / f64::from(segment_step_count));
        }
        let step_count = wait_for_output(&session, "long").await?;
        ensure!(step_count == SEGMENT_COUNT * segment_step_count, "the workflow counted {step_count} steps");
        println!("{label}: {step_costs_us:.0?}");
    }
    println!("all checks passed");
    Ok(())
}
