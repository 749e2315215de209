use std::time::Duration;

use quirelog_protocol::control::*;
use quirelog_protocol::heartbeat::Heartbeat;
use quirelog_protocol::shard::*;
use quirelog_protocol::{Store, StoreError};
use quirelog_state::MemoryStore;

use crate::control_slots::create_server_info;
use crate::expect_reply;
use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn commands_apply_without_polling_and_pins_expire_on_the_tokio_clock() {
    let store = MemoryStore::default();
    let shard = parse_id("a").slot().shard(store.get_settings().shard_count);
    let reply = store.submit(shard, create_open_command("a", 1, 1, true)).await;
    let mut owner = expect_reply!(reply, Reply::Opened { epoch, image } => Owner::from_image(epoch, &image));
    let record = owner.create_record(100_000);
    drop(store.submit(shard, Command::Commit(record.clone())));

    let reply = store.submit(shard, Command::Pin { session: parse_id("a"), ttl_ms: 5_000 }).await;
    let (pin, image) = expect_reply!(reply, Reply::Pinned { pin, image } => (pin, image));
    assert_eq!(image.tail, [record]);
    tokio::time::advance(Duration::from_secs(5)).await;
    assert_eq!(store.submit(shard, Command::RenewPin(pin)).await, Err(StoreError::Rejected(Rejection::PinExpired)));
}

#[tokio::test(start_paused = true)]
async fn watcher_sees_registration_and_disconnection() {
    let store = MemoryStore::default();
    let server = ServerId(1);
    assert_eq!(store.call_control(ControlRequest::WatchMap { known_version: 1 }).await, Ok(ControlReply::Done));
    let watch = store.call_control(ControlRequest::WatchMap { known_version: 1 });
    store.call_control(ControlRequest::Heartbeat(Heartbeat::new(server, create_server_info(1)))).await.unwrap();
    let map = expect_reply!(watch.await, ControlReply::Map(map) => map);
    assert_eq!(map.slots[0].server, Some(server));

    store.disconnect_server(server);
    let reply = store.call_control(ControlRequest::WatchMap { known_version: map.version }).await;
    assert_eq!(expect_reply!(reply, ControlReply::Map(map) => map.slots[0].server), None);
}
