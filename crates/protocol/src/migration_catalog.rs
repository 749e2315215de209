//! The SQL migrations that applications have registered with the cluster. See journal/registered-migrations.md.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

/// Every serving process gets the catalog with the cluster map.
pub const MAX_CATALOG_BYTES: usize = 2 << 20;

/// A part of the cluster map, and a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationCatalog {
    /// The version of the map at the last change, or 0.
    pub revision: u64,
    /// When that change was requested, which orders it against the backup's cuts.
    pub changed_at_ms: u64,
    /// By the prefix of session ids. No prefix starts with another, and no list is empty. Migration `n` is at index `n - 1`.
    pub scripts_by_prefix: BTreeMap<String, Vec<String>>,
}

impl MigrationCatalog {
    /// Returns the prefix that covers `session_id`, with its scripts.
    pub fn find_scripts(&self, session_id: &str) -> Option<(&str, &[String])> {
        let mut candidates = self.scripts_by_prefix.range::<str, _>((Bound::Unbounded, Bound::Included(session_id)));
        let (prefix, scripts) = candidates.next_back()?;
        session_id.starts_with(prefix).then_some((prefix, scripts))
    }

    /// Returns another prefix that shares a session id with `prefix`.
    pub fn find_overlap(&self, prefix: &str) -> Option<&str> {
        let mut others = self.scripts_by_prefix.keys().map(String::as_str).filter(|&other| other != prefix);
        others.find(|other| other.starts_with(prefix) || prefix.starts_with(other))
    }

    pub fn get_size_bytes(&self) -> usize {
        let texts = self.scripts_by_prefix.iter().flat_map(|(prefix, scripts)| scripts.iter().chain([prefix]));
        texts.map(|text| text.len() + size_of::<String>()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_has_the_scripts_of_its_prefix_alone() {
        let scripts_by_prefix =
            ["eu/", "eu0", "us/west/"].map(|prefix| (prefix.to_owned(), vec![String::new()])).into();
        let catalog = MigrationCatalog { scripts_by_prefix, ..MigrationCatalog::default() };
        let find_prefix = |session_id| catalog.find_scripts(session_id).map(|(prefix, _)| prefix);
        assert_eq!(["eu/", "eu/z", "eu0a"].map(find_prefix), [Some("eu/"), Some("eu/"), Some("eu0")]);
        assert_eq!(["a", "eu", "eu1", "us/", "us/x"].map(find_prefix), [None; 5]);
        let overlaps = ["", "us/", "eu/de/", "eu/", "asia/"].map(|prefix| catalog.find_overlap(prefix));
        assert_eq!(overlaps, [Some("eu/"), Some("us/west/"), Some("eu/"), None, None]);
    }
}
