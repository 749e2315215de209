//! Splits SQL into tokens as SQLite does, as far as finding and classifying statements requires.

/// A word, a quoted string or name, or one other character.
#[derive(Clone, Copy)]
pub struct Token<'a> {
    pub text: &'a str,
    pub offset: usize,
}

impl Token<'_> {
    pub fn matches(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    /// Whether it is the identifier `name`, with or without quotes.
    pub fn is_name(&self, name: &str) -> bool {
        self.text.trim_matches(['"', '`', '[', ']']).eq_ignore_ascii_case(name)
    }
}

/// Skips whitespace and comments.
pub struct Tokens<'a> {
    sql: &'a str,
    offset: usize,
    /// The text ended inside a block comment.
    pub has_open_comment: bool,
}

impl<'a> Tokens<'a> {
    pub fn new(sql: &'a str) -> Self {
        Self { sql, offset: 0, has_open_comment: false }
    }
}

impl<'a> Iterator for Tokens<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        let is_word_byte = |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..);
        loop {
            let (offset, rest) = (self.offset, &self.sql[self.offset..]);
            let find_end = |start: usize, terminator: &str| {
                rest[start..].find(terminator).map(|index| start + index + terminator.len())
            };
            // A doubled quote reads as two adjacent strings, which is enough here.
            let (length, is_token) = match rest.as_bytes() {
                [] => return None,
                [byte, ..] if byte.is_ascii_whitespace() => (Some(1), false),
                // SQLite skips a byte order mark before any token, so concatenated files work.
                [0xef, 0xbb, 0xbf, ..] => (Some(3), false),
                [b'-', b'-', ..] => (find_end(2, "\n"), false),
                [b'/', b'*', ..] => {
                    let length = find_end(2, "*/");
                    self.has_open_comment = length.is_none();
                    (length, false)
                }
                [b'\'' | b'"' | b'`', ..] => (find_end(1, &rest[..1]), true),
                [b'[', ..] => (find_end(1, "]"), true),
                bytes => (Some(bytes.iter().take_while(|byte| is_word_byte(byte)).count().max(1)), true),
            };
            let text = &rest[..length.unwrap_or(rest.len())];
            self.offset += text.len();
            if is_token {
                return Some(Token { text, offset });
            }
        }
    }
}
