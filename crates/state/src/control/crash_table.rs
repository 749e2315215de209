//! Decides which application code ends serving processes. See journal/crash-attribution.md.
//!
//! A process that can name the code as it dies gets it blamed at once. Any other loss of a process counts against the
//! code that it was tracking, and code is blamed once it is the only explanation of two losses in a row.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_protocol::control::{ClusterMap, ControlReply, ServerId};
use quirelog_protocol::crash::{CodeEvent, CodeId, CrashCommand, CrashState};
use serde::{Deserialize, Serialize};

/// Bounds the code that each process tracks, and separately the states. Code beyond it runs unobserved.
const MAX_CODE_COUNT: usize = 4_096;
const REPEATED_LOSS_CAUSE: &str = "serving processes were lost repeatedly while they ran it, as when memory runs out";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashTable {
    servers: BTreeMap<ServerId, ServerRecord>,
    /// With the sequence of the last change, so that the oldest state is evicted first.
    states: BTreeMap<CodeId, (CrashState, u64)>,
    change_count: u64,
    /// Whether the last process to be lost reported a crash without naming the code.
    has_unattributed_crash: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ServerRecord {
    tracked_code: BTreeSet<CodeId>,
    report: Option<Report>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Report {
    Attributed,
    Unattributed { cause: String },
}

impl CrashTable {
    pub fn list_states(&self) -> ControlReply {
        let states = self.states.iter().map(|(code, (state, _))| (code.clone(), state.clone())).collect();
        ControlReply::CrashStates { states, has_unattributed_crash: self.has_unattributed_crash }
    }

    pub fn list_tracking_servers(&self, code: &CodeId) -> impl Iterator<Item = ServerId> {
        self.servers.iter().filter(move |(_, record)| record.tracked_code.contains(code)).map(|(&server, _)| server)
    }

    pub fn apply(&mut self, map: &ClusterMap, command: CrashCommand) {
        match command {
            CrashCommand::RecordEvents { server, events } => {
                let is_member = map.servers.contains_key(&server);
                for (code, event) in events {
                    self.record_event(is_member.then_some(server), code, event);
                }
            }
            CrashCommand::ReportCrash { server, code, cause } => {
                let report = match code {
                    Some(code) => {
                        self.set_state(code, CrashState::Blamed { cause });
                        Report::Attributed
                    }
                    None => Report::Unattributed { cause },
                };
                if map.servers.contains_key(&server) {
                    self.servers.entry(server).or_default().report = Some(report);
                }
            }
        }
    }

    /// Call it for each change of the map.
    pub fn record_removals(&mut self, old_map: &ClusterMap, new_map: &ClusterMap) {
        let removed_servers = old_map.servers.iter().filter(|(server, _)| !new_map.servers.contains_key(server));
        for (index, (server, info)) in removed_servers.enumerate() {
            let ServerRecord { tracked_code, report } = self.servers.remove(server).unwrap_or_default();
            self.has_unattributed_crash =
                matches!(report, Some(Report::Unattributed { .. })) || (index > 0 && self.has_unattributed_crash);
            match report {
                Some(Report::Attributed) => {}
                Some(Report::Unattributed { cause }) => self.count_loss(tracked_code, cause),
                None if info.is_draining => {}
                None => self.count_loss(tracked_code, REPEATED_LOSS_CAUSE.to_owned()),
            }
        }
    }

    /// `server` is `None` if the map lacks the sender, whose removal has already been counted.
    fn record_event(&mut self, server: Option<ServerId>, code: CodeId, event: CodeEvent) {
        if event == CodeEvent::Claimed && self.list_tracking_servers(&code).next().is_some() {
            return;
        }
        let tracked_code = server.map(|server| &mut self.servers.entry(server).or_default().tracked_code);
        match event {
            CodeEvent::Started | CodeEvent::Inherited | CodeEvent::Claimed => {
                let Some(tracked_code) = tracked_code.filter(|tracked| tracked.len() < MAX_CODE_COUNT) else { return };
                tracked_code.insert(code.clone());
                if event == CodeEvent::Inherited && self.has_unattributed_crash && self.get_state(&code).is_none() {
                    self.set_state(code, CrashState::Suspected);
                }
            }
            CodeEvent::Finished => {
                tracked_code.map(|tracked_code| tracked_code.remove(&code));
                if !matches!(self.get_state(&code), Some(CrashState::Blamed { .. })) {
                    self.states.remove(&code);
                }
            }
            CodeEvent::Withdrawn => _ = tracked_code.map(|tracked_code| tracked_code.remove(&code)),
            CodeEvent::Cleared => _ = self.states.remove(&code),
        }
    }

    fn count_loss(&mut self, mut tracked_code: BTreeSet<CodeId>, cause: String) {
        tracked_code.retain(|code| !matches!(self.get_state(code), Some(CrashState::Blamed { .. })));
        let worst_state = tracked_code.iter().filter_map(|code| self.get_state(code)).max();
        let mut worst_code = tracked_code.iter().filter(|code| self.get_state(code) == worst_state);
        if let (Some(_), Some(code), None) = (worst_state, worst_code.next(), worst_code.next()) {
            return self.set_state(code.clone(), CrashState::Blamed { cause });
        }
        for code in tracked_code {
            let state = if self.get_state(&code).is_some() { CrashState::Isolated } else { CrashState::Suspected };
            self.set_state(code, state);
        }
    }

    fn get_state(&self, code: &CodeId) -> Option<&CrashState> {
        self.states.get(code).map(|(state, _)| state)
    }

    fn set_state(&mut self, code: CodeId, state: CrashState) {
        self.change_count += 1;
        self.states.insert(code, (state, self.change_count));
        if self.states.len() > MAX_CODE_COUNT {
            let is_blamed = |state: &CrashState| matches!(state, CrashState::Blamed { .. });
            let oldest = self.states.iter().min_by_key(|(_, (state, sequence))| (is_blamed(state), *sequence));
            oldest.map(|(code, _)| code.clone()).map(|code| self.states.remove(&code));
        }
    }
}
