//! The time that a killed store node takes to become ready again, and its memory then.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::select_ok;
use quirelog_client::{Client, Method, Request};
use quirelog_dev::Role;
use quirelog_testkit::sum_samples;

use crate::fleet::cluster::{BYTES_PER_MIB, FleetCluster};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const STATE_TIMEOUT: Duration = Duration::from_secs(300);

async fn wait_for_readiness(client: &Client, expected: bool) -> anyhow::Result<()> {
    let deadline = Instant::now() + STATE_TIMEOUT;
    while client.send(Request::new(Method::GET, "/readyz")).await.is_ok() != expected {
        ensure!(Instant::now() < deadline, "a store node's readiness is not {expected} after {STATE_TIMEOUT:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub async fn measure_restart(cluster: &mut FleetCluster, store_urls: &[String]) -> anyhow::Result<()> {
    let local_node = cluster.list_local_nodes(Role::Store).pop();
    let urls = local_node.as_ref().map_or_else(|| store_urls.to_vec(), |node| vec![node.url.clone()]);
    ensure!(!urls.is_empty(), "--urls needs --store-urls");
    let clients = urls.chunks(1).map(|url| cluster.create_client(url, REQUEST_TIMEOUT, Duration::ZERO));
    let clients = clients.collect::<anyhow::Result<Vec<_>>>()?;
    for (client, url) in clients.iter().zip(&urls) {
        client.send(Request::new(Method::GET, "/readyz")).await.with_context(|| format!("{url} is not ready"))?;
    }
    let client = match local_node {
        Some(node) => {
            cluster.get_processes()?.kill_node(&node.name)?;
            cluster.get_processes()?.start_node(&node.name)?;
            &clients[0]
        }
        None => {
            println!("kill a store node now, and start it again at once");
            let wait_for_stop =
                |client| Box::pin(async move { wait_for_readiness(client, false).await.map(|()| client) });
            select_ok(clients.iter().map(wait_for_stop)).await?.0
        }
    };
    let stopped_at = Instant::now();
    wait_for_readiness(client, true).await?;
    let restart_time = stopped_at.elapsed();

    let metrics = client.send(Request::new(Method::GET, "/metrics")).await?.text().await?;
    let [resident_bytes, replica_count] =
        ["process_resident_memory_bytes", "quirelog_store_replicas"].map(|series| sum_samples(&metrics, series));
    let session_count =
        cluster.client.get_cluster().await?["session_count"].as_u64().context("the status has no session_count")?;
    println!(
        "a store node was ready after {restart_time:.2?}, with {} replicas and {:.0} MiB of memory; the cluster has {session_count} ledgers",
        replica_count?,
        resident_bytes? / BYTES_PER_MIB
    );
    Ok(())
}
