//! Searches of all ledgers' workflows, beside the load on the active ones.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use quirelog_client::{Client, FoundWorkflow, WorkflowFilter};
use quirelog_process::parse_duration;
use serde_json::json;

use super::idle_ledgers::{ID_PREFIX, IdleLedgers, SLEEPER_PREFIX, format_ledger_id, list_sleeper_ids};
use crate::fleet::run::{Fleet, print_stats};
use crate::load::LatencyStats;

const FAILED_WORKFLOW_COUNT: u64 = 20;
const WATCHED_LEDGER_COUNT: u64 = 20;
const FAILURE_TIMEOUT: Duration = Duration::from_secs(60);
const SEARCH_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(next_help_heading = "Searches")]
pub struct SearchOptions {
    /// Time in which the serving processes index the workflows that the phase has made fail
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "25s")]
    index_delay: Duration,
    /// Duration of the searches
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "15s")]
    search_duration: Duration,
}

fn build_filter(status: Option<&str>, name: Option<&str>, prefix: Option<String>) -> WorkflowFilter {
    WorkflowFilter { status: status.map(Into::into), name: name.map(Into::into), prefix, journal_version: None }
}

/// `found` must start with the sleeping workflows of the ledgers from `first_index` on, and may have other workflows too.
fn check_sleepers(found: &[FoundWorkflow], first_index: u64, ledger_count: u64) -> anyhow::Result<()> {
    let is_sleeper =
        |found: &&FoundWorkflow| found.session.starts_with(ID_PREFIX) && found.workflow.id.starts_with(SLEEPER_PREFIX);
    let found: Vec<_> =
        found.iter().filter(is_sleeper).map(|found| (found.session.clone(), found.workflow.id.clone())).collect();
    let expected = (first_index..ledger_count)
        .flat_map(|index| list_sleeper_ids(index).map(move |id| (format_ledger_id(index), id)));
    let expected: Vec<_> = expected.take(found.len().max(1)).collect();
    ensure!(found == expected, "a search found {found:?}, expected {expected:?}");
    Ok(())
}

/// Follows the cursor to the end. Returns the workflows, and the number of pages.
async fn search_all(client: &Client, filter: &WorkflowFilter) -> anyhow::Result<(Vec<FoundWorkflow>, usize)> {
    let (mut found, mut cursor) = (Vec::new(), None);
    for page_count in 1.. {
        let page = client.search_workflows(filter, cursor.as_deref()).await?;
        found.extend(page.workflows);
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok((found, page_count));
        }
    }
    unreachable!("the range has no end")
}

async fn time_first_pages(client: &Client, ledger_count: u64, duration: Duration) -> anyhow::Result<()> {
    let labels = ["waiting", "a common name", "waiting, with a random prefix", "failed", "a name that no workflow has"];
    let (mut stats, deadline) = (labels.map(|_| LatencyStats::default()), Instant::now() + duration);
    loop {
        let first_index = rand::random_range(0..ledger_count) / 100 * 100;
        let prefix = format_ledger_id(first_index).strip_suffix("00").map(String::from);
        let searches = [
            (build_filter(Some("waiting"), None, None), Some(0)),
            (build_filter(None, Some("sql_script"), None), Some(0)),
            (build_filter(Some("waiting"), None, prefix), Some(first_index)),
            (build_filter(Some("failed"), None, None), None),
            (build_filter(None, Some("absent"), None), None),
        ];
        for ((filter, first_index), stats) in searches.into_iter().zip(&mut stats) {
            let started_at = Instant::now();
            let found = client.search_workflows(&filter, None).await?.workflows;
            stats.record(started_at.elapsed(), true);
            let is_match = |found: &FoundWorkflow| {
                filter.status.as_ref().is_none_or(|status| *status == found.workflow.status)
                    && filter.name.as_ref().is_none_or(|name| *name == found.workflow.name)
            };
            ensure!(found.iter().all(is_match), "{filter:?} found {found:?}");
            first_index.map(|first_index| check_sleepers(&found, first_index, ledger_count)).transpose()?;
            tokio::time::sleep(SEARCH_INTERVAL).await;
        }
        if Instant::now() >= deadline {
            labels.iter().zip(&stats).for_each(|(label, stats)| print_stats(&format!("first page of {label}"), stats));
            return Ok(());
        }
    }
}

pub async fn measure_searches(fleet: &Fleet, ledgers: &IdleLedgers, options: &SearchOptions) -> anyhow::Result<()> {
    let (client, workflow_id) = (&fleet.client, format!("failure-{}", uuid::Uuid::now_v7()));
    let failing_ids: BTreeSet<_> = (1..=FAILED_WORKFLOW_COUNT)
        .map(|number| format_ledger_id((ledgers.count * number - 1) / FAILED_WORKFLOW_COUNT))
        .collect();
    try_join_all(failing_ids.iter().map(async |id| {
        let (session, input) =
            (client.session(id), json!({"steps": [{"statements": [{"sql": "SELECT * FROM absent"}]}]}));
        session.start_workflow(&workflow_id, "sql_script", input).await?;
        session.wait_for_workflow(&workflow_id, FAILURE_TIMEOUT).await
    }))
    .await?;
    let fetch_epochs = || {
        try_join_all(
            (0..ledgers.count.min(WATCHED_LEDGER_COUNT))
                .map(async |index| anyhow::Ok(client.session(format_ledger_id(index)).get_status().await?.epoch)),
        )
    };
    let script = async {
        tokio::time::sleep(options.index_delay).await;
        let (started_at_s, epochs) = (fleet.record_event("searches"), fetch_epochs().await?);
        time_first_pages(client, ledgers.count, options.search_duration).await?;
        let opened_count =
            fetch_epochs().await?.iter().zip(&epochs).filter(|(later, earlier)| later != earlier).count();
        println!("{opened_count} of the first {} idle ledgers were opened during the searches", epochs.len());
        for (label, filter, expected_ids) in [
            ("failed", build_filter(Some("failed"), None, None), failing_ids.clone()),
            ("a name that no workflow has", build_filter(None, Some("absent"), None), BTreeSet::new()),
        ] {
            let started_at = Instant::now();
            let (found, page_count) = search_all(client, &filter).await?;
            println!("whole search for {label}: {page_count} pages in {:.0?}", started_at.elapsed());
            let found = found.into_iter().filter(|found| filter.name.is_some() || found.workflow.id == workflow_id);
            let ids: Vec<_> = found.map(|found| found.session).collect();
            ensure!(ids.iter().eq(&expected_ids), "{filter:?} found {ids:?}, expected {expected_ids:?}");
        }
        Ok(started_at_s)
    };
    let started_at_s = fleet.run_load(options.index_delay + options.search_duration, script).await?;
    fleet.print_latency(
        "before the searches",
        started_at_s - options.index_delay.as_secs_f64() / 2.0..started_at_s,
        |_| true,
    );
    fleet.print_latency("during the searches", started_at_s.., |_| true);
    Ok(())
}
