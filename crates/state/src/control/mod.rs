#![allow(unused)]
use crate::*;
use quirelog_format::*;
use quirelog_protocol::{control::*, shard::*};
use std::{collections::BTreeMap, sync::Arc};

pub struct ControlMachine;

impl ControlMachine {
    /// Places the replicas of every group on `stores`. Equal arguments give an equal machine.
    pub fn create(settings: ClusterSettings, stores: BTreeMap<NodeId, StoreInfo>) -> Self {
        todo!()
    }
    pub fn load(storage: &dyn StateStorage) -> Result<Option<Self>, StorageError> {
        todo!()
    }
    /// Replies `Map` with the result.
    pub fn apply(&mut self, command: ControlCommand) -> Result<ControlReply, Rejection> {
        todo!()
    }
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        todo!()
    }
    pub fn flush(&mut self) -> StateChanges {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SupervisorConfig {
    /// Silence after which a serving process is removed.
    pub server_timeout_ms: u64,
    /// Silence after which a store node's replicas are placed elsewhere.
    pub store_timeout_ms: u64,
}

/// Create one each time the replica becomes the leader. Times are from a monotonic clock.
pub struct ControlSupervisor;

impl ControlSupervisor {
    pub fn new(config: SupervisorConfig) -> Self {
        todo!()
    }
    pub fn record_heartbeat(&mut self, now_ms: u64, server: ServerId, info: ServerInfo, load: &[(SlotId, u32)]) {
        todo!()
    }
    /// The connection that carried the last heartbeat of `server` has closed.
    pub fn record_disconnect(&mut self, server: ServerId) {
        todo!()
    }
    /// Call for any message from store node `node`, and for the leader's own node.
    pub fn record_store_contact(&mut self, now_ms: u64, node: NodeId) {
        todo!()
    }
    /// Call at least every 100 ms, and after a disconnect or a heartbeat of a server that the map lacks. Returns
    /// commands to propose.
    pub fn tick(&mut self, now_ms: u64, machine: &ControlMachine) -> Vec<ControlCommand> {
        todo!()
    }
}
