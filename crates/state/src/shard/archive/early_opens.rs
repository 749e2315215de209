//! Lets the sessions that clients ask for open before a restore has finished. See journal/restore-on-demand.md.
//!
//! The shard notes each id that it had to refuse. The restore's command may complete such a session out of turn and admit
//! it. From then on no command of the restore changes anything under that id.

use std::collections::BTreeSet;

use quirelog_format::{Lsn, SessionId, SessionUid};
use quirelog_protocol::shard::{Rejection, ShardSequence};
use serde::{Deserialize, Serialize};

use crate::shard::replay::Rule;
use crate::shard::{ShardMachine, ensure_valid};

/// A refused request is repeated, so it is noted once there is room.
const MAX_REQUESTED_COUNT: usize = 1_024;

/// Empty except during a restore.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyOpens {
    pub requested_ids: BTreeSet<SessionId>,
    pub admitted_ids: BTreeSet<SessionId>,
}

impl ShardMachine {
    pub(super) fn is_admitted(&self, id: &SessionId) -> bool {
        self.archive.extension.early_opens.admitted_ids.contains(id)
    }

    pub(in crate::shard) fn awaits_restore(&self, id: &SessionId) -> bool {
        self.is_restoring() && !self.is_admitted(id)
    }

    /// Call it for a command that `awaits_restore` refuses.
    pub(in crate::shard) fn request_early_open(&mut self, id: SessionId) -> Rejection {
        let is_noted = self.follows_rule(Rule::EarlyOpens);
        let requested_ids = &mut self.archive.extension.early_opens.requested_ids;
        if is_noted && requested_ids.len() < MAX_REQUESTED_COUNT {
            requested_ids.insert(id);
        }
        Rejection::Restoring
    }

    /// See `RestoreCommand::Admit`.
    pub(super) fn admit_session(
        &mut self,
        id: SessionId,
        state: Option<(SessionUid, Lsn)>,
        tombstone: Option<ShardSequence>,
    ) -> Result<(), Rejection> {
        if self.is_admitted(&id) {
            return Ok(());
        }
        let session = self.uids_by_id.get(&id).map(|uid| &self.sessions[uid]);
        let current_state = session.map(|session| (session.uid, session.state.lsn));
        if state.is_some() {
            let has_blobs = session.is_some_and(|session| session.has_all_blobs());
            ensure_valid!(has_blobs && current_state == state, "session {id:?} is not completely restored");
        } else if let Some((uid, _)) = current_state {
            self.remove_session(uid, false);
        }
        if let Some(sequence) = tombstone {
            self.insert_tombstone(id.clone(), sequence);
        }
        let EarlyOpens { requested_ids, admitted_ids } = &mut self.archive.extension.early_opens;
        requested_ids.remove(&id);
        admitted_ids.insert(id);
        Ok(())
    }
}
