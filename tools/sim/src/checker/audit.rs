//! The last phase. All servers are dead, and a process with empty caches reads every session back, then waits until
//! cleanup has left exactly what those sessions reference.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use quirelog_backup::{Archiver, Bucket, ShardArchive};
use quirelog_format::{ObjectKey, SessionId};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{Query, Reply, SessionFilter};
use tokio::time::{Instant, sleep};

use super::check_all_pages;
use crate::environment::{BulkClient, Host};
use crate::scenario::Scenario;
use crate::server::Server;
use crate::{Check, Suite};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Longer than any pin's timeout and any bulk request's delay.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);

/// Reads every page of every session, and returns the process that did.
pub async fn verify_sessions(scenario: Arc<Scenario>) -> Server {
    let auditor = Server::connect(scenario.clone(), Host::Auditor).await;
    for session in &scenario.sessions {
        while auditor.check_result(read_session(&auditor, session).await).is_none() {
            sleep(RETRY_DELAY).await;
        }
    }
    auditor
}

pub async fn run_audit(scenario: Arc<Scenario>) {
    let auditor = verify_sessions(scenario.clone()).await;
    let deadline = Instant::now() + CLEANUP_TIMEOUT;
    while let Err(error) = check_cleanup(&auditor).await {
        if Instant::now() > deadline {
            return scenario.world.record_violation(Check::NoLeaks, error.to_string());
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn read_session(auditor: &Server, id: &SessionId) -> quirelog_pages::Result<()> {
    // The highest assignment version refuses any open of a dead server that is still in the network.
    let session = if auditor.scenario.suite == Suite::Pages {
        let session = auditor.open_session(id, u64::MAX, true).await?;
        check_all_pages(&auditor.scenario, &session.get_view().await?).await?;
        session
    } else {
        auditor.pages.open_session(id.clone(), u64::MAX, true).await?
    };
    auditor.verify_session(&session).await?;
    session.close().await
}

async fn check_cleanup(auditor: &Server) -> anyhow::Result<()> {
    let scenario = &auditor.scenario;
    ensure!(!scenario.bucket.has_requests_in_flight(), "bulk requests are in flight");
    let mut expected_keys = BTreeSet::new();
    for shard in scenario.list_shards() {
        let query = Query::ListSessions { prefix: String::new(), after: None, filter: SessionFilter::All, limit: 100 };
        let replies = (auditor.store.query(shard, query).await?, auditor.store.query(shard, Query::GetUsage).await?);
        let (Reply::Sessions(sessions), Reply::Usage(usage)) = replies else { bail!("unexpected {replies:?}") };
        let mut expected_hot_bytes = 0;
        for session in sessions {
            let packs = &session.manifest.packs;
            expected_hot_bytes += session.tail_bytes + packs.iter().map(|pack| pack.hot_size_bytes()).sum::<u64>();
            let format_key =
                |pack| ObjectKey { cluster: scenario.settings.cluster_id, uid: session.uid, pack }.to_string();
            expected_keys.extend(packs.iter().filter(|pack| pack.tier.has_object()).map(|pack| format_key(pack.id)));
        }
        ensure!(
            usage.hot_bytes == expected_hot_bytes,
            "shard {shard} has {usage:?}, expected {expected_hot_bytes} bytes"
        );
        auditor.pages.pack_store().collect_garbage(shard).await?;
        auditor.pages.pack_store().sweep_objects(shard).await?;
        if scenario.suite == Suite::Backup {
            let bucket = Bucket::new(Arc::new(BulkClient { bucket: scenario.bucket.clone(), host: Host::Auditor }));
            let archive = ShardArchive::new(bucket, scenario.settings.cluster_id, shard);
            Archiver::new(auditor.store.clone(), archive, RETRY_DELAY).clean_up(0, 0, &mut Default::default()).await?;
        }
    }
    let keys = scenario.bucket.list_keys();
    ensure!(keys == expected_keys, "bucket holds {keys:?}, expected {expected_keys:?}");
    Ok(())
}
