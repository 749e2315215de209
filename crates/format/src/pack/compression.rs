//! Compression of single pages. Each thread reuses its contexts, which cost more to create than a page to compress.

use std::cell::RefCell;

use lz4_flex::block::{CompressTable, compress_into_with_table, decompress_into, get_maximum_output_size};
use zstd::bulk::{Compressor, Decompressor};

use crate::FormatError;
use crate::encoding::ensure_well_formed;

const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static LZ4_TABLE: RefCell<CompressTable> = RefCell::new(CompressTable::small());
    static ZSTD_COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is a valid level"));
    static ZSTD_DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The discriminants are stored in the pack index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Compression {
    Lz4 = 1,
    Zstd = 2,
}

impl Compression {
    pub(super) fn from_code(code: u8) -> Result<Self, FormatError> {
        [Self::Lz4, Self::Zstd]
            .into_iter()
            .find(|compression| *compression as u8 == code)
            .ok_or_else(|| FormatError::Malformed(format!("unknown compression code {code}")))
    }

    /// Returns the stored form of `page`: compressed into `buffer` if that is shorter, and `page` itself otherwise.
    pub(super) fn compress_page<'a>(self, page: &'a [u8], buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.resize(get_maximum_output_size(page.len()), 0);
        let buffer = buffer.as_mut_slice();
        let size_bytes = match self {
            Self::Lz4 => LZ4_TABLE.with_borrow_mut(|table| compress_into_with_table(page, buffer, table).ok()),
            Self::Zstd => ZSTD_COMPRESSOR.with_borrow_mut(|context| context.compress_to_buffer(page, buffer).ok()),
        };
        match size_bytes {
            Some(size_bytes) if size_bytes < page.len() => &buffer[..size_bytes],
            _ => page,
        }
    }

    /// Fills `page` from its stored form.
    pub(super) fn decompress_page(self, stored: &[u8], page: &mut [u8]) -> Result<(), FormatError> {
        if stored.len() == page.len() {
            page.copy_from_slice(stored);
            return Ok(());
        }
        let size_bytes = match self {
            Self::Lz4 => decompress_into(stored, page).ok(),
            Self::Zstd => ZSTD_DECOMPRESSOR.with_borrow_mut(|context| context.decompress_to_buffer(stored, page).ok()),
        };
        ensure_well_formed!(size_bytes == Some(page.len()), "{self:?} data is not a page of {} bytes", page.len());
        Ok(())
    }
}
