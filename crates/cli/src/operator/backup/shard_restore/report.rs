//! What the restore of a shard prints, and the comparison after a forced recovery.

use std::fmt;

use anyhow::ensure;
use quirelog_backup::RestorePlan;
use quirelog_engine::clock::format_time;
use quirelog_format::{SessionId, ShardId};
use quirelog_protocol::shard::RestorePoint;
use quirelog_workflow::{InboxMessage, LostSend, Settlement, StartedWorkflow};
use serde::Serialize;

use crate::operator::output::{escape_control_characters, format_items, format_table};

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub restored_shards: Option<RestoredShards>,
    /// Those that a forced recovery has paused.
    pub recovered_shards: Vec<ShardId>,
    #[serde(flatten)]
    pub settlement: Settlement,
}

#[derive(Serialize)]
pub struct RestoredShards {
    shards: Vec<ShardId>,
    at: String,
    /// No record shows which of them took steps after `at`.
    sessions: Vec<RestoredSession>,
    /// The sessions that the backup shows to have been changed, created or deleted after `at`. Empty with `--at`, and in a
    /// repeated command.
    later_changed_sessions: Vec<SessionId>,
    /// One line for each session that is left out.
    problems: Vec<String>,
}

#[derive(Serialize)]
struct RestoredSession {
    session: SessionId,
    lsn: u64,
}

impl RestoredShards {
    pub fn new(plan: &RestorePlan, shards: &[ShardId], problems: Vec<String>) -> Self {
        let sessions = plan.iterate_sessions().map(|(id, lsn)| RestoredSession { session: id.clone(), lsn: lsn.0 });
        let mut sessions = Vec::from_iter(sessions);
        sessions.sort_by(|left, right| left.session.cmp(&right.session));
        let later_changed_sessions = plan.get_omitted_changes().sessions.into_iter().collect();
        let at = format_time(plan.point.cut.time_ms);
        Self { shards: shards.to_vec(), at, sessions, later_changed_sessions, problems }
    }

    /// For a restore whose cut the backup no longer has.
    pub fn from_point(point: RestorePoint, shards: &[ShardId]) -> Self {
        let (sessions, later_changed_sessions, problems) = Default::default();
        Self { shards: shards.to_vec(), at: format_time(point.cut.time_ms), sessions, later_changed_sessions, problems }
    }
}

impl Report {
    /// Fails if the operator has more to do than the release.
    pub fn check_outcome(&self) -> anyhow::Result<()> {
        let Settlement { lost_sends, lost_targets, unchecked, .. } = &self.settlement;
        let problem_count = self.restored_shards.as_ref().map_or(0, |restored| restored.problems.len());
        let count = problem_count + lost_sends.len() + lost_targets.len() + unchecked.len();
        let outcome =
            if self.restored_shards.is_some() { "the shard is restored" } else { "the messages are compared" };
        ensure!(count == 0, "{outcome}, but {count} of the listed items need your decision");
        Ok(())
    }
}

fn format_sender(workflow_id: Option<&str>, is_restored: Option<bool>) -> String {
    match workflow_id.zip(is_restored) {
        Some((id, true)) => format!("{id} (restored)"),
        Some((id, false)) => format!("{id} (lost)"),
        None => "(unknown)".to_owned(),
    }
}

fn format_lost_sends(sends: &[LostSend]) -> String {
    let header = ["SENDER", "TARGET", "TARGET LSN", "TARGET WORKFLOW", "MESSAGE", "SENT BY", "VALUE"];
    let mut rows = vec![header.map(String::from).to_vec()];
    for LostSend { sender, target, target_lsn, started_workflows, inbox_messages } in sends {
        let sender = sender.as_ref().map_or("(unknown)", SessionId::as_str);
        let starts =
            started_workflows.iter().map(|StartedWorkflow { id, name, input, parent, is_parent_restored, .. }| {
                let parent_id = parent.as_ref().and_then(|parent| parent.id.as_deref());
                [id.clone(), format!("start:{name}"), format_sender(parent_id, *is_parent_restored), input.clone()]
            });
        let others = inbox_messages.iter().map(|message @ InboxMessage { workflow_id, name, value, .. }| {
            let sender = match name.starts_with("signal:") {
                true => format_sender(message.sent_by.as_deref(), message.is_sender_restored),
                false => String::new(),
            };
            let value = if message.is_error { format!("error {value}") } else { value.clone() };
            [workflow_id.clone(), name.clone(), sender, value]
        });
        let mut messages = Vec::from_iter(starts.chain(others));
        if messages.is_empty() {
            messages.push(["", "(other)", "", ""].map(String::from));
        }
        for message in messages {
            let cells = [sender, target.as_str(), &target_lsn.to_string()].map(String::from);
            rows.push(cells.into_iter().chain(message).collect());
        }
    }
    format_table(rows.into_iter())
}

fn format_lines(lines: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    Vec::from_iter(lines.into_iter().map(|line| escape_control_characters(line.as_ref()))).join("\n")
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { restored_shards, recovered_shards, settlement } = self;
        let (sessions, later_changed_sessions, problems) =
            restored_shards.as_ref().map_or_else(Default::default, |restored| {
                (&restored.sessions[..], &restored.later_changed_sessions[..], &restored.problems[..])
            });
        let Settlement { redelivered_message_count, lost_sends, lost_targets, unchecked, held_sessions, .. } =
            settlement;
        let format_ids = |ids: &[SessionId]| format_lines(ids.iter().map(SessionId::as_str));
        let sections = [
            ("Sessions that may have lost steps", sessions.len(), format_items(sessions, &["session", "lsn"])),
            (
                "Sessions that are known to have changed later",
                later_changed_sessions.len(),
                format_ids(later_changed_sessions),
            ),
            ("Sessions that are left out", problems.len(), format_lines(problems)),
            ("Messages of lost steps that stay in effect", lost_sends.len(), format_lost_sends(lost_sends)),
            (
                "Messages for sessions or workflows that the shard lacks",
                lost_targets.len(),
                format_items(lost_targets, &["sender", "target", "message"]),
            ),
            ("History whose messages could not be checked", unchecked.len(), format_lines(unchecked)),
            ("Sessions that stay held after the release", held_sessions.len(), format_ids(held_sessions)),
        ];
        for (title, count, text) in sections.into_iter().filter(|(_, count, _)| *count > 0) {
            writeln!(formatter, "{title} ({count}):\n{text}\n")?;
        }
        let format_shards = |shards: &[ShardId]| Vec::from_iter(shards.iter().map(ShardId::to_string)).join(", ");
        if let Some(RestoredShards { shards, at, .. }) = restored_shards {
            write!(formatter, "restored {} sessions of shard {} as of {at}; ", sessions.len(), format_shards(shards))?;
        }
        if !recovered_shards.is_empty() {
            write!(formatter, "compared the messages of the recovered shard {}; ", format_shards(recovered_shards))?;
        }
        write!(formatter, "the release delivers {redelivered_message_count} messages again")
    }
}
