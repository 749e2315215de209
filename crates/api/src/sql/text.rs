//! Finds and classifies statements by their tokens, for a caller that has no connection to compile them on.

mod tokens;

pub use tokens::{Token, Tokens};

/// More than `is_query` needs of any valid statement but `WITH`.
const MAX_LEADING_TOKEN_COUNT: usize = 9;
/// None of these words can be an unquoted name. REPLACE can, but is followed by INTO.
const WRITE_KEYWORDS: [&str; 3] = ["INTO", "UPDATE", "DELETE"];

/// How far a statement is from its end. A trigger ends at `; END ;`, as in `sqlite3_complete`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Position {
    Start,
    AfterCreate,
    InStatement,
    InTrigger,
    AfterSemicolon,
    AfterEnd,
    Terminated,
}

impl Position {
    fn advance(self, token: &Token<'_>) -> Self {
        use Position::*;
        match self {
            InTrigger | AfterSemicolon if token.matches(";") => AfterSemicolon,
            _ if token.matches(";") => Terminated,
            Start if matches_any(token, &["EXPLAIN", "QUERY", "PLAN"]) => Start,
            Start if token.matches("CREATE") => AfterCreate,
            AfterCreate if matches_any(token, &["TEMP", "TEMPORARY"]) => AfterCreate,
            AfterCreate if token.matches("TRIGGER") => InTrigger,
            AfterSemicolon if token.matches("END") => AfterEnd,
            InTrigger | AfterSemicolon | AfterEnd => InTrigger,
            Start | AfterCreate | InStatement | Terminated => InStatement,
        }
    }
}

/// Yields the tokens of the next statement, with constant work and memory for each.
pub fn take_statement<'a>(script_tokens: &mut Tokens<'a>) -> impl Iterator<Item = Token<'a>> {
    let mut position = Position::Start;
    std::iter::from_fn(move || {
        let token = (position != Position::Terminated).then(|| script_tokens.next())??;
        position = position.advance(&token);
        Some(token)
    })
}

/// Returns the text of each statement in `script`.
pub fn split_script(script: &str) -> impl Iterator<Item = &str> {
    let mut script_tokens = Tokens::new(script);
    let statements = std::iter::from_fn(move || {
        let mut tokens = take_statement(&mut script_tokens);
        let first = tokens.next()?;
        let last = tokens.last().unwrap_or(first);
        Some(&script[first.offset..last.offset + last.text.len()])
    });
    statements.filter(|sql| *sql != ";")
}

/// Returns at least one token.
pub fn read_statement<'a>(script_tokens: &mut Tokens<'a>) -> Option<Vec<Token<'a>>> {
    Some(Vec::from_iter(take_statement(script_tokens))).filter(|tokens| !tokens.is_empty())
}

/// `tokens` are those of one statement.
pub fn is_terminated(tokens: &[Token<'_>]) -> bool {
    tokens.iter().fold(Position::Start, Position::advance) == Position::Terminated
}

/// SQLite ends a `--` comment only at a line feed, so it would skip the rest of a script whose lines end with CR.
pub fn check_line_endings(script: &str) -> Result<(), &'static str> {
    if !script.contains('\n') && script.trim_end().contains('\r') && script.contains("--") {
        return Err("lines end with CR alone; convert the line endings to LF or CRLF");
    }
    Ok(())
}

/// As `is_query`, in constant memory. An empty statement only reads.
pub fn is_query_text(sql: &str) -> bool {
    let mut tokens = Tokens::new(sql).skip_while(|token| token.matches(";"));
    let mut leading_tokens = Vec::from_iter(tokens.by_ref().take(MAX_LEADING_TOKEN_COUNT));
    if has_prefix(&leading_tokens, &["WITH"]) {
        leading_tokens.extend(tokens.find(|token| matches_any(token, &WRITE_KEYWORDS)));
    }
    leading_tokens.is_empty() || is_query(&leading_tokens)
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
    let is_write = |token| matches_any(token, &WRITE_KEYWORDS);
    matches_any(&tokens[0], &["SELECT", "VALUES", "EXPLAIN"])
        || (tokens[0].matches("WITH") && !tokens.iter().any(is_write))
}

pub fn matches_any(token: &Token<'_>, words: &[&str]) -> bool {
    words.iter().any(|word| token.matches(word))
}

pub fn has_prefix(tokens: &[Token<'_>], words: &[&str]) -> bool {
    tokens.len() >= words.len() && tokens.iter().zip(words).all(|(token, word)| token.matches(word))
}

/// Applies one statement to `open_names`, the stack of open savepoints. Outside `BEGIN`, the first starts a transaction.
/// The error is the name of a savepoint that is not open.
pub fn track_savepoints(tokens: &[Token<'_>], open_names: &mut Vec<String>) -> Result<(), String> {
    let is_rollback = tokens[0].matches("ROLLBACK") && tokens.iter().any(|token| token.matches("TO"));
    if tokens[0].matches("SAVEPOINT") {
        open_names.push(parse_savepoint_name(tokens));
    } else if is_rollback || tokens[0].matches("RELEASE") {
        let name = parse_savepoint_name(tokens);
        let Some(index) = open_names.iter().rposition(|open_name| open_name.eq_ignore_ascii_case(&name)) else {
            return Err(name);
        };
        open_names.truncate(index + usize::from(is_rollback));
    }
    Ok(())
}

/// Returns the name that ends the statement, without its quotes.
fn parse_savepoint_name(tokens: &[Token<'_>]) -> String {
    let mut texts = tokens.iter().rev().map(|token| token.text).skip_while(|text| *text == ";").peekable();
    let Some(quote) = texts.peek().and_then(|text| text.get(..1)).filter(|first| "'\"`[".contains(first)) else {
        return texts.next().unwrap_or_default().to_owned();
    };
    // A doubled quote splits the name into several tokens.
    let mut parts: Vec<_> = texts
        .map_while(|text| text.strip_prefix(quote)?.strip_suffix(if quote == "[" { "]" } else { quote }))
        .collect();
    parts.reverse();
    parts.join(quote)
}
