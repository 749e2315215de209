//! Splits a large protocol message into binary WebSocket messages, and joins them again.

use bytes::{Buf, BufMut, Bytes};

const FIRST: u8 = 1;
const LAST: u8 = 2;
/// The most that a fragment delays the text messages behind it.
const FRAGMENT_BYTES: usize = 128 << 10;

/// Removes the next fragment from `remainder`.
pub(crate) fn split_fragment(remainder: &mut impl Buf, is_first: bool) -> Bytes {
    let size_bytes = remainder.remaining().min(FRAGMENT_BYTES);
    let mut fragment = Vec::with_capacity(1 + size_bytes);
    fragment.push(if is_first { FIRST } else { 0 } | if size_bytes == remainder.remaining() { LAST } else { 0 });
    fragment.put(remainder.take(size_bytes));
    fragment.into()
}

#[derive(Default)]
pub struct Reassembler(Option<Vec<u8>>);

impl Reassembler {
    /// Returns the JSON text of a protocol message after its last fragment.
    pub fn add_fragment(&mut self, fragment: &[u8]) -> Result<Option<Vec<u8>>, &'static str> {
        let (&flags, bytes) = fragment.split_first().ok_or("a binary message is empty")?;
        if flags & !(FIRST | LAST) != 0 {
            return Err("a binary message starts with unknown flags");
        }
        if flags & FIRST != 0 {
            self.0 = Some(Vec::new());
        }
        self.0.as_mut().ok_or("a fragment has no first fragment")?.extend_from_slice(bytes);
        Ok(self.0.take_if(|_| flags & LAST != 0))
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, Vec::len)
    }
}
