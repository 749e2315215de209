//! The options and the output of the commands for a held session.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use quirelog_client::{HeldWork, ReleaseChoices, RestoreReply, SignalAction, UndoneAction, UndoneWork};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::operator::output::format_items;

const ACTIONS: &[&str] = &["rerun", "pause", "cancel"];
const UNDONE_FIELDS: &[&str] = &[
    "id",
    "name",
    "kind",
    "replaced_status",
    "step_count",
    "external_call_count",
    "message_count",
    "signal_count",
    "has_continued_as_new",
];

#[derive(clap::Args)]
pub struct ReleaseOptions {
    /// Confirm that this target is the session that its undelivered messages were sent to; may be repeated
    #[arg(long, value_name = "SESSION")]
    deliver_to: Vec<String>,
    /// Drop the messages for this target; may be repeated
    #[arg(long, value_name = "SESSION")]
    abandon: Vec<String>,
    /// After a restore: for the workflows that existed in the restored state, and have taken steps since
    #[arg(long, value_name = "ACTION", value_parser = build_choice_parser::<UndoneAction>(ACTIONS))]
    rewound: Option<UndoneAction>,
    /// After a restore: for the workflows that clients started after the restored state
    #[arg(long, value_name = "ACTION", value_parser = build_choice_parser::<UndoneAction>(ACTIONS))]
    requested: Option<UndoneAction>,
    /// After a restore: for the workflows that messages started after the restored state
    #[arg(long, value_name = "ACTION", value_parser = build_choice_parser::<UndoneAction>(ACTIONS))]
    received: Option<UndoneAction>,
    /// After a restore: for the signals that arrived after the restored state
    #[arg(long, value_name = "ACTION", value_parser = build_choice_parser::<SignalAction>(&["redeliver", "discard"]))]
    signals: Option<SignalAction>,
}

impl ReleaseOptions {
    pub fn into_choices(self) -> ReleaseChoices {
        let Self { deliver_to, abandon, rewound, requested, received, signals } = self;
        let (deliver_to, abandon) = (deliver_to.into_iter().collect(), abandon.into_iter().collect());
        ReleaseChoices { deliver_to, abandon, rewound, requested, received, signals }
    }
}

fn build_choice_parser<T: DeserializeOwned + Clone + Send + Sync + 'static>(
    names: &'static [&'static str],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

pub fn format_restore(session: &str, reply: &RestoreReply) -> String {
    let RestoreReply { lsn, restored_lsn, replaced_lsn, undone_step_count, is_held } = reply;
    let text = format!(
        "restored {session} to LSN {restored_lsn} as LSN {lsn}, undoing {undone_step_count} steps; --lsn {replaced_lsn} brings them back"
    );
    let advice =
        "\nits workflows are held: see `quirelog session held-work`, then run `quirelog session release-workflows`";
    if *is_held { text + advice } else { text }
}

pub fn format_held_work(session: &str, work: &HeldWork) -> String {
    if !work.is_held {
        return format!("{session} is not held");
    }
    let target_count = work.targets.len();
    let mut parts =
        vec![format!("{session} holds {} workflows, and has work for {target_count} targets", work.workflow_count)];
    if target_count > 0 {
        let targets: Vec<_> = work.targets.iter().map(|target| json!(target)).collect();
        parts.push(format_items(&targets, &["session", "state", "message_count", "call_count"]));
    }
    parts.extend(work.undone.as_ref().map(format_undone_work));
    parts.join("\n")
}

fn format_undone_work(work: &UndoneWork) -> String {
    let UndoneWork { rewound_count, requested_count, received_count, signal_count, workflows } = work;
    let workflows: Vec<_> = workflows.iter().map(|workflow| json!(workflow)).collect();
    format!(
        "the release must decide on {rewound_count} rewound, {requested_count} requested and {received_count} received \
         workflows, and {signal_count} signals\n{}",
        format_items(&workflows, UNDONE_FIELDS)
    )
}
