#![allow(unused)]
use crate::*;
use quirelog_format::*;
use quirelog_protocol::{control::*, shard::*};

/// The outcome of a command or query that the shard did not reject.
pub enum Answer {
    Ready(Reply),
    /// The reply needs values from storage.
    Pending(Box<PendingRead>),
}

pub struct PendingRead;

impl PendingRead {
    /// `storage` must hold every flush taken before this read was returned, and none taken after it: use a snapshot,
    /// or run reads and writes in one queue.
    pub fn resolve(self, storage: &dyn StateStorage) -> Result<Reply, StorageError> {
        todo!()
    }
}

pub struct ShardMachine;

impl ShardMachine {
    pub fn create(shard: ShardId, settings: ClusterSettings) -> Self {
        todo!()
    }
    /// Returns `None` if `storage` holds no flush.
    pub fn load(storage: &dyn StateStorage) -> Result<Option<Self>, StorageError> {
        todo!()
    }
    /// A log entry may hold any number of commands: epochs come from the machine's own counter.
    pub fn apply(&mut self, command: Command) -> Result<Answer, Rejection> {
        todo!()
    }
    pub fn query(&self, query: &Query) -> Result<Answer, Rejection> {
        todo!()
    }
    /// Returns everything that changed since the last flush.
    pub fn flush(&mut self) -> StateChanges {
        todo!()
    }
    /// The bytes of records and blobs that only memory holds.
    pub fn get_unflushed_bytes(&self) -> u64 {
        todo!()
    }
    pub fn get_usage(&self) -> ShardUsage {
        todo!()
    }
}

/// Create one each time the replica becomes the leader.
#[derive(Default)]
pub struct ShardSupervisor;

impl ShardSupervisor {
    /// Call about every 100 ms with a monotonic clock and the newest known map. Returns commands to propose.
    pub fn tick(&mut self, now_ms: u64, machine: &ShardMachine, map: Option<&ClusterMap>) -> Vec<Command> {
        todo!()
    }
}
