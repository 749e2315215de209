//! The run that decompresses a step's pages while other steps are ahead of it.

use quirelog::server::EngineConfig;
use quirelog_engine::Engine;
use quirelog_engine::session::Step;
use quirelog_engine::sql::StatementList;
use quirelog_format::SessionId;
use quirelog_http::{Router, create_tcp_transport};
use quirelog_pages::read::count_decompressed_bulk_pages;
use serde_json::Value;

use crate::harness::{Cluster, build_bulk_insert, build_statements, wait_until};

/// Reads one page in each of four blocks. A page holds four rows.
fn build_page_reads(page_index: u32) -> Value {
    let rowids = [1, 641, 1_281, 1_921].map(|rowid| (rowid + 4 * page_index).to_string()).join(", ");
    build_statements(&[&format!("SELECT sum(length(value)) FROM items WHERE rowid IN ({rowids})")])
}

/// The runtime has one thread, so `count_decompressed_bulk_pages` covers every run.
#[tokio::test]
async fn step_is_warmed_up_behind_queued_steps_while_the_lock_is_free() {
    const STEP_COUNT: u32 = 10;
    let mut cluster = Cluster::start_with(1, |config| config.pages.warm_set_bytes = 0).await;
    cluster.create_ledger("ledger", 0).await;
    cluster.api(0).transact("ledger", &[&build_bulk_insert(2_500)]).await.expect_ok();
    cluster.api(0).run_maintenance("ledger", "promote").await;
    cluster.nodes.remove(0).server.stop().await;
    let engine = Engine::connect(cluster.store, cluster.bulk, cluster.clock, EngineConfig::default()).await.unwrap();
    let _router = Router::start(engine.clone(), Default::default(), create_tcp_transport(None)).await;
    let id = SessionId::new("ledger").unwrap();
    wait_until(async || engine.open_session(&id, false).await.is_ok()).await;
    let session = engine.open_session(&id, false).await.unwrap();
    for body in (0..STEP_COUNT).map(build_page_reads) {
        let body = body.to_string();
        let list: StatementList = serde_json::from_str(&body).unwrap();
        let run_statements = |step: &mut Step<'_>| step.execute_statements(&list.statements, &mut Vec::new());
        session.write(run_statements).await.unwrap().wait().await.unwrap().unwrap();
    }

    let body = build_page_reads(STEP_COUNT).to_string();
    let list: StatementList = serde_json::from_str(&body).unwrap();
    let count_warmed_up_pages = async || {
        let initial_count = count_decompressed_bulk_pages();
        session.warm_up_statements(&list.statements).await;
        count_decompressed_bulk_pages() - initial_count
    };
    assert_eq!(count_warmed_up_pages().await, 0, "no step is ahead");
    let mut queued_step = Box::pin(session.run_in_queue(async {}));
    assert!(futures::poll!(&mut queued_step).is_pending());
    assert_eq!(count_warmed_up_pages().await, 4);
}
