//! Applies a planned fault to the processes, the network, the disks or bulk storage.

use quirelog_store::memory::DiskImage;

use super::Cluster;
use crate::bit_flips::flip_disk_bits;
use crate::checker::ReplicaChecker;
use crate::environment::{BulkCondition, Host};
use crate::fault_plan::{Fault, PlannedFault};

impl Cluster {
    fn isolate_host(&self, host: Host, end_ms: u64) {
        for other in self.scenario.list_hosts().into_iter().chain([Host::Client]) {
            self.scenario.network.block_until(host, other, end_ms);
            self.scenario.network.block_until(other, host, end_ms);
        }
    }

    pub(super) fn inject_fault(&mut self, planned: PlannedFault) {
        tracing::info!(?planned, "injecting a fault");
        let PlannedFault { fault, start_ms, end_ms } = planned;
        let name = match fault {
            Fault::Crash(host) => {
                self.crash_process(host, end_ms);
                "fault.crashes"
            }
            Fault::PowerLoss(host) => {
                self.isolate_host(host, end_ms);
                self.crash_process(host, end_ms);
                self.stores.get(&host).into_iter().for_each(|store| *store.disk.witness.lock() = None);
                "fault.power_losses"
            }
            Fault::Pause(host) => {
                self.processes.get_mut(&host).into_iter().for_each(|process| process.pause_until(end_ms));
                "fault.pauses"
            }
            Fault::LongPause(host, duration_ms) => {
                self.processes
                    .get_mut(&host)
                    .into_iter()
                    .for_each(|process| process.pause_until(start_ms + duration_ms));
                "fault.long_pauses"
            }
            Fault::GracefulStop(host) => {
                self.stop_signals.remove(&host).into_iter().for_each(|signal| _ = signal.send(()));
                return;
            }
            Fault::ClockJump(host) => {
                self.processes.get_mut(&host).into_iter().for_each(|process| process.jump_clock(end_ms - start_ms));
                "fault.clock_jumps"
            }
            Fault::Isolation(host) => {
                self.isolate_host(host, end_ms);
                "fault.isolations"
            }
            Fault::OneWayPartition(source, destination) => {
                self.scenario.network.block_until(source, destination, end_ms);
                "fault.one_way_partitions"
            }
            Fault::ConnectionReset(host) => {
                self.scenario.network.reset_connections(host);
                "fault.connection_resets"
            }
            Fault::UnreliableNetwork => {
                self.scenario.network.degrade_until(end_ms);
                "fault.unreliable_networks"
            }
            Fault::DiskStall(host) => {
                self.stores[&host].stall_disk_until(end_ms);
                "fault.disk_stalls"
            }
            Fault::DiskBackup(host) => {
                self.stores.entry(host).and_modify(|store| store.backup = store.disk.image.lock().clone());
                return;
            }
            Fault::DiskRollback(host) => {
                self.crash_process(host, end_ms);
                *self.stores[&host].disk.image.lock() = self.stores[&host].backup.clone();
                "fault.disk_rollbacks"
            }
            Fault::MachineRestore(host) => {
                self.inject_fault(PlannedFault { fault: Fault::DiskRollback(host), ..planned });
                *self.stores[&host].disk.witness.lock() = None;
                // The new history reuses the log positions of the old one.
                self.replica_checker = ReplicaChecker::default();
                "fault.machine_restores"
            }
            Fault::DiskWipe(host) => {
                self.crash_process(host, end_ms);
                *self.stores[&host].disk.image.lock() = DiskImage::default();
                "fault.disk_wipes"
            }
            Fault::LogLoss(host) => {
                self.crash_process(host, end_ms);
                self.stores[&host].disk.image.lock().remove_log();
                "fault.log_losses"
            }
            Fault::LogCut(host) => {
                self.crash_process(host, end_ms);
                self.stores[&host].disk.image.lock().cut_log(self.stores[&host].backup.clone());
                "fault.log_cuts"
            }
            Fault::DiskDamage(host) => {
                self.stores[&host].damage_disk(&self.world);
                "fault.disk_damages"
            }
            Fault::BitFlips(host) => {
                self.crash_process(host, end_ms);
                flip_disk_bits(&self.world, &mut self.stores[&host].disk.image.lock());
                "fault.bit_flips"
            }
            Fault::Bulk(condition) => {
                self.scenario.bucket.set_condition(condition, end_ms);
                if condition == BulkCondition::Down { "fault.bulk_outages" } else { "fault.unreliable_bulk_periods" }
            }
        };
        self.world.count_event(name);
    }
}
