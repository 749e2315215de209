//! A load generator: applies the fleet workload to a set of ledgers that no other generator loads.
//!
//! Each ledger's requests are a Poisson process of their own, so generators with disjoint ledgers add up to the
//! workload of a single one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use quirelog_client::Client;
use rand::RngExt;
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;
use serde::{Deserialize, Serialize};

use super::ledger::Ledger;
use super::step::{Invoice, Operation, REQUESTS_PER_100_STEPS};
use crate::load::{LatencyStats, LoadPlan, run_open_loop};

const LARGE_STEP_SHARE: f64 = 0.2;
const ZIPF_EXPONENT: f64 = 0.8;
const CONCURRENT_OPEN_COUNT: usize = 128;

/// One request. Times are seconds since the start of the run.
#[derive(Serialize, Deserialize)]
pub struct StepSample {
    pub sent_at_s: f64,
    pub latency: Duration,
    pub ledger_index: usize,
    /// `None` for a success.
    pub error_code: Option<Box<str>>,
}

impl StepSample {
    pub fn add_to(&self, stats: &mut LatencyStats) {
        stats.record(self.latency, self.error_code.is_none());
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LoadPhase {
    /// The time since the start of the run at which the phase begins.
    pub start_time_s: f64,
    pub duration: Duration,
    /// Of the whole fleet.
    pub steps_per_s: f64,
    /// Of each generator.
    pub max_in_flight_count: u32,
    /// For the whole fleet, and as many batches.
    pub reports_per_s: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct LoadReport {
    /// Without batches.
    pub steps: Vec<StepSample>,
    pub reports: Vec<StepSample>,
    pub batches: Vec<StepSample>,
    pub retry_count: u64,
    /// Queries included.
    pub success_count: u64,
    pub error_counts: BTreeMap<String, u64>,
    /// Requests that were not sent, because `max_in_flight_count` others were in flight.
    pub dropped_count: u64,
}

impl LoadReport {
    pub fn merge(&mut self, other: Self) {
        self.steps.extend(other.steps);
        self.reports.extend(other.reports);
        self.batches.extend(other.batches);
        self.retry_count += other.retry_count;
        self.success_count += other.success_count;
        self.dropped_count += other.dropped_count;
        for (code, count) in other.error_counts {
            *self.error_counts.entry(code).or_default() += count;
        }
    }

    fn add_sample(&mut self, operation: Operation, sample: StepSample) {
        if let Some(code) = &sample.error_code {
            *self.error_counts.entry(code.to_string()).or_default() += 1;
        }
        match operation {
            Operation::QueryBalance => {}
            Operation::QueryReport => self.reports.push(sample),
            Operation::PostBatch(_) => self.batches.push(sample),
            _ => self.steps.push(sample),
        }
    }
}

pub struct Generator {
    /// The whole fleet.
    pub ledgers: Arc<[Ledger]>,
    /// Of the ledgers that this generator loads.
    pub ledger_indexes: Vec<usize>,
    pub client: Client,
}

impl Generator {
    /// Opens every ledger, and lets the client learn its owner.
    pub async fn open_ledgers(&self) -> anyhow::Result<()> {
        let requests = stream::iter(&self.ledger_indexes).map(|&index| {
            self.ledgers[index].send_request(&self.client, Operation::PayInvoice { key_seed: rand::random() })
        });
        requests.buffer_unordered(CONCURRENT_OPEN_COUNT).try_collect::<()>().await.context("cannot open a ledger")
    }

    pub async fn apply_load(self: &Arc<Self>, phase: LoadPhase) -> anyhow::Result<LoadReport> {
        let (started_at, retry_count_before) = (Instant::now(), self.client.get_retry_count());
        let fleet_shares = compute_step_shares(&self.ledgers);
        let shares: Vec<f64> = self.ledger_indexes.iter().map(|&index| fleet_shares[index]).collect();
        let ordinary_rate_per_s =
            phase.steps_per_s * shares.iter().sum::<f64>() * f64::from(REQUESTS_PER_100_STEPS) / 100.0;
        let large_indexes: Vec<_> =
            self.ledger_indexes.iter().copied().filter(|&index| self.ledgers[index].is_large).collect();
        let large_share =
            large_indexes.len() as f64 / self.ledgers.iter().filter(|ledger| ledger.is_large).count() as f64;
        let periodic_rate_per_s = 2.0 * phase.reports_per_s * large_share;
        let rate_per_s = ordinary_rate_per_s + periodic_rate_per_s;
        let ledger_choice = WeightedAliasIndex::new(shares)?;
        let report = Arc::new(Mutex::new(LoadReport::default()));
        let (generator, shared_report) = (self.clone(), report.clone());
        let plan = LoadPlan::new(rate_per_s, phase.duration, phase.max_in_flight_count);
        let load = run_open_loop(plan, move |rng, sent_at| {
            let (generator, report) = (generator.clone(), shared_report.clone());
            let (ledger_index, operation) = if rng.random_bool(periodic_rate_per_s / rate_per_s) {
                let operation =
                    if rng.random() { Operation::QueryReport } else { Operation::PostBatch(Invoice::generate(rng)) };
                (large_indexes[rng.random_range(0..large_indexes.len())], operation)
            } else {
                let ledger_index = generator.ledger_indexes[ledger_choice.sample(rng)];
                (ledger_index, Operation::generate(rng, generator.ledgers[ledger_index].file.invoice_count))
            };
            (0, async move {
                let result = generator.ledgers[ledger_index].send_request(&generator.client, operation).await;
                let (latency, is_success) = (sent_at.elapsed(), result.is_ok());
                let error_code = result.err().map(|error| Box::<str>::from(error.code().unwrap_or("transport")));
                let sent_at_s = phase.start_time_s + (sent_at - started_at).as_secs_f64();
                report.lock().add_sample(operation, StepSample { sent_at_s, latency, ledger_index, error_code });
                is_success
            })
        });
        let resolve_ledger = |&index: &usize| self.ledgers[index].resolve_periodically(&self.client, rand::random());
        let mut resolvers: FuturesUnordered<_> = self.ledger_indexes.iter().map(resolve_ledger).collect();
        let [stats] = tokio::select! {
            stats = load => stats?,
            Some(never) = resolvers.next() => match never {},
        };
        let report = std::mem::take(&mut *report.lock());
        let dropped_count = stats.error_count - report.error_counts.values().sum::<u64>();
        let retry_count = self.client.get_retry_count() - retry_count_before;
        Ok(LoadReport { success_count: stats.get_success_count(), dropped_count, retry_count, ..report })
    }
}

/// Returns each ledger's share of the steps: Zipf within the small ledgers, and within the large ones.
fn compute_step_shares(ledgers: &[Ledger]) -> Vec<f64> {
    let small_count = ledgers.partition_point(|ledger| !ledger.is_large);
    let compute_class_shares = |(ledger_count, class_share): (usize, f64)| {
        let weights = (1..=ledger_count).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT));
        let weight_sum: f64 = weights.clone().sum();
        weights.map(move |weight| class_share * weight / weight_sum)
    };
    let classes = [(small_count, 1.0 - LARGE_STEP_SHARE), (ledgers.len() - small_count, LARGE_STEP_SHARE)];
    classes.into_iter().flat_map(compute_class_shares).collect()
}
