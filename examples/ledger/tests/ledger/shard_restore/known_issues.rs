//! Expected failures of `restore-shard`.

use super::records::*;
use super::*;

/// See `journal/bug-damaged-segment-blocks-shard-restore.md`.
#[tokio::test]
#[should_panic(expected = "an earlier run began to restore the state of")]
async fn known_issue_earlier_cut_is_restored_after_a_damaged_segment_has_failed_the_command() {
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
