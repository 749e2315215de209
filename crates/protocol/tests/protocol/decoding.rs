//! Decoders on arbitrary and mutated bytes: no panic, no large allocation, and no damaged frame accepted.

use std::io::{self, Cursor};

use bytes::Bytes;
use futures::executor::block_on;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use quirelog_format::{PackId, SessionId, ShardId};
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::envelope::{CommandBatch, Request, RequestBody, Response, ResponseBody};
use quirelog_protocol::net::{FrameReader, Identity, MAX_FRAME_BYTES, encode_frame_header};
use quirelog_protocol::shard::{Command, Query, Rejection, Reply};
use quirelog_protocol::version::BASE_VERSION;

use crate::mock_cluster::{create_command, create_map};

/// serde reserves at most 1 MiB for a sequence on the strength of its claimed length.
const MAX_ALLOCATED_BYTES: u64 = 4 << 20;

fn create_commands() -> Vec<Command> {
    let pin = Command::Pin { session: SessionId::new("ledger").unwrap(), ttl_ms: 1000 };
    vec![create_command(1), pin, Command::ForgetGarbage(vec![PackId(u64::MAX); 3])]
}

fn encode_samples() -> Vec<Vec<u8>> {
    let (shard, batch) = (ShardId(3), CommandBatch::encode(&create_commands()));
    let queries = vec![Query::GetUsage, Query::GetPackStatuses(vec![PackId(1)])];
    let replies = vec![Ok(Reply::Blob(Bytes::from_static(b"blob"))), Err(Rejection::Invalid("reason".into()))];
    vec![
        batch.0.to_vec(),
        encode_message(&Request { id: 1, body: RequestBody::Commands { shard, batch } }),
        encode_message(&Request { id: 2, body: RequestBody::Queries { shard, queries } }),
        encode_message(&Response { id: 3, body: ResponseBody::Replies(replies) }),
        encode_message(&Response { id: 4, body: ResponseBody::Map(create_map(1)) }),
    ]
}

fn read_first_frame(bytes: Vec<u8>) -> io::Result<Option<Bytes>> {
    block_on(FrameReader::new(Cursor::new(bytes)).read_frame())
}

fn assert_allocation_is_bounded(operation: impl FnOnce()) {
    let allocated_bytes = allocation_counter::measure(operation).bytes_max;
    assert!(allocated_bytes <= MAX_ALLOCATED_BYTES, "allocated {allocated_bytes} bytes");
}

fn run_decoders(bytes: &[u8]) {
    assert_allocation_is_bounded(|| {
        let _ = decode_message::<Identity>(bytes);
        let _ = decode_message::<Request>(bytes);
        let _ = decode_message::<Response>(bytes);
        let _ = CommandBatch(Bytes::copy_from_slice(bytes)).decode();
        let _ = read_first_frame(bytes.to_vec());
    });
}

#[test]
fn a_command_batch_round_trips() {
    assert_eq!(CommandBatch::encode(&create_commands()).decode(), Ok(create_commands()));
}

#[test]
fn a_claimed_frame_size_allocates_nothing() {
    for (size_bytes, expected) in [(MAX_FRAME_BYTES, "closed inside a frame"), (MAX_FRAME_BYTES + 1, "exceeds")] {
        let mut header = encode_frame_header(BASE_VERSION, &[]);
        header[4..8].copy_from_slice(&(size_bytes as u32).to_le_bytes());
        assert_allocation_is_bounded(|| {
            assert!(read_first_frame(header.to_vec()).unwrap_err().to_string().contains(expected));
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn decoders_survive_arbitrary_bytes(bytes in vec(prop_oneof![0..16u8, any::<u8>()], 0..200)) {
        run_decoders(&bytes);
    }

    #[test]
    fn decoders_survive_mutated_messages(
        mut bytes in select(encode_samples()),
        mutations in vec((any::<Index>(), prop_oneof![vec(any::<u8>(), 0..3), Just(vec![0xff, 0xff, 0xff, 0x7f])]), 1..4),
    ) {
        for (index, replacement) in mutations {
            let index = index.index(bytes.len());
            bytes.splice(index..=index, replacement);
        }
        run_decoders(&bytes);
    }

    #[test]
    fn a_flipped_bit_or_a_truncation_fails_the_frame(payload in vec(any::<u8>(), 0..200), index: Index, bit in 0..8) {
        let mut frame = [&encode_frame_header(BASE_VERSION, &payload)[..], &payload].concat();
        prop_assert_eq!(read_first_frame(frame.clone()).unwrap(), Some(payload.into()));
        prop_assert!(read_first_frame(frame[..1 + index.index(frame.len() - 1)].to_vec()).is_err());
        *index.get_mut(&mut frame) ^= 1u8 << bit;
        prop_assert!(read_first_frame(frame).is_err());
    }
}
