//! What the log decides about direct commits: who acknowledges them, and when an epoch may end.
//!
//! While there is an ensemble, an acknowledged record may be missing from the log. So an epoch ends in two steps: it is
//! sealed, after which replicas acknowledge none of its records, and it ends once the leader has collected them.

use std::collections::BTreeMap;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{CommitRecord, DatabaseState, get_generation};
use quirelog_protocol::control::ServerId;
use quirelog_protocol::shard::{Ensemble, EnsembleCommand, Members, Ownership, RecordId, Rejection, get_record_charge};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::ShardMachine;
use super::session::SessionRecord;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectCommits {
    #[serde(serialize_with = "serialize_ensemble", deserialize_with = "deserialize_ensemble")]
    pub ensemble: Option<Ensemble>,
    pub is_closing: bool,
    pub seals: BTreeMap<Ownership, Ending>,
}

/// Releases up to 0.3.0 stored an `Option`, whose tag selects the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredEnsemble<T> {
    None,
    Majority { id: u64, members: Members },
    Current(T),
}

fn serialize_ensemble<S: Serializer>(ensemble: &Option<Ensemble>, serializer: S) -> Result<S::Ok, S::Error> {
    ensemble.as_ref().map_or(StoredEnsemble::None, StoredEnsemble::Current).serialize(serializer)
}

fn deserialize_ensemble<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Ensemble>, D::Error> {
    Ok(match StoredEnsemble::deserialize(deserializer)? {
        StoredEnsemble::None => None,
        StoredEnsemble::Majority { id, members } => Some(Ensemble { id, vote_count: members.len() / 2 + 1, members }),
        StoredEnsemble::Current(ensemble) => Some(ensemble),
    })
}

/// What happens to a sealed epoch once its records are in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Close,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochStatus {
    /// This replica has not applied the open yet.
    Unknown,
    Current {
        state: DatabaseState,
        is_sealed: bool,
    },
    Ended,
}

impl ShardMachine {
    pub fn get_direct_commits(&self) -> &DirectCommits {
        &self.direct_commits
    }

    pub fn get_epoch_status(&self, ownership: Ownership) -> EpochStatus {
        match self.find_owned_session(ownership) {
            Ok(session) => EpochStatus::Current {
                state: session.state,
                is_sealed: self.direct_commits.seals.contains_key(&ownership),
            },
            Err(_) if ownership.epoch.0 > self.header.last_sequence => EpochStatus::Unknown,
            Err(_) => EpochStatus::Ended,
        }
    }

    /// `None` unless `ownership` is the session's current epoch.
    pub fn find_owner(&self, ownership: Ownership) -> Option<ServerId> {
        Some(self.find_owned_session(ownership).ok()?.owner?.server)
    }

    /// The current epochs that `servers` own, in ascending order.
    pub fn list_epochs_of(&self, servers: &[ServerId]) -> Vec<Ownership> {
        let sessions = self.sessions.iterate_resident();
        let owned = sessions.filter(|session| session.owner.is_some_and(|owner| servers.contains(&owner.server)));
        let mut ownerships: Vec<_> =
            owned.map(|session| Ownership { uid: session.uid, epoch: session.epoch }).collect();
        ownerships.sort_unstable();
        ownerships
    }

    /// Whether the owner of the record's session holds enough credit for it.
    pub fn has_credit_for(&self, record: &CommitRecord) -> bool {
        let budget = &self.header.budget;
        self.sessions.get(&record.uid).and_then(|session| session.owner).is_some_and(|owner| {
            budget.get_balance_bytes((owner.server, budget.get_class(&record.state))) >= get_record_charge(record)
        })
    }

    /// Whether the log should hold the acknowledged `record` and does not. A forced recovery accepts every loss.
    pub fn lacks_record(&self, RecordId { ownership, lsn }: RecordId) -> bool {
        get_generation(ownership.epoch.0) >= get_generation(self.header.last_sequence)
            && match self.get_epoch_status(ownership) {
                EpochStatus::Unknown => true,
                EpochStatus::Current { state, .. } => state.lsn < lsn,
                EpochStatus::Ended => self.find_ended_epoch(ownership).is_some_and(|ended| ended.last_lsn < lsn),
            }
    }

    /// Succeeds if the epoch has ended or can end at once. Otherwise seals it.
    pub(super) fn seal_epoch(&mut self, ownership: Ownership, ending: Ending) -> Result<(), Rejection> {
        // No replica acknowledges a session's first record.
        if !self.find_owned_session(ownership).is_ok_and(SessionRecord::is_visible) {
            return Ok(());
        }
        let direct_commits = &mut self.direct_commits;
        let is_sealed = direct_commits.seals.contains_key(&ownership);
        if (direct_commits.ensemble.is_none() && !is_sealed) || has_defect(Defect::EndEpochWithoutSeal) {
            return Ok(());
        }
        direct_commits.seals.entry(ownership).or_insert(ending);
        self.unflushed.has_direct_commits = true;
        Err(Rejection::EpochEnding)
    }

    pub(super) fn change_ensemble(&mut self, command: EnsembleCommand) {
        self.unflushed.has_direct_commits = true;
        match command {
            EnsembleCommand::Close => self.direct_commits.is_closing = self.direct_commits.ensemble.is_some(),
            EnsembleCommand::Replace(members) => {
                self.change_ensemble(EnsembleCommand::Open { vote_count: members.len() / 2 + 1, members });
            }
            EnsembleCommand::Open { members, vote_count } => {
                let id = self.header.allocate_sequence();
                self.direct_commits.ensemble = (!members.is_empty()).then_some(Ensemble { id, members, vote_count });
                self.direct_commits.is_closing = false;
            }
            EnsembleCommand::EndSealedEpoch(ownership) => {
                if let Some(ending) = self.direct_commits.seals.remove(&ownership) {
                    self.end_epoch(ownership, ending);
                }
            }
        }
    }

    /// For a forced recovery: the other members are lost, so no record can be collected any more.
    pub(super) fn dissolve_ensemble(&mut self) {
        self.unflushed.has_direct_commits = true;
        for (ownership, ending) in std::mem::take(&mut self.direct_commits).seals {
            self.end_epoch(ownership, ending);
        }
    }

    fn end_epoch(&mut self, ownership: Ownership, ending: Ending) {
        match ending {
            Ending::Close => self.close_session(ownership),
            // The repeated command gets the reply.
            Ending::Delete => drop(self.delete_with_tombstone(ownership)),
        }
    }
}
