//! The check of a file that Quirelog did not write, and the mark that records its result.
//!
//! The sandbox protects the engine's tables by name. That suffices only while every page has at most one owner, and
//! every B-tree has exactly the schema row that a `DROP` deletes with it. SQLite preserves both, but verifies neither.
//! See `journal/imported-file-structure.md`.

mod page_graph;

use std::convert::Infallible;
use std::sync::Arc;

use page_graph::PageGraph;
use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource, PageWrite, WriteSet, WrittenPages};
use rusqlite::types::ValueRef;
use rusqlite::{ffi, params_from_iter};

use crate::context::Context;
use crate::error::{Failure, create_sql_error};
use crate::ffi::Handle;
use crate::sandbox::get_lossy_text;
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
        let roots = self.create_database().read(source.clone(), limits, |transaction| transaction.list_root_pages());
        let roots = roots.map_err(|error| match error.replace_body(Failure::Sqlite) {
            Failure::Sqlite(error) => Failure::InvalidDatabase(error.to_string()),
            failure => failure,
        })?;
        graph.check_trees(&roots)?;
        graph.check_remaining_pages(&roots)
    }
}

/// Fails unless each row of `sqlite_schema` with a root page is exactly what SQLite would have written for its B-tree.
/// SQLite loads a row whose names differ in letter case or type, but a `DROP` frees its pages and leaves it.
pub(crate) fn list_root_pages(handle: &Handle) -> rusqlite::Result<Vec<u32>> {
    let connection = handle.get_engine_connection();
    let mut listing = connection.prepare(
        "SELECT type, name, tbl_name, rootpage, rowid, quote(name) AS quoted_name FROM sqlite_schema WHERE rootpage != 0",
    )?;
    // In UTF-16, text may differ from what its UTF-8 form converts back to.
    let mut lookup = connection
        .prepare("SELECT 1 FROM sqlite_schema WHERE (type, name, tbl_name, rootpage, rowid) = (?, ?, ?, ?, ?)")?;
    let (mut rows, mut roots) = (listing.query([])?, Vec::new());
    while let Some(row) = rows.next()? {
        let values = [row.get_ref(0)?, row.get_ref(1)?, row.get_ref(2)?, row.get_ref(3)?, row.get_ref(4)?];
        if let [ValueRef::Text(kind), ValueRef::Text(name), ValueRef::Text(table), ValueRef::Integer(root), _] = values
            && let Ok(root) = u32::try_from(root)
            && handle.has_btree(kind, name, table, root)
            && lookup.exists(params_from_iter(values))?
        {
            roots.push(root);
        } else {
            let name = get_lossy_text(row, "quoted_name")?;
            let message = format!("the type, name, tbl_name or root page of schema row {name} contradicts its SQL");
            return Err(create_sql_error(ffi::SQLITE_CORRUPT, message));
        }
    }
    Ok(roots)
}
