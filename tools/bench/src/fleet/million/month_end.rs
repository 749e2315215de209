//! Month end: the peak load on the active ledgers, while timers post an invoice in most of the offloaded ones.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::join_all;
use jiff::Timestamp;
use quirelog_client::{Client, Statement};
use quirelog_process::parse_duration;
use quirelog_testkit::FaultSettings;

use super::idle_ledgers::{IdleLedgers, MonthEnd, build_script_start, commit_and_offload, compute_amount, query_row};
use crate::fleet::ledger::WORKFLOW_TIMEOUT;
use crate::fleet::ledger_file::compute_postings;
use crate::fleet::run::{Fleet, format_stats};
use crate::fleet::serving_cost::CostSample;
use crate::load::{LatencyStats, wait_for_start};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// For the generators to report the daily load before the peak starts.
const PHASE_GAP: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
#[command(next_help_heading = "Month end")]
pub struct MonthEndOptions {
    /// Number of idle ledgers that get a timer
    #[arg(long, value_name = "COUNT", default_value_t = 600_000, value_parser = clap::value_parser!(u64).range(1..))]
    timers: u64,
    /// Time from the start of the phase `timers` until the first is due. All phases before `month-end` must fit in it
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "12m")]
    due_in: Duration,
    /// The period over which the timers are spread
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "1m")]
    due_period: Duration,
    /// Steps per second at month end. --rate is that of the other phases
    #[arg(long, value_name = "RATE", default_value_t = 60_000.0)]
    peak_rate: f64,
    /// Duration of that load before and after the period
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "20s")]
    peak_margin: Duration,
}

/// The invoice's id is its timer's due time.
fn build_invoice_statements(due_ms: i64, amount: i64) -> Vec<Statement> {
    let insert_invoice = "INSERT INTO invoice VALUES (?, ?, CAST(round(unixepoch('subsec') * 1000) AS INTEGER))";
    let mut statements = vec![Statement::new(insert_invoice).bind(due_ms).bind(amount)];
    for (account, amount) in compute_postings(amount, 1, 3) {
        statements
            .push(Statement::new("INSERT INTO posting VALUES (NULL, ?, ?, ?)").bind(due_ms).bind(account).bind(amount));
        statements
            .push(Statement::new("UPDATE account SET balance = balance + ? WHERE id = ?").bind(amount).bind(account));
    }
    statements
}

pub async fn create_timers(ledgers: &IdleLedgers, options: &MonthEndOptions) -> anyhow::Result<()> {
    ensure!(options.timers <= ledgers.count, "--timers {} exceeds --idle-ledgers {}", options.timers, ledgers.count);
    let start_at = Timestamp::now() + options.due_in;
    let duration_ms = options.due_period.as_millis() as i64;
    let month_end = MonthEnd { start_ms: start_at.as_millisecond(), duration_ms, timer_count: options.timers };
    ledgers.record_month_end(month_end).await?;
    println!("the first timer is due at {start_at:.0}");
    let create_timer = move |client: Client, id: String, index| async move {
        let due_ms = month_end.get_due_ms(index);
        let statements = build_invoice_statements(due_ms, compute_amount(index));
        let start = build_script_start(format!("close-{due_ms}"), Timestamp::from_millisecond(due_ms)?, &statements)?;
        commit_and_offload(&client, &id, &[Statement::new("SELECT 1")], vec![start]).await
    };
    ledgers.visit_ledgers("creating timers", options.timers, create_timer).await.map(drop)
}

/// Returns how late the timer of the ledger was.
async fn read_timer_delay(client: Client, id: String, due_ms: i64) -> anyhow::Result<Duration> {
    let deadline = Instant::now() + WORKFLOW_TIMEOUT;
    loop {
        let statement = Statement::new("SELECT (SELECT posted_at_ms FROM invoice WHERE id = ?)").bind(due_ms);
        if let [Some(posted_at_ms)] = query_row::<[Option<i64>; 1]>(&client, &id, statement).await? {
            let delay_ms = u64::try_from(posted_at_ms - due_ms);
            return Ok(Duration::from_millis(
                delay_ms.with_context(|| format!("the timer fired {} ms early", due_ms - posted_at_ms))?,
            ));
        }
        ensure!(Instant::now() < deadline, "the timer has not fired");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn measure_month_end(fleet: &Fleet, ledgers: &IdleLedgers, options: &MonthEndOptions) -> anyhow::Result<()> {
    let month_end = ledgers.list_month_ends().await?.pop().context("run the phase `timers` first")?;
    let (margin, period) = (options.peak_margin, Duration::from_millis(month_end.duration_ms as u64));
    let start_at = Timestamp::from_millisecond(month_end.start_ms)? - margin;
    eprintln!("the peak load starts at {start_at:.0}");
    // Without it, every active ledger would be closed as idle, and the peak would begin with their opens.
    if let Ok(duration) = Duration::try_from(Timestamp::now().duration_until(start_at - PHASE_GAP)) {
        let started_at_s = fleet.record_event("daily load");
        fleet.run_load(duration, async { Ok(()) }).await?;
        fleet.print_latency("daily load", started_at_s + duration.as_secs_f64() / 2.0.., |_| true);
    }
    wait_for_start(Some(start_at)).await.context("raise --due-in")?;
    let script = async {
        let take_sample_after = async |delay| {
            tokio::time::sleep(delay).await;
            CostSample::take(&fleet.monitor).await.inspect_err(|error| eprintln!("skipped a sample: {error:#}")).ok()
        };
        let mark_due_time = async {
            tokio::time::sleep(margin).await;
            fleet.record_event("timers due")
        };
        Ok(tokio::join!(mark_due_time, join_all([margin / 2, margin, margin + period].map(take_sample_after))))
    };
    let ((due_at_s, samples), dropped_count) =
        fleet.run_load_at_rate(options.peak_rate, period + 2 * margin, script).await?;
    let periods_s = [
        ("before the timers", due_at_s - margin.as_secs_f64() / 2.0..due_at_s),
        ("while the timers are due", due_at_s..due_at_s + period.as_secs_f64()),
    ];
    for ((label, period_s), samples) in periods_s.into_iter().zip(samples.windows(2)) {
        fleet.print_latency(label, period_s, |_| true);
        if let [Some(earlier), Some(later)] = samples {
            later.print_increase(earlier, options.peak_rate);
        }
    }
    fleet.print_latency("after the timers", due_at_s + period.as_secs_f64().., |_| true);
    println!("{dropped_count} further requests were not sent, because --max-in-flight others were in flight");

    // A read wakes an overdue ledger, but such a timer is already later than --peak-margin.
    fleet.monitor.bulk.set_faults(FaultSettings::default()).await?;
    let read_delay = move |client, id, index| read_timer_delay(client, id, month_end.get_due_ms(index));
    let mut stats = LatencyStats::default();
    for delay in ledgers.visit_ledgers("reading timers", month_end.timer_count, read_delay).await? {
        stats.record(delay, true);
    }
    println!("timer lateness: {}", format_stats(&stats));
    Ok(())
}
