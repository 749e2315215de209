//! A store node that has more connections than file descriptors.

use quirelog_testkit::{read_metric, wait_until};
use tokio::net::TcpStream;

use crate::ledger::Ledger;
use crate::nodes::*;

const CONNECTION_COUNT: usize = 400;
const LIMIT_SCRIPT: &str = r#"ulimit -S -n 32 && ulimit -H -n 320 && exec "$0" "$@""#;

#[tokio::test]
async fn connections_leave_descriptors_for_the_files() {
    let mut cluster = start_cluster(1, |options| options.store_arguments.push("--flush-size=16KiB".into())).await;
    let mut store = cluster.find_node("store-0").unwrap().clone();
    store.command.splice(..0, ["sh", "-c", LIMIT_SCRIPT].map(String::from));
    cluster.kill_node("store-0").unwrap();
    cluster.define_node(store.clone());
    resume_cluster(&mut cluster).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 1).await;
    let read_flushed_bytes = async || read_metric(&store.url, "quirelog_store_applied_written_bytes_total").await;
    let initial_bytes = read_flushed_bytes().await.unwrap();

    let address = store.command.iter().find_map(|argument| argument.strip_prefix("--listen=")).unwrap();
    let mut connections = Vec::new();
    for _ in 0..CONNECTION_COUNT {
        connections.push(TcpStream::connect(address).await.unwrap());
    }
    let append_result = ledger.try_append_rows(50).await;
    wait_until("the step is flushed to a new file", async || {
        assert!(cluster.is_running("store-0"), "the store node has exited");
        read_flushed_bytes().await.ok().filter(|size_bytes| *size_bytes > initial_bytes + 16_384.0)
    })
    .await;
    drop(connections);
    append_result.unwrap();
    ledger.assert_intact().await;
}
