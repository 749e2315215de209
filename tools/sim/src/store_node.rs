//! The machine of a store node: its disk, which outlives processes, and the production driver on top of it.

use std::sync::Arc;

use quirelog_protocol::control::NodeId;
use quirelog_protocol::net::{ConnectionId, serve_connection};
use quirelog_store::driver::{Driver, DriverParts};
use quirelog_store::memory::{DiskImage, MemoryDisk};
use quirelog_store::node::{NodeStatus, force_recovery, format_disks_with_backup};
use quirelog_store::storage::LogStorage;

use crate::Check;
use crate::environment::{Host, Process, SimulatedDisk, World};
use crate::scenario::{Scenario, create_store_info};

pub struct StoreNode {
    node: u64,
    pub disk: Arc<MemoryDisk>,
    pub backup: DiskImage,
    /// The addresses of `--peers`.
    seeds: Vec<String>,
    running: Option<(Arc<Driver>, Arc<SimulatedDisk>)>,
}

impl StoreNode {
    pub fn format(scenario: &Scenario, node: u64) -> Self {
        let disk = Arc::<MemoryDisk>::default();
        let stores = (1..=scenario.store_count).map(|node| (NodeId(node), create_store_info(node))).collect();
        format_disks_with_backup(
            &disk.to_disks(),
            NodeId(node),
            scenario.settings,
            stores,
            scenario.replica_count,
            scenario.backup_retention,
            false,
        )
        .expect("an empty disk can be formatted");
        let backup = disk.image.lock().clone();
        Self { node, disk, backup, seeds: scenario.list_store_addresses(), running: None }
    }

    pub fn start_process(&mut self, scenario: &Scenario) -> Process {
        let (node, host, world) = (self.node, Host::Store(self.node), scenario.world.clone());
        let scheduler = Arc::new(SimulatedDisk::new(world.clone(), host));
        let is_formatted = matches!(self.disk.read_stamp(), Ok(Some(_)));
        let parts = DriverParts {
            config: scenario.generate_node_config(node),
            cluster_id: is_formatted.then_some(scenario.settings.cluster_id),
            seeds: self.seeds.clone(),
            disks: self.disk.to_disks(),
            scheduler: scheduler.clone(),
            transport: scenario.create_transport(host),
        };
        let (driver, run) = Driver::open(parts).expect("a store node starts on any earlier state of its disk");
        self.running = Some((driver.clone(), scheduler));
        let mut listener = scenario.network.bind_listener(host);
        Process::start(world.get_time_ms(), async move {
            tokio::spawn(async move {
                for id in (0..).map(ConnectionId) {
                    let (Some(stream), driver) = (listener.recv().await, driver.clone()) else { return };
                    tokio::spawn(async move { serve_connection(stream, id, &*driver).await });
                }
            });
            let error = run.await;
            world.record_violation(Check::NoCrash, format!("store node {node} stopped: {error:#}"));
        })
    }

    /// Makes this stopped node the only voter of its groups, as an operator does once the others are lost for good.
    pub fn force_recovery(&mut self, scenario: &Scenario) {
        self.seeds = vec![create_store_info(self.node).address];
        let lost_nodes: Vec<_> = (1..=scenario.store_count).filter(|&node| node != self.node).map(NodeId).collect();
        let outcomes = force_recovery(&self.disk.to_disks(), NodeId(self.node), &lost_nodes);
        if !outcomes.as_ref().is_ok_and(|outcomes| outcomes.iter().all(|(_, outcome)| outcome.is_recovered())) {
            scenario.world.record_violation(Check::Progress, format!("a forced recovery ended with {outcomes:?}"));
        }
    }

    pub fn stop_disk_tasks(&mut self) {
        if let Some((_, scheduler)) = self.running.take() {
            scheduler.stop_tasks();
        }
    }

    pub fn stall_disk_until(&self, time_ms: u64) {
        if let Some((_, scheduler)) = &self.running {
            scheduler.stall_until(time_ms);
        }
    }

    pub fn damage_disk(&self, world: &World) {
        let mut image = self.disk.image.lock();
        let (value_percent, entry_percent) = (world.draw_item(&[5, 30, 100]), world.draw_item(&[0, 0, 5]));
        for map in image.maps.values_mut().map(Arc::make_mut) {
            let keys: Vec<_> = map.values.keys().filter(|_| world.draw_chance(value_percent)).cloned().collect();
            keys.iter().for_each(|key| map.flip_bit(key, world.draw_number(0..1 << 20) as usize));
        }
        image.entries.values_mut().for_each(|entries| entries.retain(|_, _| !world.draw_chance(entry_percent)));
    }

    pub fn get_status(&self) -> NodeStatus {
        self.running.as_ref().map(|(driver, _)| driver.get_status()).unwrap_or_default()
    }
}
