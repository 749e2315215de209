//! The control group: membership, slot assignment and replica placement.
//!
//! The map's version rises exactly when the map changes, and a slot's version is the map version at which it last
//! moved, or at which versions were skipped. Only the identity and the location are needed for safety: a wrong decision
//! only makes a session change its owner.

mod alignment;
mod crash_table;
mod delays;
mod disk_budget;
mod disk_monitor;
mod health;
mod load;
mod membership;
mod placement;
mod returning;
mod round_trips;
mod sequenced;
mod shard_reports;
mod slots;
mod supervisor;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quirelog_format::{ClusterIdentity, SLOT_COUNT, SlotId, skip_to_next_generation};
use quirelog_protocol::control::{
    AUTOMATIC_HOT_BUDGET, ClusterMap, ClusterSettings, ControlCommand, ControlReplicaState, ControlReply, NewServer,
    NodeId, RecordedLocation, ReplicaCount, ServerId, ServerInfo, SlotAssignment, SlotMove, StoreInfo,
};
use quirelog_protocol::crash::CodeId;
use quirelog_protocol::disk_usage::DiskUsage;
use quirelog_protocol::shard::Rejection;
use quirelog_protocol::version::{BASE_VERSION, VersionRange};
use serde::{Deserialize, Serialize};

use self::crash_table::CrashTable;
use self::disk_budget::{BudgetCause, derive_hot_budget};
pub use self::placement::check_replica_count;
use self::placement::{list_healthy_nodes, place_replicas};
use self::sequenced::{LastChanges, Refusals};
use self::slots::{
    assign_slot, is_accepting_slots, list_servers_of_failing_zones, plan_count_moves, reassign_orphaned_slots,
};
pub use self::supervisor::{ControlSupervisor, SupervisorConfig};
pub use self::versions::{Member, MemberVersions};
use crate::shard::ensure_valid;
use crate::storage::{StateChanges, StateStorage, StorageError, convert_write, decode_value, encode_value};

const STATE_KEY: &[u8] = b"c";
const IDENTITY_KEY: &[u8] = b"i";
const LOCATION_KEY: &[u8] = b"l";
/// Absent at `BASE_VERSION`.
const CLUSTER_VERSION_KEY: &[u8] = b"p";
const LAST_CHANGES_KEY: &[u8] = b"o";
const REFUSALS_KEY: &[u8] = b"n";
const CRASH_TABLE_KEY: &[u8] = b"x";
const MIGRATIONS_KEY: &[u8] = b"m";
const WORKER_WORKFLOWS_KEY: &[u8] = b"u";
const DISK_USAGE_KEY: &[u8] = b"d";
const SERVER_PROFILES_KEY: &[u8] = b"z";
/// Absent in the data of earlier releases, whose budgets stay as they are.
const AUTOMATIC_BUDGET_KEY: &[u8] = b"b";
const REPLICA_COUNT_KEY: &[u8] = b"r";
const MIN_SHARD_BUDGET_BYTES: u64 = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlMachine {
    #[serde(serialize_with = "versions::serialize_map", deserialize_with = "versions::deserialize_map")]
    map: Arc<ClusterMap>,
    /// Slots that rebalancing leaves alone, with the map version of the operator's move.
    pinned_slots: BTreeMap<SlotId, u64>,
    lost_stores: BTreeSet<NodeId>,
    /// Set from the time that no server takes slots until servers stop joining. No cache is warm then, so a server
    /// that joins gets its whole share at once.
    is_starting: bool,
    /// Stored under its own key, which directory version 4 lacks.
    #[serde(skip)]
    identity: Option<ClusterIdentity>,
    /// Stored under its own key, from cluster version 4 on.
    #[serde(skip)]
    last_changes: LastChanges,
    /// The same.
    #[serde(skip)]
    refusals: Refusals,
    /// The same.
    #[serde(skip)]
    location: Option<RecordedLocation>,
    /// The same.
    #[serde(skip)]
    crash_table: CrashTable,
    /// The same.
    #[serde(skip)]
    disk_usage: DiskUsage,
    /// The same.
    #[serde(skip)]
    is_budget_automatic: bool,
    #[serde(skip)]
    is_dirty: bool,
    /// The catalog is large and rarely changes, so a flush omits it while it has this revision.
    #[serde(skip)]
    stored_migration_revision: u64,
}

impl ControlMachine {
    /// As `create_with_replica_count`, with the default.
    pub fn create(settings: ClusterSettings, stores: BTreeMap<NodeId, StoreInfo>) -> Self {
        Self::create_with_replica_count(settings, stores, ReplicaCount::default())
    }

    /// Places the replicas of every group on `stores`. Within a release, equal arguments give an equal machine.
    pub fn create_with_replica_count(
        settings: ClusterSettings,
        stores: BTreeMap<NodeId, StoreInfo>,
        replica_count: ReplicaCount,
    ) -> Self {
        let mut map = ClusterMap {
            version: 1,
            settings: settings.with_initial_budget(),
            stores,
            control_replicas: Vec::new(),
            shard_replicas: vec![Vec::new(); usize::from(settings.shard_count)],
            servers: BTreeMap::new(),
            slots: vec![SlotAssignment::default(); usize::from(SLOT_COUNT)],
            cluster_version: VersionRange::get_supported().max,
            migrations: Arc::default(),
            worker_workflows: Arc::default(),
            server_profiles: BTreeMap::new(),
            replica_count,
        };
        let lost_stores = BTreeSet::new();
        place_replicas(&mut map, &lost_stores, &DiskUsage::default());
        Self {
            map: Arc::new(map),
            pinned_slots: BTreeMap::new(),
            lost_stores,
            is_starting: true,
            identity: None,
            last_changes: LastChanges::new(),
            refusals: Refusals::new(),
            location: None,
            crash_table: CrashTable::default(),
            disk_usage: DiskUsage::default(),
            is_budget_automatic: settings.hot_budget_bytes == AUTOMATIC_HOT_BUDGET,
            is_dirty: true,
            stored_migration_revision: 0,
        }
    }

    /// Returns `None` if `storage` holds no flush.
    pub fn load(storage: &dyn StateStorage) -> Result<Option<Self>, StorageError> {
        let Some(value) = storage.get(STATE_KEY)? else { return Ok(None) };
        let identity = storage.get(IDENTITY_KEY)?.map(|value| decode_value(IDENTITY_KEY, value)).transpose()?;
        let location = storage.get(LOCATION_KEY)?.map(|value| decode_value(LOCATION_KEY, value)).transpose()?;
        let mut machine = Self { identity, location, ..decode_value(STATE_KEY, value)? };
        let cluster_version = storage.get(CLUSTER_VERSION_KEY)?.map(|value| decode_value(CLUSTER_VERSION_KEY, value));
        Arc::make_mut(&mut machine.map).cluster_version = cluster_version.unwrap_or(Ok(BASE_VERSION))?;
        if let Some(value) = storage.get(LAST_CHANGES_KEY)? {
            machine.last_changes = decode_value(LAST_CHANGES_KEY, value)?;
        }
        if let Some(value) = storage.get(REFUSALS_KEY)? {
            machine.refusals = decode_value(REFUSALS_KEY, value)?;
        }
        if let Some(value) = storage.get(DISK_USAGE_KEY)? {
            machine.disk_usage = decode_value(DISK_USAGE_KEY, value)?;
        }
        if let Some(value) = storage.get(AUTOMATIC_BUDGET_KEY)? {
            machine.is_budget_automatic = decode_value(AUTOMATIC_BUDGET_KEY, value)?;
        }
        if let Some(value) = storage.get(CRASH_TABLE_KEY)? {
            machine.crash_table = decode_value(CRASH_TABLE_KEY, value)?;
        }
        if let Some(value) = storage.get(MIGRATIONS_KEY)? {
            Arc::make_mut(&mut machine.map).migrations = decode_value(MIGRATIONS_KEY, value)?;
            machine.stored_migration_revision = machine.map.migrations.revision;
        }
        if let Some(value) = storage.get(WORKER_WORKFLOWS_KEY)? {
            Arc::make_mut(&mut machine.map).worker_workflows = decode_value(WORKER_WORKFLOWS_KEY, value)?;
        }
        if let Some(value) = storage.get(SERVER_PROFILES_KEY)? {
            Arc::make_mut(&mut machine.map).server_profiles = decode_value(SERVER_PROFILES_KEY, value)?;
        }
        if let Some(value) = storage.get(REPLICA_COUNT_KEY)? {
            Arc::make_mut(&mut machine.map).replica_count = decode_value(REPLICA_COUNT_KEY, value)?;
        }
        Ok(Some(machine))
    }

    /// Makes the next flush rewrite the stored state.
    pub fn discard_stored_state(&mut self) {
        (self.is_dirty, self.stored_migration_revision) = (true, 0);
    }

    /// Returns everything that changed since the last flush.
    pub fn flush(&mut self) -> StateChanges {
        let snapshot = std::mem::take(&mut self.is_dirty).then(|| self.clone());
        self.stored_migration_revision = self.map.migrations.revision;
        let writes = snapshot.into_iter().flat_map(|machine| {
            let identity = machine.identity.map(|identity| encode_value(IDENTITY_KEY.to_vec(), &identity));
            let location = machine.location.as_ref().map(|location| encode_value(LOCATION_KEY.to_vec(), location));
            let cluster_version = Some(machine.map.cluster_version).filter(|&version| version > BASE_VERSION);
            let cluster_version = cluster_version.map(|version| encode_value(CLUSTER_VERSION_KEY.to_vec(), &version));
            let last_changes = Some(&machine.last_changes).filter(|changes| !changes.is_empty());
            let last_changes = last_changes.map(|changes| encode_value(LAST_CHANGES_KEY.to_vec(), changes));
            let refusals = Some(&machine.refusals).filter(|refusals| !refusals.is_empty());
            let refusals = refusals.map(|refusals| encode_value(REFUSALS_KEY.to_vec(), refusals));
            let migrations = Some(&machine.map.migrations)
                .filter(|catalog| catalog.revision != machine.stored_migration_revision)
                .map(|catalog| encode_value(MIGRATIONS_KEY.to_vec(), catalog));
            let worker_workflows = Some(&machine.map.worker_workflows).filter(|workflows| !workflows.is_empty());
            let worker_workflows =
                worker_workflows.map(|workflows| encode_value(WORKER_WORKFLOWS_KEY.to_vec(), workflows));
            std::iter::once(encode_value(STATE_KEY.to_vec(), &machine))
                .chain(identity)
                .chain(cluster_version)
                .chain(last_changes)
                .chain(refusals)
                .chain(location)
                .chain(migrations)
                .chain(worker_workflows)
                .chain([encode_value(SERVER_PROFILES_KEY.to_vec(), &machine.map.server_profiles)])
                .chain([encode_value(REPLICA_COUNT_KEY.to_vec(), &machine.map.replica_count)])
                .chain([encode_value(DISK_USAGE_KEY.to_vec(), &machine.disk_usage)])
                .chain([encode_value(AUTOMATIC_BUDGET_KEY.to_vec(), &machine.is_budget_automatic)])
                .chain([encode_value(CRASH_TABLE_KEY.to_vec(), &machine.crash_table)])
        });
        Box::new(writes.map(convert_write))
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn get_disk_usage(&self) -> &DiskUsage {
        &self.disk_usage
    }

    pub fn get_identity(&self) -> Option<ClusterIdentity> {
        self.identity
    }

    /// For the rehearsal of a forced recovery.
    pub fn replace_identity(&mut self, identity: ClusterIdentity) {
        (self.identity, self.is_dirty) = (Some(identity), true);
    }

    pub fn get_location_path(&self) -> Option<&str> {
        self.location.as_ref().map(|location| &*location.path)
    }

    pub fn get_location(&self) -> ControlReply {
        ControlReply::Location { location: self.location.clone(), map_version: self.map.version }
    }

    /// `log_index` is that of the last applied entry.
    pub fn get_replica_state(&self, log_index: u64) -> ControlReply {
        let (map_version, identity, location) = (self.map.version, self.identity, self.location.clone());
        ControlReply::ReplicaState(ControlReplicaState { log_index, map_version, identity, location })
    }

    pub fn list_crash_states(&self) -> ControlReply {
        self.crash_table.list_states()
    }

    pub fn list_tracking_servers(&self, code: &CodeId) -> ControlReply {
        let servers = self.crash_table.list_tracking_servers(code).collect();
        ControlReply::TrackingServers { servers, map_version: self.map.version }
    }

    /// Replies `Map` with the result, except to `Crash`, `RecordIdentity` and `RecordLocation`.
    pub fn apply(&mut self, command: ControlCommand) -> Result<ControlReply, Rejection> {
        if let ControlCommand::Sequenced { subject, sequence, command } = command {
            return self.apply_in_sequence(subject, sequence, *command);
        }
        if let ControlCommand::Crash(command) = command {
            self.crash_table.apply(&self.map, command);
            self.is_dirty = true;
            return Ok(ControlReply::Done);
        }
        let mut map = ClusterMap { version: self.map.version + 1, ..ClusterMap::clone(&self.map) };
        // An operator's move needs a version of its own even if the slot stays, because that identifies its pin.
        let needs_version = matches!(
            command,
            ControlCommand::MoveSlot { .. } | ControlCommand::SkipVersions { .. } | ControlCommand::AllocateSequence
        );
        let is_identity_command = matches!(command, ControlCommand::RecordIdentity(_));
        let is_location_command = matches!(command, ControlCommand::RecordLocation { .. });
        let previous_map = self.map.clone();
        let is_measured = |node| self.disk_usage.capacity_bytes.contains_key(node);
        let cause = match &command {
            ControlCommand::SetHotBudget { .. } => BudgetCause::Request,
            // A node's first report can give it replicas, as its addition would.
            ControlCommand::RecordDiskUsage(usage) if usage.capacity_bytes.keys().all(is_measured) => {
                BudgetCause::DiskReport
            }
            _ => BudgetCause::Change(&previous_map),
        };
        self.change_map(&mut map, command)?;
        if self.is_budget_automatic {
            derive_hot_budget(&mut map, cause, &self.lost_stores, &self.disk_usage);
        }
        self.is_dirty = true;
        if is_identity_command {
            return Ok(ControlReply::Identity(self.identity));
        }
        if is_location_command {
            return Ok(self.get_location());
        }

        let next_version = std::mem::replace(&mut map.version, self.map.version);
        if needs_version || map != *self.map {
            map.version = next_version;
            self.crash_table.record_removals(&self.map, &map);
            self.map = Arc::new(map);
        }
        Ok(ControlReply::Map(self.map.clone()))
    }

    /// For a forced recovery: removes `lost_nodes`, and raises every version above those of the lost history, which
    /// shards and serving processes may have seen. The disk may be a copy whose original still runs, so the map keeps
    /// no address: each store node and serving process announces its own again.
    pub fn start_generation(&mut self, lost_nodes: &[NodeId]) {
        let map = Arc::make_mut(&mut self.map);
        map.version = skip_to_next_generation(map.version);
        map.slots.fill(SlotAssignment { server: None, version: map.version });
        map.servers.clear();
        map.server_profiles.clear();
        self.pinned_slots.clear();
        self.crash_table = CrashTable::default();
        self.is_starting = true;
        map.stores.values_mut().for_each(|info| info.address.clear());
        map.stores.retain(|node, _| !lost_nodes.contains(node));
        self.lost_stores.retain(|node| !lost_nodes.contains(node));
        self.disk_usage.capacity_bytes.retain(|node, _| !lost_nodes.contains(node));
        place_replicas(map, &self.lost_stores, &self.disk_usage);
        self.is_dirty = true;
    }

    fn change_map(&mut self, map: &mut ClusterMap, command: ControlCommand) -> Result<(), Rejection> {
        match command {
            ControlCommand::AddServer { server, info } => self.change_servers(map, &[], vec![(server, info)]),
            ControlCommand::ChangeServers { removed, added } => {
                let profiles = added.iter().map(|new| (new.server, new.profile.clone()));
                map.server_profiles.extend(profiles);
                let added = added.into_iter().map(|NewServer { server, info, .. }| (server, info));
                self.change_servers(map, &removed, added.collect());
            }
            ControlCommand::DrainServer(server) => {
                map.servers.entry(server).and_modify(|info| info.is_draining = true);
                self.reassign_slots(map, &BTreeSet::new());
            }
            ControlCommand::RemoveServer(server) => self.change_servers(map, &[server], Vec::new()),
            ControlCommand::MoveSlot { slot, server_name } => {
                ensure_valid!(slot.0 < SLOT_COUNT, "slot {slot} is not below {SLOT_COUNT}");
                let target = map.servers.iter().find(|(_, info)| info.name == server_name && !info.is_draining);
                let Some((&server, _)) = target else {
                    return Err(Rejection::Invalid(format!("no server named {server_name:?} accepts slots")));
                };
                assign_slot(map, slot, Some(server));
                self.pinned_slots.insert(slot, map.version);
            }
            ControlCommand::RebalanceSlots(moves) => self.apply_moves(map, &moves),
            ControlCommand::UnpinSlot { slot, version } => {
                if self.pinned_slots.get(&slot) == Some(&version) {
                    self.pinned_slots.remove(&slot);
                }
            }
            ControlCommand::RecordIdentity(proposal) => self.identity = self.identity.or(proposal),
            ControlCommand::RecordLocation { expected, location, map_version } => {
                if self.location == expected && map_version.is_none_or(|version| version == self.map.version) {
                    self.location = Some(location);
                }
            }
            ControlCommand::SkipVersions { min_version } => {
                map.version = map.version.max(min_version);
                // Any other slot gets a higher version when it is assigned.
                let assignments = map.slots.iter_mut().filter(|assignment| assignment.server.is_some());
                assignments.for_each(|assignment| assignment.version = map.version);
            }
            ControlCommand::SetClusterVersion(version) => {
                let current_version = map.cluster_version;
                ensure_valid!(
                    version >= current_version,
                    "cannot lower the cluster version from {current_version} to {version}"
                );
                map.cluster_version = version;
            }
            ControlCommand::AllocateSequence | ControlCommand::Sequenced { .. } | ControlCommand::Crash(_) => {}
            ControlCommand::Refuse(reason) => return Err(Rejection::Invalid(reason)),
            ControlCommand::SetMigrations(mut catalog) => {
                if catalog.revision == map.migrations.revision {
                    Arc::make_mut(&mut catalog).revision = map.version;
                    map.migrations = catalog;
                }
            }
            ControlCommand::RenewWorkerWorkflows { workflows, now_ms } => {
                Arc::make_mut(&mut map.worker_workflows).renew_workflows(workflows, now_ms)
            }
            ControlCommand::FinishStartup => self.is_starting = map.servers.values().all(|info| info.is_draining),
            ControlCommand::SetHotBudget { hot_budget_bytes: AUTOMATIC_HOT_BUDGET } => self.is_budget_automatic = true,
            ControlCommand::SetHotBudget { hot_budget_bytes } => {
                let minimum_bytes = MIN_SHARD_BUDGET_BYTES * u64::from(map.settings.shard_count);
                ensure_valid!(hot_budget_bytes >= minimum_bytes, "hot_budget_bytes must be at least {minimum_bytes}");
                (map.settings.hot_budget_bytes, self.is_budget_automatic) = (hot_budget_bytes, false);
            }
            ControlCommand::AddStore { node, mut info } => {
                ensure_valid!(node.0 != 0, "store node id must not be 0");
                info.is_draining |= map.stores.get(&node).is_some_and(|known| known.is_draining);
                map.stores.insert(node, info);
                self.lost_stores.remove(&node);
                place_replicas(map, &self.lost_stores, &self.disk_usage);
            }
            ControlCommand::DrainStore(node) => {
                map.stores.get_mut(&node).ok_or_else(|| report_unknown_store(node))?.is_draining = true;
                place_replicas(map, &self.lost_stores, &self.disk_usage);
            }
            ControlCommand::RecordDiskUsage(DiskUsage { capacity_bytes, hot_bytes }) => {
                self.disk_usage.capacity_bytes.extend(capacity_bytes);
                self.disk_usage.hot_bytes.extend(hot_bytes);
                place_replicas(map, &self.lost_stores, &self.disk_usage);
            }
            ControlCommand::SetReplicaCount(replica_count) => self.set_replica_count(map, replica_count)?,
            ControlCommand::RemoveStore(node) => self.remove_store(map, node)?,
            ControlCommand::SetStoreLost { node, is_lost } => {
                if is_lost && map.stores.contains_key(&node) {
                    self.lost_stores.insert(node);
                } else {
                    self.lost_stores.remove(&node);
                }
                place_replicas(map, &self.lost_stores, &self.disk_usage);
            }
        }
        Ok(())
    }

    fn change_servers(&mut self, map: &mut ClusterMap, removed: &[ServerId], added: Vec<(ServerId, ServerInfo)>) {
        let avoided_servers = list_servers_of_failing_zones(map, removed);
        map.servers.retain(|server, _| !removed.contains(server));
        let mut has_new_server = false;
        for (server, info) in added {
            if !map.servers.contains_key(&server) {
                map.servers.retain(|_, known| known.name != info.name);
                map.servers.insert(server, info);
                has_new_server = true;
            }
        }
        map.server_profiles.retain(|server, _| map.servers.contains_key(server));
        if has_new_server || !removed.is_empty() {
            self.reassign_slots(map, &avoided_servers);
        }
        if has_new_server && self.is_starting {
            let moves = plan_count_moves(map, |slot| !self.pinned_slots.contains_key(&slot), usize::MAX);
            self.apply_moves(map, &moves);
        }
    }

    fn reassign_slots(&mut self, map: &mut ClusterMap, avoided_servers: &BTreeSet<ServerId>) {
        reassign_orphaned_slots(map, avoided_servers);
        self.pinned_slots.retain(|slot, _| map.slots[usize::from(slot.0)].version != map.version);
        self.is_starting |= map.servers.values().all(|info| info.is_draining);
    }

    fn apply_moves(&self, map: &mut ClusterMap, moves: &[SlotMove]) {
        for &SlotMove { slot, source, target } in moves {
            let is_at_source = map.slots.get(usize::from(slot.0)).is_some_and(|entry| entry.server == Some(source));
            if is_at_source && is_accepting_slots(map, target) && !self.pinned_slots.contains_key(&slot) {
                assign_slot(map, slot, Some(target));
            }
        }
    }

    fn set_replica_count(&self, map: &mut ClusterMap, replica_count: ReplicaCount) -> Result<(), Rejection> {
        let is_raised = replica_count > std::mem::replace(&mut map.replica_count, replica_count);
        place_replicas(map, &self.lost_stores, &self.disk_usage);
        if is_raised {
            let healthy_nodes = list_healthy_nodes(map, &self.lost_stores);
            let healthy_stores = healthy_nodes.iter().map(|node| &map.stores[node]);
            check_replica_count(replica_count, healthy_stores).map_err(Rejection::Invalid)?;
            let unplaced_count =
                map.shard_replicas.iter().filter(|replicas| replicas.len() < replica_count.get()).count();
            ensure_valid!(
                unplaced_count == 0,
                "the disks have no room for {} replicas of {unplaced_count} shards: add a node or grow a disk first",
                replica_count.get()
            );
        }
        Ok(())
    }

    fn remove_store(&mut self, map: &mut ClusterMap, node: NodeId) -> Result<(), Rejection> {
        let mut groups = map.shard_replicas.iter().chain(std::iter::once(&map.control_replicas));
        ensure_valid!(
            !groups.any(|replicas| replicas.contains(&node) && replicas.len() < ReplicaCount::Three.get()),
            "removing store node {} would leave a group without a quorum: add a node and drain this one first",
            node.0
        );
        map.stores.remove(&node);
        place_replicas(map, &self.lost_stores, &self.disk_usage);
        let min_replica_count = map.replica_count.get().min(list_healthy_nodes(map, &self.lost_stores).len());
        let shards = self.map.shard_replicas.iter().zip(&map.shard_replicas);
        let unplaced_count = shards.filter(|(old, new)| old.contains(&node) && new.len() < min_replica_count).count();
        ensure_valid!(
            unplaced_count == 0,
            "no other disk has room for {unplaced_count} replicas of store node {}: add a node or grow a disk first",
            node.0
        );
        self.lost_stores.remove(&node);
        self.disk_usage.capacity_bytes.remove(&node);
        Ok(())
    }
}

fn report_unknown_store(node: NodeId) -> Rejection {
    Rejection::Invalid(format!("store node {} does not exist", node.0))
}
