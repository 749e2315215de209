//! The memory of an idle socket, and its messages while it releases that memory.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use futures::{FutureExt, SinkExt, StreamExt};
use quirelog_stream::{Role, SocketMessage, create_socket};
use tokio::io::duplex;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

thread_local! {
    static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: it passes every call on to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as isize);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[tokio::test]
async fn idle_sockets_keep_no_buffers_of_their_large_messages() {
    let (client, server) = duplex(1 << 10);
    let (mut client, mut server) =
        (create_socket(client, Role::Client).await, create_socket(server, Role::Server).await);
    let initial_bytes = ALLOCATED_BYTES.get();
    for _ in 0..2 {
        let (sent, received) = tokio::join!(client.send(SocketMessage::binary(vec![7; 200_000])), server.next());
        assert_eq!(sent.and(received.unwrap()).unwrap().len(), 200_000);
        assert!(client.next().now_or_never().is_none() && server.next().now_or_never().is_none());
        let retained_bytes = ALLOCATED_BYTES.get() - initial_bytes;
        assert!(retained_bytes < 16 << 10, "the sockets retain {retained_bytes} bytes");
        (client, server) = (server, client);
    }
}

/// The peer is the library's own socket, and sends each message as two frames around a ping.
#[tokio::test]
async fn echo_survives_partial_frames_fragmented_messages_and_pings() {
    const SIZES_BYTES: [usize; 9] = [0, 9_000, 250, 252, 140_000, 1, 20_000, 131_070, 60];
    let build_payload = |index: usize| vec![index as u8; SIZES_BYTES[index % SIZES_BYTES.len()]];
    for (role, peer_role) in [(Role::Server, Role::Client), (Role::Client, Role::Server)] {
        for pipe_bytes in [7, 100, 4_099, 1 << 20] {
            let (connection, peer_connection) = duplex(pipe_bytes);
            let (mut sink, mut source) = create_socket(connection, role).await.split();
            let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
            tokio::spawn(async move {
                while let Some(Ok(message)) = source.next().await {
                    _ = message.is_binary().then(|| sender.send(message));
                }
            });
            tokio::spawn(async move {
                while let Some(message) = receiver.recv().await {
                    sink.send(message).await.unwrap();
                }
            });
            let (mut peer_sink, mut peer_source) =
                WebSocketStream::from_raw_socket(peer_connection, peer_role, None).await.split();
            let send_messages = async {
                for payload in (0..20).map(build_payload) {
                    let (first, second) = payload.split_at(payload.len() / 2);
                    for frame in [
                        Frame::message(first.to_vec(), OpCode::Data(Data::Binary), false),
                        Frame::ping(Vec::new()),
                        Frame::message(second.to_vec(), OpCode::Data(Data::Continue), true),
                    ] {
                        peer_sink.send(SocketMessage::Frame(frame)).await.unwrap();
                        tokio::task::yield_now().await;
                    }
                }
            };
            let check_echoes = async {
                let mut echo_count = 0;
                while echo_count < 20 {
                    if let SocketMessage::Binary(payload) = peer_source.next().await.unwrap().unwrap() {
                        assert!(payload == build_payload(echo_count), "message {echo_count}, pipe of {pipe_bytes}");
                        echo_count += 1;
                    }
                }
            };
            tokio::join!(send_messages, check_echoes);
        }
    }
}
