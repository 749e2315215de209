//! Finds consecutive `DROP TABLE` statements, so that a parent may precede its cascading child among them.
//!
//! Only a caller whose step fails with any of its statements may use this. No statement can then see the child rows that
//! SQLite's action would have changed.

use std::sync::Arc;

use quirelog_api::sql::text::{Token, Tokens, has_prefix};
use quirelog_sqlite::announce_later_drops;
use rusqlite::Connection;

/// In `DROP TABLE IF EXISTS main.name;`.
const MAX_DROP_TOKEN_COUNT: usize = 8;

/// The tables of the current statement's series of drops.
#[derive(Default)]
pub(super) struct AdjacentDrops {
    tables: Arc<[String]>,
    started_count: usize,
}

impl AdjacentDrops {
    /// Must precede each statement. `remaining_statements` starts with that one.
    pub fn start_statement<'a>(
        &mut self,
        connection: &Connection,
        remaining_statements: impl Iterator<Item = &'a str>,
    ) {
        if self.started_count == self.tables.len() {
            let mut tables = remaining_statements.map_while(parse_dropped_table).peekable();
            if tables.peek().is_none() {
                return;
            }
            (self.tables, self.started_count) = (tables.collect(), 0);
        }
        self.started_count += 1;
        announce_later_drops(connection, self.tables.clone(), self.started_count);
    }
}

/// Returns the name in lower case, if `sql` is only a `DROP TABLE`.
fn parse_dropped_table(sql: &str) -> Option<String> {
    let mut tokens = Tokens::new(sql);
    let first = tokens.next().filter(|token| token.matches("DROP"))?;
    let mut tokens: Vec<Token<'_>> = [first].into_iter().chain(tokens.take(MAX_DROP_TOKEN_COUNT)).collect();
    tokens.pop_if(|token| token.matches(";"));
    let prefix = [&["DROP", "TABLE", "IF", "EXISTS"][..], &["DROP", "TABLE"]];
    let name = match &tokens[prefix.iter().find(|words| has_prefix(&tokens, words))?.len()..] {
        [name] => name,
        [schema, dot, name] if schema.is_name("main") && dot.matches(".") => name,
        _ => return None,
    };
    let is_quoted = name.text.starts_with(['"', '`', '\'', '[']);
    let text = if is_quoted { name.text.get(1..name.text.len() - 1)? } else { name.text };
    Some(text.to_ascii_lowercase())
}
