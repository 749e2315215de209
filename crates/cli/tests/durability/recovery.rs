//! Ledgers and workflows after long histories, shrinks, interrupted recoveries and bursts of due work.

use std::time::{Duration, Instant};

use futures::future::join_all;
use quirelog_client::Statement;
use quirelog_testkit::{FaultSettings, wait_until};
use serde_json::json;

use crate::bucket::assert_bucket_is_exact;
use crate::ledger::{Ledger, Load, assert_all_intact};
use crate::nodes::*;

#[tokio::test]
async fn ledger_that_grows_shrinks_and_regrows_reopens_exactly_from_each_tier() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 10).await;
    // Each round leaves the shrink in another tier, above the bulk pages of the larger database.
    for (round, operation) in [None, Some("checkpoint"), Some("promote")].into_iter().enumerate() {
        ledger.append_rows(1_500).await;
        ledger.promote_packs().await;
        let large_size_bytes = ledger.session.get_status().await.unwrap().size_bytes;
        ledger.row_count = 20 + round as u64;
        let delete = [Statement::new("DELETE FROM entry WHERE number >= ?").bind(ledger.row_count)];
        ledger.session.transact(&delete).await.unwrap();
        ledger.session.run_maintenance("vacuum").await.unwrap();
        if let Some(operation) = operation {
            ledger.session.run_maintenance(operation).await.unwrap();
        }
        restart_servers(&mut cluster).await;
        ledger.assert_intact().await;
        assert!(ledger.session.get_status().await.unwrap().size_bytes < large_size_bytes / 4);
    }
    ledger.append_rows(500).await;
    restart_servers(&mut cluster).await;
    assert_bucket_is_exact(&cluster, &ledger).await;
}

#[tokio::test]
async fn reopening_after_many_steps_needs_few_bulk_requests() {
    const CLIENT_COUNT: u64 = 50;
    const ROUND_COUNT: u64 = 10;
    let step_count = std::env::var("QUIRELOG_STEP_COUNT").map_or(20_000, |count| count.parse::<u64>().unwrap());
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = Ledger::create(&cluster.client, "acme", 1).await;
    let session = &ledger.session;
    let insert = [Statement::new("INSERT INTO entry VALUES (0, hex(randomblob(100)))")];
    let bulk = cluster.get_bulk_probe().unwrap();
    // Promotions are paced by time, so their number would otherwise fall as steps get faster.
    for round_index in 0..ROUND_COUNT {
        join_all((0..CLIENT_COUNT).map(async |_| {
            for _ in 0..step_count / CLIENT_COUNT / ROUND_COUNT {
                session.transact(&insert).await.unwrap();
            }
        }))
        .await;
        let has_promoted = async || (bulk.get_stats().await.unwrap().put_count > round_index).then_some(());
        wait_until("the round's steps are promoted", has_promoted).await;
    }

    // Prefetch would add requests that the step does not wait for.
    let mut server = cluster.find_node("server-0").unwrap().clone();
    server.command.push("--disk-cache=0".into());
    cluster.define_node(server);
    restart_servers(&mut cluster).await;
    let initial_stats = bulk.get_stats().await.unwrap();
    let reply = session.transact(&[Statement::new("INSERT INTO entry VALUES (0, '') RETURNING rowid")]).await.unwrap();
    let request_count = bulk.get_stats().await.unwrap().get_count - initial_stats.get_count;
    assert_eq!(reply.results[0].rows[0][0], step_count + 2);
    assert!(initial_stats.put_count >= 10, "the history is too short: {initial_stats:?}");
    assert!(request_count <= 32, "{request_count} requests after {initial_stats:?}");
}

#[tokio::test]
async fn crashes_during_recovery_and_a_bulk_outage_leave_nothing_stuck() {
    let mut cluster = start_cluster(3, |options| options.servers = 2).await;
    let mut load = Load::start(&cluster.client).await;
    let mut cold_ledger = Ledger::create(&cluster.client, "acme", 1_000).await;
    cold_ledger.promote_packs().await;
    load.wait_for_progress().await;
    // The pauses place each crash at another stage of the previous recovery. Any timing must pass.
    for uptime_ms in [20, 100, 300, 900] {
        cluster.kill_all_nodes().unwrap();
        ["store-0", "store-1", "store-2"].iter().for_each(|name| remove_witness(&cluster, name));
        cluster.start_stopped_nodes().unwrap();
        tokio::time::sleep(Duration::from_millis(uptime_ms)).await;
    }
    cluster.wait_until_ready().await.unwrap();
    let bulk = cluster.get_bulk_probe().unwrap();
    bulk.set_faults(FaultSettings { outage: true, ..Default::default() }).await.unwrap();
    restart_servers(&mut cluster).await;
    let probe = cold_ledger.with_client(&create_single_attempt_client(&cluster, "server-0", Duration::from_secs(1)));
    assert!(probe.check_rows().await.unwrap_err().is_retryable());
    bulk.set_faults(FaultSettings::default()).await.unwrap();

    cold_ledger.append_rows(1).await;
    cold_ledger.assert_intact().await;
    assert_all_intact(&load.stop().await).await;
}

#[tokio::test]
async fn signals_arrive_once_across_leader_and_owner_changes() {
    const SIGNAL_COUNT: u64 = 6;
    let mut cluster = start_cluster(3, |options| options.servers = 2).await;
    let session = Ledger::create(&cluster.client, "acme", 1).await.session;
    let create_step = |index| {
        let insert = Statement::new("INSERT INTO entry VALUES (?, 'signal')").bind(index);
        json!({"signal": format!("signal-{index}"), "statements": [insert]})
    };
    let script = json!({"steps": (0..SIGNAL_COUNT).map(create_step).collect::<Vec<_>>()});
    session.start_workflow("close", "sql_script", script).await.unwrap();
    // In descending order, so every signal but the last is sent before its wait.
    for index in (0..SIGNAL_COUNT).rev() {
        let owner = session.get_status().await.unwrap().owner.unwrap();
        let signal_name = format!("signal-{index}");
        let crash = async {
            tokio::task::yield_now().await;
            cluster.kill_node(&format!("store-{}", index % 3)).and(cluster.kill_node(&owner))
        };
        let (signal_result, crash_result) =
            tokio::join!(session.signal_workflow("close", &signal_name, json!(null)), crash);
        signal_result.unwrap();
        crash_result.unwrap();
        resume_cluster(&mut cluster).await;
    }
    assert_eq!(session.wait_for_workflow("close", Duration::from_secs(60)).await.unwrap().status, "completed");
    let query = [Statement::new("SELECT group_concat(number) FROM entry WHERE payload = 'signal'")];
    assert_eq!(session.query(&query).await.unwrap().results[0].rows[0][0], "0,1,2,3,4,5");
}

#[tokio::test]
async fn timers_that_expire_together_fire_once_and_let_other_steps_through() {
    const TIMER_COUNT: u64 = 2_000;
    const CLIENT_COUNT: u64 = 50;
    let cluster = start_cluster(1, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 1).await;
    let session = ledger.session.clone();
    session.transact(&[Statement::new("CREATE TABLE firing (timer INTEGER, last_entry INTEGER)")]).await.unwrap();
    let deadline = Instant::now() + Duration::from_secs(3);
    join_all((0..CLIENT_COUNT).map(async |client_index| {
        for timer in (client_index..TIMER_COUNT).step_by(CLIENT_COUNT as usize) {
            let insert = Statement::new("INSERT INTO firing SELECT ?, max(rowid) FROM entry").bind(timer);
            let sleep_ms = deadline.saturating_duration_since(Instant::now()).as_millis() as u64 + 1_000;
            let script = json!({"steps": [{"sleep_ms": sleep_ms, "statements": [insert]}]});
            session.start_workflow(&format!("timer-{timer}"), "sql_script", script).await.unwrap();
        }
    }))
    .await;

    let query = [Statement::new("SELECT count(*), count(DISTINCT timer), count(DISTINCT last_entry) FROM firing")];
    let counts = wait_until("every timer has fired", async || {
        ledger.append_rows(1).await;
        let counts = session.query(&query).await.unwrap().results.remove(0).rows.remove(0);
        (counts[1] == TIMER_COUNT).then_some(counts)
    })
    .await;
    assert_eq!(counts[0], TIMER_COUNT);
    assert!(counts[2].as_u64().unwrap() > 1, "no other step committed between the first and the last timer");
    ledger.assert_intact().await;
}
