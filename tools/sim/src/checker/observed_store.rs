//! Checks and counts what passes between the page layer and the store client, background maintenance included.

use std::sync::Arc;

use futures::FutureExt;
use quirelog_format::{ObjectKey, PackInfo, ShardId};
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::heartbeat::{FULL_LOAD, Heartbeat};
use quirelog_protocol::shard::{
    ArchiveCommand, Command, CreditGrant, Edit, EditKind, KnownHistory, NewPack, Query, Receipt, Rejection, Reply,
};
use quirelog_protocol::{Store, StoreClient, StoreError, StoreFuture};

use crate::Check;
use crate::environment::Host;
use crate::scenario::Scenario;

pub struct ObservedStore {
    pub scenario: Arc<Scenario>,
    pub client: StoreClient,
}

fn list_added_bulk_packs(edit: &Edit) -> impl Iterator<Item = &PackInfo> {
    let infos = edit.add.iter().map(|(NewPack::Inline { info, .. } | NewPack::Reserved { info, .. })| info);
    infos.filter(|info| info.tier.has_object())
}

impl ObservedStore {
    pub async fn connect(scenario: Arc<Scenario>, host: Host) -> Arc<Self> {
        loop {
            let connection = StoreClient::connect(scenario.create_transport(host), scenario.generate_client_config());
            if let Ok(client) = connection.await {
                return Arc::new(Self { scenario, client });
            }
        }
    }

    fn submit_edit(&self, shard: ShardId, edit: Edit) -> StoreFuture<Reply> {
        let (scenario, ownership) = (self.scenario.clone(), edit.ownership);
        for info in list_added_bulk_packs(&edit) {
            let key = ObjectKey { cluster: scenario.settings.cluster_id, uid: ownership.uid, pack: info.id };
            let size_bytes = scenario.bucket.get_written_size_bytes(&key.to_string());
            if size_bytes != Some(info.size_bytes) {
                let detail = format!("an edit names {key}, which has {size_bytes:?} of {} bytes", info.size_bytes);
                scenario.world.record_violation(Check::BulkDurability, detail);
            }
        }
        let name = match (&edit.kind, list_added_bulk_packs(&edit).next()) {
            (EditKind::Checkpoint(_), _) => "edits.checkpoints",
            (EditKind::Commit { .. }, _) => "edits.staged_commits",
            (EditKind::Offload(_), _) => "edits.offloads",
            (EditKind::RestoreIndex { .. }, _) => "edits.restored_indexes",
            (EditKind::Merge, None) => "edits.hot_merges",
            (EditKind::Merge, Some(_)) => "edits.promotions_and_compactions",
        };
        let is_superseded = scenario.history.is_superseded(ownership);
        let check_reply = move |reply: &Result<Reply, StoreError>| match reply {
            Ok(_) if is_superseded => {
                let detail = format!("{ownership:?} published an edit that it sent after a later open");
                scenario.world.record_violation(Check::SingleOwner, detail);
            }
            Ok(_) => scenario.world.count_event(name),
            Err(StoreError::Rejected(Rejection::Fenced { .. })) => scenario.world.count_event("fenced.edits"),
            Err(_) => {}
        };
        self.client.submit(shard, Command::Edit(edit)).inspect(check_reply).boxed()
    }

    fn observe_reply(&self, reply: StoreFuture<Reply>, is_commit: bool) -> StoreFuture<Reply> {
        let world = self.scenario.world.clone();
        let check_reply = move |reply: &Result<Reply, StoreError>| match reply {
            Ok(Reply::Usage(usage) | Reply::Credit(CreditGrant { usage, .. })) => {
                tracing::trace!(?reply, "usage");
                if usage.hot_bytes > usage.hot_budget_bytes {
                    world.record_violation(Check::HotBudget, format!("{usage:?}"));
                } else if usage.hot_bytes > usage.hot_budget_bytes / 2 {
                    world.count_event("budget.samples_above_half");
                }
            }
            Err(StoreError::Rejected(Rejection::Fenced { .. })) if is_commit => world.count_event("fenced.commits"),
            _ => {}
        };
        reply.inspect(check_reply).boxed()
    }
}

impl Store for ObservedStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        let is_commit = matches!(command, Command::Commit(_));
        if matches!(command, Command::Archive(ArchiveCommand::ConfirmImages(_))) {
            self.scenario.world.count_event("backup.idle_images");
        }
        match command {
            Command::Edit(edit) => self.submit_edit(shard, edit),
            command => self.observe_reply(self.client.submit(shard, command), is_commit),
        }
    }

    fn require_receipt(&self, shard: ShardId, receipt: Receipt) {
        self.client.require_receipt(shard, receipt);
    }

    fn get_known_history(&self, shard: ShardId) -> KnownHistory {
        self.client.get_known_history(shard)
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        self.observe_reply(self.client.query(shard, query), false)
    }

    fn call_control(&self, mut request: ControlRequest) -> StoreFuture<ControlReply> {
        // The engine measures its load in real CPU time.
        if let ControlRequest::Heartbeat(Heartbeat { load, health, .. }) = &mut request {
            load.iter_mut().for_each(|(_, load)| *load = self.scenario.world.draw_number(0..FULL_LOAD.into()) as u32);
            health.load = 0;
        }
        self.client.call_control(request)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.client.fetch_map_version(node, address)
    }
}
