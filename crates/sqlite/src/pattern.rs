//! LIKE and GLOB with SQLite's results, for patterns so long that a match must be interruptible.

use crate::text_search::{InterruptCheck, Interrupted, decode_text, split_first_character, take_until_nul};

pub(crate) struct Pattern {
    tokens: Vec<Token>,
}

enum Token {
    AnySequence,
    AnyCharacter,
    /// Ignores the case of ASCII letters.
    Letter(u32),
    Character(u32),
    Set {
        ranges: Vec<(u32, u32)>,
        is_inverted: bool,
    },
    /// An escape character at the end, or a set without its `]`.
    Malformed,
}

impl Pattern {
    pub fn parse_like(pattern: &[u8], escape: Option<u32>) -> Self {
        let mut characters = decode_text(pattern);
        let tokens = std::iter::from_fn(|| {
            Some(match characters.next()? {
                character if Some(character) == escape => characters.next().map_or(Token::Malformed, Token::Letter),
                character if character == u32::from('%') => Token::AnySequence,
                character if character == u32::from('_') => Token::AnyCharacter,
                character => Token::Letter(character),
            })
        });
        Self { tokens: tokens.collect() }
    }

    pub fn parse_glob(pattern: &[u8]) -> Self {
        let mut characters = decode_text(pattern).peekable();
        let tokens = std::iter::from_fn(|| {
            Some(match characters.next()? {
                character if character == u32::from('*') => Token::AnySequence,
                character if character == u32::from('?') => Token::AnyCharacter,
                character if character == u32::from('[') => parse_set(&mut characters).unwrap_or(Token::Malformed),
                character => Token::Character(character),
            })
        });
        Self { tokens: tokens.collect() }
    }

    /// After a mismatch, only the last `AnySequence` takes one more character: it can absorb what an earlier one could.
    pub fn matches(&self, text: &[u8], check: &mut InterruptCheck<impl Fn() -> bool>) -> Result<bool, Interrupted> {
        let (mut tokens, mut text) = (&self.tokens[..], take_until_nul(text));
        let mut restart = None;
        loop {
            match (tokens.split_first(), split_first_character(text)) {
                (None, None) | (Some((Token::AnySequence, [])), _) => return Ok(true),
                (Some((Token::AnySequence, rest)), _) => (tokens, restart) = (rest, Some((rest, text))),
                (Some(_), None) => return Ok(false),
                (Some((token, rest)), Some((character, rest_text))) if token.accepts(character, check)? => {
                    (tokens, text) = (rest, rest_text);
                }
                _ => {
                    let Some((restart_tokens, restart_text)) = restart else { return Ok(false) };
                    let Some((_, rest_text)) = split_first_character(restart_text) else { return Ok(false) };
                    (tokens, text, restart) = (restart_tokens, rest_text, Some((restart_tokens, rest_text)));
                }
            }
        }
    }
}

impl Token {
    fn accepts(&self, character: u32, check: &mut InterruptCheck<impl Fn() -> bool>) -> Result<bool, Interrupted> {
        let fold_case =
            |code_point: u32| u8::try_from(code_point).map_or(code_point, |byte| byte.to_ascii_lowercase().into());
        check.count_comparisons(if let Self::Set { ranges, .. } = self { ranges.len() } else { 1 })?;
        Ok(match self {
            Self::AnySequence | Self::AnyCharacter => true,
            Self::Letter(letter) => fold_case(*letter) == fold_case(character),
            Self::Character(expected) => *expected == character,
            Self::Set { ranges, is_inverted } => {
                ranges.iter().any(|(first, last)| (*first..=*last).contains(&character)) != *is_inverted
            }
            Self::Malformed => false,
        })
    }
}

/// Reads from after the `[`. A `]` at the start is a member, and so is a `-` that is not between two.
fn parse_set(characters: &mut std::iter::Peekable<impl Iterator<Item = u32>>) -> Option<Token> {
    let [caret, bracket, hyphen] = ['^', ']', '-'].map(u32::from);
    let is_inverted = characters.next_if_eq(&caret).is_some();
    let mut ranges: Vec<_> = characters.next_if_eq(&bracket).map(|_| (bracket, bracket)).into_iter().collect();
    let mut range_start = None;
    loop {
        let character = characters.next()?;
        if character == bracket {
            return Some(Token::Set { ranges, is_inverted });
        }
        if let Some(first) = range_start.take().filter(|_| character == hyphen)
            && let Some(last) = characters.next_if(|last| *last != bracket)
        {
            ranges.push((first, last));
        } else {
            ranges.push((character, character));
            range_start = Some(character);
        }
    }
}
