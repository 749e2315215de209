//! The loss of every store disk under load, and a drill beside the live cluster.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use quirelog_client::{Session, Statement, WorkflowFilter};
use quirelog_testkit::{DevOptions, Role, TestCluster, wait_until};
use serde_json::{Value, json};

use crate::cluster::*;

/// Long enough for the load and the restore on an idle machine. If it ends sooner, the reminder is due at the release.
const PAYMENT_TERM: Duration = Duration::from_secs(15);

pub fn configure_cluster(options: &mut DevOptions) {
    configure_application(options);
    TestCluster::enable_backup(options);
    options.promotion_threshold = Some(128 << 10);
}

/// Commits step `number` of a ledger's sequence under its own key, and returns its LSN.
pub async fn commit_step(ledger: &Session, number: usize) -> Result<u64> {
    let statements = [
        Statement::new("CREATE TABLE IF NOT EXISTS steps(number INTEGER, padding BLOB)"),
        Statement::new("INSERT INTO steps VALUES (?, randomblob(2000))").bind(number as u64),
    ];
    Ok(ledger.transact_with_key(&format!("step-{number}"), &statements).await?.lsn)
}

/// Alternates keyed steps and transfers on every ledger, for ever.
async fn run_load(ledgers: &[Session], acknowledged_lsns: &[Mutex<Vec<u64>>], transfer_count: &AtomicU64) {
    let run_ledger = async |(index, ledger): (usize, &Session)| -> Result<()> {
        for number in 0.. {
            let lsn = commit_step(ledger, number).await?;
            acknowledged_lsns[index].lock().push(lsn);
            let target = ledgers[(index + 1 + number % (LEDGER_COUNT - 1)) % LEDGER_COUNT].id();
            let transfer = json!({ "target_ledger": target, "amount_cents": 1 + number % 100 });
            run_workflow(ledger, &format!("transfer-{number}"), "transfer", transfer).await?;
            transfer_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    };
    try_join_all(ledgers.iter().enumerate().map(run_ledger)).await.expect("the client retries through an outage");
}

/// The source has 4 shards.
async fn restore_cluster(source: &TestCluster, shard_count: u16) -> Result<TestCluster> {
    let configure_target = |options: &mut DevOptions| {
        configure_cluster(options);
        options.shard_count = Some(shard_count);
    };
    let target = source.start_neighbor(configure_target).await?;
    let output = source.run_backup_command(&["restore", &target.get_stores_option()?]).await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(target)
}

async fn count_workflows(cluster: &TestCluster, name: &str, status: &str) -> Result<usize> {
    let filter = WorkflowFilter { name: Some(name.into()), status: Some(status.into()), ..WorkflowFilter::default() };
    Ok(cluster.client.search_workflows(&filter, None).await?.workflows.len())
}

/// Waits for the transfers in flight, and checks that each was withdrawn once and deposited once.
pub async fn assert_money_conserved(cluster: &TestCluster) -> Result<()> {
    let has_settled = async || {
        let counts =
            try_join_all(["running", "waiting"].map(|status| count_workflows(cluster, "transfer", status))).await;
        (counts.ok()? == [0, 0]).then_some(())
    };
    wait_until("the restored transfers have finished", has_settled).await;
    let (mut cash_cents, mut descriptions) = (0, std::collections::BTreeMap::<String, Vec<i64>>::new());
    for ledger in list_ledgers(cluster) {
        cash_cents +=
            query_row(&ledger, "SELECT balance_cents FROM accounts WHERE name = 'cash'").await?[0].as_i64().unwrap();
        let sql = "SELECT description, amount_cents FROM entries JOIN postings ON entry_id = id \
                   WHERE account = 'cash' AND description GLOB '*transfer *'";
        for row in &ledger.query(&[Statement::new(sql)]).await?.results[0].rows {
            descriptions.entry(row[0].as_str().unwrap().into()).or_default().push(row[1].as_i64().unwrap());
        }
    }
    assert_eq!(cash_cents, CAPITAL_CENTS * LEDGER_COUNT as i64);
    assert!(!descriptions.is_empty());
    for (description, amounts) in descriptions {
        assert!(amounts.len() == 2 && amounts[0] == -amounts[1], "{description}: {amounts:?}");
    }
    Ok(())
}

#[tokio::test]
async fn cluster_is_restored_from_the_bucket_after_every_store_disk_is_destroyed_under_load() -> Result<()> {
    destroy_and_restore_cluster(4).await
}

#[tokio::test]
async fn cluster_that_was_destroyed_under_load_is_restored_into_another_shard_count() -> Result<()> {
    destroy_and_restore_cluster(7).await
}

async fn destroy_and_restore_cluster(shard_count: u16) -> Result<()> {
    let (mut source, ledgers) = open_ledgers(TestCluster::start(configure_cluster).await?).await?;
    let acknowledged_lsns: Vec<_> = ledgers.iter().map(|_| Mutex::new(Vec::new())).collect();
    let transfer_count = AtomicU64::new(0);
    let destroy_stores = async {
        let is_promoted = async || {
            let statuses = join_all(ledgers.iter().map(Session::get_status)).await;
            statuses.iter().all(|status| status.as_ref().is_ok_and(|status| status.bulk_bytes > 0)).then_some(())
        };
        wait_until("every ledger has packs in bulk storage", is_promoted).await;
        start_invoice(&ledgers[0], "sleeper", PAYMENT_TERM).await?;
        let archived_counts: Vec<_> = acknowledged_lsns.iter().map(|lsns| lsns.lock().len()).collect();
        source.wait_for_backup().await;
        for node in [source.list_nodes(Role::Store), source.list_nodes(Role::Server)].concat() {
            source.kill_node(&node.name)?;
            std::fs::remove_dir_all(node.data_dir.or(node.cache_dir).unwrap())?;
        }
        anyhow::Ok(archived_counts)
    };
    let archived_counts = tokio::select! {
        counts = destroy_stores => counts?,
        () = run_load(&ledgers, &acknowledged_lsns, &transfer_count) => unreachable!("the load never ends"),
    };
    let verification = source.run_backup_command(&["verify"]).await?;
    assert!(verification.status.success(), "{verification:?}");

    let restored = restore_cluster(&source, shard_count).await?;
    for ((ledger, lsns), archived_count) in list_ledgers(&restored).iter().zip(acknowledged_lsns).zip(archived_counts) {
        let lsns = lsns.into_inner();
        let numbers = query_row(ledger, "SELECT json_group_array(number ORDER BY rowid) FROM steps").await?;
        let numbers: Vec<usize> = serde_json::from_str(numbers[0].as_str().unwrap())?;
        let count = numbers.len();
        assert!(numbers.into_iter().eq(0..count), "{} is no prefix", ledger.id());
        // One more step may have committed without its reply.
        assert!((archived_count..=lsns.len() + 1).contains(&count), "{} has {count} steps", ledger.id());
        for (number, lsn) in lsns.into_iter().enumerate().take(count) {
            assert_eq!(commit_step(ledger, number).await?, lsn);
        }
        assert_eq!(commit_step(ledger, count).await?, commit_step(ledger, count).await?);
        assert_eq!(query_row(ledger, "SELECT count(*) FROM steps").await?, json!([count + 1]));
        assert!(ledger.verify().await?.ok);
    }
    restored.client.release_workflows().await?;
    assert_money_conserved(&restored).await?;
    wait_until("the sleeping invoice has sent its reminder", async || {
        (count_mails(&restored, "sleeper") + count_mails(&source, "sleeper") > 1).then_some(())
    })
    .await;
    Ok(())
}

#[tokio::test]
async fn drill_runs_no_workflow_until_it_is_released_and_leaves_its_source_intact() -> Result<()> {
    let (source, ledgers) = open_ledgers(TestCluster::start(configure_cluster).await?).await?;
    for number in 0..100 {
        commit_step(&ledgers[0], number).await?;
    }
    ledgers[0].run_maintenance("promote").await?;
    start_invoice(&ledgers[0], "invoice", DAY).await?;
    source.wait_for_backup().await;

    let drill = restore_cluster(&source, 4).await?;
    assert_eq!(drill.get_backup_status().await?["are_workflows_paused"], true);
    let copy = drill.client.session(ledgers[0].id());
    copy.cancel_workflow("invoice").await?;
    copy.start_workflow("transfer", "transfer", json!({ "target_ledger": "ledger-1", "amount_cents": 5 })).await?;
    let get_status = async |id| anyhow::Ok(copy.wait_for_workflow(id, Duration::from_secs(1)).await?.status);
    assert_eq!([get_status("invoice").await?, get_status("transfer").await?], ["running", "running"]);
    drill.client.release_workflows().await?;
    wait_for_status(&copy, "transfer", "completed").await;

    drill.client.set_backup_retention(Duration::ZERO).await?;
    copy.delete().await?;
    let is_cleaned_up = |status: &Value| status["bulk_object_count"] == 0 && status["garbage_object_count"] == 0;
    wait_until("the drill has deleted its objects", async || {
        drill.client.get_cluster().await.ok().filter(is_cleaned_up)
    })
    .await;
    assert!(ledgers[0].verify().await?.ok);
    assert_eq!(ledgers[0].get_workflow("invoice").await?.status, "waiting");
    let source_id = source.client.get_cluster().await?["cluster_id"].take();
    let verification =
        source.run_backup_command(&["verify", "--all-history", "--source", source_id.as_str().unwrap()]).await?;
    assert!(verification.status.success(), "{verification:?}");
    Ok(())
}
