use std::collections::BTreeSet;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use quirelog_format::{ClusterId, ObjectKey, PackId};
use quirelog_pages::read::PackError;
use quirelog_protocol::shard::{GarbageObject, PackStatus};

use crate::fixture::*;
use crate::mock_bulk::Fault;

async fn put_object(fixture: &Fixture, cluster: ClusterId, pack: u64, suffix: &str) -> String {
    let key = format!("{}{suffix}", ObjectKey { cluster, uid: UID, pack: PackId(pack) });
    fixture.bulk.objects.put(&key.as_str().into(), "bytes".into()).await.unwrap();
    key
}

async fn list_keys(fixture: &Fixture) -> BTreeSet<String> {
    fixture.bulk.objects.list(None).map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn garbage_is_forgotten_only_after_its_deletion() {
    let fixture = Fixture::new(build_config());
    let live_key = put_object(&fixture, CLUSTER, 1000, "").await;
    for pack in 0..600 {
        put_object(&fixture, CLUSTER, pack, "").await;
        fixture.shard.garbage.lock().push(GarbageObject { uid: UID, pack: PackId(pack) });
    }
    fixture.bulk.state.lock().faults = [Fault::Error; 1000].into();
    assert!(matches!(fixture.store.collect_garbage(UID.shard()).await, Err(PackError::BulkUnavailable(_))));
    assert_eq!(fixture.shard.garbage.lock().len(), 600);

    fixture.bulk.state.lock().faults.clear();
    assert_eq!(fixture.store.collect_garbage(UID.shard()).await, Ok(600));
    assert_eq!(list_keys(&fixture).await, [live_key].into());
    assert!(fixture.shard.garbage.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn collector_waits_briefly_for_a_lagging_replica() {
    for (lagging_query_count, expected_count) in [(3, 1), (usize::MAX, 0)] {
        let fixture = Fixture::new(build_config());
        fixture.shard.garbage.lock().push(GarbageObject { uid: UID, pack: PackId(1) });
        *fixture.shard.lagging_query_count.lock() = lagging_query_count;
        assert_eq!(fixture.store.collect_garbage(UID.shard()).await, Ok(expected_count));
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_deletes_only_the_dead_packs_of_this_cluster() {
    let fixture = Fixture::new(build_config());
    let mut expected_keys = BTreeSet::from([
        put_object(&fixture, ClusterId(8), 0, "").await,
        put_object(&fixture, CLUSTER, 0, ".copy").await,
    ]);
    let statuses = [PackStatus::Dead, PackStatus::Live, PackStatus::Reserved, PackStatus::Unallocated];
    for (pack, status) in (0..2400).zip(statuses.into_iter().cycle()) {
        fixture.shard.statuses.lock().insert(PackId(pack), status);
        expected_keys
            .extend(Some(put_object(&fixture, CLUSTER, pack, "").await).filter(|_| status != PackStatus::Dead));
    }
    assert_eq!(fixture.store.sweep_objects(UID.shard()).await, Ok(600));
    assert_eq!(list_keys(&fixture).await, expected_keys);
}
