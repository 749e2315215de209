//! Expected failures of `restore-shard`.

use super::records::*;
use super::*;

#[tokio::test]
async fn earlier_cut_is_restored_after_a_damaged_segment_has_failed_the_command() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    // The first cut may be too late for its own time to select it.
    fixture.cluster.wait_for_backup().await;
    let earlier_time = fixture.cluster.wait_for_backup().await;
    insert_marker(&fixture.lost[0]).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    damage_objects(&fixture, MARKER, "/segments/").await.unwrap();
    assert!(!fixture.run_command(&["--accept-data-loss"]).await.unwrap().status.success());
    restore_shard_at(&fixture, &earlier_time).await.unwrap();
    commit_step(&fixture.lost[0], 0).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "the second restore dropped the planned message")]
async fn known_issue_second_loss_keeps_the_message_of_a_purged_sender() {
    let mut fixture = Fixture::start(2, 1, false).await.unwrap();
    let earlier_time = run_lost_transfer(&fixture).await.unwrap();
    let sender = fixture.healthy[0].clone();
    const SENDER_MARKER: &str = "marker-of-the-sender";
    let sql = format!("CREATE TABLE notes AS SELECT randomblob(300) || '{SENDER_MARKER}' || randomblob(300)");
    sender.transact(&[Statement::new(sql)]).await.unwrap();
    lose_shard(&mut fixture).await.unwrap();
    assert_eq!(restore_shard_at(&fixture, &earlier_time).await.unwrap()["redelivered_message_count"], 1);
    sender.delete().await.unwrap();
    sender.purge().await.unwrap();
    let is_erased = async || find_objects(&fixture, SENDER_MARKER, "/segments/").await.ok()?.is_empty().then_some(());
    wait_until("the purge has rewritten the sender's segments", is_erased).await;
    lose_shard(&mut fixture).await.unwrap();
    let report = fixture.restore_shards().await.unwrap();
    assert_ne!(report["redelivered_message_count"], 0, "the second restore dropped the planned message");
}
