//! Every replica of a shard is lost, and `backup restore-shard` restores it while the other shards serve.

mod fixture;
mod known_issues;
mod load;
mod records;

use std::time::Duration;

use anyhow::Result;
use jiff::Timestamp;
use ledger::transfer::APPROVAL_THRESHOLD_CENTS;
use quirelog_client::{Method, PastPoint, Request, Session, Statement};
use quirelog_testkit::{Role, TestCluster, wait_until};
use serde_json::{Value, json};

use self::fixture::*;
use crate::cluster::*;
use crate::restore::{commit_step, configure_cluster};

const LARGE_CENTS: i64 = APPROVAL_THRESHOLD_CENTS + 1;

/// The transfer waits for `approve_transfer`.
async fn start_large_transfer(sender: &Session, id: &str, target: &Session, deadline: Option<Timestamp>) -> Result<()> {
    let transfer = json!({ "target_ledger": target.id(), "amount_cents": LARGE_CENTS, "deadline": deadline });
    sender.start_workflow(id, "transfer", transfer).await?;
    wait_for_status(sender, id, "waiting").await;
    Ok(())
}

async fn approve_transfer(sender: &Session, id: &str) -> Result<()> {
    Ok(sender.signal_workflow(id, "approval", json!({ "approver": "ann", "is_approved": true })).await?)
}

async fn count_steps(ledger: &Session) -> Result<Value> {
    Ok(query_row(ledger, "SELECT count(*) FROM steps").await?[0].take())
}

/// The sender and the target of each of the report's `lost_sends`, with the number of workflows that it started.
fn list_lost_sends(report: &Value) -> Vec<Value> {
    let describe =
        |send: &Value| json!([send["sender"], send["target"], send["started_workflows"].as_array().unwrap().len()]);
    let mut sends = Vec::from_iter(report["lost_sends"].as_array().unwrap().iter().map(describe));
    sends.sort_by_key(Value::to_string);
    sends
}

#[tokio::test]
async fn shard_is_refused_until_every_node_has_answered_without_a_replica() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    commit_step(&fixture.lost[0], 0).await?;
    fixture.cluster.wait_for_backup().await;
    let accept = ["--accept-data-loss"];
    assert_refused(fixture.run_command(&accept).await?, "is not lost: store-");
    assert_refused(fixture.run_command_for_shards(&[2], &accept).await?, "there is no shard 2");
    assert_refused(fixture.run_command_for_shards(&[0, 1], &accept).await?, "if every shard is lost");

    fixture.lose_nodes().await?;
    assert_refused(fixture.run_command(&accept).await?, "does not answer may hold a replica");
    let names = fixture.lost_nodes.clone();
    let directories = names.iter().map(|name| fixture.cluster.find_node(name).unwrap().data_dir.clone().unwrap());
    let directories = Vec::from_iter(directories);
    std::fs::rename(directories[0].with_extension("old"), &directories[0])?;
    fixture.cluster.start_node(&names[0])?;
    wait_until("the command sees the surviving replica", async || {
        let output = fixture.run_command(&accept).await.ok()?;
        String::from_utf8_lossy(&output.stderr).contains("does not answer, but is not lost").then_some(())
    })
    .await;

    // No refusal has changed anything.
    directories[1..].iter().try_for_each(|directory| std::fs::rename(directory.with_extension("old"), directory))?;
    fixture.cluster.start_stopped_nodes()?;
    commit_step(&fixture.lost[0], 1).await?;
    assert_eq!(count_steps(&fixture.lost[0]).await?, 2);
    Ok(())
}

#[tokio::test]
async fn messages_of_lost_steps_are_delivered_again_or_listed() -> Result<()> {
    let mut fixture = Fixture::start(2, 5, false).await?;
    let ([credited, payer, repeater, bystander, resurrected], [first, second, third, ..]) = (
        <[_; 5]>::try_from(fixture.lost.clone()).ok().unwrap(),
        <[_; 5]>::try_from(fixture.healthy.clone()).ok().unwrap(),
    );
    let deadline = Timestamp::now() + Duration::from_secs(15);
    start_large_transfer(&repeater, "repeated", &third, Some(deadline)).await?;
    fixture.stop_backup().await?;
    run_transfer(&first, "credit", &credited, 11).await?;
    run_transfer(&payer, "orphan", &second, 22).await?;
    approve_transfer(&repeater, "repeated").await?;
    let first_status = repeater.wait_for_workflow("repeated", TIMEOUT).await?.status;
    assert_eq!(first_status, "completed", "the deadline passed before the lost steps");
    let newcomer = fixture.open_ledger(true).await?;
    run_transfer(&first, "to-newcomer", &newcomer, 33).await?;
    resurrected.delete().await?;
    fixture.lose_nodes().await?;

    run_transfer(&first, "meanwhile", &second, 44).await?;
    fixture.replace_nodes().await?;
    let report = fixture.restore_shards().await?;
    assert_eq!(report["sessions"].as_array().unwrap().len(), 5);
    assert_eq!((&report["redelivered_message_count"], &report["unchecked"]), (&json!(4), &json!([])), "{report}");
    let mut expected_sends = [
        json!([credited.id(), first.id(), 0]),
        json!([payer.id(), second.id(), 1]),
        json!([repeater.id(), third.id(), 1]),
        json!([null, first.id(), 0]),
    ];
    expected_sends.sort_by_key(Value::to_string);
    assert_eq!(list_lost_sends(&report), expected_sends);
    assert_eq!(report["lost_targets"].as_array().unwrap().len(), 1);
    assert_eq!(report["lost_targets"][0]["target"], newcomer.id());
    assert!(resurrected.verify().await?.ok);

    // A live message of the same origin must not overtake the lost one.
    first.start_workflow("later", "transfer", json!({ "target_ledger": credited.id(), "amount_cents": 55 })).await?;
    bystander.start_workflow("held", "transfer", json!({ "target_ledger": first.id(), "amount_cents": 66 })).await?;
    assert_eq!(first.wait_for_workflow("later", Duration::from_secs(2)).await?.status, "waiting");
    assert_eq!(bystander.get_workflow("held").await?.status, "running");
    fixture.cluster.client.release_workflows().await?;
    wait_for_status(&bystander, "held", "completed").await;
    assert_eq!(report["held_sessions"].as_array().unwrap().len(), 4);
    assert!(!bystander.get_held_work().await?.is_held);

    // The rerun makes its call after the deadline, and must not refund what the first one has deposited.
    wait_until("the deadline has passed", async || (Timestamp::now() > deadline).then_some(())).await;
    approve_transfer(&repeater, "repeated").await?;
    fixture.release_held_sessions(&report).await?;
    fixture.wait_until_transfers_end().await;
    let expected_transfers = [
        (describe_transfer(&first, "credit"), vec![-11, 11]),
        (describe_transfer(&payer, "orphan"), vec![22]),
        (describe_transfer(&first, "to-newcomer"), vec![-33]),
        (describe_transfer(&first, "meanwhile"), vec![-44, 44]),
        (describe_transfer(&first, "later"), vec![-55, 55]),
        (describe_transfer(&bystander, "held"), vec![-66, 66]),
        (describe_transfer(&repeater, "repeated"), vec![-LARGE_CENTS, LARGE_CENTS]),
    ];
    assert_eq!(fixture.read_transfers().await?, expected_transfers.into());
    assert_refused(fixture.run_command(&["--accept-data-loss"]).await?, "is not lost");
    Ok(())
}

#[tokio::test]
async fn report_names_the_workflow_and_the_value_of_each_message_and_holds_a_sender_without_workflows() -> Result<()> {
    let mut fixture = Fixture::start(2, 2, false).await?;
    let ([repeater, credited], healthy) =
        (<[_; 2]>::try_from(fixture.lost.clone()).ok().unwrap(), fixture.healthy[0].clone());
    let newcomer = fixture.allocate_session(true).await?;
    commit_step(&newcomer, 0).await?;
    start_large_transfer(&repeater, "repeated", &healthy, None).await?;
    fixture.stop_backup().await?;
    run_workflow(&newcomer, "open", "open_ledger", json!({ "capital_cents": CAPITAL_CENTS })).await?;
    run_transfer(&newcomer, "first", &healthy, 11).await?;
    approve_transfer(&repeater, "repeated").await?;
    wait_for_status(&repeater, "repeated", "completed").await;
    run_transfer(&healthy, "credit", &credited, 22).await?;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    let report = fixture.restore_shards().await?;

    let find_send = |sender: &Session| {
        let send = report["lost_sends"].as_array().unwrap().iter().find(|send| send["sender"] == sender.id());
        send.unwrap_or_else(|| panic!("no message of {} in {report}", sender.id()))
    };
    for (sender, parent_id, is_restored) in [(&newcomer, "first", false), (&repeater, "repeated", true)] {
        let workflow = &find_send(sender)["started_workflows"][0];
        assert_eq!(workflow["parent"], json!({ "session": sender.id(), "id": parent_id }));
        assert_eq!(workflow["is_parent_restored"], is_restored);
    }
    let [reply] = &find_send(&credited)["inbox_messages"].as_array().unwrap()[..] else { panic!("{report}") };
    assert_eq!((&reply["workflow_id"], &reply["is_error"]), (&json!("credit"), &json!(false)));
    fixture.cluster.client.release_workflows().await?;
    assert!(newcomer.get_held_work().await?.is_held);
    let callee_id = reply["name"].as_str().unwrap().strip_prefix("reply:").unwrap();
    assert_eq!(credited.get_workflow(callee_id).await?.status, "running");
    Ok(())
}

#[tokio::test]
async fn restored_sender_pauses_if_it_cannot_repeat_its_lost_message() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let (sender, target) = (fixture.lost[0].clone(), fixture.healthy[0].clone());
    start_large_transfer(&sender, "repeated", &target, None).await?;
    fixture.stop_backup().await?;
    approve_transfer(&sender, "repeated").await?;
    wait_for_status(&sender, "repeated", "completed").await;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    let report = fixture.restore_shards().await?;
    target.delete().await?;
    fixture.cluster.client.release_workflows().await?;
    fixture.release_held_sessions(&report).await?;
    approve_transfer(&sender, "repeated").await?;
    let workflow = wait_for_status(&sender, "repeated", "paused").await;
    assert!(workflow.error.as_str().is_some_and(|error| error.contains("does not repeat its message")), "{workflow:?}");
    Ok(())
}

#[tokio::test]
async fn concurrent_commands_leave_a_shard_that_serves() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    commit_step(&fixture.lost[0], 0).await?;
    fixture.cluster.wait_for_backup().await;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    // Every command finds the shard absent before the first one has read the backup.
    let outputs = futures::future::try_join_all([0; 4].map(|_| fixture.run_command(&["--accept-data-loss"]))).await?;
    assert!(outputs.iter().any(|output| output.status.success()), "{outputs:?}");
    fixture.cluster.client.release_workflows().await?;
    commit_step(&fixture.lost[0], 1).await?;
    assert_eq!(count_steps(&fixture.lost[0]).await?, 2);
    Ok(())
}

#[tokio::test]
async fn shard_that_is_lost_before_the_release_of_another_keeps_its_later_steps() -> Result<()> {
    let mut fixture = Fixture::start_with_stores(9, 3, 1, false).await?;
    fixture.cluster.wait_for_backup().await;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    fixture.restore_shards().await?;

    let first_shard = fixture.lost_shards[0];
    let group = fixture.cluster.client.get_cluster_status().await?.groups.pop().unwrap();
    let second_shard = group.shard.unwrap();
    assert!(group.voters.iter().all(|name| !fixture.lost_nodes.contains(name)), "{:?}", group.voters);
    (fixture.lost_shards, fixture.lost_nodes) = (vec![second_shard], group.voters);
    let ledger = fixture.allocate_session(true).await?;
    commit_step(&ledger, 0).await?;
    fixture.cluster.wait_for_backup().await;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    let output = fixture.run_command_for_shards(&[first_shard, second_shard], &["--accept-data-loss"]).await?;
    assert_refused(output, "was lost after it");
    let report = fixture.restore_shards().await?;
    assert!(report["unchecked"].to_string().contains("was restored by another command"), "{report}");
    assert_eq!(count_steps(&ledger).await?, 1);
    Ok(())
}

#[tokio::test]
async fn damaged_backup_of_another_shard_is_reported_as_unchecked() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let (bucket, prefix) =
        (fixture.cluster.get_bulk_probe()?, format!("/backup/{:04x}/segments/", 1 - fixture.lost_shards[0]));
    fixture.cluster.wait_for_backup().await;
    let earlier_keys = bucket.list_keys().await?;
    fixture.stop_backup().await?;
    run_transfer(&fixture.healthy[0], "credit", &fixture.lost[0], 11).await?;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    assert_eq!(fixture.restore_shards().await?["redelivered_message_count"], 1);

    for key in bucket.list_keys().await?.iter().filter(|key| key.contains(&prefix) && !earlier_keys.contains(key)) {
        bucket.put_object(key, vec![0; 100]).await?;
    }
    let report = fixture.restore_shards().await?;
    assert_ne!(report["unchecked"], json!([]), "{report}");
    Ok(())
}

#[tokio::test]
async fn second_loss_before_the_release_keeps_the_messages_of_the_first() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let (lost, healthy) = (fixture.lost[0].clone(), fixture.healthy[0].clone());
    fixture.stop_backup().await?;
    run_transfer(&healthy, "credit", &lost, 11).await?;
    let mut report = Value::Null;
    for number in 0..2 {
        fixture.lose_nodes().await?;
        fixture.replace_nodes().await?;
        report = fixture.restore_shards().await?;
        assert_eq!(report["redelivered_message_count"], 1, "{report}");
        commit_step(&lost, number).await?;
        fixture.cluster.wait_for_backup().await;
    }
    assert_eq!(count_steps(&lost).await?, 2);

    let early_copy = fixture.cluster.start_neighbor(configure_cluster).await?;
    let output = fixture.cluster.run_backup_command(&["restore", &early_copy.get_stores_option()?]).await?;
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("had been restored in place and not released"),
        "{output:?}"
    );
    drop(early_copy);
    fixture.cluster.client.release_workflows().await?;
    fixture.release_held_sessions(&report).await?;
    fixture.wait_until_transfers_end().await;
    assert_eq!(fixture.read_transfers().await?, [(describe_transfer(&healthy, "credit"), vec![-11, 11])].into());
    Ok(())
}

#[tokio::test]
async fn restored_shard_keeps_its_objects_and_its_history_and_its_backup_continues() -> Result<()> {
    let mut fixture = Fixture::start(2, 3, false).await?;
    let [large, purged, deleted] = <[_; 3]>::try_from(fixture.lost.clone()).ok().unwrap();
    let mut lsns = Vec::new();
    for number in 0..100 {
        lsns.push(commit_step(&large, number).await?);
        commit_step(&deleted, number).await?;
    }
    large.run_maintenance("promote").await?;
    deleted.run_maintenance("promote").await?;
    let early_time = fixture.cluster.wait_for_backup().await;
    start_invoice(&large, "invoice", DAY).await?;
    deleted.delete().await?;
    purged.delete().await?;
    purged.purge().await?;
    let is_purged =
        async || (fixture.cluster.get_backup_status().await.ok()?["pending_purge_count"] == 0).then_some(());
    wait_until("the purge is complete", is_purged).await;
    fixture.stop_backup().await?;
    // Its owner keeps this state in memory, in which nothing is due.
    large.signal_workflow("invoice", "paid", Value::Null).await?;
    wait_for_status(&large, "invoice", "completed").await;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    let report = fixture.restore_shards().await?;
    assert_eq!(report["sessions"].as_array().unwrap().len(), 1, "{report}");
    fixture.cluster.client.release_workflows().await?;

    assert_eq!(large.get_workflow("invoice").await?.status, "waiting");
    assert_eq!(commit_step(&large, 99).await?, lsns[99]);
    for number in 100..200 {
        commit_step(&large, number).await?;
    }
    large.run_maintenance("promote").await?;
    large.run_maintenance("compact").await?;
    assert!(large.verify().await?.ok);
    assert!(purged.get_status().await.is_err() && deleted.get_status().await.is_err());
    fixture.cluster.wait_for_backup().await;
    let past_states = [
        (&large, PastPoint::Lsn(lsns[9]), 10),
        (&large, PastPoint::Time(early_time.clone()), 100),
        (&deleted, PastPoint::Time(early_time.clone()), 100),
    ];
    for (ledger, point, step_count) in past_states {
        let snapshot = ledger.create_past_snapshot(&point, TIMEOUT).await?;
        let statement = Statement::new("SELECT count(*), sum(length(padding)) FROM steps");
        let reply = ledger.query_snapshot(&snapshot.snapshot_id, &[statement]).await?;
        assert_eq!(json!(reply.results[0].rows[0]), json!([step_count, step_count * 2_000]));
    }
    assert!(purged.create_past_snapshot(&PastPoint::Time(early_time.clone()), TIMEOUT).await.is_err());
    for arguments in [&["verify", "--all-history"][..], &["verify", "--at", &early_time]] {
        let verification = fixture.cluster.run_backup_command(arguments).await?;
        assert!(verification.status.success(), "{verification:?}");
    }
    let copy = fixture.cluster.start_neighbor(configure_cluster).await?;
    let output = fixture.cluster.run_backup_command(&["restore", &copy.get_stores_option()?]).await?;
    assert!(output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("warning"), "{output:?}");
    assert_eq!(count_steps(&copy.client.session(large.id())).await?, 200);
    Ok(())
}

#[tokio::test]
async fn offloaded_session_is_restored_to_an_earlier_time_after_the_lost_nodes_are_removed() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let (offloaded, sender) = (fixture.lost[0].clone(), fixture.healthy[0].clone());
    commit_step(&offloaded, 0).await?;
    offloaded.run_maintenance("offload").await?;
    fixture.cluster.wait_for_backup().await;
    let early_time = fixture.cluster.wait_for_backup().await;
    // These steps replace the session's object.
    commit_step(&offloaded, 1).await?;
    run_transfer(&sender, "credit", &offloaded, 11).await?;
    offloaded.run_maintenance("compact").await?;
    offloaded.run_maintenance("offload").await?;
    fixture.cluster.wait_for_backup().await;
    fixture.lose_nodes().await?;
    for name in &fixture.lost_nodes {
        let remove_node = async || {
            fixture.cluster.client.send(Request::new(Method::DELETE, format!("/v1/cluster/stores/{name}"))).await.ok()
        };
        wait_until("the lost node is removed", remove_node).await;
    }

    let output = fixture.run_command(&["--accept-data-loss", "--json", "--at", &early_time]).await?;
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_eq!(list_lost_sends(&report), [json!([offloaded.id(), sender.id(), 0])], "{report}");
    assert_eq!(count_steps(&offloaded).await?, 1);
    fixture.cluster.client.release_workflows().await?;
    fixture.release_held_sessions(&report).await?;
    fixture.wait_until_transfers_end().await;
    assert_eq!(fixture.read_transfers().await?, [(describe_transfer(&sender, "credit"), vec![-11, 11])].into());
    assert!(offloaded.verify().await?.ok);
    Ok(())
}

#[tokio::test]
async fn command_that_is_killed_at_any_time_continues() -> Result<()> {
    let mut fixture = Fixture::start(4, 4, false).await?;
    assert_eq!(fixture.lost_shards.len(), 2);
    fixture.stop_backup().await?;
    for (sender, target) in fixture.healthy.iter().zip(&fixture.lost) {
        run_transfer(sender, "credit", target, 11).await?;
    }
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    // The marker delays the end by 4 s from the first run that changes anything.
    for index in 0..8 {
        let command = fixture.run_command(&["--accept-data-loss"]);
        let _ = tokio::time::timeout(Duration::from_millis(20 + 15 * index * index), command).await;
    }
    wait_until("a run has filled the shards", async || {
        let _ = tokio::time::timeout(Duration::from_secs(2), fixture.run_command(&["--accept-data-loss"])).await;
        let status = fixture.cluster.get_backup_status().await.ok()?;
        (status["state"] == "on" || status["state"] == "writing_base").then_some(())
    })
    .await;
    let report = fixture.restore_shards().await?;
    assert_eq!(report["redelivered_message_count"], 4, "{report}");
    fixture.cluster.client.release_workflows().await?;
    fixture.release_held_sessions(&report).await?;
    fixture.wait_until_transfers_end().await;
    let expected_transfers = fixture.healthy.iter().map(|sender| (describe_transfer(sender, "credit"), vec![-11, 11]));
    assert_eq!(fixture.read_transfers().await?, expected_transfers.collect());
    Ok(())
}

#[tokio::test]
async fn release_is_refused_until_the_command_has_compared_the_messages() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    fixture.stop_backup().await?;
    run_transfer(&fixture.healthy[0], "credit", &fixture.lost[0], 11).await?;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    // The comparison waits for a serving process.
    let servers = fixture.cluster.list_nodes(Role::Server);
    servers.iter().try_for_each(|server| fixture.cluster.kill_node(&server.name))?;
    let mut command = fixture.build_command(&fixture.lost_shards, &["--accept-data-loss"])?;
    let mut child = command.stderr(std::process::Stdio::piped()).spawn()?;
    let mut lines = tokio::io::AsyncBufReadExt::lines(tokio::io::BufReader::new(child.stderr.take().unwrap()));
    let line = lines.next_line().await?.unwrap_or_default();
    assert!(line.contains("take queries and transactions again"), "{line}");
    child.kill().await?;
    fixture.cluster.start_stopped_nodes()?;
    commit_step(&fixture.lost[0], 0).await?;
    let error = fixture.cluster.client.release_workflows().await.unwrap_err();
    assert!(error.to_string().contains("run `quirelog backup restore-shard` again"), "{error}");

    assert_eq!(fixture.restore_shards().await?["redelivered_message_count"], 1);
    assert_eq!(count_steps(&fixture.lost[0]).await?, 1);
    Ok(fixture.cluster.client.release_workflows().await?)
}

#[tokio::test]
async fn old_disk_that_returns_after_the_restore_takes_the_restored_state() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let ledger = fixture.lost[0].clone();
    commit_step(&ledger, 0).await?;
    fixture.stop_backup().await?;
    commit_step(&ledger, 1).await?;
    commit_step(&ledger, 2).await?;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await?;
    fixture.restore_shards().await?;
    commit_step(&ledger, 3).await?;
    for name in fixture.lost_nodes.clone() {
        fixture.cluster.kill_node(&name)?;
        let directory = fixture.cluster.find_node(&name)?.data_dir.clone().unwrap();
        std::fs::remove_dir_all(&directory)?;
        std::fs::rename(directory.with_extension("old"), directory)?;
        fixture.cluster.start_node(&name)?;
        fixture.cluster.wait_until_ready().await?;
    }
    commit_step(&ledger, 4).await?;
    assert_eq!(query_row(&ledger, "SELECT group_concat(number) FROM steps").await?, json!(["0,3,4"]));
    Ok(())
}

#[tokio::test]
async fn shard_is_restored_on_the_survivors_after_a_forced_recovery_of_the_control_group() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, true).await?;
    fixture.stop_backup().await?;
    run_transfer(&fixture.healthy[0], "credit", &fixture.lost[0], 11).await?;
    fixture.lose_nodes().await?;
    recover_survivors(&mut fixture.cluster, &fixture.lost_nodes).await?;
    commit_step(&fixture.healthy[0], 0).await?;
    let report = fixture.restore_shards().await?;
    assert_eq!((&report["redelivered_message_count"], &report["unchecked"]), (&json!(1), &json!([])), "{report}");
    fixture.cluster.client.release_workflows().await?;
    fixture.release_held_sessions(&report).await?;
    fixture.wait_until_transfers_end().await;
    assert_eq!(
        fixture.read_transfers().await?,
        [(describe_transfer(&fixture.healthy[0], "credit"), vec![-11, 11])].into()
    );
    Ok(())
}

/// With five store nodes, the loss of three leaves some shards without a replica, and others with one or two.
#[tokio::test]
async fn restore_of_a_shard_settles_the_messages_that_recovered_shards_had_not_uploaded() -> Result<()> {
    let mut fixture = Fixture::start_with_stores(5, 5, 4, true).await?;
    fixture.stop_backup().await?;
    for (sender, target) in fixture.healthy.iter().zip(&fixture.lost) {
        run_transfer(sender, "credit", target, 11).await?;
    }
    // The survivors must not upload their queues before they stop.
    fixture.cluster.list_nodes(Role::Store).iter().try_for_each(|node| fixture.cluster.kill_node(&node.name))?;
    fixture.lose_nodes().await?;
    recover_survivors(&mut fixture.cluster, &fixture.lost_nodes).await?;
    let report = wait_until("the recovered shards answer", async || fixture.restore_shards().await.ok()).await;
    assert_ne!(report["recovered_shards"], json!([]), "{report}");
    assert_eq!(report["unchecked"], json!([]), "{report}");
    fixture.cluster.client.release_workflows().await?;
    fixture.release_held_sessions(&report).await?;
    fixture.wait_until_transfers_end().await;
    // A survivor may lack the last steps of a transfer, or all of them.
    let transfers = fixture.read_transfers().await?;
    assert!(!transfers.is_empty() && transfers.values().all(|amounts| *amounts == [-11, 11]), "{transfers:?}");
    Ok(())
}

#[tokio::test]
async fn messages_of_a_forced_recovery_are_delivered_again_or_listed() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let (recovered, intact) = (fixture.lost[0].clone(), fixture.healthy[0].clone());
    fixture.cluster.wait_for_backup().await;
    fixture.cluster.wait_for_backup().await;
    let survivor = fixture.lost_nodes.remove(0);
    fixture.cluster.kill_node(&survivor)?;
    run_transfer(&intact, "incoming", &recovered, 11).await?;
    run_transfer(&recovered, "outgoing", &intact, 22).await?;
    fixture.lose_nodes().await?;
    recover_survivors(&mut fixture.cluster, &fixture.lost_nodes).await?;
    commit_step(&recovered, 0).await?;
    let error = fixture.cluster.client.release_workflows().await.unwrap_err();
    assert!(error.to_string().contains("run `quirelog backup compare-messages`"), "{error}");
    assert_refused(fixture.run_command(&["--accept-data-loss"]).await?, "is not lost");

    let arguments = ["compare-messages", "--json", &fixture.cluster.get_stores_option()?];
    let output = fixture.cluster.run_backup_command(&arguments).await?;
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_refused(output, "need your decision");
    assert_eq!(report["unchecked"], json!([]), "{report}");
    assert!(list_lost_sends(&report).contains(&json!([recovered.id(), intact.id(), 1])), "{report}");
    fixture.cluster.client.release_workflows().await?;
    fixture.release_held_sessions(&report).await?;
    fixture.wait_until_transfers_end().await;
    let expected_transfers = [
        (describe_transfer(&intact, "incoming"), vec![-11, 11]),
        (describe_transfer(&recovered, "outgoing"), vec![22]),
    ];
    assert_eq!(fixture.read_transfers().await?, expected_transfers.into());
    assert_refused(fixture.cluster.run_backup_command(&arguments).await?, "no shard awaits its release");
    Ok(())
}

#[tokio::test]
async fn forced_recovery_from_a_survivor_that_missed_the_release_of_a_restore_is_settled() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let (restored, intact) = (fixture.lost[0].clone(), fixture.healthy[0].clone());
    records::lose_shard(&mut fixture).await?;
    fixture.restore_shards().await?;
    restored.start_workflow("paused", "transfer", json!({ "target_ledger": intact.id(), "amount_cents": 22 })).await?;
    fixture.cluster.wait_for_backup().await;
    fixture.cluster.wait_for_backup().await;
    let survivor = fixture.lost_nodes.remove(0);
    fixture.cluster.kill_node(&survivor)?;
    wait_until("the release succeeds", async || fixture.cluster.client.release_workflows().await.ok()).await;
    wait_for_status(&restored, "paused", "completed").await;
    run_transfer(&intact, "incoming", &restored, 11).await?;
    fixture.lose_nodes().await?;
    recover_survivors(&mut fixture.cluster, &fixture.lost_nodes).await?;
    commit_step(&restored, 0).await?;

    let report = wait_until("the recovered shards answer", async || fixture.restore_shards().await.ok()).await;
    let sends = report["lost_sends"].as_array().unwrap().iter();
    let starts = sends.flat_map(|send| send["started_workflows"].as_array().unwrap());
    assert_eq!(Vec::from_iter(starts.map(|start| &start["is_parent_restored"])), [true], "{report}");
    fixture.cluster.client.release_workflows().await?;
    fixture.release_held_sessions(&report).await?;
    fixture.wait_until_transfers_end().await;
    let expected_transfers = [
        (describe_transfer(&intact, "incoming"), vec![-11, 11]),
        (describe_transfer(&restored, "paused"), vec![-22, 22]),
    ];
    assert_eq!(fixture.read_transfers().await?, expected_transfers.into());
    Ok(())
}

/// Follows the runbook of a forced recovery.
async fn recover_survivors(cluster: &mut TestCluster, lost_names: &[String]) -> Result<()> {
    let find_value = |node: &quirelog_testkit::Node, option: &str| {
        node.command.iter().find_map(|argument| argument.strip_prefix(option)).unwrap().to_owned()
    };
    let (lost_nodes, survivors): (Vec<_>, Vec<_>) =
        cluster.list_nodes(Role::Store).into_iter().partition(|node| lost_names.contains(&node.name));
    let lost_ids = Vec::from_iter(lost_nodes.iter().map(|node| find_value(node, "--node-id="))).join(",");
    let peers = Vec::from_iter(survivors.iter().map(|node| find_value(node, "--listen="))).join(",");
    survivors.iter().try_for_each(|node| cluster.kill_node(&node.name))?;
    for mut node in survivors {
        let mut command = tokio::process::Command::new(quirelog_dev::find_quirelog_binary()?);
        command.args(["recover-store", "--replace-original", "--accept-data-loss", "--bulk-anonymous"]);
        command.args(["--node-id", &find_value(&node, "--node-id=")]);
        command.args((!lost_ids.is_empty()).then(|| format!("--lost-nodes={lost_ids}")));
        command
            .args(["--bulk-endpoint", &cluster.find_node("s3")?.url])
            .arg("--data-dir")
            .arg(node.data_dir.as_ref().unwrap());
        let output = command.output().await?;
        assert!(output.status.success(), "{output:?}");
        node.command.retain(|argument| !argument.starts_with("--peers="));
        node.command.push(format!("--peers={peers}"));
        let name = node.name.clone();
        cluster.define_node(node);
        cluster.start_node(&name)?;
    }
    Ok(())
}
