//! `instr`, `replace`, `trim` and `unhex` on bytes, with SQLite's results also for text that is not valid UTF-8.
//!
//! SQLite's own take time proportional to the product of their arguments' sizes, and cannot be interrupted. The first
//! two are linear here, and the others check for an interrupt.

use memchr::memmem;

/// Character comparisons between two checks for an interrupt.
const CHECK_INTERVAL: usize = 1 << 14;

pub(crate) struct Interrupted;

pub(crate) struct InterruptCheck<F> {
    should_interrupt: F,
    comparison_count: usize,
}

impl<F: Fn() -> bool> InterruptCheck<F> {
    pub fn new(should_interrupt: F) -> Self {
        Self { should_interrupt, comparison_count: 0 }
    }

    pub fn count_comparisons(&mut self, count: usize) -> Result<(), Interrupted> {
        self.comparison_count += count;
        if self.comparison_count < CHECK_INTERVAL {
            return Ok(());
        }
        self.comparison_count = 0;
        if (self.should_interrupt)() { Err(Interrupted) } else { Ok(()) }
    }

    fn find_character<'a>(
        &mut self,
        characters: &'a [u8],
        is_match: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<&'a [u8]>, Interrupted> {
        for character in split_characters(characters) {
            self.count_comparisons(character.len())?;
            if is_match(character) {
                return Ok(Some(character));
            }
        }
        Ok(None)
    }
}

/// The position of `needle` in bytes, counted from 1, or 0 if it is absent.
pub(crate) fn find_in_blob(haystack: &[u8], needle: &[u8]) -> usize {
    memmem::find(haystack, needle).map_or(0, |offset| offset + 1)
}

/// The position of `needle` in characters, counted from 1, or 0 if it is absent.
pub(crate) fn find_in_text(haystack: &[u8], needle: &[u8]) -> usize {
    let offset = match needle.first() {
        // A blob of one byte converts to this in a UTF-16 database. SQLite then finds the terminator.
        None => Some(take_until_nul(haystack).len()),
        Some(byte) if is_continuation(*byte) => haystack.starts_with(needle).then_some(0),
        Some(_) => memmem::find(haystack, needle),
    };
    match offset {
        None => 0,
        Some(0) => 1,
        Some(offset) => 2 + haystack[1..offset].iter().filter(|byte| !is_continuation(**byte)).count(),
    }
}

/// Passes the pieces of the result to `append`. `pattern` is not empty.
pub(crate) fn replace_all(text: &[u8], pattern: &[u8], replacement: &[u8], mut append: impl FnMut(&[u8])) {
    let mut start = 0;
    for offset in memmem::find_iter(text, pattern) {
        append(&text[start..offset]);
        append(replacement);
        start = offset + pattern.len();
    }
    append(&text[start..]);
}

pub(crate) fn trim_start<'a>(
    mut text: &'a [u8],
    characters: &[u8],
    check: &mut InterruptCheck<impl Fn() -> bool>,
) -> Result<&'a [u8], Interrupted> {
    let characters = take_until_nul(characters);
    while let Some(character) = check.find_character(characters, |character| text.starts_with(character))? {
        text = &text[character.len()..];
    }
    Ok(text)
}

pub(crate) fn trim_end<'a>(
    mut text: &'a [u8],
    characters: &[u8],
    check: &mut InterruptCheck<impl Fn() -> bool>,
) -> Result<&'a [u8], Interrupted> {
    let characters = take_until_nul(characters);
    while let Some(character) = check.find_character(characters, |character| text.ends_with(character))? {
        text = &text[..text.len() - character.len()];
    }
    Ok(text)
}

/// Passes each decoded byte to `append`. Returns false if `text` holds anything but pairs of digits and `separators`.
pub(crate) fn decode_hex(
    text: &[u8],
    separators: &[u8],
    check: &mut InterruptCheck<impl Fn() -> bool>,
    mut append: impl FnMut(&[u8]),
) -> Result<bool, Interrupted> {
    let parse_digit = |character: &[u8]| char::from(character[0]).to_digit(16);
    let mut characters = split_characters(take_until_nul(text));
    while let Some(character) = characters.next() {
        if let Some(high) = parse_digit(character) {
            let Some(low) = characters.next().and_then(parse_digit) else { return Ok(false) };
            append(&[(high << 4 | low) as u8]);
        } else {
            let code_point = decode_character(character);
            if check.find_character(separators, |separator| decode_character(separator) == code_point)?.is_none() {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// The code points up to the first NUL.
pub(crate) fn decode_text(text: &[u8]) -> impl Iterator<Item = u32> {
    split_characters(take_until_nul(text)).map(decode_character)
}

/// Returns the first code point and the text after it.
pub(crate) fn split_first_character(text: &[u8]) -> Option<(u32, &[u8])> {
    split_characters(text).next().map(|character| (decode_character(character), &text[character.len()..]))
}

fn is_continuation(byte: u8) -> bool {
    byte & 0xc0 == 0x80
}

pub(crate) fn take_until_nul(text: &[u8]) -> &[u8] {
    &text[..memchr::memchr(0, text).unwrap_or(text.len())]
}

/// As in SQLite, a leading byte takes all the continuation bytes after it, and any other byte stands alone.
fn split_characters(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (first, rest) = text.split_first()?;
        let continuation_count = rest.iter().take_while(|byte| *first >= 0xc0 && is_continuation(**byte)).count();
        text.split_off(..=continuation_count)
    })
}

/// Equals `sqlite3Utf8Read`.
fn decode_character(character: &[u8]) -> u32 {
    let first = u32::from(character[0]);
    if first < 0xc0 {
        return first;
    }
    let high_bits = first & (0x7f_u32 >> character[0].leading_ones());
    match character[1..].iter().fold(high_bits, |bits, byte| bits << 6 | u32::from(byte & 0x3f)) {
        ..0x80 | 0xd800..=0xdfff => 0xfffd,
        code_point => code_point,
    }
}
