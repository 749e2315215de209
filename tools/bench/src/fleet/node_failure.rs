//! Scenarios in which one process fails under load: a serving process, or a store node.
//!
//! With `--urls` the fault comes from outside, at `--start-at` plus `--warm-up` plus `--before`. A serving process that fails alone
//! must be the first of `--urls`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::{Method, Request, SlotMap};
use quirelog_dev::Signal;
use quirelog_format::SessionId;
use quirelog_process::parse_duration;
use quirelog_testkit::{LinkFault, StoreNetwork};
use serde_json::json;
use tokio::time::{sleep, sleep_until};

use super::cluster::BYTES_PER_MIB;
use super::ledger::Ledger;
use super::run::{Fleet, FleetOptions, print_stats};
use super::step::{Invoice, Operation};
use crate::load::LatencyStats;

/// The time that the moved ledgers get to return to their normal latency.
const RECOVERY_S: f64 = 10.0;
const MINUTE_S: f64 = 60.0;
/// Between this machine and the one that injects a fault from outside.
const MAX_CLOCK_OFFSET: Duration = Duration::from_millis(50);
/// The bytes that each ledger has read from bulk storage are counted from this long before the failure.
const READ_COUNT_MARGIN: Duration = Duration::from_millis(200);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_STATUS_COUNT: usize = 128;

#[derive(clap::Args)]
pub struct LoadOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    /// Duration of the load before the baseline
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "10s")]
    warm_up: Duration,
    /// Duration of the baseline, which ends with the failure
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "20s")]
    before: Duration,
    /// Duration of the load after the failure
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "20s")]
    after: Duration,
}

#[derive(clap::Args)]
pub struct NodeFailureOptions {
    #[command(flatten)]
    load: LoadOptions,
    /// Send SIGSTOP instead of SIGKILL, so that no connection closes
    #[arg(long)]
    silent: bool,
}

#[derive(clap::Args)]
pub struct ServerFailureOptions {
    #[command(flatten)]
    failure: NodeFailureOptions,
    /// Send no signal, but block each worker at its next commit. Needs a --binary of the `faults` profile
    #[arg(long, conflicts_with_all = ["silent", "tls", "urls"])]
    hang: bool,
}

#[derive(clap::Args)]
pub struct SlowServerOptions {
    #[command(flatten)]
    load: LoadOptions,
    /// Added to what the process sends
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "0s", conflicts_with = "urls")]
    delay: Duration,
    /// The share of its packets that arrive only after a retransmission timeout
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=100), conflicts_with = "urls")]
    loss_percent: u8,
}

impl LoadOptions {
    fn get_failure_delay(&self) -> Duration {
        self.warm_up + self.before
    }
}

impl NodeFailureOptions {
    fn get_signal(&self) -> (Signal, &'static str) {
        if self.silent { (Signal::STOP, "SIGSTOP") } else { (Signal::KILL, "SIGKILL") }
    }
}

pub async fn run_server_failure(ServerFailureOptions { failure, hang }: ServerFailureOptions) -> anyhow::Result<()> {
    let ((signal, signal_name), options) = (failure.get_signal(), failure.load);
    let (mut cluster, fleet) = Fleet::create("f2", &options.fleet).await?;
    let failure_time = tokio::time::Instant::from_std(fleet.monitor.started_at) + options.get_failure_delay();
    ensure!(cluster.base.urls.len() >= 2, "this scenario needs at least 2 serving processes");
    let victim_name = cluster.find_server_name(&cluster.base.urls[0]).await?;
    let victim_client = cluster.create_client(&cluster.base.urls[..1], options.after, Duration::ZERO)?;

    let script = async {
        sleep(options.warm_up + options.before / 4).await;
        let moved_uids = list_owned_ledgers(&fleet, &victim_name, &cluster.base.urls[0]).await?;
        let moved_ledgers = || moved_uids.keys().map(|&index| &fleet.ledgers[index]);
        let large_count = moved_ledgers().filter(|ledger| ledger.is_large).count();
        let moved_mib = moved_ledgers().map(|ledger| ledger.file.size_bytes as f64).sum::<f64>() / BYTES_PER_MIB;
        println!("{victim_name}: {} ledgers, {large_count} of them large, {moved_mib:.0} MiB", moved_uids.len());
        ensure!(tokio::time::Instant::now() < failure_time, "listing the ledgers took too long; raise --before");

        sleep_until(failure_time - READ_COUNT_MARGIN).await;
        let probes = try_join_all(moved_uids.iter().map(|(&index, uid)| Probe::prepare(&fleet, index, uid))).await?;
        sleep_until(failure_time).await;
        let stats_before = cluster.bulk.get_stats().await?;
        let failed_at_s = fleet.record_event(if hang { "hang" } else { signal_name });
        let mut failed_at = failure_time.into_std();
        if hang {
            let points = json!({"commit.prepared": "hang"});
            victim_client.send(Request::new(Method::PUT, "/_fault_points").with_body(points)).await?;
        } else if let Some((processes, _)) = &mut cluster.base.local {
            failed_at = Instant::now();
            processes.signal_node(&victim_name, signal)?;
        } else {
            // A probe that arrived before the signal would commit on the old owner.
            sleep(MAX_CLOCK_OFFSET).await;
        }
        probe_ledgers(&fleet, probes, failed_at).await?;
        let stats = cluster.bulk.get_stats().await?;
        let fetched_mib = (stats.get_bytes - stats_before.get_bytes) as f64 / BYTES_PER_MIB;
        println!(
            "fetched by the whole cluster until the last probe committed: {fetched_mib:.1} MiB in {} GETs, {:.4}% of \
             the moved bytes",
            stats.get_count - stats_before.get_count,
            100.0 * fetched_mib / moved_mib
        );
        Ok((moved_uids, failed_at_s))
    };
    let (moved_uids, failed_at_s) = fleet.run_load(options.get_failure_delay() + options.after, script).await?;

    let (is_moved, recovered_at_s) = (|index| moved_uids.contains_key(&index), failed_at_s + RECOVERY_S);
    let [baseline, ..] = fleet.print_latency("baseline", options.warm_up.as_secs_f64()..failed_at_s - 1.0, |_| true);
    print_pending_steps(&fleet, failed_at_s, is_moved);
    fleet.print_latency("moved, first 2 s", failed_at_s..failed_at_s + 2.0, is_moved);
    fleet.print_latency("not moved, first 2 s", failed_at_s..failed_at_s + 2.0, |index| !is_moved(index));
    let [others, ..] =
        fleet.print_latency("not moved, first 10 s", failed_at_s..recovered_at_s, |index| !is_moved(index));
    print_p99_ratio("not moved, first 10 s", &others, &baseline);
    fleet.print_latency("moved, after 10 s", recovered_at_s.., is_moved);
    print_minutes(&fleet, "moved", failed_at_s, options.after, is_moved);
    print_minutes(&fleet, "all", failed_at_s, options.after, |_| true);
    // A paused owner resumes, fenced, before the audit.
    if let Some((processes, _)) = &mut cluster.base.local {
        processes.signal_node(&victim_name, Signal::CONT)?;
    }
    fleet.finish().await.map(drop)
}

fn print_p99_ratio(label: &str, stats: &LatencyStats, baseline: &LatencyStats) {
    let ratio = stats.get_quantile_ms(0.99) / baseline.get_quantile_ms(0.99);
    println!("{label}: the small ledgers' p99 is {ratio:.2} times the baseline's");
}

/// Prints the latency in each whole minute of `duration`, which begins at `start_s`.
fn print_minutes(
    fleet: &Fleet,
    label: &str,
    start_s: f64,
    duration: Duration,
    includes_ledger: impl Fn(usize) -> bool,
) {
    for minute in 1..=(duration.as_secs_f64() / MINUTE_S) as u32 {
        let end_s = start_s + MINUTE_S * f64::from(minute);
        fleet.print_latency(&format!("{label}, minute {minute}"), end_s - MINUTE_S..end_s, &includes_ledger);
    }
}

/// Prints the time from the failure to the reply, for the load's steps that were sent before it and answered after it.
fn print_pending_steps(fleet: &Fleet, failed_at_s: f64, includes_ledger: impl Fn(usize) -> bool) {
    let mut stats = LatencyStats::default();
    for step in &fleet.recording.lock().load.steps {
        let remaining_s = step.sent_at_s + step.latency.as_secs_f64() - failed_at_s;
        if step.sent_at_s <= failed_at_s && remaining_s > 0.0 && includes_ledger(step.ledger_index) {
            stats.record(Duration::from_secs_f64(remaining_s), step.error_code.is_none());
        }
    }
    print_stats("failure to reply, steps in flight at the failure", &stats);
}

/// Returns the uid of each ledger, by its index.
async fn list_owned_ledgers(
    fleet: &Fleet,
    server_name: &str,
    server_url: &str,
) -> anyhow::Result<BTreeMap<usize, String>> {
    let mut indexes: Vec<_> = (0..fleet.ledgers.len()).collect();
    // The status of every ledger of a whole fleet would take a minute. Release 0.1.0 has no slot map.
    if let Ok(SlotMap { urls, owners: Some(owners), .. }) = fleet.client.get_slot_map().await {
        let get_owner = |id: SessionId| owners[usize::from(id.slot().0)];
        indexes.retain(|&index| {
            let owner = SessionId::new(&fleet.ledgers[index].session_id).ok().and_then(get_owner);
            owner.is_some_and(|owner| urls[owner] == server_url)
        });
    }
    let requests = stream::iter(indexes.iter())
        .map(async |&index| fleet.client.session(&fleet.ledgers[index].session_id).get_status().await);
    let statuses: Vec<_> = requests.buffered(CONCURRENT_STATUS_COUNT).try_collect().await?;
    let owned = indexes.into_iter().zip(statuses).filter(|(_, status)| status.owner.as_deref() == Some(server_name));
    Ok(owned.map(|(index, status)| (index, status.uid)).collect())
}

struct Probe {
    ledger_index: usize,
    /// For a large ledger, its uid and the bytes that it has read from bulk storage before the failure.
    earlier_reads: Option<(String, u64)>,
}

impl Probe {
    async fn prepare(fleet: &Fleet, ledger_index: usize, uid: &str) -> anyhow::Result<Self> {
        let earlier_reads = match fleet.ledgers[ledger_index].is_large {
            true => Some((uid.to_owned(), fleet.monitor.bulk.get_session_read_bytes(uid).await?)),
            false => None,
        };
        Ok(Self { ledger_index, earlier_reads })
    }
}

/// Posts an invoice to every listed ledger at once, and prints the times from `failed_at` to the commits. The client has
/// its default options and still takes the failed process for the owner, so that is where it sends them.
async fn probe_ledgers(fleet: &std::sync::Arc<Fleet>, probes: Vec<Probe>, failed_at: Instant) -> anyhow::Result<()> {
    let probes = probes.into_iter().map(|Probe { ledger_index, earlier_reads }| {
        let fleet = fleet.clone();
        tokio::spawn(async move {
            let ledger = &fleet.ledgers[ledger_index];
            let result = ledger
                .send_request(&fleet.client, Operation::PostInvoice(Invoice::generate(&mut rand::make_rng())))
                .await;
            let (latency, is_success) = (failed_at.elapsed(), result.is_ok());
            let Some((uid, earlier_bytes)) = earlier_reads else { return Ok((latency, is_success, None)) };
            let fetched_bytes = fleet.monitor.bulk.get_session_read_bytes(&uid).await? - earlier_bytes;
            anyhow::Ok((latency, is_success, Some((fetched_bytes, ledger.file.size_bytes))))
        })
    });
    let [mut all_stats, mut large_stats] = [LatencyStats::default(), LatencyStats::default()];
    let mut max_fetched_bytes_by_size = BTreeMap::new();
    for probe in join_all(probes).await {
        let (latency, is_success, large_ledger_bytes) = probe??;
        all_stats.record(latency, is_success);
        if let Some((fetched_bytes, size_bytes)) = large_ledger_bytes {
            large_stats.record(latency, is_success);
            let max_fetched_bytes = max_fetched_bytes_by_size.entry(size_bytes).or_insert(0);
            *max_fetched_bytes = fetched_bytes.max(*max_fetched_bytes);
        }
    }
    print_stats("failure to next commit, all moved ledgers", &all_stats);
    print_stats("failure to next commit, large ledgers", &large_stats);
    let format_share = |(size_bytes, fetched_bytes): (u64, u64)| {
        let [size_mib, fetched_mib] = [size_bytes, fetched_bytes].map(|bytes| bytes as f64 / BYTES_PER_MIB);
        format!("{fetched_mib:.2} of {size_mib:.0} MiB ({:.2}%)", 100.0 * fetched_mib / size_mib)
    };
    let shares: Vec<_> = max_fetched_bytes_by_size.into_iter().map(format_share).collect();
    println!("the most that one large ledger fetched until its probe committed: {}", shares.join(", "));
    Ok(())
}

pub async fn run_slow_server(options: SlowServerOptions) -> anyhow::Result<()> {
    let fault = LinkFault { delay: options.delay, loss_ratio: f64::from(options.loss_percent) / 100.0 };
    let options = options.load;
    let (mut cluster, fleet) = Fleet::create("slow-server", &options.fleet).await?;
    let mut local_link = None;
    if let Some((processes, _)) = &mut cluster.base.local {
        let network = StoreNetwork::install(processes).await?;
        cluster.restart_servers().await?;
        local_link = Some((network, cluster.get_processes()?.nodes()[0].clone()));
    }
    let set_fault = |fault| local_link.iter().try_for_each(|(network, victim)| network.set_fault(victim, fault));
    let victim_name = cluster.find_server_name(&cluster.base.urls[0]).await?;
    let script = async {
        sleep(options.get_failure_delay()).await;
        tokio::task::block_in_place(|| set_fault(fault))?;
        let (failed_at_s, mut was_member) = (fleet.record_event("slow network"), true);
        while fleet.get_time_s() < failed_at_s + options.after.as_secs_f64() {
            let status = fleet.monitor.client.get_cluster().await?;
            let is_member = status["nodes"].as_array().into_iter().flatten().any(|node| node["name"] == victim_name);
            if is_member != std::mem::replace(&mut was_member, is_member) {
                let event = if is_member { "rejoined" } else { "excluded" };
                println!("{victim_name} {event} after {:.1} s", fleet.record_event(event) - failed_at_s);
            }
            sleep(MAP_POLL_INTERVAL).await;
        }
        Ok(failed_at_s)
    };
    let failed_at_s = fleet.run_load(options.get_failure_delay() + options.after, script).await?;
    print_recovery(&fleet, &options, failed_at_s);
    set_fault(LinkFault::default())?;
    fleet.finish().await.map(drop)
}

pub async fn run_server_restart(options: LoadOptions) -> anyhow::Result<()> {
    let (mut cluster, fleet) = Fleet::create("restart-servers", &options.fleet).await?;
    let script = async {
        sleep(options.get_failure_delay()).await;
        let failed_at_s = fleet.record_event("restart");
        if cluster.base.local.is_some() {
            cluster.restart_servers().await?;
        }
        Ok(failed_at_s)
    };
    let failed_at_s = fleet.run_load(options.get_failure_delay() + options.after, script).await?;
    print_recovery(&fleet, &options, failed_at_s);
    print_minutes(&fleet, "all", failed_at_s, options.after, |_| true);
    fleet.finish().await.map(drop)
}

fn print_recovery(fleet: &Fleet, options: &LoadOptions, failed_at_s: f64) {
    let baseline_s = failed_at_s - options.before.as_secs_f64()..failed_at_s - 1.0;
    let [baseline, ..] = fleet.print_latency("baseline", baseline_s, |_| true);
    fleet.print_latency("first 10 s", failed_at_s..failed_at_s + RECOVERY_S, |_| true);
    let [recovered, ..] = fleet.print_latency("after 10 s", failed_at_s + RECOVERY_S.., |_| true);
    print_p99_ratio("after 10 s", &recovered, &baseline);
}

pub async fn run_store_failure(failure: NodeFailureOptions) -> anyhow::Result<()> {
    let ((signal, signal_name), options) = (failure.get_signal(), failure.load);
    let (mut cluster, fleet) = Fleet::create("store-kill", &options.fleet).await?;
    let shard_count = fleet.client.get_slot_map().await?.sequences.len();
    let script = async {
        sleep(options.get_failure_delay()).await;
        if cluster.base.local.is_some() {
            let victim = cluster.find_busiest_leader().await?;
            cluster.get_processes()?.signal_node(&victim, signal)?;
        }
        Ok(fleet.record_event(signal_name))
    };
    let failed_at_s = fleet.run_load(options.get_failure_delay() + options.after, script).await?;
    fleet.print_latency("baseline", options.warm_up.as_secs_f64()..failed_at_s - 1.0, |_| true);
    print_pending_steps(&fleet, failed_at_s, |_| true);
    fleet.print_latency("from 1 s before the failure to 5 s after", failed_at_s - 1.0..failed_at_s + 5.0, |_| true);
    fleet.print_latency("first second", failed_at_s..failed_at_s + 1.0, |_| true);
    for start_s in (5..options.after.as_secs()).step_by(5) {
        let period_s = failed_at_s + start_s as f64..failed_at_s + (start_s + 5) as f64;
        fleet.print_latency(&format!("from {start_s} s"), period_s, |_| true);
    }
    print_shard_latencies(&fleet, shard_count, failed_at_s);
    fleet.finish().await.map(drop)
}

/// Prints the latency of the steps sent from `start_s` on.
fn print_shard_latencies(fleet: &Fleet, shard_count: usize, start_s: f64) {
    let find_shard =
        |ledger: &Ledger| Some(usize::from(SessionId::new(&ledger.session_id).ok()?.slot().0) % shard_count);
    let shards: Vec<_> = fleet.ledgers.iter().map(find_shard).collect();
    let mut stats: Vec<_> = (0..shard_count).map(|_| LatencyStats::default()).collect();
    for step in fleet.recording.lock().load.steps.iter().filter(|step| step.sent_at_s >= start_s) {
        shards[step.ledger_index].into_iter().for_each(|shard| step.add_to(&mut stats[shard]));
    }
    for (shard, stats) in stats.iter().enumerate() {
        print_stats(&format!("after the failure, shard {shard}"), stats);
    }
}
