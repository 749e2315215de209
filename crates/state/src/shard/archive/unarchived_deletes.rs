//! The deleted incarnations that the bucket may lack. A catalog has only the last tombstone of each id, so an incarnation that
//! was created and deleted in a gap leaves no trace there, and its LSNs would select its predecessor.

use std::collections::BTreeMap;

use quirelog_format::SessionId;
use quirelog_protocol::shard::UnarchivedDelete;
use serde::{Deserialize, Serialize};

/// One entry stands for all such deletes of an id. Each has the position of the last one.
type Deletes = BTreeMap<SessionId, (UnarchivedDelete, u64)>;

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnarchivedDeletes {
    queued: Deletes,
    dropped: Deletes,
}

fn merge_delete(deletes: &mut Deletes, id: SessionId, mut delete: UnarchivedDelete, position: u64) {
    delete.max_lsn = deletes.get(&id).map_or(delete.max_lsn, |(earlier, _)| earlier.max_lsn.max(delete.max_lsn));
    deletes.insert(id, (delete, position));
}

impl UnarchivedDeletes {
    /// `position` is where the `Delete` event starts.
    pub fn insert_delete(&mut self, id: SessionId, delete: UnarchivedDelete, position: u64, is_queued: bool) {
        merge_delete(if is_queued { &mut self.queued } else { &mut self.dropped }, id, delete, position);
    }

    pub fn remove_archived(&mut self, end_position: u64) {
        self.queued.retain(|_, (_, position)| *position >= end_position);
    }

    pub fn drop_queued(&mut self) {
        for (id, (delete, position)) in std::mem::take(&mut self.queued) {
            merge_delete(&mut self.dropped, id, delete, position);
        }
    }

    /// The states of the predecessors lie before the position of a delete.
    pub fn remove_expired(&mut self, expired_position: u64) {
        self.dropped.retain(|_, (_, position)| *position > expired_position);
    }

    pub fn list_dropped(&self) -> Vec<(SessionId, UnarchivedDelete)> {
        self.dropped.iter().map(|(id, (delete, _))| (id.clone(), *delete)).collect()
    }
}
