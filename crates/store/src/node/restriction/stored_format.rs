//! [`Restrictions`] in a log record. Releases up to 0.3.0 stored one partner, in an `Option` whose tag selects the first two variants.

use std::collections::BTreeMap;

use quirelog_protocol::control::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Partners, Registration, Restriction, Restrictions};

#[derive(Serialize, Deserialize)]
pub enum StoredRestrictions<T> {
    ReleasedUnrestricted(ReleasedState),
    ReleasedRestricted { partner: NodeId, membership_index: u64, is_releasing: bool, state: ReleasedState },
    Current(T),
}

#[derive(Serialize, Deserialize)]
pub struct ReleasedState {
    sequence: u64,
    /// The granted sequence, and the membership in which the voter is restricted.
    registrations: BTreeMap<NodeId, (u64, Option<u64>)>,
}

pub fn serialize<S: Serializer>(restrictions: &Restrictions, serializer: S) -> Result<S::Ok, S::Error> {
    StoredRestrictions::Current(restrictions).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Restrictions, D::Error> {
    let create_partners = |membership_index, node| Partners { membership_index, nodes: [node].into() };
    let (own, ReleasedState { sequence, registrations }) = match StoredRestrictions::deserialize(deserializer)? {
        StoredRestrictions::Current(restrictions) => return Ok(restrictions),
        StoredRestrictions::ReleasedUnrestricted(state) => (None, state),
        StoredRestrictions::ReleasedRestricted { partner, membership_index, is_releasing, state } => {
            (Some(Restriction { partners: create_partners(membership_index, partner), is_releasing }), state)
        }
    };
    let mut restrictions = Restrictions { own, sequence, ..Restrictions::default() };
    for (voter, (granted_sequence, membership_index)) in registrations {
        restrictions.granted_sequences.insert(voter, granted_sequence);
        let partners = membership_index.map(|index| create_partners(index, voter));
        restrictions.registrations.extend(partners.map(|partners| (voter, Registration { partners, is_joint: true })));
    }
    Ok(restrictions)
}

#[cfg(test)]
mod tests {
    use quirelog_protocol::codec::{decode_message, encode_message};

    use super::*;

    #[derive(Deserialize)]
    struct Record(#[serde(with = "super")] Restrictions);

    #[test]
    fn released_restriction_and_registration_stay_in_force() {
        let registrations = BTreeMap::from([(NodeId(2), (4u64, Some(9u64))), (NodeId(3), (6, None))]);
        let bytes = encode_message(&(Some((NodeId(2), 9u64, false)), 5u64, registrations));
        let Record(restrictions) = decode_message(&bytes).unwrap();
        let partners = Partners { membership_index: 9, nodes: [NodeId(2)].into() };
        assert_eq!(restrictions.get_own(), Some(&Restriction { partners: partners.clone(), is_releasing: false }));
        assert_eq!((restrictions.get_sequence(), restrictions.get_granted_sequence(NodeId(3))), (5, 6));
        let expected = Registration { partners, is_joint: true };
        assert_eq!(Vec::from_iter(restrictions.list_registrations(9)), [(NodeId(2), &expected)]);
    }
}
