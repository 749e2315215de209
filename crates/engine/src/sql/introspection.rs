//! Leaves the engine's tables and views out of a driver's reads of the schema, since a schema tool drops what it does not know.
//!
//! SQLite has no hook that filters rows, but a common table expression takes precedence over a table of the same name. So
//! the statement gets one for each table that lists the schema. It stays possible to read an engine table by its name.

use std::borrow::Cow;

use quirelog_api::sql::text::{Token, Tokens, has_prefix, matches_any};

/// Each table that lists the schema, with its column that holds a table's name.
const LISTINGS: [(&str, &str); 3] =
    [("sqlite_master", "tbl_name"), ("sqlite_schema", "tbl_name"), ("pragma_table_list", "name")];

/// Changes only a query, so that no view or trigger is stored with other text than its author's.
pub(super) fn hide_engine_objects(sql: &str) -> Cow<'_, str> {
    if !Tokens::new(sql).next().is_some_and(|token| matches_any(&token, &["SELECT", "WITH", "PRAGMA"])) {
        return sql.into();
    }
    if let Some(query) = convert_table_list_pragma(sql) {
        return hide_engine_objects(query).into_owned().into();
    }
    if !Tokens::new(sql).any(|token| find_listing(&token).is_some()) {
        return sql.into();
    }
    let tokens: Vec<_> = Tokens::new(sql).collect();
    let (mut is_listed, mut removed_ranges) = ([false; LISTINGS.len()], Vec::new());
    for (index, token) in tokens.iter().enumerate() {
        // With arguments, `pragma_table_list` describes a table that the caller has named.
        let rest = &tokens[index + 1..];
        let has_empty_list = has_prefix(rest, &["(", ")"]);
        let has_arguments = has_prefix(rest, &["("]) && !has_empty_list;
        let Some(listing_index) = find_listing(token).filter(|_| !has_arguments) else { continue };
        is_listed[listing_index] = true;
        if let [.., schema, dot] = tokens[..index]
            && dot.matches(".")
            && schema.is_name("main")
        {
            removed_ranges.push(schema.offset..token.offset);
        }
        if has_empty_list {
            removed_ranges.push(rest[0].offset..rest[1].offset + 1);
        }
    }
    let definitions: Vec<_> = (LISTINGS.iter().zip(is_listed).filter(|(_, is_listed)| *is_listed))
        .map(|((table, column), _)| {
            format!(
                r"{table} AS (SELECT * FROM main.{table} WHERE {column} NOT LIKE '\_quirelog\_%' ESCAPE '\'
                    AND {column} NOT LIKE 'quirelog\_schema' ESCAPE '\')"
            )
        })
        .collect();
    if definitions.is_empty() || tokens[0].matches("PRAGMA") {
        return sql.into();
    }
    let keyword_count = tokens.iter().take(2).take_while(|token| matches_any(token, &["WITH", "RECURSIVE"])).count();
    let mut offset = tokens.get(keyword_count).map_or(sql.len(), |token| token.offset);
    let mut text = match keyword_count {
        0 => format!("WITH {} ", definitions.join(", ")),
        _ => format!("{} {}, ", &sql[..offset], definitions.join(", ")),
    };
    for range in removed_ranges {
        text.push_str(&sql[offset..range.start]);
        text.push(' ');
        offset = range.end;
    }
    (text + &sql[offset..]).into()
}

fn find_listing(token: &Token<'_>) -> Option<usize> {
    LISTINGS.iter().position(|(table, _)| token.is_name(table))
}

fn convert_table_list_pragma(sql: &str) -> Option<&'static str> {
    let tokens: Vec<_> = Tokens::new(sql).filter(|token| !token.matches(";")).take(5).collect();
    let is_statement = |words: &[&str]| tokens.len() == words.len() && has_prefix(&tokens, words);
    if is_statement(&["PRAGMA", "main", ".", "table_list"]) {
        return Some("SELECT * FROM pragma_table_list WHERE schema = 'main'");
    }
    is_statement(&["PRAGMA", "table_list"]).then_some("SELECT * FROM pragma_table_list")
}
