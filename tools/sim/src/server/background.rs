//! The periodic work of a serving process, at intervals much shorter than in production.

use std::sync::Arc;

use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlRequest, ServerInfo};
use quirelog_protocol::heartbeat::Heartbeat;
use quirelog_protocol::shard::{Query, Reply};

use super::Server;

impl Server {
    pub(super) async fn send_heartbeats(self: Arc<Self>) {
        let info = ServerInfo { name: format!("{:?}", self.host), url: String::new(), is_draining: false };
        loop {
            let heartbeat = ControlRequest::Heartbeat(Heartbeat::new(self.id, info.clone()));
            drop(self.store.call_control(heartbeat).await);
            self.world.sleep_randomly(100..200).await;
        }
    }

    pub(super) async fn maintain_listed_sessions(self: Arc<Self>) {
        loop {
            self.world.sleep_randomly(200..1_000).await;
            for shard in self.scenario.list_shards() {
                let slots = self.scenario.sessions.iter().map(|session| session.slot()).collect();
                let query = Query::ListDue { slots, until_ms: 0, limit: 10 };
                let Ok(Reply::Due { sessions: listed, .. }) = self.store.query(shard, query).await else { continue };
                for due in listed.into_iter().filter(|due| due.needs_maintenance) {
                    if let Some(session) = self.owned_sessions.lock().get(&due.session).cloned() {
                        self.spawn_operation(async move { session.request_maintenance().await });
                    }
                }
            }
        }
    }

    /// There is no grace time: an object is deleted as soon as its pack is seen to be dead.
    pub(super) async fn delete_dead_objects(self: Arc<Self>) {
        let pack_store = self.pages.pack_store();
        loop {
            self.world.sleep_randomly(0..800).await;
            for shard in self.scenario.list_shards() {
                let result = match self.world.draw_chance(70) {
                    true => pack_store.collect_garbage(shard).await,
                    false => pack_store.sweep_objects(shard).await,
                };
                self.check_result(result.map_err(Into::into));
            }
        }
    }
}
