//! One statement of a batch, with what its text says about the stream's state.

use quirelog_api::sql::text::{Token, Tokens, has_prefix, is_query_text, matches_any, track_savepoints};
use quirelog_api::sql::{Parameters, Statement, StatementMode};
use serde::{Deserialize, Serialize};

use super::error::HranaError;
use super::request::{Condition, StatementMessage};

/// No statement that controls a transaction or sets a pragma is longer, with its semicolon.
const MAX_CONTROL_TOKEN_COUNT: usize = 8;

/// The pragmas that last one step in the sandbox, and for the whole connection in SQLite.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pragma {
    ForeignKeys,
    DeferForeignKeys,
    LegacyAlterTable,
    RecursiveTriggers,
}

impl Pragma {
    const ALL: [Self; 4] = [Self::ForeignKeys, Self::DeferForeignKeys, Self::LegacyAlterTable, Self::RecursiveTriggers];

    pub fn get_name(self) -> &'static str {
        ["foreign_keys", "defer_foreign_keys", "legacy_alter_table", "recursive_triggers"][self as usize]
    }

    /// Selects the texts of queries, each of which finds a row that a statement could treat differently under the other value
    /// of the pragma.
    pub fn get_probe_list_query(self) -> Option<&'static str> {
        match self {
            Self::ForeignKeys => Some(
                r#"SELECT DISTINCT format('SELECT 1 FROM "%w" WHERE "%w" IS NOT NULL LIMIT 1', child.name, "from")
                FROM sqlite_master AS child, pragma_foreign_key_list(child.name) WHERE child.type = 'table' AND seq = 0
                AND (on_delete NOT IN ('NO ACTION', 'RESTRICT') OR on_update NOT IN ('NO ACTION', 'RESTRICT'))"#,
            ),
            Self::DeferForeignKeys => None,
            Self::LegacyAlterTable => Some(
                r#"SELECT DISTINCT format('SELECT 1 FROM "%w" LIMIT 1', tbl_name) FROM sqlite_master
                WHERE type = 'trigger' OR (type = 'table' AND instr(lower(sql), 'references'))"#,
            ),
            Self::RecursiveTriggers => Some(
                r#"SELECT DISTINCT format('SELECT 1 FROM "%w" LIMIT 1', tbl_name) FROM sqlite_master WHERE type = 'trigger'"#,
            ),
        }
    }

    pub fn get_default(self) -> bool {
        self == Self::ForeignKeys
    }

    pub fn build_statement(self, value: bool) -> Statement<'static> {
        let sql = format!("PRAGMA {} = {}", self.get_name(), u8::from(value));
        Statement { sql: sql.into(), mode: Some(StatementMode::Driver), ..Statement::default() }
    }
}

pub enum StepKind {
    Begin {
        is_read_only: bool,
    },
    Commit,
    Rollback,
    SetPragma(Pragma, bool),
    Query,
    Write,
    /// The statement is only compiled.
    Describe,
    Invalid(HranaError),
}

pub struct Step<'a> {
    pub kind: StepKind,
    pub condition: Option<&'a Condition>,
    sql: &'a str,
    message: Option<&'a StatementMessage<'a>>,
}

impl<'a> Step<'a> {
    pub fn from_sql(sql: &'a str) -> Self {
        Self { kind: classify_statement(sql), condition: None, sql, message: None }
    }

    pub fn from_message(
        sql: Result<&'a str, HranaError>,
        message: &'a StatementMessage<'a>,
        condition: Option<&'a Condition>,
    ) -> Self {
        let has_both_forms =
            message.args.iter().flatten().next().and(message.named_args.iter().flatten().next()).is_some();
        let (kind, sql) = match sql {
            Ok(_) if has_both_forms => {
                (StepKind::Invalid(HranaError::from_message("a statement cannot have both args and named_args")), "")
            }
            Ok(sql) => (classify_statement(sql), sql),
            Err(error) => (StepKind::Invalid(error), ""),
        };
        Self { kind, condition, sql, message: Some(message) }
    }

    /// Whether the service runs it, and not the stream.
    pub fn is_statement(&self) -> bool {
        matches!(self.kind, StepKind::SetPragma(..) | StepKind::Query | StepKind::Write | StepKind::Describe)
    }

    pub fn is_write(&self) -> bool {
        matches!(self.kind, StepKind::Write)
    }

    /// Applies this step, which has succeeded, to `open_names`, the stack of open savepoints.
    pub fn track_savepoints(&self, open_names: &mut Vec<String>) {
        let mut tokens = Tokens::new(self.sql).peekable();
        if tokens.peek().is_some_and(|keyword| matches_any(keyword, &["SAVEPOINT", "RELEASE", "ROLLBACK"])) {
            _ = track_savepoints(&Vec::from_iter(tokens), open_names);
        }
    }

    pub fn needs_rows(&self) -> bool {
        self.message.is_some_and(|message| message.want_rows != Some(false))
    }

    pub fn build_statement(&self) -> Statement<'static> {
        let params = match self.message {
            Some(StatementMessage { named_args: Some(arguments), .. }) if !arguments.is_empty() => Parameters::Named(
                arguments.iter().map(|argument| (argument.name.clone(), argument.value.copy_value())).collect(),
            ),
            Some(StatementMessage { args: Some(values), .. }) => {
                Parameters::Positional(values.iter().map(|value| value.copy_value()).collect())
            }
            _ => Parameters::default(),
        };
        let mode =
            if matches!(self.kind, StepKind::Describe) { StatementMode::Describe } else { StatementMode::Driver };
        Statement { sql: self.sql.to_owned().into(), params, mode: Some(mode), ..Statement::default() }
    }
}

/// Anything malformed counts as a query or a write, so that the error is SQLite's or the sandbox's.
fn classify_statement(sql: &str) -> StepKind {
    let mut tokens: Vec<_> =
        Tokens::new(sql).skip_while(|token| token.matches(";")).take(MAX_CONTROL_TOKEN_COUNT + 1).collect();
    let is_complete = tokens.len() <= MAX_CONTROL_TOKEN_COUNT;
    while is_complete && tokens.pop_if(|token| token.matches(";")).is_some() {}
    let Some((keyword, rest)) = tokens.split_first() else { return StepKind::Query };
    let has_only = |words: &[&str]| is_complete && rest.iter().all(|token| matches_any(token, words));
    if keyword.matches("BEGIN") && has_only(&["DEFERRED", "IMMEDIATE", "EXCLUSIVE", "TRANSACTION", "READONLY"]) {
        StepKind::Begin { is_read_only: rest.iter().any(|token| token.matches("READONLY")) }
    } else if matches_any(keyword, &["COMMIT", "END"]) && has_only(&["TRANSACTION"]) {
        StepKind::Commit
    } else if keyword.matches("ROLLBACK") && has_only(&["TRANSACTION"]) {
        StepKind::Rollback
    } else if let Some(kind) = parse_pragma_assignment(&tokens) {
        kind
    } else if is_query_text(sql) {
        StepKind::Query
    } else {
        StepKind::Write
    }
}

fn parse_pragma_assignment(tokens: &[Token<'_>]) -> Option<StepKind> {
    let (name, value) = match tokens.get(1..).filter(|_| has_prefix(tokens, &["PRAGMA"]))? {
        [_, dot, rest @ ..] if dot.matches(".") => rest.split_first()?,
        rest => rest.split_first()?,
    };
    let pragma = Pragma::ALL.into_iter().find(|pragma| name.is_name(pragma.get_name()))?;
    let value = match value {
        [] => return None,
        [sign, value] if sign.matches("=") => value.text,
        [open, value, close] if open.matches("(") && close.matches(")") => value.text,
        _ => "",
    };
    Some(match &*value.trim_matches(['\'', '"']).to_ascii_lowercase() {
        "on" | "1" | "true" | "yes" => StepKind::SetPragma(pragma, true),
        "off" | "0" | "false" | "no" => StepKind::SetPragma(pragma, false),
        _ => StepKind::Invalid(HranaError::from_message(format!(
            "PRAGMA {} must be set to ON or OFF",
            pragma.get_name()
        ))),
    })
}
