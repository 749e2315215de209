//! Draws the faults of one seed. They overlap freely, and all but long pauses and absences end with the fault phase. Two
//! lost disks can hold the only copies of a commit, so only one store node loses synced data, unless the suite allows a refusal.

use std::collections::VecDeque;

use crate::Suite;
use crate::environment::{BulkCondition, Host};
use crate::scenario::{FAULT_PHASE_MS, Scenario};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Kills the process, and starts a new one when the fault ends.
    Crash(Host),
    /// A crash that also erases the witness, and of which other hosts are not told.
    PowerLoss(Host),
    Pause(Host),
    /// A pause of this many milliseconds, which outlasts the fault phase and most timeouts.
    LongPause(Host, u64),
    /// The server hands its slots over and finishes its requests, and then restarts.
    GracefulStop(Host),
    /// Moves the host's clock forward by the fault's duration.
    ClockJump(Host),
    Isolation(Host),
    /// Blocks the traffic from the first host to the second.
    OneWayPartition(Host, Host),
    ConnectionReset(Host),
    UnreliableNetwork,
    DiskStall(Host),
    /// Copies the disk for a later `DiskRollback`.
    DiskBackup(Host),
    /// A crash after which the disk holds the last backup.
    DiskRollback(Host),
    /// A `DiskRollback` that also erases the witness, so that the node cannot know of it.
    MachineRestore(Host),
    /// A crash after which the disk is empty.
    DiskWipe(Host),
    /// A crash after which the disk has the applied state but no log.
    LogLoss(Host),
    /// A crash after which damage has cut the log back to that of the last backup.
    LogCut(Host),
    /// Damages some stored values and log entries, without stopping the process.
    DiskDamage(Host),
    /// A crash after which the disk has a few flipped bits, which the node can correct alone.
    BitFlips(Host),
    Bulk(BulkCondition),
}

impl Fault {
    fn changes_disk_or_witness(self) -> bool {
        use Fault::*;
        matches!(
            self,
            PowerLoss(_)
                | DiskBackup(_)
                | DiskRollback(_)
                | DiskWipe(_)
                | LogLoss(_)
                | LogCut(_)
                | DiskDamage(_)
                | BitFlips(_)
        )
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PlannedFault {
    pub fault: Fault,
    pub start_ms: u64,
    pub end_ms: u64,
}

/// In order of start time.
pub fn generate_faults(scenario: &Scenario) -> VecDeque<PlannedFault> {
    let mut faults = generate_tolerated_faults(scenario);
    match scenario.suite {
        Suite::Pages => {}
        Suite::Engine | Suite::Deletes | Suite::Backup => faults.extend(generate_server_faults(scenario)),
        Suite::Replicas => faults.extend(generate_double_faults(scenario)),
        Suite::LostDisks => {
            faults.retain(|planned| !planned.fault.changes_disk_or_witness());
            faults.extend(generate_disk_losses(scenario));
        }
        Suite::RestoredCluster => {
            // Only the serving processes remember what the disks have lost.
            faults.retain(|planned| {
                !planned.fault.changes_disk_or_witness() && !matches!(planned.fault, Fault::Crash(Host::Server(_)))
            });
            let (restore_ms, restore_faults) = generate_restore(scenario);
            faults.extend(restore_faults);
            if scenario.world.draw_chance(50) {
                faults.extend(generate_server_absences(scenario, restore_ms));
            }
        }
    }
    faults.retain(|planned| planned.start_ms < FAULT_PHASE_MS);
    faults.sort_by_key(|planned| planned.start_ms);
    faults.into()
}

fn plan_fault(fault: Fault, start_ms: u64, duration_ms: u64) -> PlannedFault {
    PlannedFault { fault, start_ms, end_ms: FAULT_PHASE_MS.min(start_ms + duration_ms) }
}

fn generate_server_faults(scenario: &Scenario) -> Vec<PlannedFault> {
    let (world, servers) = (&scenario.world, scenario.list_servers());
    let mut faults = Vec::new();
    for _ in 0..world.draw_number(0..4) {
        let fault = world.draw_item(&[Fault::GracefulStop, Fault::Crash])(world.draw_item(&servers));
        faults.push(plan_fault(fault, world.draw_number(0..FAULT_PHASE_MS), world.draw_number(1..500)));
    }
    // To the process this is a long pause, after which it still owns its sessions.
    if world.draw_chance(40) {
        let (fault, start_ms) = (Fault::ClockJump(world.draw_item(&servers)), world.draw_number(0..FAULT_PHASE_MS));
        faults.push(PlannedFault { fault, start_ms, end_ms: start_ms + world.draw_number(6_000..120_000) });
    }
    if world.draw_chance(20) {
        let (start_ms, duration_ms) = (world.draw_number(3_000..FAULT_PHASE_MS), world.draw_number(6_000..35_000));
        let paused_servers = servers.iter().filter(|_| world.draw_chance(70));
        faults.extend(paused_servers.map(|&host| plan_fault(Fault::LongPause(host, duration_ms), start_ms, 0)));
    }
    faults
}

/// Two nodes fail at once. With five replicas throughout, one more node than otherwise loses its disk.
fn generate_double_faults(scenario: &Scenario) -> Vec<PlannedFault> {
    let (world, stores) = (&scenario.world, scenario.list_stores());
    let emptied_store = world.draw_item(&stores);
    let mut faults = Vec::new();
    for _ in 0..world.draw_number(1..4) {
        let start_ms = world.draw_number(0..FAULT_PHASE_MS);
        for _ in 0..2 {
            let store = world.draw_item(&stores);
            let fault = match world.draw_number(0..4) {
                0 if !scenario.changes_replica_count => Fault::DiskWipe(emptied_store),
                0 | 1 => Fault::PowerLoss(store),
                _ => world.draw_item(&[Fault::Crash, Fault::Isolation])(store),
            };
            faults.push(plan_fault(fault, start_ms + world.draw_number(0..50), world.draw_number(1..2_500)));
        }
    }
    faults
}

/// One node misses the newest commits, and each of the others loses them in a way that leaves evidence.
fn generate_disk_losses(scenario: &Scenario) -> Vec<PlannedFault> {
    let (world, stores) = (&scenario.world, scenario.list_stores());
    let (start_ms, lag_ms) = (world.draw_number(500..3_000), world.draw_number(500..2_500));
    let mut faults = Vec::new();
    for store in stores {
        if store == Host::Store(scenario.surviving_node) && scenario.store_count > 1 {
            let lag = world.draw_item(&[Fault::Isolation, Fault::Crash])(store);
            faults.push(plan_fault(lag, start_ms, lag_ms + world.draw_number(0..300)));
            continue;
        }
        let loss = world.draw_item(&[Fault::DiskRollback, Fault::LogCut, Fault::DiskWipe, Fault::LogLoss])(store);
        faults.push(plan_fault(Fault::DiskBackup(store), start_ms + world.draw_number(0..lag_ms / 2), 0));
        // Only a rollback needs the witness as evidence.
        if !matches!(loss, Fault::DiskRollback(_)) && world.draw_chance(50) {
            faults.push(plan_fault(Fault::PowerLoss(store), start_ms + lag_ms, 1));
        }
        faults.push(plan_fault(loss, start_ms + lag_ms, world.draw_number(1..400)));
    }
    faults
}

/// Also returns the time of the restore.
fn generate_restore(scenario: &Scenario) -> (u64, Vec<PlannedFault>) {
    let world = &scenario.world;
    let backup_ms = world.draw_number(500..2_500);
    let restore_ms = backup_ms + world.draw_number(500..2_000);
    let plan_store = |store| {
        let restore = plan_fault(Fault::MachineRestore(store), restore_ms, world.draw_number(1..400));
        [plan_fault(Fault::DiskBackup(store), backup_ms, 0), restore]
    };
    (restore_ms, scenario.list_stores().into_iter().flat_map(plan_store).collect())
}

/// Some servers stop before the restore or are cut off for longer than a shard's hold, so their receipts reach the shard
/// only through the bucket.
fn generate_server_absences(scenario: &Scenario, restore_ms: u64) -> Vec<PlannedFault> {
    let world = &scenario.world;
    let plan_absence = |server| {
        let start_ms = restore_ms - world.draw_number(0..400);
        match world.draw_number(0..3) {
            0 => Some(plan_fault(Fault::GracefulStop(server), start_ms, 0)),
            1 => Some(PlannedFault { fault: Fault::Isolation(server), start_ms, end_ms: start_ms + 12_000 }),
            _ => None,
        }
    };
    scenario.list_servers().into_iter().filter_map(plan_absence).collect()
}

/// The faults after which the cluster must recover by itself.
fn generate_tolerated_faults(scenario: &Scenario) -> Vec<PlannedFault> {
    let world = &scenario.world;
    let (hosts, stores, servers) = (scenario.list_hosts(), scenario.list_stores(), scenario.list_servers());
    let lossy_store = world.draw_item(&stores);
    let mut faults = Vec::new();
    for _ in 0..world.draw_number(2..14) {
        let time_ms = world.draw_number(0..FAULT_PHASE_MS);
        let mut add_fault =
            |fault, delay_ms, duration_ms| faults.push(plan_fault(fault, time_ms + delay_ms, duration_ms));
        let duration_ms = world.draw_number(1..world.draw_item(&[100, 1_000, 2_500]));
        let (host, store) = (world.draw_item(&hosts), world.draw_item(&stores));
        match world.draw_number(0..28) {
            0..2 => add_fault(Fault::Crash(host), 0, duration_ms),
            2 => add_fault(Fault::PowerLoss(host), 0, duration_ms),
            3 => add_fault(Fault::Pause(store), 0, duration_ms),
            4..6 => add_fault(Fault::Pause(world.draw_item(&servers)), 0, duration_ms),
            6 => add_fault(Fault::ClockJump(host), 0, duration_ms),
            7 => add_fault(Fault::Isolation(host), 0, duration_ms),
            8 => add_fault(Fault::OneWayPartition(host, store), 0, duration_ms),
            9 => hosts.iter().for_each(|&source| add_fault(Fault::OneWayPartition(source, host), 0, duration_ms)),
            10 => hosts.iter().for_each(|&target| add_fault(Fault::OneWayPartition(host, target), 0, duration_ms)),
            11 => add_fault(Fault::ConnectionReset(host), 0, 0),
            12..14 => add_fault(Fault::UnreliableNetwork, 0, duration_ms),
            14 => add_fault(Fault::DiskStall(store), 0, duration_ms),
            15 => add_fault(Fault::Bulk(BulkCondition::Down), 0, 2 * duration_ms),
            16..18 => add_fault(Fault::Bulk(BulkCondition::Unreliable), 0, 2 * duration_ms),
            18 => add_fault(Fault::DiskWipe(lossy_store), 0, duration_ms),
            19 => {
                add_fault(Fault::DiskBackup(lossy_store), 0, 0);
                add_fault(Fault::DiskRollback(lossy_store), duration_ms, world.draw_number(1..500));
            }
            20 => stores.iter().for_each(|&store| add_fault(Fault::PowerLoss(store), 0, world.draw_number(1..500))),
            // Only `store` syncs the newest entries, and it is the last to return from a crash of all nodes.
            21 => {
                for &other in stores.iter().filter(|&&other| other != store) {
                    add_fault(Fault::DiskStall(other), 0, 400);
                    add_fault(Fault::Crash(other), 300, 20);
                }
                add_fault(Fault::Crash(store), 300, duration_ms);
            }
            // `store` never syncs the newest entries, one node forgets them, and a third misses what follows.
            22 => {
                add_fault(Fault::DiskBackup(lossy_store), 0, 0);
                add_fault(Fault::DiskStall(store), 0, 400);
                add_fault(Fault::Crash(store), 300, 20);
                add_fault(Fault::DiskRollback(lossy_store), world.draw_number(50..300), 20);
                add_fault(Fault::Isolation(world.draw_item(&stores)), world.draw_number(50..600), duration_ms);
            }
            23..25 => add_fault(Fault::DiskDamage(lossy_store), 0, 0),
            // `store` falls behind, so the damage is found by a snapshot or a start, while a good copy is unreachable.
            25 => {
                add_fault(Fault::Crash(store), 0, duration_ms);
                add_fault(Fault::DiskDamage(lossy_store), duration_ms, 0);
                add_fault(Fault::Crash(world.draw_item(&stores)), duration_ms, world.draw_number(1..1_500));
            }
            26 => add_fault(Fault::LogLoss(lossy_store), 0, duration_ms),
            // `store` misses the newest entries, one node forgets them, and the others that hold them are down.
            _ => {
                add_fault(Fault::DiskBackup(lossy_store), 0, 0);
                add_fault(Fault::Crash(store), 0, 400);
                add_fault(Fault::DiskRollback(lossy_store), 400, 20);
                for &other in stores.iter().filter(|&&other| other != store && other != lossy_store) {
                    add_fault(Fault::Crash(other), 390, duration_ms);
                }
            }
        }
    }
    if world.draw_chance(15) {
        let start_ms = world.draw_number(0..FAULT_PHASE_MS);
        faults.push(plan_fault(Fault::DiskBackup(lossy_store), start_ms, 0));
        let cut_ms = start_ms + world.draw_number(1..1_000);
        faults.push(plan_fault(Fault::LogCut(lossy_store), cut_ms, world.draw_number(1..500)));
    }
    // One node falls behind and one forgets everything, so the only current copies are those with flipped bits.
    if world.draw_chance(15) {
        let (stale_store, start_ms) = (world.draw_item(&stores), world.draw_number(0..FAULT_PHASE_MS - 2_000));
        let end_ms = start_ms + world.draw_number(100..1_500);
        faults.push(PlannedFault { fault: Fault::Isolation(stale_store), start_ms, end_ms });
        for &store in stores.iter().filter(|&&store| store != stale_store) {
            let fault = if store == lossy_store { Fault::DiskWipe(store) } else { Fault::BitFlips(store) };
            faults.push(PlannedFault { fault, start_ms: end_ms, end_ms: end_ms + world.draw_number(1..500) });
        }
    }
    faults
}
