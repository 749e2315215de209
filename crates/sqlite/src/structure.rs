//! The check of a file that Quirelog did not write, and the mark that records its result.
//!
//! The sandbox protects the engine's tables by name. That suffices only while every page has at most one owner, every
//! object has exactly the schema row that a `DROP` deletes with it, and only the engine's own objects have its names or are
//! attached to its tables. SQLite and the sandbox preserve all three, but do not verify them.
//! See `journal/imported-file-structure.md`.

mod page_graph;
mod schema_rows;

use std::convert::Infallible;
use std::sync::Arc;

use page_graph::PageGraph;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource, PageWrite, WriteSet, WrittenPages};
pub(crate) use schema_rows::SchemaRows;

use crate::context::Context;
use crate::error::Failure;
use crate::{ConnectionPool, Error, Limits};

/// The header's write version. SQLite treats 0, 1 and 2 alike, and changes it only with the journal mode. The import of
/// every release up to 0.4.0 sets it to 1, so no file that those accepted has a mark.
const MARK_OFFSET: usize = 18;

/// What the header of a session's database says about its structure. Clones, snapshots and restores inherit it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StructureMark {
    Malformed = 0,
    /// The value in ordinary SQLite files.
    Unchecked = 1,
    WellFormed = 2,
}

impl StructureMark {
    /// `header` starts at the beginning of page 1.
    pub fn read(header: &[u8]) -> Self {
        match header[MARK_OFFSET] {
            0 => Self::Malformed,
            2 => Self::WellFormed,
            _ => Self::Unchecked,
        }
    }

    pub fn write(self, header: &mut [u8]) {
        header[MARK_OFFSET] = self as u8;
    }

    /// The transaction that sets this mark in `source`. It does not open the database, which may be malformed.
    pub fn create_write_set(self, source: &dyn PageSource) -> Result<WriteSet, PageReadError> {
        let DatabaseState { page_size, page_count, checksum, .. } = source.state();
        let pages = WrittenPages::Memory(Vec::new());
        let mut write_set = WriteSet { page_size, page_count, checksum, pages, upper_pages: Vec::new() };
        self.amend_write_set(source, &mut write_set).map(|_| write_set)
    }

    /// Makes `write_set`, a transaction on `source`, set this mark too. Returns false if it has spilled, and is unchanged.
    pub fn amend_write_set(self, source: &dyn PageSource, write_set: &mut WriteSet) -> Result<bool, PageReadError> {
        let WrittenPages::Memory(writes) = &mut write_set.pages else { return Ok(false) };
        if writes.first().is_none_or(|write| write.after.number() != PageNumber(1)) {
            let page = source.read_page(PageNumber(1))?;
            writes.insert(0, PageWrite { before: Some(page.clone()), after: page });
        }
        let mut bytes = writes[0].after.to_vec();
        self.write(&mut bytes);
        let unmarked_page = std::mem::replace(&mut writes[0].after, Page::new(PageNumber(1), bytes.into()));
        write_set.checksum ^= unmarked_page.hash() ^ writes[0].after.hash();
        Ok(true)
    }
}

/// Marks the committed overlay of a transaction in which SQLite wrote the whole file.
pub(crate) fn mark_new_database(context: &Context) -> Result<(), Failure> {
    let mut overlay = context.borrow_overlay();
    let mut page = vec![0; overlay.page_size as usize];
    if overlay.read(context, &mut page, 0)? > 0 {
        StructureMark::WellFormed.write(&mut page);
        overlay.store_page(context, 1, &page)?;
    }
    Ok(())
}

impl ConnectionPool {
    /// Fails with `Error::InvalidDatabase` if the non-empty database `source` is malformed. It reads each page at most
    /// once, and needs a blocking source. `limits` apply to the schema, the only part that SQLite reads.
    pub fn check_structure(&self, source: Arc<dyn PageSource>, limits: &Limits) -> Result<(), Error<Infallible>> {
        let mut graph = PageGraph::new(&*source)?;
        graph.check_trees(&[1])?;
        let roots = self.create_database().read(source.clone(), limits, |transaction| {
            SchemaRows::read(transaction.get_engine_connection()).map(|rows| rows.list_root_pages())
        });
        let roots = roots.map_err(convert_schema_error)?;
        graph.check_trees(&roots)?;
        graph.check_remaining_pages(&roots)
    }

    /// `check_structure` and `check_session_schema`, unless `source` has the mark of an earlier check.
    pub fn check_unless_marked(&self, source: Arc<dyn PageSource>, limits: &Limits) -> Result<(), Error<Infallible>> {
        match StructureMark::read(&source.read_page(PageNumber(1)).map_err(Failure::Page)?.to_bytes()) {
            StructureMark::WellFormed => Ok(()),
            StructureMark::Malformed => Err(Failure::InvalidDatabase("an earlier check has failed".to_owned())),
            StructureMark::Unchecked => {
                self.check_structure(source.clone(), limits)?;
                self.check_session_schema(source, limits).map(drop)
            }
        }
    }

    /// Fails with `Error::InvalidDatabase` if, in the session `source`, an object that the engine does not create has a reserved
    /// name or is attached to an engine table. It reads only the schema. Returns the transaction that must commit before any
    /// other, if another program wrote schema rows that a `DROP` would leave.
    pub fn check_session_schema(
        &self,
        source: Arc<dyn PageSource>,
        limits: &Limits,
    ) -> Result<Option<WriteSet>, Error<Infallible>> {
        PageGraph::new(&*source)?.check_trees(&[1])?;
        let database = self.create_database();
        let rows = database.read(source.clone(), limits, |transaction| {
            let connection = transaction.get_engine_connection();
            let rows = SchemaRows::read(connection)?;
            rows.check_engine_objects(connection).map(|()| rows)
        });
        let rows = rows.map_err(convert_schema_error)?;
        if rows.is_canonical() {
            return Ok(None);
        }
        // A longer row may need a page.
        let limits = Limits { max_database_size_bytes: u64::MAX, ..*limits };
        let result = database.write(source, &limits, |transaction| transaction.rewrite_schema_rows(rows));
        result.map(|((), write_set)| write_set).map_err(convert_schema_error)
    }
}

fn convert_schema_error(error: Error<rusqlite::Error>) -> Failure {
    match error.replace_body(Failure::Sqlite) {
        Failure::Sqlite(error) => Failure::InvalidDatabase(error.to_string()),
        failure => failure,
    }
}
