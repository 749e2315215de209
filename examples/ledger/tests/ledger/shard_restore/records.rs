//! What `restore-shard` keeps in the bucket, and what purges and verifications do with it.

use quirelog_testkit::StoredObject;

use super::*;

pub const MARKER: &str = "marker-of-a-stored-row";

/// The random bytes around `MARKER` keep it from being compressed.
pub async fn insert_marker(ledger: &Session) -> Result<()> {
    let sql = format!("CREATE TABLE notes AS SELECT randomblob(300) || '{MARKER}' || randomblob(300)");
    ledger.transact(&[Statement::new(sql)]).await?;
    Ok(())
}

pub async fn find_objects(fixture: &Fixture, text: &str, key_part: &str) -> Result<Vec<StoredObject>> {
    let mut objects = fixture.cluster.get_bulk_probe()?.find_objects(text).await?;
    objects.retain(|object| object.key.contains(key_part));
    Ok(objects)
}

/// Flips a bit of `text` in each object whose key has `key_part`.
pub async fn damage_objects(fixture: &Fixture, text: &str, key_part: &str) -> Result<()> {
    let objects = find_objects(fixture, text, key_part).await?;
    assert!(!objects.is_empty(), "no object with key_part={key_part} has text={text}");
    for mut object in objects {
        let index = object.find_text(text).unwrap();
        object.contents[index] ^= 1;
        fixture.cluster.get_bulk_probe()?.put_object(&object.key, object.contents).await?;
    }
    Ok(())
}

pub async fn wait_for_purges(fixture: &Fixture) {
    let is_purged =
        async || (fixture.cluster.get_backup_status().await.ok()?["pending_purge_count"] == 0).then_some(());
    wait_until("the purges are complete", is_purged).await;
}

pub async fn erase_session(fixture: &Fixture, ledger: &Session) -> Result<()> {
    ledger.delete().await?;
    ledger.purge().await?;
    wait_for_purges(fixture).await;
    Ok(())
}

pub async fn discard_history(fixture: &Fixture) -> Result<()> {
    let body = json!({ "retention_ms": DAY.as_millis(), "discard_history": true });
    fixture.cluster.client.send(Request::new(Method::PUT, "/v1/cluster/backup").with_body(body)).await?;
    wait_for_purges(fixture).await;
    Ok(())
}

pub async fn lose_shard(fixture: &mut Fixture) -> Result<()> {
    fixture.cluster.wait_for_backup().await;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await
}

/// Returns the report.
pub async fn restore_shard_at(fixture: &Fixture, time: &str) -> Result<Value> {
    let output = fixture.run_command(&["--accept-data-loss", "--json", "--at", time]).await?;
    anyhow::ensure!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Returns a time before the transfer `MARKER` to the lost shard.
pub async fn run_lost_transfer(fixture: &Fixture) -> Result<String> {
    fixture.cluster.wait_for_backup().await;
    let earlier_time = fixture.cluster.wait_for_backup().await;
    run_transfer(&fixture.healthy[0], MARKER, &fixture.lost[0], 11).await?;
    Ok(earlier_time)
}

#[tokio::test]
async fn repeated_command_keeps_the_message_of_a_sender_that_was_purged_since() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    let earlier_time = run_lost_transfer(&fixture).await.unwrap();
    // Its last step is in the sender's last segment.
    const SENDER_MARKER: &str = "marker-of-the-sender";
    let sql = format!("CREATE TABLE notes AS SELECT randomblob(300) || '{SENDER_MARKER}' || randomblob(300)");
    fixture.healthy[0].transact(&[Statement::new(sql)]).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    assert!(!find_objects(&fixture, SENDER_MARKER, "/segments/").await.unwrap().is_empty());
    assert_eq!(restore_shard_at(&fixture, &earlier_time).await.unwrap()["redelivered_message_count"], 1);
    fixture.healthy[0].delete().await.unwrap();
    fixture.healthy[0].purge().await.unwrap();
    let is_sender_erased =
        async || find_objects(&fixture, SENDER_MARKER, "/segments/").await.ok()?.is_empty().then_some(());
    wait_until("the purge has rewritten the sender's segments", is_sender_erased).await;
    let report = restore_shard_at(&fixture, &earlier_time).await.unwrap();
    assert_ne!(report["redelivered_message_count"], 0, "the repeat dropped the planned message");
    assert!(!find_objects(&fixture, MARKER, "/meta/restored-").await.unwrap().is_empty());
    let status = fixture.cluster.get_backup_status().await.unwrap();
    assert_eq!(status["pending_purge_count"], 1, "the purge is complete although a record has its message");
    fixture.cluster.client.release_workflows().await.unwrap();
    wait_for_purges(&fixture).await;
    assert!(find_objects(&fixture, MARKER, "/meta/restored-").await.unwrap().is_empty());
    fixture.release_held_sessions(&report).await.unwrap();
    let expected_transfers = [(describe_transfer(&fixture.healthy.remove(0), MARKER), vec![11])].into();
    wait_until("the credit has arrived", async || {
        (fixture.read_transfers().await.ok()? == expected_transfers).then_some(())
    })
    .await;
}

#[tokio::test]
async fn purge_leaves_no_message_of_a_shard_that_was_restored_twice() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    let earlier_time = run_lost_transfer(&fixture).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    restore_shard_at(&fixture, &earlier_time).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    fixture.restore_shards().await.unwrap();
    fixture.cluster.client.release_workflows().await.unwrap();
    for ledger in [&fixture.healthy[0], &fixture.lost[0]] {
        erase_session(&fixture, ledger).await.unwrap();
    }
    let records = find_objects(&fixture, MARKER, "/meta/restored-").await.unwrap();
    assert!(records.is_empty(), "the record of a restore has a purged message");
}

#[tokio::test]
async fn purge_deletes_the_pack_of_a_session_that_was_deleted_before_the_loss() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    let ledger = fixture.lost[0].clone();
    insert_marker(&ledger).await.unwrap();
    ledger.run_maintenance("offload").await.unwrap();
    ledger.delete().await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    fixture.restore_shards().await.unwrap();
    fixture.cluster.client.release_workflows().await.unwrap();
    discard_history(&fixture).await.unwrap();
    ledger.purge().await.unwrap();
    wait_for_purges(&fixture).await;
    let packs = find_objects(&fixture, MARKER, ".pack").await.unwrap();
    assert!(packs.is_empty(), "the bucket has the pack of the purged session");
}

#[tokio::test]
async fn verification_reports_the_damaged_record_of_a_shard_restore() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    fixture.restore_shards().await.unwrap();
    fixture.cluster.client.release_workflows().await.unwrap();
    fixture.cluster.wait_for_backup().await;
    let bucket = fixture.cluster.get_bulk_probe().unwrap();
    let key = bucket.list_keys().await.unwrap().into_iter().find(|key| key.contains("/meta/restored-")).unwrap();
    bucket.put_object(&key, vec![0; 100]).await.unwrap();
    let verification = fixture.cluster.run_backup_command(&["verify", "--all-history"]).await.unwrap();
    assert!(!verification.status.success(), "the damaged record was not reported");
}

#[tokio::test]
async fn restored_shard_deletes_the_pack_of_a_purge_that_was_pending_at_the_loss() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let ledger = fixture.lost[0].clone();
    insert_marker(&ledger).await?;
    ledger.run_maintenance("offload").await?;
    let packs = find_objects(&fixture, MARKER, ".pack").await?;
    assert!(!packs.is_empty());
    erase_session(&fixture, &ledger).await?;
    lose_shard(&mut fixture).await?;
    // The bucket is now as before the purge's last stage.
    for pack in packs {
        fixture.cluster.get_bulk_probe()?.put_object(&pack.key, pack.contents).await?;
    }
    fixture.restore_shards().await?;
    let is_deleted = async || find_objects(&fixture, MARKER, ".pack").await.ok()?.is_empty().then_some(());
    wait_until("the pack is deleted", is_deleted).await;
    Ok(())
}

/// Damages the packs of the session `uid`, and empties the caches that have them.
pub async fn damage_packs(fixture: &mut Fixture, uid: &str) {
    for server in fixture.cluster.list_nodes(Role::Server) {
        fixture.cluster.kill_node(&server.name).unwrap();
        let cache_directory = server.command.iter().find_map(|argument| argument.strip_prefix("--cache-dir="));
        std::fs::remove_dir_all(cache_directory.unwrap()).unwrap();
    }
    let bucket = fixture.cluster.get_bulk_probe().unwrap();
    for mut pack in find_objects(fixture, "\0", uid).await.unwrap() {
        pack.contents.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
        bucket.put_object(&pack.key, pack.contents).await.unwrap();
    }
    fixture.cluster.start_stopped_nodes().unwrap();
}

#[tokio::test]
async fn release_skips_a_damaged_session_whose_messages_the_report_lists() {
    let mut fixture = Fixture::start(2, 2, false).await.unwrap();
    let damaged = fixture.lost[0].clone();
    damaged.run_maintenance("offload").await.unwrap();
    let uid = damaged.get_status().await.unwrap().uid.to_string();
    let earlier_time = run_lost_transfer(&fixture).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    damage_packs(&mut fixture, &uid).await;
    let report = restore_shard_at(&fixture, &earlier_time).await.unwrap();
    let [lost_target] = &report["lost_targets"].as_array().unwrap()[..] else { panic!("{report}") };
    assert_eq!([&lost_target["sender"], &lost_target["target"]], [fixture.healthy[0].id(), damaged.id()]);
    assert!(report["unchecked"].to_string().contains("if it is damaged at the release"), "{report}");
    fixture.cluster.client.release_workflows().await.unwrap();
    run_transfer(&fixture.lost[1], "later", &fixture.healthy[1], 22).await.unwrap();
}

#[tokio::test]
async fn release_names_a_session_that_was_damaged_after_the_report() {
    let mut fixture = Fixture::start(2, 2, false).await.unwrap();
    let damaged = fixture.lost[0].clone();
    damaged.run_maintenance("offload").await.unwrap();
    let uid = damaged.get_status().await.unwrap().uid.to_string();
    let earlier_time = run_lost_transfer(&fixture).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    assert_eq!(restore_shard_at(&fixture, &earlier_time).await.unwrap()["lost_targets"], json!([]));
    damage_packs(&mut fixture, &uid).await;
    let error = fixture.cluster.client.release_workflows().await.unwrap_err().to_string();
    assert!(error.contains(&format!("cannot settle the messages of session {:?}", damaged.id())), "{error}");
    restore_shard_at(&fixture, &earlier_time).await.unwrap();
    fixture.cluster.client.release_workflows().await.unwrap();
}

#[tokio::test]
async fn comparison_lists_the_messages_of_a_session_whose_damage_only_the_release_has_met() {
    let mut fixture = Fixture::start(2, 2, false).await.unwrap();
    let damaged = fixture.lost[0].clone();
    damaged.run_maintenance("offload").await.unwrap();
    let uid = damaged.get_status().await.unwrap().uid.to_string();
    let earlier_time = run_lost_transfer(&fixture).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    restore_shard_at(&fixture, &earlier_time).await.unwrap();
    let intact_packs = find_objects(&fixture, "\0", &uid).await.unwrap();
    damage_packs(&mut fixture, &uid).await;
    fixture.cluster.client.release_workflows().await.unwrap_err();
    for pack in intact_packs {
        fixture.cluster.get_bulk_probe().unwrap().put_object(&pack.key, pack.contents).await.unwrap();
    }
    let report = restore_shard_at(&fixture, &earlier_time).await.unwrap();
    assert_eq!(report["lost_targets"][0]["target"], damaged.id(), "{report}");
    damage_packs(&mut fixture, &uid).await;
    fixture.cluster.client.release_workflows().await.unwrap();
    run_transfer(&fixture.lost[1], "later", &fixture.healthy[1], 22).await.unwrap();
}

#[tokio::test]
async fn comparison_without_a_backup_names_the_release_and_the_upgrade() -> Result<()> {
    let fixture = Fixture::start(2, 1, false).await?;
    let request = Request::new(Method::PUT, "/v1/cluster/backup").with_body(json!({ "retention_ms": 0 }));
    fixture.cluster.client.send(request).await?;
    let output =
        fixture.cluster.run_backup_command(&["compare-messages", &fixture.cluster.get_stores_option()?]).await?;
    assert_refused(output, "upgrade the serving processes first");
    Ok(())
}

#[tokio::test]
async fn comparison_without_a_backup_stores_the_settlement_that_the_previous_release_needs() -> Result<()> {
    let mut fixture = Fixture::start_with_stores(3, 2, 0, true).await?;
    let request = Request::new(Method::PUT, "/v1/cluster/backup").with_body(json!({ "retention_ms": 0 }));
    fixture.cluster.client.send(request).await?;
    // A survivor must have that setting, so the recovery loses no node.
    recover_survivors(&mut fixture.cluster, &[]).await?;
    let arguments = ["compare-messages", "--json", &fixture.cluster.get_stores_option()?];
    let compare =
        async || serde_json::from_slice(&fixture.cluster.run_backup_command(&arguments).await.ok()?.stdout).ok();
    let report: Value = wait_until("the recovered shards answer", compare).await;
    assert_eq!(report["unchecked"], json!(["shard 0: the backup is off", "shard 1: the backup is off"]));
    let keys = fixture.cluster.get_bulk_probe()?.list_keys().await?;
    assert_eq!(keys.iter().filter(|key| key.contains("/meta/restored-")).count(), 2, "{keys:?}");
    let release = async || fixture.cluster.client.release_workflows().await.ok();
    wait_until("the release succeeds", release).await;
    Ok(())
}

#[tokio::test]
async fn interrupted_command_continues_after_its_cut_has_been_discarded() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    // The comparison of the messages waits for a serving process.
    for server in fixture.cluster.list_nodes(Role::Server) {
        fixture.cluster.kill_node(&server.name).unwrap();
    }
    let mut command = fixture.build_command(&fixture.lost_shards, &["--accept-data-loss"]).unwrap();
    let mut child = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let mut lines = tokio::io::AsyncBufReadExt::lines(tokio::io::BufReader::new(child.stderr.take().unwrap()));
    let line = lines.next_line().await.unwrap().unwrap_or_default();
    assert!(line.contains("take queries and transactions again"), "{line}");
    child.kill().await.unwrap();
    fixture.cluster.start_stopped_nodes().unwrap();
    commit_step(&fixture.lost[0], 0).await.unwrap();
    discard_history(&fixture).await.unwrap();
    let report = fixture.restore_shards().await.unwrap();
    assert!(report["unchecked"].to_string().contains("no longer has the restored cut"), "{report}");
    fixture.cluster.client.release_workflows().await.unwrap();
    run_transfer(&fixture.lost[0], "later", &fixture.healthy[0], 11).await.unwrap();
}

#[tokio::test]
async fn purge_is_pending_from_the_start_of_a_comparison() -> Result<()> {
    let mut fixture = Fixture::start(2, 1, false).await?;
    let ledger = fixture.healthy[0].clone();
    fixture.cluster.wait_for_backup().await;
    insert_marker(&ledger).await?;
    fixture.cluster.wait_for_backup().await;
    assert!(!find_objects(&fixture, MARKER, "/segments/").await?.is_empty());
    let survivor = fixture.lost_nodes.remove(0);
    fixture.cluster.kill_node(&survivor)?;
    fixture.lose_nodes().await?;
    recover_survivors(&mut fixture.cluster, &fixture.lost_nodes).await?;
    for ledger in [&ledger, &fixture.lost[0]] {
        wait_until("the recovered shard commits", async || commit_step(ledger, 0).await.ok()).await;
    }
    // The comparison waits for a serving process before it reads the messages.
    for server in fixture.cluster.list_nodes(Role::Server) {
        fixture.cluster.kill_node(&server.name)?;
    }
    let arguments = ["compare-messages", &fixture.cluster.get_stores_option()?];
    let mut child = fixture.cluster.build_backup_command(&arguments)?.spawn()?;
    wait_until("the recovered shard has a record", async || {
        let keys = fixture.cluster.get_bulk_probe().ok()?.list_keys().await.ok()?;
        keys.iter().any(|key| key.contains("/meta/restored-")).then_some(())
    })
    .await;
    child.kill().await?;
    for server in fixture.cluster.list_nodes(Role::Server) {
        fixture.cluster.start_node(&server.name)?;
    }
    ledger.delete().await?;
    ledger.purge().await?;
    let is_erased = async || find_objects(&fixture, MARKER, "/segments/").await.ok()?.is_empty().then_some(());
    wait_until("the purge has rewritten the segments", is_erased).await;
    assert_eq!(fixture.cluster.get_backup_status().await?["pending_purge_count"], 1);
    assert!(fixture.cluster.client.release_workflows().await.is_err(), "no comparison has completed");
    fixture.cluster.run_backup_command(&arguments).await?;
    fixture.cluster.client.release_workflows().await?;
    wait_for_purges(&fixture).await;
    Ok(())
}
