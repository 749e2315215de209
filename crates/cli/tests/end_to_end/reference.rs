//! A session and a plain SQLite database that receive the same statements.

use std::io::Write;
use std::path::Path;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quirelog_client::{Error, Session, Statement};
use rusqlite::Connection;
use rusqlite::types::ValueRef;
use serde_json::{Value, json};
use tempfile::NamedTempFile;

const SCHEMA_QUERY: &str =
    "SELECT type, name, sql FROM sqlite_schema WHERE instr(tbl_name, '_quirelog_') = 0 ORDER BY name";

pub type Rows = Vec<Vec<Value>>;

pub struct MirroredSession {
    pub session: Session,
    reference: Connection,
}

fn convert_value(value: ValueRef) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => json!(integer),
        ValueRef::Real(real) => json!(real),
        ValueRef::Text(text) => json!(std::str::from_utf8(text).unwrap()),
        ValueRef::Blob(blob) => json!({ "$base64": BASE64_STANDARD.encode(blob) }),
    }
}

fn read_rows(connection: &Connection, sql: &str) -> rusqlite::Result<Rows> {
    let mut statement = connection.prepare(sql)?;
    let column_count = statement.column_count();
    statement
        .query_map([], |row| (0..column_count).map(|index| row.get_ref(index).map(convert_value)).collect())?
        .collect()
}

fn get_error_message(error: rusqlite::Error) -> String {
    match error {
        rusqlite::Error::SqlInputError { msg, .. } => msg,
        other => other.to_string(),
    }
}

/// Compares row by row, so that memory does not grow with the table.
fn assert_equal_rows(actual: &Connection, expected: &Connection, sql: &str) {
    let (mut actual_statement, mut expected_statement) = (actual.prepare(sql).unwrap(), expected.prepare(sql).unwrap());
    let column_count = expected_statement.column_count();
    assert_eq!(actual_statement.column_count(), column_count, "{sql}");
    let mut actual_rows = actual_statement.query([]).unwrap();
    let mut expected_rows = expected_statement.query([]).unwrap();
    while let Some(expected_row) = expected_rows.next().unwrap() {
        let actual_row = actual_rows.next().unwrap().unwrap_or_else(|| panic!("{sql}: a row is missing"));
        let is_equal = |index| actual_row.get_ref_unwrap(index) == expected_row.get_ref_unwrap(index);
        assert!((0..column_count).all(is_equal), "{sql}: row {:?} differs", expected_row.get_ref_unwrap(0));
    }
    assert!(actual_rows.next().unwrap().is_none(), "{sql}: there is an extra row");
}

impl MirroredSession {
    /// The reference database is created at `reference_path`.
    pub fn new(session: Session, reference_path: &Path) -> Self {
        let reference = Connection::open(reference_path).unwrap();
        reference.execute_batch("PRAGMA synchronous = OFF; PRAGMA foreign_keys = ON").unwrap();
        Self { session, reference }
    }

    /// Runs one transaction on both databases, and asserts equal rows or equal errors. Returns whether it committed.
    pub async fn transact(&mut self, statements: &[String]) -> bool {
        let transaction = self.reference.transaction().unwrap();
        let expected: Result<Vec<Rows>, _> = statements.iter().map(|sql| read_rows(&transaction, sql)).collect();
        let expected = expected.and_then(|rows| transaction.commit().map(|()| rows)).map_err(get_error_message);
        let reply = self.session.transact(&statements.iter().map(Statement::new).collect::<Vec<_>>()).await;
        match (reply, &expected) {
            (Ok(reply), Ok(expected_rows)) => {
                let rows: Vec<_> = reply.results.into_iter().map(|result| result.rows).collect();
                assert_eq!(&rows, expected_rows, "session {}: {statements:#?}", self.session.id());
            }
            (Err(Error::Problem(problem)), Err(message))
                if problem.code == "sql_error" && problem.detail.contains(message) => {}
            (reply, _) => panic!("session {}: {statements:#?}: {reply:?}, expected {expected:?}", self.session.id()),
        }
        expected.is_ok()
    }

    /// Compares the schema and every table through the session's SQL.
    pub async fn assert_equal_queries(&self) {
        for sql in self.list_content_queries() {
            self.assert_equal_query(&sql).await;
        }
    }

    pub async fn assert_equal_query(&self, sql: &str) {
        let rows = crate::fixture::query_rows(&self.session, sql).await;
        assert!(rows == read_rows(&self.reference, sql).unwrap(), "session {}: {sql}", self.session.id());
    }

    /// Exports the session, then checks the file's integrity and contents with plain SQLite.
    pub async fn assert_equal_export(&self) {
        let mut file = NamedTempFile::new().unwrap();
        let mut response = self.session.export().await.unwrap();
        while let Some(chunk) = response.chunk().await.unwrap() {
            file.write_all(&chunk).unwrap();
        }
        let exported = Connection::open(file.path()).unwrap();
        assert_eq!(read_rows(&exported, "PRAGMA integrity_check").unwrap(), [["ok"]], "session {}", self.session.id());
        for sql in self.list_content_queries() {
            assert_equal_rows(&exported, &self.reference, &sql);
        }
    }

    /// Each query of the schema or of a table, with its rows in the reference database.
    pub fn read_reference(&self) -> Vec<(String, Rows)> {
        let read_query = |sql: String| (sql.clone(), read_rows(&self.reference, &sql).unwrap());
        self.list_content_queries().into_iter().map(read_query).collect()
    }

    fn list_content_queries(&self) -> Vec<String> {
        let tables = read_rows(&self.reference, "SELECT name FROM sqlite_schema WHERE type = 'table'").unwrap();
        let table_queries = tables.iter().map(|row| format!("SELECT * FROM {} ORDER BY 1", row[0]));
        [SCHEMA_QUERY, "PRAGMA user_version"].map(String::from).into_iter().chain(table_queries).collect()
    }
}
