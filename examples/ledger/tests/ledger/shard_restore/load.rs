//! The loss and the restore under load, checked against what the clients were told.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use quirelog_client::Session;
use quirelog_testkit::{Signal, wait_until};
use serde_json::{Value, json};

use super::fixture::*;
use crate::cluster::*;
use crate::restore::commit_step;

const LEDGERS_PER_SIDE: usize = 6;

/// What one ledger's client was told.
#[derive(Default)]
struct History {
    /// Whether each keyed step was acknowledged.
    steps: Vec<bool>,
    started_transfer_ids: Vec<String>,
}

/// Alternates keyed steps and the starts of transfers. It never waits for a transfer, whose target may be down.
async fn run_client(ledgers: &[Session], index: usize, history: &Mutex<History>, is_stopped: &AtomicBool) {
    let ledger = &ledgers[index];
    for number in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
        let is_acknowledged = commit_step(ledger, number).await.is_ok();
        history.lock().steps.push(is_acknowledged);
        let (id, target) =
            (format!("transfer-{number}"), &ledgers[(index + 1 + number % (ledgers.len() - 1)) % ledgers.len()]);
        let transfer = json!({ "target_ledger": target.id(), "amount_cents": 1 + number % 100 });
        if ledger.start_workflow(&id, "transfer", transfer).await.is_ok() {
            history.lock().started_transfer_ids.push(id);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// The descriptions of the transfers that the report lists as deposited by lost steps.
fn list_reported_transfers(report: &Value) -> Result<BTreeSet<String>> {
    let sends = report["lost_sends"].as_array().unwrap().iter();
    let workflows = sends.flat_map(|send| send["started_workflows"].as_array().unwrap());
    let inputs = workflows.map(|workflow| serde_json::from_str::<Value>(workflow["input"].as_str().unwrap()));
    inputs.map(|input| Ok(input?["description"].as_str().unwrap().to_owned())).collect()
}

#[tokio::test]
async fn other_shards_keep_every_step_and_each_transfer_is_complete_or_reported() -> Result<()> {
    let mut fixture = Fixture::start(4, LEDGERS_PER_SIDE, false).await?;
    let ledgers = [fixture.lost.clone(), fixture.healthy.clone()].concat();
    let (histories, is_stopped) =
        (Vec::from_iter(ledgers.iter().map(|_| Mutex::<History>::default())), AtomicBool::new(false));
    let count_steps = || Vec::from_iter(histories.iter().map(|history| history.lock().steps.len()));
    let wait_for_steps = async |first_index: usize| {
        let counts = count_steps();
        let have_advanced =
            || count_steps().iter().zip(&counts).skip(first_index).all(|(now, before)| *now >= before + 15);
        wait_until("each ledger has taken more steps", async || have_advanced().then_some(())).await;
    };
    let lose_and_restore = async {
        wait_for_steps(0).await;
        let archived_counts = count_steps();
        fixture.stop_backup().await?;
        wait_for_steps(0).await;
        // It wakes in the restored shard, with open sessions and messages of the lost one.
        fixture.cluster.signal_node("server-1", Signal::STOP)?;
        fixture.kill_lost_nodes()?;
        fixture.end_outage().await?;
        let last_lost_counts = count_steps();
        wait_for_steps(LEDGERS_PER_SIDE).await;
        fixture.replace_nodes().await?;
        let report = fixture.restore_shards().await?;
        fixture.cluster.signal_node("server-1", Signal::CONT)?;
        wait_for_steps(0).await;
        fixture.cluster.client.release_workflows().await?;
        fixture.release_held_sessions(&report).await?;
        wait_for_steps(0).await;
        anyhow::Ok((report, archived_counts, last_lost_counts))
    };
    let stop_clients = async {
        let result = lose_and_restore.await;
        is_stopped.store(true, Ordering::Relaxed);
        result
    };
    let clients = join_all((0..ledgers.len()).map(|index| run_client(&ledgers, index, &histories[index], &is_stopped)));
    let (report, archived_counts, last_lost_counts) = tokio::join!(stop_clients, clients).0?;
    assert_eq!(
        (&report["unchecked"], &report["problems"], &report["lost_targets"]),
        (&json!([]), &json!([]), &json!([]))
    );
    fixture.wait_until_transfers_end().await;

    let (transfers, reported_transfers) = (fixture.read_transfers().await?, list_reported_transfers(&report)?);
    let mut lost_step_count = 0;
    for (index, ledger) in ledgers.iter().enumerate() {
        let numbers = query_row(ledger, "SELECT json_group_array(number ORDER BY rowid) FROM steps").await?;
        let numbers: Vec<usize> = serde_json::from_str(numbers[0].as_str().unwrap())?;
        assert!(numbers.is_sorted_by(|left, right| left < right), "{} has a step twice", ledger.id());
        let History { steps, started_transfer_ids } = std::mem::take(&mut *histories[index].lock());
        let absent_numbers =
            Vec::from_iter((0..steps.len()).filter(|number| steps[*number] && !numbers.contains(number)));
        if index < LEDGERS_PER_SIDE {
            // One more reply can have been on its way.
            let lost_range = archived_counts[index]..=last_lost_counts[index];
            assert!(
                absent_numbers.iter().all(|number| lost_range.contains(number)),
                "{absent_numbers:?} {lost_range:?}"
            );
            lost_step_count += absent_numbers.len();
        } else {
            assert!(absent_numbers.is_empty() && !steps.contains(&false), "{}: {absent_numbers:?}", ledger.id());
            assert!(started_transfer_ids.iter().all(|id| transfers.contains_key(&describe_transfer(ledger, id))));
        }
    }
    let is_complete = |amounts: &[i64]| matches!(amounts, [withdrawal, deposit] if *withdrawal == -deposit);
    let incomplete_transfers = Vec::from_iter(transfers.iter().filter(|(_, amounts)| !is_complete(amounts)));
    for (description, amounts) in &incomplete_transfers {
        assert!(reported_transfers.contains(*description), "{description} has {amounts:?}, and is not reported");
    }
    let redelivered_count = report["redelivered_message_count"].as_u64().unwrap();
    assert!(lost_step_count > 0 && redelivered_count > 0 && !incomplete_transfers.is_empty());
    assert!(try_join_all(ledgers.iter().map(Session::verify)).await?.iter().all(|verification| verification.ok));
    Ok(())
}
