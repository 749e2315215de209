//! RUSTSEC-2024-0437 is a stack overflow in protobuf's skipping of nested groups. The version that raft-rs uses refuses a
//! nested group instead of recursing. This fails if an update changes that.

use protobuf::Message;
use raft::eraftpb::{ConfChange, ConfChangeV2, Entry};

/// The tag that starts a group in field 15, which none of these messages has.
const START_GROUP_TAG: u8 = 15 << 3 | 3;

#[test]
fn deeply_nested_groups_are_an_error_and_no_stack_overflow() {
    let bytes = vec![START_GROUP_TAG; 4 << 20];
    let errors = [
        ConfChange::parse_from_bytes(&bytes).err(),
        ConfChangeV2::parse_from_bytes(&bytes).err(),
        Entry::parse_from_bytes(&bytes).err(),
    ];
    for error in errors {
        assert!(format!("{error:?}").contains("UnexpectedWireType(WireTypeStartGroup)"), "{error:?}");
    }
}
