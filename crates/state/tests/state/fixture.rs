//! A shard with its storage, and a minimal owner that builds valid commands.

use bytes::Bytes;
use quirelog_format::*;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::*;
use quirelog_state::{MemoryStorage, ShardMachine};

pub const SETTINGS: ClusterSettings = ClusterSettings {
    cluster_id: ClusterId(7),
    shard_count: 1,
    hot_budget_bytes: 1 << 30,
    promotion_threshold_bytes: 8 << 20,
};
pub const SMALL_PAGE_COUNT: u32 = 10;
pub const LARGE_PAGE_COUNT: u32 = 100_000;
pub const INDEX_BYTES: usize = 100;

/// Returns the payload of a reply, and panics on any other outcome.
#[macro_export]
macro_rules! expect_reply {
    ($result:expr, $pattern:pat => $output:expr) => {
        match $result {
            Ok($pattern) => $output,
            other => panic!("expected {}, got {other:?}", stringify!($pattern)),
        }
    };
}

#[track_caller]
pub fn assert_invalid(result: Result<impl std::fmt::Debug, Rejection>, expected_text: &str) {
    assert!(matches!(&result, Err(Rejection::Invalid(text)) if text.contains(expected_text)), "{result:?}");
}

pub fn parse_id(id: &str) -> SessionId {
    SessionId::new(id).unwrap()
}

pub fn create_bytes(size_bytes: usize) -> Bytes {
    (0..size_bytes).map(|index| (index % 251) as u8).collect()
}

pub fn create_open_command(id: &str, server: u64, assignment_version: u64, create: bool) -> Command {
    let (session, server) = (parse_id(id), ServerId(server));
    Command::Open(OpenRequest { session, server, assignment_version, create, preload_bytes: 1 << 20 })
}

#[derive(Clone, Debug)]
pub struct Owner {
    pub ownership: Ownership,
    pub state: DatabaseState,
    pub manifest: Manifest,
    pub summary: WorkflowSummary,
    /// The size that the next commit gives the database.
    pub page_count: u32,
}

impl Owner {
    pub fn from_image(epoch: Epoch, image: &SessionImage) -> Self {
        let state = image.tail.last().map_or(image.manifest.state, |record| record.state);
        Self {
            ownership: Ownership { uid: image.uid, epoch },
            state,
            manifest: image.manifest.clone(),
            summary: image.summary,
            page_count: state.page_count.max(SMALL_PAGE_COUNT),
        }
    }

    pub fn get_next_state(&self) -> DatabaseState {
        let lsn = self.state.lsn.next();
        let checksum = Checksum(self.ownership.epoch.0 << 32 | lsn.0);
        DatabaseState { lsn, page_size: 4096, page_count: self.page_count, checksum }
    }

    /// Advances `state` and returns a record that is charged `charge_bytes`.
    pub fn create_record(&mut self, charge_bytes: usize) -> CommitRecord {
        let previous_checksum = self.state.checksum;
        self.state = self.get_next_state();
        let Ownership { uid, epoch } = self.ownership;
        let deltas = create_bytes(charge_bytes - 64);
        CommitRecord { uid, epoch, previous_checksum, state: self.state, summary: self.summary, deltas }
    }

    /// Describes a pack with every page, whose hot blob has `blob_bytes`.
    pub fn describe_pack(&self, id: PackId, tier: Tier, blob_bytes: usize) -> PackInfo {
        PackInfo {
            id,
            tier,
            is_warm_set: false,
            compression: Compression::Zstd,
            size_bytes: if tier == Tier::Hot { blob_bytes as u64 } else { 1 << 20 },
            index_size_bytes: blob_bytes as u32,
            index_hash: 0,
            first_page: PageNumber(1),
            last_page: PageNumber(self.page_count),
            page_count: self.page_count,
        }
    }

    pub fn create_hot_pack(&self, size_bytes: usize) -> NewPack {
        NewPack::Inline { info: self.describe_pack(PackId(0), Tier::Hot, size_bytes), blob: create_bytes(size_bytes) }
    }

    pub fn create_bulk_pack(&self, id: PackId) -> NewPack {
        NewPack::Reserved {
            info: self.describe_pack(id, Tier::Bulk, INDEX_BYTES),
            blob: Some(create_bytes(INDEX_BYTES)),
        }
    }

    pub fn create_edit(&self, kind: EditKind, remove: Vec<PackId>, add: Vec<NewPack>) -> Edit {
        Edit { ownership: self.ownership, manifest_version: self.manifest.version, kind, remove, add }
    }

    pub fn create_checkpoint(&self, size_bytes: usize) -> Edit {
        self.create_edit(EditKind::Checkpoint(self.state), Vec::new(), vec![self.create_hot_pack(size_bytes)])
    }

    pub fn get_pack_ids(&self) -> Vec<PackId> {
        self.manifest.packs.iter().map(|info| info.id).collect()
    }
}

pub struct Shard {
    pub machine: ShardMachine,
    pub storage: MemoryStorage,
}

impl Shard {
    pub fn new() -> Self {
        Self::with_settings(SETTINGS)
    }

    pub fn with_settings(settings: ClusterSettings) -> Self {
        Self { machine: ShardMachine::create(ShardId(0), settings), storage: MemoryStorage::default() }
    }

    pub fn apply(&mut self, command: Command) -> Result<Reply, Rejection> {
        Ok(self.machine.apply(command)?.resolve(&self.storage).unwrap())
    }

    pub fn query(&self, query: Query) -> Result<Reply, Rejection> {
        Ok(self.machine.query(&query)?.resolve(&self.storage).unwrap())
    }

    pub fn flush(&mut self) {
        self.storage.write_changes(self.machine.flush());
    }

    /// Flushes, and replaces the machine with a loaded one, which must be equal.
    pub fn restart(&mut self) {
        self.flush();
        let mut loaded_machine = ShardMachine::load(&self.storage).unwrap().unwrap();
        assert_eq!(loaded_machine, self.machine);
        assert_eq!(loaded_machine.compute_state_hash(), self.machine.compute_state_hash());
        self.machine = loaded_machine;
    }

    pub fn open_session(&mut self, id: &str, server: u64) -> Owner {
        let reply = self.apply(create_open_command(id, server, 1, true));
        expect_reply!(reply, Reply::Opened { epoch, image } => Owner::from_image(epoch, &image))
    }

    /// Creates a session with one record of 100 bytes.
    pub fn create_session(&mut self, id: &str, page_count: u32) -> Owner {
        let mut owner = Owner { page_count, ..self.open_session(id, 1) };
        self.commit_record(&mut owner, 100).unwrap();
        owner
    }

    pub fn commit_record(&mut self, owner: &mut Owner, charge_bytes: usize) -> Result<CommitRecord, Rejection> {
        let mut advanced_owner = owner.clone();
        let record = advanced_owner.create_record(charge_bytes);
        self.apply(Command::Commit(record.clone()))?;
        *owner = advanced_owner;
        Ok(record)
    }

    pub fn edit_manifest(&mut self, owner: &mut Owner, edit: Edit) -> Result<(), Rejection> {
        owner.manifest =
            expect_reply!(Ok::<_, ()>(self.apply(Command::Edit(edit))?), Reply::Edited(manifest) => *manifest);
        Ok(())
    }

    pub fn checkpoint_session(&mut self, owner: &mut Owner, size_bytes: usize) -> Result<PackId, Rejection> {
        self.edit_manifest(owner, owner.create_checkpoint(size_bytes))?;
        Ok(owner.manifest.packs.last().unwrap().id)
    }

    pub fn reserve_pack(&mut self, owner: &Owner) -> PackId {
        let reply = self.apply(Command::Reserve { ownership: owner.ownership, count: 1 });
        expect_reply!(reply, Reply::Reserved(ids) => ids[0])
    }

    /// Replaces the tail and every pack with one bulk pack, and releases the old packs.
    pub fn promote_session(&mut self, owner: &mut Owner) -> Result<PackId, Rejection> {
        let (id, packs) = (self.reserve_pack(owner), owner.get_pack_ids());
        let kind =
            if owner.state == owner.manifest.state { EditKind::Merge } else { EditKind::Checkpoint(owner.state) };
        self.edit_manifest(owner, owner.create_edit(kind, packs.clone(), vec![owner.create_bulk_pack(id)]))?;
        self.apply(Command::Release { ownership: owner.ownership, packs })?;
        Ok(id)
    }

    pub fn pin_session(&mut self, id: &str) -> (PinId, SessionImage) {
        let reply = self.apply(Command::Pin { session: parse_id(id), ttl_ms: 2_000 });
        expect_reply!(reply, Reply::Pinned { pin, image } => (pin, *image))
    }

    pub fn load_pin(&self, pin: PinId) -> SessionImage {
        expect_reply!(self.query(Query::LoadPin { pin, preload_bytes: 0 }), Reply::Image(image) => *image)
    }

    pub fn get_pack_status(&self, id: PackId) -> PackStatus {
        expect_reply!(self.query(Query::GetPackStatuses(vec![id])), Reply::PackStatuses(statuses) => statuses[0])
    }

    pub fn list_garbage(&self) -> Vec<PackId> {
        let garbage = expect_reply!(self.query(Query::ListGarbage { limit: 1000 }), Reply::Garbage(garbage) => garbage);
        garbage.iter().map(|object| object.pack).collect()
    }

    pub fn get_hot_bytes(&self) -> u64 {
        self.machine.get_usage().hot_bytes
    }
}
