//! Frames, and every message that a frame can carry: no panic, and what decodes also round-trips.

#![no_main]

use std::io::Cursor;

use futures::executor::block_on;
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::envelope::{Request, Response};
use quirelog_protocol::net::{FrameReader, Identity, encode_frame_header};
use quirelog_protocol::version::{BASE_VERSION, VersionRange};
use quirelog_store::node::PeerMessage;
use serde::Serialize;
use serde::de::DeserializeOwned;

libfuzzer_sys::fuzz_target!(|input: &[u8]| quirelog_fuzz::run_with_allocation_limit(|| check_input(input)));

fn check_input(input: &[u8]) {
    // A valid frame around the input, then the input itself as a stream.
    let mut reader = FrameReader::new(Cursor::new([&encode_frame_header(BASE_VERSION, input), input, input].concat()));
    assert_eq!(block_on(reader.read_frame()).unwrap().as_deref(), Some(input));
    while let Ok(Some(_)) = block_on(reader.read_frame()) {}

    check_round_trip::<(VersionRange, Identity)>(input);
    check_round_trip::<Request>(input);
    check_round_trip::<Response>(input);
    check_round_trip::<Vec<PeerMessage>>(input);
}

fn check_round_trip<T: Serialize + DeserializeOwned>(input: &[u8]) {
    let Ok(message) = decode_message::<T>(input) else { return };
    let encoded = encode_message(&message);
    assert_eq!(encode_message(&decode_message::<T>(&encoded).unwrap()), encoded);
}
