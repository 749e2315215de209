//! Runs the script of a migration under the rules of a step's statements.

use quirelog_api::sql::text::{check_line_endings, split_script};
use rusqlite::fallible_iterator::FallibleIterator;
use rusqlite::{Batch, Connection};

use super::adjacent_drops::AdjacentDrops;
use crate::error::{Error, ErrorCode, Result};

/// `Connection::execute_batch` would stop at a NUL, bind NULL to a parameter, and compute only a query's first row.
pub(crate) fn execute_script(connection: &Connection, script: &str) -> Result<()> {
    if script.contains('\0') {
        return Err(Error::new(ErrorCode::SqlError, "the script holds a NUL character"));
    }
    check_line_endings(script).map_err(|reason| Error::new(ErrorCode::SqlError, reason))?;
    run_statements(connection, script, false)
}

/// Only a release up to 0.4.0 can have registered a script that `execute_script` refuses. It keeps the effect that it had in
/// the sessions of that release: it ends at a NUL, and its parameters are NULL.
pub(crate) fn execute_registered_script(connection: &Connection, script: &str) -> Result<()> {
    run_statements(connection, script.split('\0').next().unwrap_or_default(), true)
}

fn run_statements(connection: &Connection, script: &str, allows_parameters: bool) -> Result<()> {
    let mut statements = Batch::new(connection, script);
    let texts = Vec::from_iter(split_script(script));
    let (mut remaining_texts, mut drops) = (texts.iter().copied(), AdjacentDrops::default());
    while let Some(mut statement) = statements.next()? {
        drops.start_statement(connection, remaining_texts.clone());
        remaining_texts.next();
        if !allows_parameters && statement.parameter_count() > 0 {
            let name = statement.parameter_name(1).unwrap_or("?");
            return Err(Error::new(ErrorCode::SqlError, format!("parameter {name} has no value in a script")));
        }
        let mut rows = statement.raw_query();
        while rows.next()?.is_some() {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn registered_script_keeps_its_effect_of_release_0_4_0() {
        quirelog_sqlite::initialize_sqlite();
        for ending in
            ["\0 INSERT INTO t VALUES (2)", "\r-- end\rINSERT INTO t VALUES (2);\r", "INSERT INTO t VALUES (:owner)"]
        {
            let script = format!("CREATE TABLE t(a); INSERT INTO t VALUES (1);{ending}");
            let [old, new, refusing] = [(); 3].map(|()| Connection::open_in_memory().unwrap());
            old.execute_batch(&script).unwrap();
            execute_registered_script(&new, &script).unwrap();
            let select = "SELECT group_concat(quote(a)) FROM t";
            let read_rows =
                |connection: &Connection| connection.query_row(select, [], |row| row.get::<_, String>(0)).unwrap();
            assert_eq!(read_rows(&new), read_rows(&old), "{script:?}");
            assert!(execute_script(&refusing, &script).is_err(), "{script:?}");
        }
    }
}
