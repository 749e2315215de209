//! One ledger is restored again and again while all exchange transfers, and nodes are killed and paused.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use parking_lot::Mutex;
use quirelog_client::{Error, PastPoint, ReleaseChoices, Session, Statement, TargetState, UndoneAction};
use quirelog_testkit::{Signal, TestCluster, wait_until};
use serde_json::json;

use crate::cluster::*;
use crate::restore::{assert_money_conserved, configure_cluster};

const ROUND_COUNT: u64 = 6;

#[derive(Default)]
struct Load {
    is_stopped: AtomicBool,
    transfer_count: AtomicU64,
    /// The LSN of each acknowledged note of the first ledger, by its number.
    note_lsns: Mutex<Vec<Option<u64>>>,
}

async fn commit_note(ledger: &Session, number: usize) -> Result<Option<u64>> {
    let insert = Statement::new("INSERT INTO notes VALUES (?, randomblob(2000))").bind(number as u64);
    match ledger.transact_with_key(&format!("note-{number}"), &[insert]).await {
        Ok(reply) => Ok(Some(reply.lsn)),
        Err(Error::Problem(problem)) if problem.detail.contains("has undone that step") => Ok(None),
        Err(error) => Err(error.into()),
    }
}

impl Load {
    /// Every transfer leaves or reaches the first ledger.
    async fn send_transfers(&self, ledgers: &[Session], index: usize) -> Result<()> {
        for number in (0..).take_while(|_| !self.is_stopped.load(Ordering::Relaxed)) {
            let target = &ledgers[if index == 0 { 1 + number % (LEDGER_COUNT - 1) } else { 0 }];
            let (id, transfer) =
                (format!("transfer-{number}"), json!({"target_ledger": target.id(), "amount_cents": 1 + number}));
            ledgers[index].start_workflow(&id, "transfer", transfer).await?;
            // A restore pauses the first ledger's workflows until its release.
            let is_completed = async || {
                (ledgers[index].wait_for_workflow(&id, TIMEOUT).await.ok()?.status == "completed").then_some(())
            };
            wait_until(&format!("{id} of ledger {index} has completed"), is_completed).await;
            self.transfer_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    }

    async fn commit_notes(&self, ledger: &Session) -> Result<()> {
        for number in (0..).take_while(|_| !self.is_stopped.load(Ordering::Relaxed)) {
            let lsn = commit_note(ledger, number).await?;
            self.note_lsns.lock().push(lsn);
        }
        Ok(())
    }

    async fn wait_for_transfers(&self) {
        let expected_count = self.transfer_count.load(Ordering::Relaxed) + 2 * LEDGER_COUNT as u64;
        wait_until("more transfers", async || {
            (self.transfer_count.load(Ordering::Relaxed) >= expected_count).then_some(())
        })
        .await;
    }
}

/// Kills or pauses the owner of `ledger` or a store node, once the restore has reached the stage that `round` selects.
async fn inject_fault(cluster: &mut TestCluster, ledger: &Session, round: u64) -> Result<()> {
    let status = ledger.get_status().await?;
    let name = if round % 3 == 2 { "store-1".to_owned() } else { status.owner.expect("the ledger has an owner") };
    let has_reached_stage = async || {
        let is_pinned = !ledger.list_snapshots().await.ok()?.snapshots.is_empty();
        (ledger.get_status().await.ok()?.is_held || (is_pinned && round < ROUND_COUNT / 2)).then_some(())
    };
    wait_until("the restore has pinned its state or committed", has_reached_stage).await;
    if round.is_multiple_of(2) {
        cluster.kill_node(&name)?;
        cluster.start_node(&name)?;
    } else {
        cluster.signal_node(&name, Signal::STOP)?;
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.signal_node(&name, Signal::CONT)?;
    }
    cluster.wait_until_ready().await
}

async fn rerun_undone_workflows(ledger: &Session) -> Result<()> {
    // A reply can add a target at any time, but only a start makes it unconfirmed, and no workflow of a held ledger runs.
    let work = ledger.get_held_work().await?;
    let undone = work.undone.expect("the ledger took part in transfers after the restored state");
    assert!(undone.requested_count + undone.received_count > 0, "{undone:?}");
    let unconfirmed = work.targets.into_iter().filter(|target| target.state == TargetState::Unconfirmed);
    let choices = ReleaseChoices {
        deliver_to: unconfirmed.map(|target| target.session).collect(),
        rewound: Some(UndoneAction::Rerun),
        requested: Some(UndoneAction::Rerun),
        received: Some(UndoneAction::Rerun),
        ..ReleaseChoices::default()
    };
    Ok(ledger.release_workflows(&choices).await?)
}

#[tokio::test]
async fn restores_under_kills_and_pauses_conserve_money_and_undo_exactly_the_later_steps() -> Result<()> {
    let (mut cluster, ledgers) = open_ledgers(TestCluster::start(configure_cluster).await?).await?;
    let (load, ledger) = (Load::default(), &ledgers[0]);
    ledger.transact(&[Statement::new("CREATE TABLE notes(number INTEGER, padding BLOB)")]).await?;
    cluster.wait_for_backup().await;
    let restore_repeatedly = async {
        let mut undone_lsns = Vec::new();
        for round in 0..ROUND_COUNT {
            load.wait_for_transfers().await;
            let lsn = ledger.get_status().await?.lsn;
            load.wait_for_transfers().await;
            let (reply, fault) =
                tokio::join!(ledger.restore(PastPoint::Lsn(lsn)), inject_fault(&mut cluster, ledger, round));
            let reply = fault.and(Ok(reply?))?;
            undone_lsns.push(reply.restored_lsn + 1..=reply.replaced_lsn);
            rerun_undone_workflows(ledger).await?;
        }
        load.is_stopped.store(true, Ordering::Relaxed);
        anyhow::Ok(undone_lsns)
    };
    let transfers = try_join_all((0..LEDGER_COUNT).map(|index| load.send_transfers(&ledgers, index)));
    let (undone_lsns, ..) = tokio::try_join!(restore_repeatedly, transfers, load.commit_notes(ledger))?;

    let unfinished_sql = "SELECT count(*) FROM _quirelog_workflows WHERE status != 'completed'";
    wait_until("every rerun has completed", async || {
        (query_row(ledger, unfinished_sql).await.ok()? == json!([0])).then_some(())
    })
    .await;
    assert_money_conserved(&cluster).await?;
    assert_eq!(
        query_row(ledger, "SELECT count(*) FROM _quirelog_journal WHERE kind = 'restore'").await?,
        json!([ROUND_COUNT])
    );
    let mut kept_numbers = Vec::new();
    for (number, lsn) in load.note_lsns.into_inner().into_iter().enumerate() {
        let kept_lsn = lsn.filter(|lsn| !undone_lsns.iter().any(|lsns| lsns.contains(lsn)));
        assert_eq!(commit_note(ledger, number).await?, kept_lsn, "note {number}");
        kept_numbers.extend(kept_lsn.map(|_| number));
    }
    let numbers = query_row(ledger, "SELECT json_group_array(number ORDER BY rowid) FROM notes").await?;
    assert_eq!(numbers[0], json!(kept_numbers).to_string());
    assert!(ledger.verify().await?.ok);
    cluster.wait_for_backup().await;
    let verification = cluster.run_backup_command(&["verify", "--all-history"]).await?;
    assert!(verification.status.success(), "{verification:?}");
    Ok(())
}
