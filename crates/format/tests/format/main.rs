mod delta;
mod ledger;
mod object_key;
mod pack;
mod page;
mod sqlite_history;

use proptest::prelude::*;
use proptest::sample::Index;

/// Byte overwrites and an optional truncation.
type Mutation = (Vec<(Index, u8)>, Option<Index>);

fn generate_mutation() -> impl Strategy<Value = Mutation> {
    (prop::collection::vec(any::<(Index, u8)>(), 1..4), prop::option::weighted(0.2, any::<Index>()))
}

fn mutate_bytes(original: &[u8], (overwrites, truncation): &Mutation) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for (index, value) in overwrites {
        bytes[index.index(original.len())] = *value;
    }
    bytes.truncate(truncation.map_or(original.len(), |index| index.index(original.len())));
    bytes
}
