//! Reads the most frequent messages in one pass, in the compact layout that the shipped clients and the server write.
//!
//! It only ever accepts or declines. `serde_json` parses whatever it declines, and reports every error, so the protocol does
//! not depend on a layout. journal/step-path.md has the measurements.

use serde::Deserialize;

/// A position in JSON text. After a method has returned `None`, the position is unspecified.
#[derive(Clone, Copy)]
pub struct Scanner<'a> {
    remainder: &'a str,
}

/// An element of a WebSocket text message.
pub enum Scanned<Compact, General> {
    Compact(Compact),
    General(General),
}

/// Parses the JSON array `text`, and offers each element to `scan_element` before `serde_json`.
pub fn scan_messages<'a, Compact, General: Deserialize<'a>>(
    text: &'a str,
    mut scan_element: impl FnMut(&mut Scanner<'a>) -> Option<Compact>,
) -> serde_json::Result<Vec<Scanned<Compact, General>>> {
    let messages = Scanner::new(text).read_all(|scanner| {
        scanner.read_list(|scanner| {
            let start = *scanner;
            scan_element(scanner).map(Scanned::Compact).or_else(|| {
                *scanner = start;
                scanner.read_value().map(Scanned::General)
            })
        })
    });
    match messages {
        Some(messages) => Ok(messages),
        None => Ok(serde_json::from_str::<Vec<General>>(text)?.into_iter().map(Scanned::General).collect()),
    }
}

impl<'a> Scanner<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { remainder: text }
    }

    /// Returns the result of `read` if that has consumed all of the text.
    pub fn read_all<T>(mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        read(&mut self).filter(|_| self.remainder.is_empty())
    }

    pub fn count_remaining_bytes(&self) -> usize {
        self.remainder.len()
    }

    /// Consumes `literal` if the text continues with it, and nothing otherwise.
    #[inline(always)]
    pub fn skip_literal(&mut self, literal: &str) -> Option<()> {
        self.remainder = self.remainder.strip_prefix(literal)?;
        Some(())
    }

    #[inline]
    pub fn read_unsigned(&mut self) -> Option<u64> {
        let (mut value, mut digit_count) = (0_u64, 0);
        for byte in self.remainder.bytes().take_while(u8::is_ascii_digit) {
            (value, digit_count) = (value.checked_mul(10)?.checked_add(u64::from(byte - b'0'))?, digit_count + 1);
        }
        let digits = self.read_bytes(digit_count)?;
        (digit_count == 1 || (digit_count > 1 && !digits.starts_with('0'))).then_some(value)
    }

    /// Declines `-0`, which is not an integer for every parser.
    #[inline]
    pub fn read_integer(&mut self) -> Option<i64> {
        match self.skip_literal("-") {
            Some(()) => 0_i64.checked_sub_unsigned(self.read_unsigned()?).filter(|value| *value != 0),
            None => self.read_unsigned()?.try_into().ok(),
        }
    }

    /// Returns the content of a string that has no escape and no control character.
    #[inline]
    pub fn read_plain_string(&mut self) -> Option<&'a str> {
        self.skip_literal("\"")?;
        let length = self.remainder.bytes().position(|byte| matches!(byte, ..0x20 | b'"' | b'\\' | 0x7f))?;
        let content = self.read_bytes(length)?;
        self.skip_literal("\"").map(|()| content)
    }

    /// Reads any one value with `serde_json`.
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let mut values = serde_json::Deserializer::from_str(self.remainder).into_iter();
        let value = values.next()?.ok()?;
        self.read_bytes(values.byte_offset()).map(|_| value)
    }

    #[inline]
    pub fn read_list<T>(&mut self, mut read_element: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut elements = Vec::new();
        self.skip_literal("[")?;
        while self.skip_literal("]").is_none() {
            if !elements.is_empty() {
                self.skip_literal(",")?;
            }
            elements.push(read_element(self)?);
        }
        Some(elements)
    }

    /// Returns the text of an object, of which it checks only that its strings end and its braces are balanced.
    pub fn read_unchecked_object(&mut self) -> Option<&'a str> {
        let bytes = self.remainder.as_bytes();
        let (mut depth, mut offset) = (1_usize, bytes.starts_with(b"{").then_some(1)?);
        while depth > 0 {
            match bytes.get(offset)? {
                b'{' => depth += 1,
                b'}' => depth -= 1,
                b'"' => {
                    offset += 1;
                    while *bytes.get(offset)? != b'"' {
                        offset += 1 + usize::from(bytes[offset] == b'\\');
                    }
                }
                _ => {}
            }
            offset += 1;
        }
        self.read_bytes(offset)
    }

    #[inline]
    fn read_bytes(&mut self, size_bytes: usize) -> Option<&'a str> {
        let text;
        (text, self.remainder) = self.remainder.split_at_checked(size_bytes)?;
        Some(text)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    /// Every text of up to `max_length` characters of `alphabet`.
    fn enumerate_texts(alphabet: &str, max_length: u32) -> impl Iterator<Item = String> {
        let characters: Vec<_> = alphabet.chars().collect();
        let base = characters.len();
        (0..=max_length)
            .flat_map(move |length| (0..base.pow(length)).map(move |number| (length, number)))
            .map(move |(length, number)| (0..length).map(|index| characters[number / base.pow(index) % base]).collect())
    }

    #[test]
    fn array_has_the_result_of_serde_json_whichever_elements_are_scanned() {
        let mut compact_count = 0;
        for content in enumerate_texts("01-.,\"\\é] \n", 5) {
            let text = format!("[{content}]");
            let scan_scalar = |scanner: &mut Scanner<'_>| match scanner.remainder.starts_with('"') {
                true => scanner.read_plain_string().map(Value::from),
                false => scanner.read_integer().map(Value::from),
            };
            let actual = scan_messages(&text, scan_scalar).map(|messages| {
                compact_count += messages.iter().filter(|message| matches!(message, Scanned::Compact(_))).count();
                Vec::from_iter(messages.into_iter().map(|(Scanned::Compact(value) | Scanned::General(value))| value))
            });
            let expected = serde_json::from_str::<Vec<Value>>(&text);
            assert_eq!(format!("{actual:?}"), format!("{expected:?}"), "{text:?}");
        }
        assert!(compact_count > 500, "{compact_count} elements were scanned");
    }

    #[test]
    fn integer_outside_64_bits_is_declined() {
        let read_integer = |text: &str| Scanner::new(text).read_all(Scanner::read_integer);
        for integer in [i64::MIN, i64::MAX] {
            assert_eq!(read_integer(&integer.to_string()), Some(integer));
            assert_eq!(read_integer(&(i128::from(integer) + i128::from(integer.signum())).to_string()), None);
        }
        assert_eq!(read_integer("18446744073709551617"), None);
    }

    #[test]
    fn object_ends_at_its_own_brace_whatever_its_strings_hold() {
        let object = r#"{"a":{"b":"}\"}\\"},"é{":[{}]}"#;
        assert_eq!(Scanner::new(&format!("{object}}}")).read_unchecked_object(), Some(object));
        for length in (0..object.len()).filter(|&length| object.is_char_boundary(length)) {
            assert_eq!(Scanner::new(&object[..length]).read_unchecked_object(), None);
        }
    }
}
