use proptest::prelude::*;
use quirelog_format::{ClusterId, ObjectKey, PackId, SessionUid};

use crate::{generate_mutation, mutate_bytes};

proptest! {
    #[test]
    fn only_the_canonical_key_parses(cluster: u64, uid: u64, pack: u64, mutation in generate_mutation()) {
        let key = ObjectKey { cluster: ClusterId(cluster), uid: SessionUid(uid), pack: PackId(pack) };
        let text = key.to_string();
        prop_assert!(text.starts_with(&ObjectKey::format_shard_prefix(key.cluster, key.pack.shard())));
        prop_assert_eq!(text.parse(), Ok(key));
        let mutated = String::from_utf8_lossy(&mutate_bytes(text.as_bytes(), &mutation)).into_owned();
        prop_assert_eq!(mutated.parse() == Ok(key), mutated == text);
    }
}
