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
