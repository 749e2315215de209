//! The client's side of one session: it builds commit records and knows which ones were acknowledged.

use quirelog_format::{Checksum, CommitRecord, DatabaseState, Lsn, SessionId, ShardId, WorkflowSummary};
use quirelog_protocol::control::ServerId;
use quirelog_protocol::shard::{Command, OpenRequest, Ownership, Query, Reply};

pub struct Ledger {
    pub shard: ShardId,
    pub ownership: Ownership,
    pub acknowledged_count: u64,
}

impl Ledger {
    /// Opens a session that belongs to `shard`.
    pub fn create_open_command(shard: ShardId, shard_count: u16) -> Command {
        let mut sessions = (0..).map(|index| SessionId::new(&format!("ledger-{index}")).unwrap());
        let session = sessions.find(|session| session.slot().shard(shard_count) == shard).unwrap();
        Command::Open(OpenRequest {
            session,
            server: ServerId(1),
            assignment_version: 1,
            create: true,
            preload_bytes: 0,
        })
    }

    pub fn new(shard: ShardId, reply: Reply) -> Self {
        let Reply::Opened { epoch, image } = reply else { panic!("expected Opened, got {reply:?}") };
        Self { shard, ownership: Ownership { uid: image.uid, epoch }, acknowledged_count: 0 }
    }

    pub fn create_record(&self, lsn: u64) -> CommitRecord {
        CommitRecord {
            uid: self.ownership.uid,
            epoch: self.ownership.epoch,
            previous_checksum: Checksum(lsn - 1),
            state: DatabaseState { lsn: Lsn(lsn), page_size: 4096, page_count: 1, checksum: Checksum(lsn) },
            summary: WorkflowSummary::default(),
            deltas: lsn.to_le_bytes().repeat(32).into(),
        }
    }

    pub fn create_next_commit(&self) -> Command {
        Command::Commit(self.create_record(self.acknowledged_count + 1))
    }

    pub fn create_load_query(&self) -> Query {
        Query::LoadSession { ownership: self.ownership, preload_bytes: 0 }
    }

    /// Asserts that `reply` holds exactly the acknowledged records.
    #[track_caller]
    pub fn assert_complete(&self, reply: Reply) {
        let Reply::Image(image) = reply else { panic!("expected Image, got {reply:?}") };
        assert_eq!(image.tail.len() as u64, self.acknowledged_count, "record count of shard {}", self.shard);
        assert!(image.tail.iter().zip(1..).all(|(record, lsn)| *record == self.create_record(lsn)));
    }
}
