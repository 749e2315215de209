//! Turns a script, as people and migration tools write it, into the statements of one step.

use std::borrow::Cow;

use anyhow::{Context, anyhow, bail, ensure};
use quirelog_client::api::sql::text::{
    Token, Tokens, check_line_endings, has_prefix, is_query, is_terminated, matches_any, read_statement,
    track_savepoints,
};

pub const IMPORT_REMEDY: &str = "load the script into a file with `sqlite3`, and run `quirelog session import`";
const MISSING_BEGIN: &str = "COMMIT has no BEGIN before it in the same input; nothing was run";
const MISSING_COMMIT: &str = "BEGIN has no COMMIT in the same input, which may be truncated; nothing was run";
const MISSING_RELEASE: &str = "SAVEPOINT has no RELEASE in the same input, which may be truncated; nothing was run";
/// Only SQLite itself may create `sqlite_sequence`.
const CREATE_SEQUENCE_TABLE: [&str; 2] = [
    "CREATE TABLE quirelog_sequence_placeholder(id INTEGER PRIMARY KEY AUTOINCREMENT)",
    "DROP TABLE quirelog_sequence_placeholder",
];

pub struct ScriptStatement<'a> {
    pub sql: Cow<'a, str>,
    /// Of its first token in the script.
    pub offset: usize,
    pub is_query: bool,
}

/// Leaves out the statements that only frame a script, such as `BEGIN` and `COMMIT`, because a step is one transaction.
pub fn parse_script(script: &str) -> anyhow::Result<Vec<ScriptStatement<'_>>> {
    check_line_endings(script).map_err(anyhow::Error::msg)?;
    let (mut statements, mut is_in_transaction) = (Vec::<ScriptStatement<'_>>::new(), false);
    let (mut lacks_sequence_table, mut savepoint_names) = (None, Vec::new());
    let mut script_tokens = Tokens::new(script);
    let mut token_lists = std::iter::from_fn(|| read_statement(&mut script_tokens)).peekable();
    // Diesel and sqlx run a migration in a transaction, which it can leave with a first COMMIT and must begin again last.
    let mut needs_final_begin =
        token_lists.next_if(|tokens| is_transaction_control(tokens, &["COMMIT", "END"])).is_some();
    while let Some(tokens) = token_lists.next() {
        let (offset, last) = (tokens[0].offset, tokens[tokens.len() - 1]);
        if needs_final_begin && token_lists.peek().is_none() && is_transaction_control(&tokens, &["BEGIN"]) {
            needs_final_begin = false;
        } else if is_transaction_control(&tokens, &["BEGIN"]) {
            ensure!(!is_in_transaction, MISSING_COMMIT);
            ensure!(savepoint_names.is_empty(), MISSING_RELEASE);
            is_in_transaction = true;
        } else if is_transaction_control(&tokens, &["COMMIT", "END"]) {
            ensure!(is_in_transaction, MISSING_BEGIN);
            is_in_transaction = false;
            // COMMIT releases the open savepoints.
            statements.extend(savepoint_names.drain(..).rev().map(|name: String| {
                let sql = format!("RELEASE \"{}\"", name.replace('"', "\"\""));
                ScriptStatement { sql: sql.into(), offset, is_query: false }
            }));
        } else if ["sqlite_schema", "sqlite_master"].iter().any(|name| has_prefix(&tokens, &["INSERT", "INTO", name])) {
            let line = get_line_number(script, offset);
            bail!("line {line} writes the schema table, as the dump of a virtual table does; {IMPORT_REMEDY}");
        } else if !is_redundant(&tokens) {
            track_savepoints(&tokens, &mut savepoint_names)
                .map_err(|name| anyhow!("no such savepoint: {name}; nothing was run"))
                .with_context(|| format!("line {}", get_line_number(script, offset)))?;
            // A dump starts with this pragma, and clears `sqlite_sequence` even if the last table that used it is gone.
            let is_dump = || has_prefix(&tokens, &["PRAGMA", "foreign_keys", "=", "OFF"]);
            let lacks_sequence_table = lacks_sequence_table.get_or_insert_with(is_dump);
            *lacks_sequence_table &= !tokens.iter().any(|token| token.matches("AUTOINCREMENT"));
            if *lacks_sequence_table && has_prefix(&tokens, &["DELETE", "FROM", "sqlite_sequence"]) {
                statements.extend(CREATE_SEQUENCE_TABLE.map(|sql| ScriptStatement {
                    sql: sql.into(),
                    offset,
                    is_query: false,
                }));
            }
            let sql = &script[offset..last.offset + last.text.len()];
            statements.push(ScriptStatement { sql: sql.into(), offset, is_query: is_query(&tokens) });
        }
    }
    ensure!(!needs_final_begin, MISSING_BEGIN);
    // SQLite would roll such a script back.
    ensure!(!is_in_transaction, MISSING_COMMIT);
    ensure!(savepoint_names.is_empty(), MISSING_RELEASE);
    Ok(statements)
}

/// Whether `script` ends with a semicolon that is outside any string, comment or trigger body.
pub fn is_complete(script: &str) -> bool {
    let mut script_tokens = Tokens::new(script);
    let last_statement = std::iter::from_fn(|| read_statement(&mut script_tokens)).last();
    last_statement.is_some_and(|tokens| is_terminated(&tokens)) && !script_tokens.has_open_comment
}

pub fn get_line_number(script: &str, offset: usize) -> usize {
    1 + script[..offset].matches('\n').count()
}

/// Any other word makes it a malformed statement, which the server must see.
fn is_transaction_control(tokens: &[Token<'_>], keywords: &[&str]) -> bool {
    const OPTIONS: [&str; 5] = ["DEFERRED", "IMMEDIATE", "EXCLUSIVE", "TRANSACTION", ";"];
    matches_any(&tokens[0], keywords) && tokens[1..].iter().all(|token| matches_any(token, &OPTIONS))
}

/// The `sqlite3` shell dumps the last two to create `sqlite_sequence`, which an AUTOINCREMENT table has already done.
fn is_redundant(tokens: &[Token<'_>]) -> bool {
    has_prefix(tokens, &[";"])
        || (has_prefix(tokens, &["PRAGMA", "writable_schema", "="]) && tokens.len() <= 5)
        || has_prefix(tokens, &["CREATE", "TABLE", "IF", "NOT", "EXISTS", "sqlite_sequence"])
}
