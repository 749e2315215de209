//! An operator's changes to the cluster's members and settings.
//!
//! A `sequence` is one that the client got from `allocate_change_sequence`, or `None` if it sends no copies.

use quirelog_api::EmptyReply;
use quirelog_api::backup::{BackupSettings, BackupStatus};
use quirelog_api::cluster::{
    BucketCheckReply, ClusterDescription, ClusterVersion, HotBudget, NewStore, Replication, SequenceReply, StoreStatus,
};
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Result};
use quirelog_protocol::control::{AUTOMATIC_HOT_BUDGET, ChangeSubject, ControlCommand, NodeId, ServerId, StoreInfo};
use quirelog_protocol::shard::{Precondition, RetentionChange};

use crate::authorization::Grant;
use crate::change_sequence::{allocate_sequence, change_in_sequence, resolve_sequence};
use crate::cluster_status::describe_cluster;
use crate::operation::Operation;
use crate::service::SessionService;

impl SessionService {
    pub async fn allocate_change_sequence(&self, grant: &Grant) -> Result<SequenceReply> {
        grant.check_access(Operation::AllocateChangeSequence.get_access())?;
        Ok(SequenceReply { sequence: allocate_sequence(&self.engine).await? })
    }

    pub async fn set_hot_budget(
        &self,
        grant: &Grant,
        sequence: Option<u64>,
        budget: HotBudget,
    ) -> Result<ClusterDescription> {
        self.prepare_change(grant, Operation::SetHotBudget).await?;
        let hot_budget_bytes = budget.hot_budget_bytes.map_or(AUTOMATIC_HOT_BUDGET, Into::into);
        let command = ControlCommand::SetHotBudget { hot_budget_bytes };
        self.apply_change(ChangeSubject::HotBudget, sequence, command).await
    }

    pub async fn set_replica_count(
        &self,
        grant: &Grant,
        sequence: Option<u64>,
        replication: Replication,
    ) -> Result<ClusterDescription> {
        self.prepare_change(grant, Operation::SetReplicaCount).await?;
        let replica_count =
            replication.replica_count.to_string().parse().map_err(|reason: String| Error::invalid_request(reason))?;
        self.apply_change(ChangeSubject::ReplicaCount, sequence, ControlCommand::SetReplicaCount(replica_count)).await
    }

    pub async fn set_cluster_version(
        &self,
        grant: &Grant,
        sequence: Option<u64>,
        version: ClusterVersion,
    ) -> Result<ClusterDescription> {
        self.prepare_change(grant, Operation::SetClusterVersion).await?;
        let command = ControlCommand::SetClusterVersion(version.cluster_version);
        self.apply_change(ChangeSubject::ClusterVersion, sequence, command).await
    }

    pub async fn configure_backup(
        &self,
        grant: &Grant,
        sequence: Option<u64>,
        settings @ BackupSettings { retention_ms, .. }: BackupSettings,
    ) -> Result<BackupStatus> {
        self.prepare_change(grant, Operation::ConfigureBackup).await?;
        let sequence = resolve_sequence(&self.engine, sequence).await?;
        let precondition = Precondition::NoLaterRetentionChange(RetentionChange { sequence, retention_ms });
        self.engine.configure_backup(settings, precondition).await?;
        Ok(self.engine.fetch_backup_status().await)
    }

    /// Lets the workflows of a restored cluster or shard run.
    pub async fn release_workflows(&self, grant: &Grant) -> Result<EmptyReply> {
        self.prepare_change(grant, Operation::ReleaseWorkflows).await?;
        self.workflows.release_restored_shards().await?;
        Ok(EmptyReply {})
    }

    /// Unlike a change, it cannot wait for the shards, since they are what it resumes.
    pub async fn skip_bucket_check(&self, grant: &Grant) -> Result<BucketCheckReply> {
        grant.check_access(Operation::SkipBucketCheck.get_access())?;
        let shards = self.engine.rollback_detector.skip_bucket_checks().await;
        Ok(BucketCheckReply { unavailable_shards: shards.into_iter().map(|shard| shard.0).collect() })
    }

    pub async fn get_store_status(&self, grant: &Grant, name: &str) -> Result<StoreStatus> {
        grant.check_access(Operation::GetStore.get_access())?;
        let node = find_store(&self.engine, name)?;
        let address = self.engine.membership.get_routes().map.stores.get(&node).map(|info| info.address.clone());
        let address = address.ok_or_else(|| Error::not_found(format!("store node {name:?} was removed")))?;
        let held_replica_count = self.engine.store.list_replicas(node, address).await?.len() as u64;
        Ok(StoreStatus { name: name.into(), held_replica_count })
    }

    pub async fn add_store(
        &self,
        grant: &Grant,
        sequence: Option<u64>,
        name: &str,
        NewStore { id, address, zone }: NewStore,
    ) -> Result<ClusterDescription> {
        self.prepare_change(grant, Operation::AddStore).await?;
        let info = StoreInfo { name: name.into(), address, zone, is_draining: false };
        let command = ControlCommand::AddStore { node: NodeId(id.get()), info };
        self.apply_change(ChangeSubject::Store(name.into()), sequence, command).await
    }

    pub async fn drain_store(&self, grant: &Grant, sequence: Option<u64>, name: &str) -> Result<ClusterDescription> {
        self.prepare_change(grant, Operation::DrainStore).await?;
        let command = ControlCommand::DrainStore(find_store(&self.engine, name)?);
        self.apply_change(ChangeSubject::Store(name.into()), sequence, command).await
    }

    pub async fn remove_store(&self, grant: &Grant, sequence: Option<u64>, name: &str) -> Result<ClusterDescription> {
        self.prepare_change(grant, Operation::RemoveStore).await?;
        let command = ControlCommand::RemoveStore(find_store(&self.engine, name)?);
        self.apply_change(ChangeSubject::Store(name.into()), sequence, command).await
    }

    pub async fn drain_server(&self, grant: &Grant, sequence: Option<u64>, name: &str) -> Result<ClusterDescription> {
        self.prepare_change(grant, Operation::DrainServer).await?;
        let command = ControlCommand::DrainServer(find_server(&self.engine, name)?);
        self.apply_change(ChangeSubject::Server(name.into()), sequence, command).await
    }

    pub async fn remove_server(&self, grant: &Grant, sequence: Option<u64>, name: &str) -> Result<ClusterDescription> {
        self.prepare_change(grant, Operation::RemoveServer).await?;
        let command = ControlCommand::RemoveServer(find_server(&self.engine, name)?);
        self.apply_change(ChangeSubject::Server(name.into()), sequence, command).await
    }

    async fn prepare_change(&self, grant: &Grant, operation: Operation) -> Result<()> {
        grant.check_access(operation.get_access())?;
        self.engine.rollback_detector.wait_for_current_cluster().await
    }

    async fn apply_change(
        &self,
        subject: ChangeSubject,
        sequence: Option<u64>,
        command: ControlCommand,
    ) -> Result<ClusterDescription> {
        change_in_sequence(&self.engine, subject, sequence, command).await.map(|()| describe_cluster(&self.engine))
    }
}

pub fn find_server(engine: &Engine, name: &str) -> Result<ServerId> {
    let routes = engine.membership.get_routes();
    let server = routes.map.servers.iter().find(|(_, info)| info.name == name);
    server.map(|(id, _)| *id).ok_or_else(|| Error::not_found(format!("no serving process is named {name:?}")))
}

fn find_store(engine: &Engine, name: &str) -> Result<NodeId> {
    let routes = engine.membership.get_routes();
    let store = routes.map.stores.iter().find(|(_, info)| info.name == name);
    store.map(|(id, _)| *id).ok_or_else(|| Error::not_found(format!("no store node is named {name:?}")))
}
