//! Keeps the cluster map current: from any node at first, then by long polls of the control leader.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use quirelog_format::ClusterId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::StoreClientConfig;
use super::call::Caller;
use super::congestion::Congestion;
use crate::StoreError;
use crate::codec::decode_message;
use crate::control::{ClusterMap, ControlReply, ControlRequest, NodeId};
use crate::envelope::{Request, RequestBody, Response, ResponseBody};
use crate::net::{Connection, Identity, Transport, wait_after_refusal};
use crate::version::VersionRange;

const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const SEED_DELAY: Duration = Duration::from_millis(100);
/// The nodes that are asked for the map after each failed watch.
const FALLBACK_NODE_COUNT: usize = 3;
const WATCH_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn fetch_initial_map(
    transport: &dyn Transport,
    config: &StoreClientConfig,
    congestion: &Congestion,
) -> Result<Arc<ClusterMap>, StoreError> {
    if config.seeds.is_empty() {
        return Err(StoreError::Unavailable("no store address is configured".into()));
    }
    let deadline = Instant::now() + config.request_timeout;
    // Each seed retries by itself, so a silent one does not block the others. They start ever further apart, so that a
    // starting fleet does not download the map from every node.
    let attempts = (0..).zip(&config.seeds).map(|(index, address): (u32, _)| {
        Box::pin(async move {
            sleep((SEED_DELAY * index * index).min(config.request_timeout * index / config.seeds.len() as u32)).await;
            loop {
                let result = congestion.observe_handshake(fetch_map(transport, address, config.cluster_id)).await;
                match result.and_then(|map| check_cluster_version(&map).map(|()| map)) {
                    Ok(map) => return Ok(map),
                    Err(error) if Instant::now() >= deadline => return Err(format!("{address}: {error}")),
                    Err(error) => {
                        wait_after_refusal(address, &error).await;
                        sleep(config.tick_interval).await;
                    }
                }
            }
        })
    });
    let (map, _) = select_ok(attempts).await.map_err(|error| {
        StoreError::Unavailable(format!("no seed returned a cluster map within {:?}; {error}", config.request_timeout))
    })?;
    Ok(map)
}

fn check_cluster_version(map: &ClusterMap) -> io::Result<()> {
    let result = VersionRange::get_supported().check_cluster_version(map.cluster_version);
    result.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

pub(super) async fn follow_map(
    transport: Arc<dyn Transport>,
    config: StoreClientConfig,
    caller: Caller,
    sender: watch::Sender<Arc<ClusterMap>>,
) {
    let publish_map = |map: Arc<ClusterMap>| {
        if map.version > sender.borrow().version {
            if let Err(error) = check_cluster_version(&map) {
                tracing::error!(%error, "the control group gives this process no slots");
            }
            sender.send_replace(map);
        }
    };
    let mut fallback_index = 0;
    loop {
        let known = sender.borrow().clone();
        match caller.call_control(ControlRequest::WatchMap { known_version: known.version }).await {
            Ok(ControlReply::Map(map)) => publish_map(map),
            Ok(ControlReply::MapUpdates(updates)) => {
                match updates.iter().try_fold(ClusterMap::clone(&known), |map, update| update.apply(map)) {
                    Some(map) => publish_map(Arc::new(map)),
                    None => tracing::error!(known.version, "the control group's updates do not fit the cluster map"),
                }
            }
            Ok(_) => {}
            Err(error) => {
                // The control group may have moved to nodes that the known map does not list.
                tracing::warn!(%error, "cannot watch the cluster map");
                let stores = known.stores.values().map(|store| &store.address).filter(|address| !address.is_empty());
                let addresses: BTreeSet<_> = stores.chain(&config.seeds).collect();
                let cluster_id = Some(known.settings.cluster_id);
                let next_addresses =
                    addresses.iter().cycle().skip(fallback_index).take(FALLBACK_NODE_COUNT.min(addresses.len()));
                fallback_index = (fallback_index + FALLBACK_NODE_COUNT) % addresses.len();
                let fetches = next_addresses.map(|address| fetch_map(&*transport, address, cluster_id));
                futures::future::join_all(fetches).await.into_iter().flatten().for_each(publish_map);
                sleep(config.probe_delay).await;
            }
        }
    }
}

/// Answers a `WatchMap` from the map that `follow_map` keeps, so that a further watcher costs the store nothing.
pub(super) async fn wait_for_newer_map(
    mut receiver: watch::Receiver<Arc<ClusterMap>>,
    known_version: u64,
) -> Result<ControlReply, StoreError> {
    match timeout(WATCH_TIMEOUT, receiver.wait_for(|map| map.version > known_version)).await {
        Ok(Ok(map)) => Ok(ControlReply::Map(map.clone())),
        Ok(Err(_)) => Err(StoreError::Unavailable("client is closed".into())),
        Err(_) => Ok(ControlReply::Done),
    }
}

async fn fetch_map(
    transport: &dyn Transport,
    address: &str,
    cluster_id: Option<ClusterId>,
) -> io::Result<Arc<ClusterMap>> {
    match call_node(transport, address, cluster_id, None, RequestBody::GetMap).await? {
        ResponseBody::Map(map) => Ok(map),
        ResponseBody::Failed(message) => Err(io::Error::other(message)),
        _ => Err(io::Error::other("node has no cluster map")),
    }
}

/// Sends one request to one node, on a connection of its own. With `node`, it fails if another one is at `address`.
pub(super) async fn call_node(
    transport: &dyn Transport,
    address: &str,
    cluster_id: Option<ClusterId>,
    node: Option<NodeId>,
    body: RequestBody,
) -> io::Result<ResponseBody> {
    let mut connection = Connection::open(transport, address, Identity { cluster_id, node: None }).await?;
    if let Some(node) = node {
        connection = connection.require_node(node)?;
    }
    connection.sender.send_message(&Request { id: 0, body }).map_err(io::Error::other)?;
    let payload = timeout(FETCH_TIMEOUT, connection.reader.read_frame()).await??.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(decode_message::<Response>(&payload).map_err(io::Error::other)?.body)
}
