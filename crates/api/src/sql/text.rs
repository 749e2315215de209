//! Finds and classifies statements by their tokens, for a caller that has no connection to compile them on.

mod tokens;

pub use tokens::{Token, Tokens};

/// Returns at least one token.
pub fn read_statement<'a>(script_tokens: &mut Tokens<'a>) -> Option<Vec<Token<'a>>> {
    let mut tokens = vec![script_tokens.next()?];
    while !is_terminated(&tokens)
        && let Some(token) = script_tokens.next()
    {
        tokens.push(token);
    }
    Some(tokens)
}

/// A trigger ends at `; END ;`, as in `sqlite3_complete`.
pub fn is_terminated(tokens: &[Token<'_>]) -> bool {
    let has_suffix = |words: &[&str]| has_prefix(&tokens[tokens.len().saturating_sub(words.len())..], words);
    let is_trigger = || {
        let mut keywords = tokens.iter().skip_while(|token| matches_any(token, &["EXPLAIN", "QUERY", "PLAN"]));
        keywords.next().is_some_and(|token| token.matches("CREATE"))
            && keywords
                .find(|token| !matches_any(token, &["TEMP", "TEMPORARY"]))
                .is_some_and(|token| token.matches("TRIGGER"))
    };
    has_suffix(&[";"]) && (!is_trigger() || has_suffix(&[";", "END", ";"]))
}

/// Whether the statement only reads.
pub fn is_query(tokens: &[Token<'_>]) -> bool {
    if tokens[0].matches("PRAGMA") {
        let is_assignment = |pair: &[Token<'_>]| {
            pair[1].matches("=") || (pair[1].matches("(") && matches_any(&pair[0], &["user_version", "application_id"]))
        };
        let is_maintenance = |token| matches_any(token, &["optimize", "incremental_vacuum"]);
        return !tokens.windows(2).any(is_assignment) && !tokens.iter().any(is_maintenance);
    }
    // None of these words can be an unquoted name. REPLACE can, but is followed by INTO.
    let is_write = |token| matches_any(token, &["INTO", "UPDATE", "DELETE"]);
    matches_any(&tokens[0], &["SELECT", "VALUES", "EXPLAIN"])
        || (tokens[0].matches("WITH") && !tokens.iter().any(is_write))
}

pub fn matches_any(token: &Token<'_>, words: &[&str]) -> bool {
    words.iter().any(|word| token.matches(word))
}

pub fn has_prefix(tokens: &[Token<'_>], words: &[&str]) -> bool {
    tokens.len() >= words.len() && tokens.iter().zip(words).all(|(token, word)| token.matches(word))
}
