//! Checks the backup: past states through the API, and restores from copies of the bucket at random moments.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use futures::future::try_join_all;
use http::Method;
use quirelog::rusqlite::{Connection, OptionalExtension};
use quirelog_backup::{Bucket, RestorePlan, fetch_status, submit_command};
use quirelog_format::{ClusterId, SessionId, ShardId};
use quirelog_pages::{Pages, PagesConfig};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::{ArchiveCommand, ArchiveStatus};
use quirelog_state::MemoryStore;
use serde_json::{Value, json};

use super::client::{Client, parse_last_result};
use super::workflow::LIST_EFFECTS_SQL;
use crate::Check;
use crate::checker::{ObservedStore, parse_effects};
use crate::environment::Host;
use crate::scenario::{FAULT_PHASE_MS, Scenario};

impl Client {
    /// Reads an acknowledged state from the backup, which may have lost it to a gap or to the retention.
    pub async fn read_past_state(&self, session: &str) {
        let Scenario { world, effects, .. } = &*self.scenario;
        let Some((lsn, expected_list)) = effects.draw_acknowledged_state(session) else { return };
        let (path, body) = (format!("/{session}/snapshots"), json!({"lsn": lsn, "ttl_ms": 20_000}));
        let reply = match self.send_request(Method::POST, &path, None, &body).await {
            Ok(reply) => reply,
            Err(failure) if failure.code == "not_found" => return world.count_event("backup.states_not_retained"),
            Err(_) => return,
        };
        // The snapshot must outlast the expiry of its history.
        world.sleep_randomly(0..2_000).await;
        let path = format!("{path}/{}", reply["snapshot_id"].as_str().expect("a snapshot has an id"));
        let query = json!({"statements": [{"sql": LIST_EFFECTS_SQL}]});
        if let Ok(reply) = self.send_request(Method::POST, &format!("{path}/query"), None, &query).await {
            world.count_event("backup.past_states_read");
            if parse_last_result(&reply) != expected_list {
                let detail = format!("{session} at LSN {lsn} is {reply}, expected {expected_list:?}");
                world.record_violation(Check::Backup, detail);
            }
        }
        drop(self.send_request(Method::DELETE, &path, None, &Value::Null).await);
    }
}

/// Restores a retained time again and again, each time from the bucket as it is at that instant.
pub async fn run_drills(scenario: Arc<Scenario>) {
    let store = ObservedStore::connect(scenario.clone(), Host::Auditor).await;
    let fetch_statuses = || try_join_all(scenario.list_shards().map(|shard| fetch_status(&*store, shard)));
    loop {
        scenario.world.sleep_randomly(100..500).await;
        let Ok(statuses_before) = fetch_statuses().await else { continue };
        // The workload is too small to overflow a queue, which has the same effect.
        if scenario.world.get_time_ms() < FAULT_PHASE_MS && scenario.world.draw_chance(5) {
            let shard = scenario.world.draw_number(0..statuses_before.len() as u64) as usize;
            let command = ArchiveCommand::Abandon { start_position: statuses_before[shard].start_position };
            let _ = submit_command(&*store, ShardId(shard as u16), command).await;
        }
        let bucket = Bucket::new(Arc::new(scenario.bucket.copy_objects()));
        let Ok(statuses_after) = fetch_statuses().await else { continue };
        // A time that was retained before and after the copy was retained during it.
        let Some((first_ms, last_ms)) = find_last_common_range(&[statuses_before, statuses_after].concat()) else {
            continue;
        };
        let time_ms = scenario.world.draw_number(first_ms.max(last_ms.saturating_sub(1_500))..last_ms + 1);
        if let Err(error) = check_restore(&scenario, &bucket, first_ms, time_ms).await {
            scenario.world.record_violation(Check::Backup, format!("restore to {time_ms}: {error:#}"));
        }
    }
}

fn find_last_common_range(statuses: &[ArchiveStatus]) -> Option<(u64, u64)> {
    let ranges: Option<Vec<_>> = statuses.iter().map(|status| status.ranges_ms.last().copied()).collect();
    let common = ranges?.into_iter().reduce(|left, right| (left.0.max(right.0), left.1.min(right.1)));
    common.filter(|(first_ms, last_ms)| first_ms <= last_ms)
}

async fn check_restore(scenario: &Scenario, bucket: &Bucket, first_ms: u64, time_ms: u64) -> anyhow::Result<()> {
    let shard_count = scenario.world.draw_item(&[scenario.settings.shard_count, 1, 2, 5]);
    let settings =
        ClusterSettings { cluster_id: ClusterId(2), hot_budget_bytes: 1 << 32, shard_count, ..scenario.settings };
    let store = Arc::new(MemoryStore::new(settings));
    let plan =
        RestorePlan::create_for_cluster(bucket, scenario.settings.cluster_id, Some(time_ms), &*store, settings).await;
    // A shard that missed some cuts may have no mark between the start of the range and `time_ms`.
    let plan = match plan {
        Err(quirelog_backup::Error::Refused(_)) => return Ok(()),
        Ok(plan) if plan.point.cut.time_ms < first_ms => return Ok(()),
        plan => plan?,
    };
    let omissions = plan.restore_cluster(&*store, settings, &|_| {}).await?;
    anyhow::ensure!(omissions.is_empty(), "{omissions:?}");
    let mut config = PagesConfig::default();
    config.read.use_blocking_threads = false;
    let pages = Pages::new(store as Arc<dyn Store>, bucket.store.clone(), settings, ServerId(1), config)?;
    let mut mailboxes = Vec::new();
    for session in &scenario.sessions {
        mailboxes.extend(read_session(scenario, &pages, session).await.with_context(|| format!("session {session}"))?);
    }
    check_messages(&mailboxes)?;
    scenario.world.count_event("backup.restores");
    Ok(())
}

/// A session's end of all messaging.
#[derive(Debug)]
struct Mailbox {
    origin: String,
    last_sequence: i64,
    unacknowledged_sequences: Vec<i64>,
    received_sequences: BTreeMap<String, i64>,
}

/// Checks the session's pages and effects, and returns its mailbox if it has one.
async fn read_session(scenario: &Scenario, pages: &Pages, session: &SessionId) -> anyhow::Result<Option<Mailbox>> {
    let view = match pages.create_pin(session.clone(), Duration::from_secs(60)).await {
        Err(quirelog_pages::Error::NotFound) => return Ok(None),
        result => result?.1,
    };
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, view.stream_pages().map_ok(|page| page.to_bytes().to_vec()).try_concat().await?)?;
    let database = Connection::open(file.path())?;
    if database.table_exists(None, "effects")? {
        let list: String = database.query_row(LIST_EFFECTS_SQL, [], |row| row.get(0))?;
        scenario.effects.record_observation(session.as_str(), 0, parse_effects(&list));
    }
    if !database.table_exists(None, "_quirelog_workflow_state")? {
        return Ok(None);
    }
    let sql = "SELECT origin, last_sequence, (SELECT json_group_array(sequence) FROM _quirelog_workflow_outbox), \
        (SELECT json_group_object(origin, sequence) FROM _quirelog_workflow_senders \
            WHERE origin NOT GLOB 'outbox:*' AND origin NOT GLOB 'signalled:*') \
        FROM _quirelog_workflow_state";
    let row = database.query_row(sql, [], |row| <(String, i64, String, String)>::try_from(row)).optional()?;
    let Some((origin, last_sequence, outbox, senders)) = row else { bail!("the workflow tables have no state") };
    let (unacknowledged_sequences, received_sequences) =
        (serde_json::from_str(&outbox)?, serde_json::from_str(&senders)?);
    Ok(Some(Mailbox { origin, last_sequence, unacknowledged_sequences, received_sequences }))
}

/// A message that was received but not sent would run twice, and one that was acknowledged but not received, never.
fn check_messages(mailboxes: &[Mailbox]) -> anyhow::Result<()> {
    for (origin, sequence) in mailboxes.iter().flat_map(|mailbox| &mailbox.received_sequences) {
        let is_sent = mailboxes.iter().any(|sender| sender.origin == *origin && sender.last_sequence >= *sequence);
        ensure!(is_sent, "message {sequence} of {origin} was received but not sent: {mailboxes:?}");
    }
    for sender in mailboxes {
        let acknowledged =
            (1..=sender.last_sequence).rfind(|sequence| !sender.unacknowledged_sequences.contains(sequence));
        let received = mailboxes.iter().filter_map(|mailbox| mailbox.received_sequences.get(&sender.origin)).max();
        ensure!(
            acknowledged.as_ref() <= received,
            "message {acknowledged:?} of {} was lost: {mailboxes:?}",
            sender.origin
        );
    }
    Ok(())
}

/// Turns the backup off, and returns once nothing of it is left.
pub async fn delete_backup(scenario: Arc<Scenario>) {
    let store = ObservedStore::connect(scenario.clone(), Host::Auditor).await;
    if scenario.bucket.has_overlapping_segments() {
        scenario.world.count_event("backup.segments_of_replaced_archivers");
    }
    for shard in scenario.list_shards() {
        while let Ok(ArchiveStatus { retention_ms: 1.., .. } | ArchiveStatus { retained_bytes: 1.., .. }) | Err(_) =
            fetch_status(&*store, shard).await.inspect(|status| count_status_events(&scenario, status))
        {
            let _ = submit_command(&*store, shard, ArchiveCommand::Configure { retention_ms: 0, time_ms: 0 }).await;
            scenario.world.sleep_randomly(100..300).await;
        }
    }
    while scenario.bucket.list_keys().iter().any(|key| key.contains("/backup/")) {
        scenario.world.sleep_randomly(100..300).await;
    }
}

fn count_status_events(scenario: &Scenario, status: &ArchiveStatus) {
    let events = [
        ("backup.gaps", status.ranges_ms.len() > 1),
        ("backup.expiries", status.retention_ms > 0 && status.expired_position > 1),
        ("backup.retained_packs", status.retained_bytes > 0),
    ];
    events.into_iter().filter(|(_, has_happened)| *has_happened).for_each(|(name, _)| scenario.world.count_event(name));
}
