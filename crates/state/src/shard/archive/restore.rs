//! Fills an empty shard from a backup. Nothing can read it until it is complete, except as `early_opens` describes.

use std::collections::BTreeSet;

use quirelog_format::{
    CommitRecord, Manifest, SessionId, SessionUid, Tier, WorkflowSummary, get_generation, skip_to_next_generation,
};
use quirelog_protocol::control::ClusterSettings;
use quirelog_protocol::shard::{
    CreditClass, Rejection, RestoreCommand, RestorePoint, RestoreStage, ShardFounding, ShardSequence, get_record_charge,
};

use crate::shard::budget::Purpose;
use crate::shard::packs::{Pack, PackState};
use crate::shard::replay::Rule;
use crate::shard::session::SessionRecord;
use crate::shard::{ShardMachine, ensure_valid, validate_record};

const MAX_GENERATION: u64 = ShardFounding::MAX_GENERATION;

impl SessionRecord {
    pub(super) fn has_all_blobs(&self) -> bool {
        self.packs.values().all(|pack| pack.blob_size_bytes.is_some())
    }
}

impl ShardMachine {
    pub(super) fn is_empty(&self) -> bool {
        self.sessions.is_empty() && self.tombstones.is_empty()
    }

    pub(in crate::shard) fn is_restoring(&self) -> bool {
        self.archive.state.restore_stage.is_incomplete()
    }

    /// Makes a shard that was just created refuse all sessions until a restore into it has finished.
    pub fn await_restore(&mut self) {
        self.archive.state.restore_stage = RestoreStage::Awaiting;
    }

    /// An empty shard that replaces a lost one. As after a forced recovery, it retains the backup and the objects of the earlier
    /// generations.
    pub fn create_for_restore(founding: ShardFounding, settings: ClusterSettings, protocol_version: u32) -> Self {
        let mut machine = Self::create_at_version(founding.shard, settings, protocol_version);
        machine.await_restore();
        machine.configure_archive(founding.retention_ms, 0);
        while machine.get_generation() < founding.generation {
            machine.start_generation();
        }
        machine
    }

    pub(in crate::shard) fn are_workflows_paused(&self) -> bool {
        self.archive.state.restore_stage != RestoreStage::Running
    }

    /// Call it in a forced recovery. Other shards may have finished, which must not finish this one.
    pub(in crate::shard) fn require_repeated_restore(&mut self) {
        let stage = &mut self.archive.state.restore_stage;
        if let RestoreStage::Restoring(point) | RestoreStage::Recovered { point, .. } = *stage {
            *stage = RestoreStage::Recovered { point, has_begun: false };
        }
    }

    pub(super) fn apply_restore_command(&mut self, command: RestoreCommand) -> Result<(), Rejection> {
        match (command, self.archive.state.restore_stage) {
            (RestoreCommand::Begin { point, generation }, _) => self.begin_restore(point, generation)?,
            (RestoreCommand::ReleaseWorkflows, stage) if stage.is_incomplete() => {
                return Err(Rejection::Restoring);
            }
            (RestoreCommand::ReleaseWorkflows, _) => self.archive.state.restore_stage = RestoreStage::Running,
            (RestoreCommand::Finish | RestoreCommand::Prepare { .. }, RestoreStage::Paused(_)) => {}
            (_, RestoreStage::Running | RestoreStage::Paused(_) | RestoreStage::Awaiting) => {
                return Err(Rejection::Invalid("the shard is not being restored".into()));
            }
            (_, RestoreStage::Recovered { has_begun: false, .. })
            | (RestoreCommand::Finish, RestoreStage::Recovered { .. }) => {
                return Err(Rejection::Invalid("a forced recovery has interrupted the restore of the shard".into()));
            }
            (RestoreCommand::Finish, RestoreStage::Restoring(point)) => {
                self.check_restored_packs()?;
                self.archive.state.restore_stage = RestoreStage::Paused(point);
                self.archive.extension.early_opens = Default::default();
                if point.source == self.header.budget.settings.cluster_id {
                    self.continue_own_history(point.cut);
                } else {
                    self.start_recording(self.archive.state.marked.time_ms);
                }
            }
            (RestoreCommand::Prepare { after, uids, is_last }, stage) => {
                let is_surplus = |uid: &SessionUid| {
                    Some(*uid) > after && (is_last || Some(uid) <= uids.last()) && uids.binary_search(uid).is_err()
                };
                let surplus_uids: BTreeSet<_> = self
                    .sessions
                    .keys()
                    .copied()
                    .filter(is_surplus)
                    .filter(|uid| !self.is_admitted(&self.sessions.load(uid).id))
                    .collect();
                surplus_uids.into_iter().for_each(|uid| self.remove_session(uid, false));
                if is_last {
                    self.check_restored_packs()?;
                    if let RestoreStage::Recovered { point, .. } = stage {
                        self.archive.state.restore_stage = RestoreStage::Restoring(point);
                    }
                }
            }
            (RestoreCommand::AddTombstones(tombstones), _) => {
                for (id, sequence) in tombstones {
                    if !self.is_admitted(&id) {
                        self.insert_tombstone(id, sequence);
                    }
                }
            }
            (RestoreCommand::Admit { session, state, tombstone }, _) => {
                self.admit_session(session, state, tombstone)?
            }
            (RestoreCommand::AddDeletedKeys { first_index, records }, _) => {
                self.replay_restored_keys(first_index, records)?;
            }
            (RestoreCommand::AddSession { session, uid, manifest, summary }, _) => {
                self.restore_session(session, uid, manifest, summary)?;
            }
            (RestoreCommand::AddBlob { pack, blob }, _) => {
                let uid = *self.uids_by_pack.get(&pack).ok_or(Rejection::PackMissing(pack))?;
                if self.sessions[&uid].packs[&pack].blob_size_bytes.is_none() {
                    self.check_restore_capacity(blob.len() as u64)?;
                    self.update_session(uid, |machine, session| machine.store_blob(session, pack, blob));
                }
            }
            (RestoreCommand::AddRecords(records), _) => {
                records.into_iter().try_for_each(|record| self.restore_record(record))?;
            }
        }
        Ok(())
    }

    fn check_restored_packs(&self) -> Result<(), Rejection> {
        let is_complete = |session: &SessionRecord| session.has_all_blobs() || self.is_admitted(&session.id);
        ensure_valid!(self.sessions.iterate_resident().all(is_complete), "a restored pack has no blob");
        Ok(())
    }

    fn begin_restore(&mut self, point: RestorePoint, generation: u64) -> Result<(), Rejection> {
        let stage = self.archive.state.restore_stage;
        let is_repeated = matches!(stage, RestoreStage::Restoring(other) | RestoreStage::Recovered { point: other, .. } if other == point);
        if is_repeated && !self.follows_rule(Rule::RepeatRestoreAfterRecovery) {
            return Ok(());
        }
        let is_unused = matches!(stage, RestoreStage::Running | RestoreStage::Awaiting);
        ensure_valid!(is_repeated || (is_unused && self.is_empty()), "the shard is not empty");
        ensure_valid!(generation <= MAX_GENERATION, "generation {generation} exceeds {MAX_GENERATION}");
        if !is_repeated {
            self.stop_recording();
            self.reset_delete_times(point.cut.time_ms);
            self.discard_spans();
            // A forced recovery may have undone this restore here, and not in the other shards, which must not finish it.
            let is_recovered = self.follows_rule(Rule::RepeatRestoreAfterRecovery)
                && stage == RestoreStage::Awaiting
                && get_generation(self.header.last_sequence) > 0;
            let stage = if is_recovered {
                RestoreStage::Recovered { point, has_begun: true }
            } else {
                RestoreStage::Restoring(point)
            };
            let state = &mut self.archive.state;
            (state.restore_stage, state.enabled_at_ms) = (stage, 0);
        }
        if let RestoreStage::Recovered { has_begun, .. } = &mut self.archive.state.restore_stage {
            *has_begun = true;
        }
        // A purge in the source can raise `generation` between two runs of a restore.
        while get_generation(self.header.last_sequence) < generation {
            self.header.last_sequence = skip_to_next_generation(self.header.last_sequence);
            self.header.last_pack_sequence = skip_to_next_generation(self.header.last_pack_sequence);
        }
        Ok(())
    }

    fn check_restore_capacity(&self, size_bytes: u64) -> Result<(), Rejection> {
        self.header.budget.check_capacity(self.get_charged_bytes(), Purpose::Step(CreditClass::Small), size_bytes)
    }

    fn restore_session(
        &mut self,
        id: SessionId,
        uid: SessionUid,
        manifest: Manifest,
        summary: WorkflowSummary,
    ) -> Result<(), Rejection> {
        if self.uids_by_id.get(&id) == Some(&uid) {
            return Ok(());
        }
        let shard = id.slot().shard(self.header.budget.settings.shard_count);
        let is_free = |pack| !self.uids_by_pack.contains_key(pack) && !self.garbage.contains_key(pack);
        ensure_valid!(
            shard == self.header.shard
                && !self.is_admitted(&id)
                && !self.uids_by_id.contains_key(&id)
                && !self.sessions.contains_key(&uid)
                && uid.sequence() < self.header.last_sequence
                && manifest
                    .packs
                    .iter()
                    .all(|info| is_free(&info.id) && info.id.sequence() < self.header.last_pack_sequence),
            "session {id:?} with uid {uid} conflicts with the ids of shard {}",
            self.header.shard
        );
        // The shard may have given this uid to a session that it removed without a commit.
        self.archive.erasure.forget_deleted_session(uid);
        // An earlier run that left the session out has added this tombstone.
        if self.follows_rule(Rule::IgnoreOmissionTombstones)
            && let Some(&tombstone) = self.tombstones.get(&id)
            && [ShardSequence(uid.sequence()), ShardSequence::from_omitted_uid(uid)].contains(&tombstone)
        {
            self.tombstones.remove(&id);
            self.unflushed.changed_tombstones.insert((tombstone, id.clone()));
        }
        self.uids_by_id.insert(id.clone(), uid);
        self.sessions.insert(uid, Box::new(SessionRecord::new(id, uid)));
        self.update_session(uid, |machine, session| {
            for info in &manifest.packs {
                let object_size_bytes = info.tier.has_object().then_some(info.size_bytes);
                let blob_size_bytes = (info.tier == Tier::Cold).then_some(0);
                let pack = Pack { state: PackState::Published, blob_size_bytes, object_size_bytes };
                session.packs.insert(info.id, pack);
                machine.uids_by_pack.insert(info.id, uid);
            }
            (session.state, session.summary, session.manifest) = (manifest.state, summary, manifest);
        });
        Ok(())
    }

    fn restore_record(&mut self, record: CommitRecord) -> Result<(), Rejection> {
        let state = self.sessions.get(&record.uid).ok_or(Rejection::NotFound)?.state;
        if record.state.lsn > state.lsn {
            validate_record(&state, &record)?;
            self.check_restore_capacity(get_record_charge(&record))?;
            self.append_record(record);
        }
        Ok(())
    }
}
