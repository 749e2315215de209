//! Turns an uploaded SQLite file into the first write set of a session.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::thread::Builder;

use quirelog_format::{Checksum, DatabaseState, Page, PageNumber, PageReadError, PageSource, WriteSet, WrittenPages};
use roaring::RoaringBitmap;

use crate::capture::{FilePages, read_file_page};
use crate::error::Failure;
use crate::overlay::get_page_offset;
use crate::pool::is_valid_page_size;
use crate::sandbox::check_engine_table_dependents;
use crate::schema::{HEADER_SIZE_BYTES, decode_integer};
use crate::{ConnectionPool, Error, LimitExceeded, Limits, Transaction};

const MAGIC: &[u8] = b"SQLite format 3\0";
const MAX_CHECKSUM_THREAD_COUNT: u32 = 4;
const MIN_PAGES_PER_THREAD: u32 = 64;

impl ConnectionPool {
    /// Validates the SQLite database in `file` (readable and writable; modified in place), runs `body` on it as a
    /// write transaction, and returns the whole result as one spilled write set on top of the absent database. Blocks.
    pub fn import<T, E>(
        &self,
        file: File,
        limits: &Limits,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, WriteSet), Error<E>> {
        let source = Arc::new(ImportedFile::open(file, limits).map_err(Failure::widen)?);
        let result = self.create_database().write(source.clone(), limits, |transaction| {
            check_engine_table_dependents(transaction.engine()).map_err(Error::Sqlite)?;
            body(transaction).map_err(Error::Body)
        });
        let (value, write_set) = result.map_err(|error| match error.replace_body(|inner| inner) {
            Error::Sqlite(error) => Error::InvalidDatabase(error.to_string()),
            Error::Page(_) if let Some(cause) = source.read_error.get() => Error::Io(io::Error::other(cause.clone())),
            other => other,
        })?;
        Ok((value, source.create_write_set(write_set).map_err(Error::Io)?))
    }
}

struct ImportedFile {
    file: File,
    /// Its checksum is 0 rather than computed, because the result's checksum is computed from scratch.
    state: DatabaseState,
    read_error: OnceLock<String>,
}

impl ImportedFile {
    fn open(file: File, limits: &Limits) -> Result<Self, Failure> {
        let file_size_bytes = file.metadata().map_err(Failure::Io)?.len();
        let mut header = [0; HEADER_SIZE_BYTES];
        if file_size_bytes < header.len() as u64 {
            return Err(Failure::InvalidDatabase(format!("{file_size_bytes} bytes are too few for a SQLite header")));
        }
        file.read_exact_at(&mut header, 0).map_err(Failure::Io)?;
        let state = normalize_header(&mut header, file_size_bytes).map_err(Failure::InvalidDatabase)?;
        if state.size_bytes() > limits.max_database_size_bytes {
            return Err(Failure::Limit(LimitExceeded::DatabaseSize { limit_bytes: limits.max_database_size_bytes }));
        }
        file.write_all_at(&header, 0).map_err(Failure::Io)?;
        Ok(Self { file, state, read_error: OnceLock::new() })
    }

    /// Applies `changes` to the file, and returns all of its pages.
    fn create_write_set(&self, changes: Option<WriteSet>) -> io::Result<WriteSet> {
        let page_size = self.state.page_size;
        let page_count = changes.as_ref().map_or(self.state.page_count, |changes| changes.page_count);
        let write_page =
            |page: &Page| self.file.write_all_at(page.bytes(), get_page_offset(page.number().0, page_size));
        match changes.map(|changes| changes.pages) {
            None => {}
            Some(WrittenPages::Memory(writes)) => writes.iter().try_for_each(|write| write_page(&write.after))?,
            Some(WrittenPages::Spilled(mut pages)) => {
                while let Some(page) = pages.read_next_page()? {
                    write_page(&page)?;
                }
            }
        }
        let checksum = self.compute_checksum(page_count)?;
        let mut numbers = RoaringBitmap::new();
        numbers.insert_range(1..=page_count);
        let pages = FilePages::create_spilled(self.file.try_clone()?, numbers, page_size);
        Ok(WriteSet { page_size, page_count, checksum, pages })
    }

    /// Nothing is uploaded until this pass over the whole file ends, so it uses several threads.
    fn compute_checksum(&self, page_count: u32) -> io::Result<Checksum> {
        let pages_per_thread = page_count.div_ceil(MAX_CHECKSUM_THREAD_COUNT).max(MIN_PAGES_PER_THREAD) as usize;
        let hash_pages = |first_page: u32| {
            let mut numbers = (first_page..=page_count).take(pages_per_thread).map(PageNumber);
            numbers.try_fold(Checksum::default(), |checksum, number| Ok(checksum ^ self.load_page(number)?.hash()))
        };
        std::thread::scope(|scope| {
            let spawn_thread = |first_page| Builder::new().spawn_scoped(scope, move || hash_pages(first_page));
            let threads =
                (1..=page_count).step_by(pages_per_thread).map(spawn_thread).collect::<io::Result<Vec<_>>>()?;
            threads.into_iter().try_fold(Checksum::default(), |checksum, thread| {
                let part: io::Result<Checksum> = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                Ok(checksum ^ part?)
            })
        })
    }

    fn load_page(&self, number: PageNumber) -> io::Result<Page> {
        Ok(Page::new(number, read_file_page(&self.file, number.0, self.state.page_size)?.into()))
    }
}

impl PageSource for ImportedFile {
    fn state(&self) -> DatabaseState {
        self.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.load_page(number).map_err(|error| {
            self.read_error.get_or_init(|| format!("reading page {number} of the imported file: {error}"));
            PageReadError::FetchFailed(number)
        })
    }
}

/// Checks `header`, switches it from WAL to rollback journal mode, and makes its page count valid.
fn normalize_header(header: &mut [u8; HEADER_SIZE_BYTES], file_size_bytes: u64) -> Result<DatabaseState, String> {
    if !header.starts_with(MAGIC) {
        return Err("it does not start with \"SQLite format 3\" (another format, compressed or encrypted)".to_owned());
    }
    let page_size = match decode_integer(&header[16..18]) {
        1 => 65536,
        page_size => page_size,
    };
    if !is_valid_page_size(page_size) {
        return Err(format!("page size {page_size} is not a power of two from 512 to 65536"));
    }
    if header[18] > 2 || header[19] > 2 {
        return Err(format!("write version {} or read version {} is above 2", header[18], header[19]));
    }
    let encoding = decode_integer(&header[56..60]);
    if encoding > 3 {
        return Err(format!("text encoding {encoding} is not UTF-8, UTF-16le or UTF-16be"));
    }

    // SQLite trusts the header's page count only if the change counter matches its copy at offset 92.
    let header_page_count = decode_integer(&header[28..32]);
    let page_count = if header_page_count != 0 && header[24..28] == header[92..96] {
        u64::from(header_page_count)
    } else {
        file_size_bytes.div_ceil(page_size.into())
    };
    if page_count * u64::from(page_size) > file_size_bytes {
        return Err(format!("it is truncated: {file_size_bytes} bytes for {page_count} pages of {page_size} bytes"));
    }
    let page_count = u32::try_from(page_count).map_err(|_| format!("{page_count} pages exceed SQLite's maximum"))?;

    header[18..20].fill(1);
    header[28..32].copy_from_slice(&page_count.to_be_bytes());
    header.copy_within(24..28, 92);
    Ok(DatabaseState { page_size, page_count, ..DatabaseState::default() })
}
