//! An operator's changes of the cluster during the fault phase.

use std::sync::Arc;
use std::time::Duration;

use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlCommand, ControlRequest, ReplicaCount};
use tokio::time::sleep;

use crate::environment::Host;
use crate::scenario::{FAULT_PHASE_MS, Scenario};
use crate::server::Server;

pub async fn change_replica_counts(scenario: Arc<Scenario>) {
    let (world, operator) = (&scenario.world, Server::connect(scenario.clone(), Host::Auditor).await);
    let mut replica_count = scenario.replica_count;
    while world.get_time_ms() < FAULT_PHASE_MS {
        sleep(Duration::from_millis(world.draw_number(1..2_500))).await;
        let (next_count, event) = match replica_count {
            ReplicaCount::Three => (ReplicaCount::Five, "replicas.count_raised"),
            ReplicaCount::Five => (ReplicaCount::Three, "replicas.count_lowered"),
        };
        if operator
            .store
            .call_control(ControlRequest::Change(ControlCommand::SetReplicaCount(next_count)))
            .await
            .is_ok()
        {
            replica_count = next_count;
            world.count_event(event);
        }
    }
}
