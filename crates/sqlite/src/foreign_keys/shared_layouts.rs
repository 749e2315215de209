//! One `Layout` for all connections whose schemas have the same text.
//!
//! Sessions of one application differ in their root pages and statistics, so each has its own connection, but a layout
//! depends on neither. Reading one takes several pragmas for each foreign key, which was a quarter of the cost of an open.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rusqlite::Connection;
use sha2::{Digest, Sha256};

use super::Layout;

/// The hash is cryptographic, so no crafted schema can give another session its layout.
static LAYOUTS: Mutex<BTreeMap<[u8; 32], Weak<Layout>>> = Mutex::new(BTreeMap::new());

/// The connection must have compiled no DDL, and have no virtual table, whose columns can depend on rows.
pub(crate) fn find_or_read_layout(connection: &Connection) -> rusqlite::Result<Arc<Layout>> {
    let hash = hash_schema_text(connection)?;
    if let Some(layout) = LAYOUTS.lock().get(&hash).and_then(Weak::upgrade) {
        return Ok(layout);
    }
    let layout = Arc::new(Layout::read(connection)?);
    let mut layouts = LAYOUTS.lock();
    layouts.retain(|_, layout| layout.strong_count() > 0);
    layouts.insert(hash, Arc::downgrade(&layout));
    Ok(layout)
}

fn hash_schema_text(connection: &Connection) -> rusqlite::Result<[u8; 32]> {
    let mut statement = connection.prepare("SELECT type, name, tbl_name, sql FROM main.sqlite_schema")?;
    let (mut rows, mut hasher) = (statement.query([])?, Sha256::new());
    while let Some(row) = rows.next()? {
        for index in 0..4 {
            let value = row.get_ref(index)?;
            // An imported file may have any type here. `Debug` has the type and every byte.
            let other_text = value.as_str().is_err().then(|| format!("{value:?}"));
            let text = other_text.as_deref().unwrap_or_else(|| value.as_str().unwrap_or_default());
            hasher.update([u8::from(other_text.is_some())]);
            hasher.update(text.len().to_le_bytes());
            hasher.update(text);
        }
    }
    Ok(hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_layout(padding_bytes: u32, parent: &str) -> Arc<Layout> {
        crate::initialize_sqlite();
        let connection = Connection::open_in_memory().unwrap();
        let schema = format!(
            "CREATE TABLE a (id PRIMARY KEY); INSERT INTO a VALUES (zeroblob({padding_bytes}));
             CREATE TABLE b (id PRIMARY KEY); CREATE TABLE child (id REFERENCES {parent}); ANALYZE;"
        );
        connection.execute_batch(&schema).unwrap();
        find_or_read_layout(&connection).unwrap()
    }

    #[test]
    fn layout_is_shared_across_root_pages_but_not_across_definitions() {
        let layout = find_layout(0, "a");
        assert!(Arc::ptr_eq(&layout, &find_layout(50_000, "a")));
        assert_eq!([layout, find_layout(0, "b")].map(|layout| layout.keys[0].definition.parent.clone()), ["a", "b"]);
    }
}
