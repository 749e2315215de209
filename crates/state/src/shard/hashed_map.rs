//! A map whose hash costs only the entries that changed since it was last computed.
//!
//! The hash is the sum of the entries' hashes, so it depends on the contents alone, and not on the order of the changes
//! or on when the map was loaded. All write access goes through this type, so no change can be missed.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Deref;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::storage::serialize_value;

pub const MAX_CHANGED_ENTRY_COUNT: usize = 32;

pub fn hash_value(value: &impl Serialize) -> u64 {
    xxh3_64(&serialize_value(value))
}

/// For the step path, where `hash_value` would allocate.
pub fn hash_words<const COUNT: usize>(words: [u64; COUNT]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

/// The map inside a `HashedMap`.
pub trait Entries<K, V>: Default {
    fn get_value(&mut self, key: &K) -> Option<&mut V>;
    fn insert_value(&mut self, key: K, value: V) -> Option<V>;
    fn remove_value(&mut self, key: &K) -> Option<V>;
}

macro_rules! implement_entries {
    ($map:ident) => {
        impl<K: Ord + Hash, V> Entries<K, V> for $map<K, V> {
            fn get_value(&mut self, key: &K) -> Option<&mut V> {
                self.get_mut(key)
            }

            fn insert_value(&mut self, key: K, value: V) -> Option<V> {
                self.insert(key, value)
            }

            fn remove_value(&mut self, key: &K) -> Option<V> {
                self.remove(key)
            }
        }
    };
}
implement_entries!(BTreeMap);
implement_entries!(FxHashMap);

/// Dereferences to `M` for reading, and has its encoding.
#[derive(Debug)]
pub struct HashedMap<K, V, M = BTreeMap<K, V>> {
    entries: M,
    hash_entry: fn(&K, &V) -> u64,
    /// Of the entries whose keys are not in `changed_keys`.
    hash_sum: u64,
    changed_keys: FxHashSet<K>,
}

impl<K: Clone + Eq + Hash, V, M: Entries<K, V>> HashedMap<K, V, M> {
    /// For values whose encoding omits a part of their state.
    pub fn with_entry_hash(hash_entry: fn(&K, &V) -> u64) -> Self {
        Self { entries: M::default(), hash_entry, hash_sum: 0, changed_keys: FxHashSet::default() }
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let value = self.entries.get_value(key)?;
        if self.changed_keys.insert(key.clone()) {
            self.hash_sum = self.hash_sum.wrapping_sub((self.hash_entry)(key, value));
        }
        Some(value)
    }

    /// Changes an existing entry without hashing it. `change` returns the wrapping difference that it makes to its hash.
    pub fn change_entry(&mut self, key: &K, change: impl FnOnce(&mut V) -> u64) {
        let difference = change(self.entries.get_value(key).expect("the caller found the entry"));
        if !self.changed_keys.contains(key) {
            self.hash_sum = self.hash_sum.wrapping_add(difference);
        }
    }

    /// Hashes the changed entries if they are many, which bounds the time of the next `compute_hash`.
    pub fn limit_changed_entries(&mut self) {
        if self.changed_keys.len() >= MAX_CHANGED_ENTRY_COUNT {
            self.compute_hash();
        }
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let previous_value = self.remove(&key);
        self.changed_keys.insert(key.clone());
        self.entries.insert_value(key, value);
        previous_value
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = self.entries.remove_value(key)?;
        if !self.changed_keys.remove(key) {
            self.hash_sum = self.hash_sum.wrapping_sub((self.hash_entry)(key, &value));
        }
        Some(value)
    }

    #[cfg(test)]
    pub fn count_changed_entries(&self) -> usize {
        self.changed_keys.len()
    }

    pub fn compute_hash(&mut self) -> u64 {
        for key in std::mem::take(&mut self.changed_keys) {
            let value = self.entries.get_value(&key).expect("a removed key is not listed as changed");
            self.hash_sum = self.hash_sum.wrapping_add((self.hash_entry)(&key, value));
        }
        self.hash_sum
    }
}

impl<K: Clone + Ord + Hash, V> HashedMap<K, V> {
    /// Returns the removed entries in key order.
    pub fn remove_matching(&mut self, is_removed: impl Fn(&K, &V) -> bool) -> Vec<(K, V)> {
        let entries = self.entries.iter().filter(|(key, value)| is_removed(key, value));
        let keys: Vec<_> = entries.map(|(key, _)| key.clone()).collect();
        keys.into_iter().filter_map(|key| self.remove(&key).map(|value| (key, value))).collect()
    }

    pub fn pop_first(&mut self) -> Option<(K, V)> {
        let key = self.entries.keys().next()?.clone();
        self.remove(&key).map(|value| (key, value))
    }
}

impl<K: Clone + Eq + Hash + Serialize, V: Serialize, M: Entries<K, V>> Default for HashedMap<K, V, M> {
    fn default() -> Self {
        Self::with_entry_hash(|key, value| hash_value(&(key, value)))
    }
}

impl<K, V, M> Deref for HashedMap<K, V, M> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.entries
    }
}

impl<K, V, M: PartialEq> PartialEq for HashedMap<K, V, M> {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl<K, V, M: Eq> Eq for HashedMap<K, V, M> {}

impl<K: Clone + Eq + Hash, V, M: Entries<K, V>> Extend<(K, V)> for HashedMap<K, V, M> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        for (key, value) in entries {
            self.insert(key, value);
        }
    }
}

impl<K: Clone + Ord + Hash + Serialize, V: Serialize> FromIterator<(K, V)> for HashedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = Self::default();
        map.extend(entries);
        map
    }
}

impl<K, V, M: Serialize> Serialize for HashedMap<K, V, M> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.entries.serialize(serializer)
    }
}

impl<'de, K, V> Deserialize<'de> for HashedMap<K, V>
where
    K: Clone + Ord + Hash + Serialize + Deserialize<'de>,
    V: Serialize + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::<K, V>::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn hash_depends_only_on_the_contents() {
        let (mut map, mut hashes) = (HashedMap::<u64, u64>::default(), BTreeMap::new());
        for step in 0..5_000_u64 {
            let random = hash_value(&step);
            let (key, value) = (random % 5, random / 5 % 3);
            match random / 15 % 7 {
                0 | 1 => _ = map.insert(key, value),
                2 => _ = map.get_mut(&key).map(|stored| *stored = value),
                3 => _ = map.remove(&key),
                4 => _ = map.remove_matching(|_, stored| *stored == value),
                5 if map.contains_key(&key) => map.change_entry(&key, |stored| {
                    hash_value(&(key, value)).wrapping_sub(hash_value(&(key, std::mem::replace(stored, value))))
                }),
                _ => {
                    let hash = map.compute_hash();
                    assert_eq!(hash, HashedMap::from_iter(map.clone()).compute_hash(), "at step {step}");
                    hashes.insert(map.clone(), hash);
                }
            }
        }
        assert!(hashes.len() > 100);
        assert_eq!(hashes.values().collect::<BTreeSet<_>>().len(), hashes.len());
    }

    #[test]
    fn only_changed_entries_are_hashed() {
        thread_local!(static HASH_COUNT: Cell<u64> = const { Cell::new(0) });
        let mut map = HashedMap::<u64, u64>::with_entry_hash(|key, value| {
            HASH_COUNT.set(HASH_COUNT.get() + 1);
            hash_value(&(key, value))
        });
        map.extend((0..1_000).map(|key| (key, 0)));
        map.compute_hash();
        HASH_COUNT.set(0);
        (0..100).for_each(|_| *map.get_mut(&7).unwrap() += 1);
        map.compute_hash();
        // The old value and the new one.
        assert_eq!(HASH_COUNT.get(), 2);
    }
}
