use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use quirelog_format::ClusterId;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::net::{
    Connection, FrameReader, FrameSender, Identity, MAX_FRAME_BYTES, SendError, Stream, Transport, encode_frame_header,
};
use quirelog_protocol::version::BASE_VERSION;
use tokio::io::{AsyncWriteExt, duplex};

use crate::mock_cluster::{MockCluster, wait_until};

#[tokio::test]
async fn both_sides_refuse_another_cluster() {
    let (left, right) = duplex(1024);
    let create_identity = |id| Identity { cluster_id: Some(ClusterId(id)), node: None };
    let (left, right) = tokio::join!(
        Connection::establish(Box::new(left), create_identity(1)),
        Connection::establish(Box::new(right), create_identity(2))
    );
    assert_eq!(left.err().unwrap().to_string(), "remote cluster id is 2, expected 1");
    assert_eq!(right.err().unwrap().to_string(), "remote cluster id is 1, expected 2");
}

#[tokio::test]
async fn another_protocol_version_is_refused() {
    let (local, mut remote) = duplex(1024);
    let mut header = encode_frame_header(BASE_VERSION, &[]);
    header[0] = 99;
    remote.write_all(&header).await.unwrap();
    let error = Connection::establish(Box::new(local), Identity::default()).await.err().unwrap();
    assert!(error.to_string().starts_with("remote protocol version is 99"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_silent_handshake_times_out() {
    let (local, _remote) = duplex(1024);
    let error = Connection::establish(Box::new(local), Identity::default()).await.err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
}

/// Resolves every name to nodes 1 and 2, as late as the system resolver does if its first nameserver is dead.
struct SlowResolver(MockCluster);

impl Transport for SlowResolver {
    fn resolve<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            Ok(vec!["1".into(), "2".into()])
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        self.0.connect(address)
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_slow_lookup_nor_a_silent_first_address_prevents_a_connection() {
    let transport = SlowResolver(MockCluster::create());
    transport.0.lock().unreachable_nodes.extend([NodeId(1)]);
    let connection = Connection::open(&transport, "store.invalid:1", Identity::default()).await.unwrap();
    assert_eq!(connection.remote.node, Some(NodeId(2)));
}

#[tokio::test]
async fn a_peer_connection_carries_opaque_messages_and_reports_its_close() {
    let cluster = MockCluster::create();
    let identity = Identity { cluster_id: None, node: Some(NodeId(2)) };
    let connection = Connection::open(&cluster, "1", identity).await.unwrap();
    assert_eq!(connection.remote.node, Some(NodeId(1)));
    connection.sender.send_frame(Bytes::from_static(&[0xff; 3])).unwrap();
    wait_until(|| cluster.lock().accepted_count == 1).await;
    drop(connection);
    wait_until(|| cluster.lock().closed_connection_count == 1).await;
}

#[tokio::test]
async fn frames_survive_partial_writes() {
    let (local, remote) = duplex(7);
    let (sender, mut reader) = (FrameSender::spawn(local, BASE_VERSION), FrameReader::new(remote));
    let payloads: Vec<Bytes> = (0..700).map(|index| vec![index as u8; index % 100].into()).collect();
    payloads.iter().for_each(|payload| sender.send_frame(payload.clone()).unwrap());
    for expected in payloads {
        assert_eq!(reader.read_frame().await.unwrap(), Some(expected));
    }
    assert_eq!(sender.get_queued_bytes(), 0);
}

#[tokio::test]
async fn the_send_queue_and_the_frame_size_are_bounded() {
    let (local, _remote) = duplex(16);
    let sender = FrameSender::spawn(local, BASE_VERSION);
    let payload = Bytes::from(vec![0; MAX_FRAME_BYTES + 1]);
    assert_eq!(sender.send_frame(payload.clone()), Err(SendError::TooLarge { size_bytes: payload.len() }));
    assert_eq!(sender.send_frame(payload.slice(1..)), Ok(()));
    assert_eq!(sender.send_frame(payload.slice(1..)), Err(SendError::QueueFull));
    sender.close();
    assert_eq!(sender.send_frame(Bytes::new()), Err(SendError::Closed));
}
