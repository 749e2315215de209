//! A `PackStore` over a mock shard and mock bulk storage, and packs with known contents.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use quirelog_format::*;
use quirelog_pages::bulk::{BulkStore, Priority};
use quirelog_pages::read::{PackError, PackSet, PackStore, PageSelection, ReadConfig};
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::shard::{Command, GarbageObject, PackStatus, Query, Rejection, Reply};
use quirelog_protocol::{Store, StoreFuture};
use rand::{Rng, SeedableRng};

use crate::mock_bulk::MockBulk;

pub const CLUSTER: ClusterId = ClusterId(7);
pub const UID: SessionUid = SessionUid(1);
pub const PAGE_SIZE: u32 = 4096;

#[derive(Default)]
pub struct MockShard {
    pub blobs: Mutex<BTreeMap<PackId, Bytes>>,
    pub query_count: Mutex<usize>,
    pub statuses: Mutex<BTreeMap<PackId, PackStatus>>,
    pub garbage: Mutex<Vec<GarbageObject>>,
    /// The garbage list is withheld from this many of the first queries.
    pub lagging_query_count: Mutex<usize>,
}

impl Store for MockShard {
    fn submit(&self, _: ShardId, command: Command) -> StoreFuture<Reply> {
        let Command::ForgetGarbage(packs) = command else { panic!("unexpected command {command:?}") };
        self.garbage.lock().retain(|object| !packs.contains(&object.pack));
        async { Ok(Reply::Done) }.boxed()
    }

    fn query(&self, _: ShardId, query: Query) -> StoreFuture<Reply> {
        *self.query_count.lock() += 1;
        let reply = match query {
            Query::ReadBlob { pack, offset, size_bytes } => (self.blobs.lock().get(&pack))
                .map(|blob| Reply::Blob(blob.slice(offset as usize..(offset + size_bytes) as usize)))
                .ok_or(Rejection::PackMissing(pack).into()),
            Query::ListGarbage { .. } if *self.query_count.lock() <= *self.lagging_query_count.lock() => {
                Err(Rejection::ReplicaLagging.into())
            }
            Query::ListGarbage { limit } => {
                Ok(Reply::Garbage(self.garbage.lock().iter().take(limit as usize).copied().collect()))
            }
            Query::GetPackStatuses(packs) => {
                Ok(Reply::PackStatuses(packs.iter().map(|pack| self.statuses.lock()[pack]).collect()))
            }
            other => panic!("unexpected query {other:?}"),
        };
        tokio::task::yield_now().map(|()| reply).boxed()
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        panic!("unexpected request {request:?}")
    }

    fn fetch_map_version(&self, _: NodeId, address: String) -> StoreFuture<u64> {
        panic!("unexpected request to {address}")
    }
}

/// The version of page `number` that `pack` holds. It compresses to about half.
pub fn build_page(pack: u64, number: u32) -> Page {
    let mut bytes = vec![0; PAGE_SIZE as usize];
    rand_chacha::ChaCha8Rng::seed_from_u64(pack << 32 | u64::from(number)).fill_bytes(&mut bytes[..2048]);
    Page::new(PageNumber(number), bytes.into())
}

/// Keeps all work on the runtime's thread, as a paused clock requires.
pub fn build_config() -> ReadConfig {
    ReadConfig { use_blocking_threads: false, ..ReadConfig::default() }
}

pub fn select_all(bypass_caches: bool) -> PageSelection {
    PageSelection { packs: None, pages: 1..=u32::MAX, priority: Priority::Scan, bypass_caches, fill_caches: false }
}

pub async fn fetch_page(set: &PackSet, number: u32) -> Result<Page, PackError> {
    Ok(set.fetch_pages(&[PageNumber(number)], Priority::Demand).await?.remove(0))
}

pub struct Fixture {
    pub shard: Arc<MockShard>,
    pub bulk: Arc<MockBulk>,
    pub store: PackStore,
}

impl Fixture {
    pub fn new(config: ReadConfig) -> Self {
        let (shard, bulk) = (Arc::new(MockShard::default()), Arc::new(MockBulk::default()));
        let store = PackStore::new(shard.clone(), bulk.clone() as Arc<dyn BulkStore>, CLUSTER, config).unwrap();
        Self { shard, bulk, store }
    }

    pub async fn write_pack(&self, id: u64, tier: Tier, numbers: impl IntoIterator<Item = u32>) -> PackInfo {
        self.write_pages(PackId(id), tier, numbers.into_iter().map(|number| build_page(id, number))).await
    }

    pub async fn write_pages(&self, id: PackId, tier: Tier, pages: impl Iterator<Item = Page>) -> PackInfo {
        let (info, blob) = if tier == Tier::Hot {
            let mut writer = PackWriter::new(PAGE_SIZE, PackOptions::HOT);
            pages.for_each(|page| writer.add_page(&page).unwrap());
            writer.finish(id, tier).map(|pack| (pack.info, pack.bytes)).unwrap()
        } else {
            let mut writer = self.store.create_bulk_pack(UID, id, PAGE_SIZE);
            for page in pages {
                writer.add_page(page).await.unwrap();
            }
            writer.finish().await.unwrap()
        };
        self.shard.blobs.lock().insert(info.id, blob);
        info
    }

    /// Also restarts the request log, so that a test counts only its reads.
    pub fn open_packs(&self, packs: Vec<PackInfo>) -> PackSet {
        let mut bulk = self.bulk.state.lock();
        (bulk.requests, bulk.transferred_bytes) = (Vec::new(), 0);
        let page_count = packs.iter().map(|pack| pack.last_page.0).max().unwrap();
        let state = DatabaseState { page_size: PAGE_SIZE, page_count, ..DatabaseState::default() };
        PackSet::new(&self.store, UID, Manifest { version: 1, state, packs }, &[])
    }

    pub async fn open_bulk_pack(&self, page_count: u32) -> PackSet {
        self.open_packs(vec![self.write_pack(1, Tier::Bulk, 1..=page_count).await])
    }

    pub fn count_requests(&self, operation: &str) -> usize {
        self.bulk.state.lock().requests.iter().filter(|request| request.0 == operation).count()
    }
}
