//! Expected failures of `restore-shard`.

use quirelog_testkit::StoredObject;

use super::*;

const MARKER: &str = "marker-of-a-stored-row";

/// The random bytes around `MARKER` keep it from being compressed.
async fn insert_marker(ledger: &Session) -> Result<()> {
    let sql = format!("CREATE TABLE notes AS SELECT randomblob(300) || '{MARKER}' || randomblob(300)");
    ledger.transact(&[Statement::new(sql)]).await?;
    Ok(())
}

async fn find_objects(fixture: &Fixture, text: &str, key_part: &str) -> Result<Vec<StoredObject>> {
    let mut objects = fixture.cluster.get_bulk_probe()?.find_objects(text).await?;
    objects.retain(|object| object.key.contains(key_part));
    Ok(objects)
}

/// Flips a bit of `text` in each object whose key has `key_part`.
async fn damage_objects(fixture: &Fixture, text: &str, key_part: &str) -> Result<()> {
    let objects = find_objects(fixture, text, key_part).await?;
    assert!(!objects.is_empty(), "no object with key_part={key_part} has text={text}");
    for mut object in objects {
        let index = object.find_text(text).unwrap();
        object.contents[index] ^= 1;
        fixture.cluster.get_bulk_probe()?.put_object(&object.key, object.contents).await?;
    }
    Ok(())
}

async fn wait_for_purges(fixture: &Fixture) {
    let is_purged =
        async || (fixture.cluster.get_backup_status().await.ok()?["pending_purge_count"] == 0).then_some(());
    wait_until("the purges are complete", is_purged).await;
}

async fn erase_session(fixture: &Fixture, ledger: &Session) -> Result<()> {
    ledger.delete().await?;
    ledger.purge().await?;
    wait_for_purges(fixture).await;
    Ok(())
}

async fn discard_history(fixture: &Fixture) -> Result<()> {
    let body = json!({ "retention_ms": DAY.as_millis(), "discard_history": true });
    fixture.cluster.client.send(Request::new(Method::PUT, "/v1/cluster/backup").with_body(body)).await?;
    wait_for_purges(fixture).await;
    Ok(())
}

async fn lose_shard(fixture: &mut Fixture) -> Result<()> {
    fixture.cluster.wait_for_backup().await;
    fixture.lose_nodes().await?;
    fixture.replace_nodes().await
}

/// Returns the report.
async fn restore_shard_at(fixture: &Fixture, time: &str) -> Result<Value> {
    let output = fixture.run_command(&["--accept-data-loss", "--json", "--at", time]).await?;
    anyhow::ensure!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Returns a time before the transfer `MARKER` to the lost shard.
async fn run_lost_transfer(fixture: &Fixture) -> Result<String> {
    fixture.cluster.wait_for_backup().await;
    let earlier_time = fixture.cluster.wait_for_backup().await;
    run_transfer(&fixture.healthy[0], MARKER, &fixture.lost[0], 11).await?;
    Ok(earlier_time)
}

/// See `journal/bug-damaged-segment-blocks-shard-restore.md`.
#[tokio::test]
#[should_panic(expected = "an earlier run began to restore the state of")]
async fn known_issue_earlier_cut_is_restored_after_a_damaged_segment_has_failed_the_command() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    let earlier_time = fixture.cluster.wait_for_backup().await;
    insert_marker(&fixture.lost[0]).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    damage_objects(&fixture, MARKER, "/segments/").await.unwrap();
    assert!(!fixture.run_command(&["--accept-data-loss"]).await.unwrap().status.success());
    restore_shard_at(&fixture, &earlier_time).await.unwrap();
    commit_step(&fixture.lost[0], 0).await.unwrap();
}

/// See `journal/bug-damaged-session-blocks-shard-release.md`.
#[tokio::test]
#[should_panic(expected = "corrupt_data")]
async fn known_issue_shard_is_released_beside_a_damaged_session() {
    let mut fixture = Fixture::start(2, 2, false).await.unwrap();
    fixture.lost[0].run_maintenance("offload").await.unwrap();
    let uid = fixture.lost[0].get_status().await.unwrap().uid.to_string();
    let earlier_time = run_lost_transfer(&fixture).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    for server in fixture.cluster.list_nodes(Role::Server) {
        fixture.cluster.kill_node(&server.name).unwrap();
        let cache_directory = server.command.iter().find_map(|argument| argument.strip_prefix("--cache-dir="));
        std::fs::remove_dir_all(cache_directory.unwrap()).unwrap();
    }
    let bucket = fixture.cluster.get_bulk_probe().unwrap();
    for mut pack in find_objects(&fixture, "\0", &uid).await.unwrap() {
        pack.contents.iter_mut().step_by(100).for_each(|byte| *byte ^= 1);
        bucket.put_object(&pack.key, pack.contents).await.unwrap();
    }
    fixture.cluster.start_stopped_nodes().unwrap();
    restore_shard_at(&fixture, &earlier_time).await.unwrap();
    fixture.cluster.client.release_workflows().await.unwrap_or_else(|error| panic!("{:?}: {error}", error.code()));
    run_transfer(&fixture.lost[1], "later", &fixture.healthy[1], 22).await.unwrap();
}

/// See `journal/bug-repeated-shard-restore-drops-planned-messages.md`.
#[tokio::test]
#[should_panic(expected = "the repeat dropped the planned message")]
async fn known_issue_repeated_command_keeps_the_message_of_a_sender_that_was_purged_since() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    let earlier_time = run_lost_transfer(&fixture).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    assert_eq!(restore_shard_at(&fixture, &earlier_time).await.unwrap()["redelivered_message_count"], 1);
    erase_session(&fixture, &fixture.healthy[0]).await.unwrap();
    let report = restore_shard_at(&fixture, &earlier_time).await.unwrap();
    assert_ne!(report["redelivered_message_count"], 0, "the repeat dropped the planned message");
}

/// See `journal/bug-interrupted-shard-restore-holds-workflows.md`.
#[tokio::test]
#[should_panic(expected = "has no complete state at or before that time")]
async fn known_issue_interrupted_command_continues_after_its_cut_has_been_discarded() {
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
    fixture.restore_shards().await.unwrap();
    fixture.cluster.client.release_workflows().await.unwrap();
}

/// See `journal/bug-purge-misses-copies-of-restores.md`.
#[tokio::test]
#[should_panic(expected = "the record of a restore has a purged message")]
async fn known_issue_purge_leaves_no_message_of_a_shard_that_was_restored_twice() {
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

/// See `journal/bug-shard-restore-keeps-deleted-session-objects.md`.
#[tokio::test]
#[should_panic(expected = "the bucket has the pack of the purged session")]
async fn known_issue_purge_deletes_the_pack_of_a_session_that_was_deleted_before_the_loss() {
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

/// See `journal/bug-verify-ignores-migrations-and-restore-records.md`.
#[tokio::test]
#[should_panic(expected = "the damaged record was not reported")]
async fn known_issue_verification_reports_the_damaged_record_of_a_shard_restore() {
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
