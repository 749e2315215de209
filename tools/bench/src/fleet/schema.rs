//! The 50 tables of a fleet ledger, and the migrations that create them.
//!
//! Every ledger runs the same DDL in the same order, but at different sizes, so root pages and statistics differ. Some
//! migrations run while the file is generated, and the last ones on each clone.

use super::ledger_file::KeyKind;

pub const FILE_MIGRATION_COUNT: usize = 4;
const TABLES_PER_FILE_MIGRATION: usize = 10;
const CLONE_MIGRATION_COUNT: u32 = 6;
/// Before each of its migrations, a clone grows by fewer pages than this.
const GROWTH_LIMIT_PAGES: usize = 4;
const INDEXED_TABLE_INTERVAL: usize = 5;

/// With random keys, `invoice` and `posting` have the B-trees of a table with a `TEXT PRIMARY KEY`: rows by rowid, and
/// a unique index of the key.
pub fn build_initial_schema(key_kind: KeyKind) -> String {
    let key_column = match key_kind {
        KeyKind::Sequential => "uuid TEXT",
        KeyKind::Random => "uuid TEXT NOT NULL UNIQUE",
    };
    format!(
        "CREATE TABLE account(id INTEGER PRIMARY KEY, name TEXT NOT NULL, balance INTEGER NOT NULL);
        CREATE TABLE invoice(id INTEGER PRIMARY KEY, {key_column}, customer_id INTEGER NOT NULL,
            amount INTEGER NOT NULL, is_paid INTEGER NOT NULL, issued_at INTEGER NOT NULL, memo TEXT NOT NULL);
        CREATE TABLE posting(id INTEGER PRIMARY KEY, {key_column}, invoice_id INTEGER NOT NULL,
            account_id INTEGER NOT NULL, amount INTEGER NOT NULL, reconciled_at INTEGER, description TEXT NOT NULL);
        CREATE TABLE document(id INTEGER PRIMARY KEY, content TEXT NOT NULL);
        CREATE INDEX invoice_by_customer ON invoice(customer_id);
        CREATE INDEX open_invoice ON invoice(id, amount) WHERE NOT is_paid;
        CREATE INDEX posting_by_account ON posting(account_id);"
    )
}

/// The last migration also analyzes the database.
pub fn build_file_migration(migration_index: usize) -> String {
    let first_table_index = migration_index * TABLES_PER_FILE_MIGRATION;
    let table_indexes = first_table_index..first_table_index + TABLES_PER_FILE_MIGRATION;
    let mut statements: Vec<_> = table_indexes.flat_map(build_table_statements).collect();
    statements.extend((migration_index + 1 == FILE_MIGRATION_COUNT).then(|| "ANALYZE".into()));
    statements.join(";\n")
}

/// The digits of `clone_index` give the growth before each migration, so the first 4,096 clones of a file all differ
/// in their root pages.
pub fn build_clone_migrations(clone_index: usize) -> Vec<String> {
    // Such a row fills a page. The first one is in the root page, and the second splits it.
    let insert_document = "INSERT INTO document VALUES (NULL, printf('%.3000c', 'x'))";
    let mut statements = vec![insert_document.to_owned(); 2];
    for migration_index in 0..CLONE_MIGRATION_COUNT {
        let page_count = clone_index / GROWTH_LIMIT_PAGES.pow(migration_index) % GROWTH_LIMIT_PAGES;
        statements.extend(std::iter::repeat_n(insert_document.to_owned(), page_count));
        let table_index = FILE_MIGRATION_COUNT * TABLES_PER_FILE_MIGRATION + migration_index as usize;
        statements.extend(build_table_statements(table_index));
    }
    statements.push("ANALYZE document".into());
    statements
}

/// A table that the steps do not use.
fn build_table_statements(table_index: usize) -> impl Iterator<Item = String> {
    let table = format!("register_{table_index}");
    let create_table = format!(
        "CREATE TABLE {table}(id INTEGER PRIMARY KEY, account_id INTEGER NOT NULL REFERENCES account, \
        code TEXT NOT NULL, amount INTEGER NOT NULL DEFAULT 0, valid_from INTEGER, valid_until INTEGER, note TEXT)"
    );
    let has_index = table_index.is_multiple_of(INDEXED_TABLE_INTERVAL);
    std::iter::once(create_table).chain(has_index.then(|| format!("CREATE INDEX {table}_by_code ON {table}(code)")))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rusqlite::Connection;

    use super::*;
    use crate::fleet::ledger_file::{LedgerFile, LedgerSpec};

    #[test]
    fn clones_have_fifty_tables_and_distinct_root_pages() {
        let directory = tempfile::tempdir().unwrap();
        let spec = LedgerSpec { size_bytes: 64 << 10, key_kind: KeyKind::Random };
        let mut connection =
            Connection::open(LedgerFile::open_or_generate(directory.path(), spec).unwrap().path).unwrap();
        let read_root_pages = |clone_index| {
            let clone = connection.transaction().unwrap();
            clone.execute_batch(&build_clone_migrations(clone_index).join(";")).unwrap();
            let sql = "SELECT count(*), group_concat(rootpage) FROM sqlite_schema
                WHERE type = 'table' AND name NOT LIKE 'sqlite%'";
            clone.query_one(sql, [], |row| Ok((row.get(0)?, row.get(1)?))).unwrap()
        };
        let layouts: BTreeSet<(i64, String)> = (0..100).map(read_root_pages).collect();
        assert_eq!(layouts.len(), 100);
        assert!(layouts.iter().all(|(table_count, _)| *table_count == 50));
    }
}
