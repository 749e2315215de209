//! The removal of an imported violation allows no orphan in another table or column, or with a value of another type.

use crate::fixture::*;
use crate::orphan_rows::import_sql;

const OFF: &str = "PRAGMA foreign_keys = OFF;";
/// Bill 5 is an orphan, and invoice 5 is not.
const TWO_LEDGERS: &str = "CREATE TABLE customer (id INTEGER PRIMARY KEY); INSERT INTO customer VALUES (5);
    CREATE TABLE invoice (party REFERENCES customer); INSERT INTO invoice VALUES (5);
    CREATE TABLE vendor (id INTEGER PRIMARY KEY); CREATE TABLE bill (party REFERENCES vendor); INSERT INTO bill VALUES (5);";
const ENTRIES: &str = "CREATE TABLE account (id INTEGER PRIMARY KEY); INSERT INTO account VALUES (1);
    CREATE TABLE entry (debit REFERENCES account, credit REFERENCES account); INSERT INTO entry VALUES (9, 1);";

fn build_rebuild(columns: [&str; 2], values: &str) -> String {
    let definitions = columns.map(|column| format!("{column} REFERENCES account")).join(", ");
    format!(
        "{OFF} CREATE TABLE new_entry ({definitions}); INSERT INTO new_entry SELECT {values} FROM entry;
         DROP TABLE entry; ALTER TABLE new_entry RENAME TO entry;"
    )
}

#[test]
fn violation_of_another_table_hides_no_orphan_of_a_renamed_table() {
    const RENAME: &str = "ALTER TABLE invoice RENAME TO sale; ALTER TABLE customer RENAME TO client;";
    for script in [
        "DROP TABLE bill; DROP TABLE vendor; ALTER TABLE invoice RENAME TO sale; DROP TABLE customer".to_owned(),
        format!("{OFF} DROP TABLE bill; DROP TABLE vendor; {RENAME} DELETE FROM client"),
        format!(
            "{OFF} {RENAME} ALTER TABLE bill RENAME TO cost; ALTER TABLE vendor RENAME TO supplier;
             INSERT INTO supplier VALUES (5); DELETE FROM client"
        ),
    ] {
        expect_sql_error(import_sql(TWO_LEDGERS).execute(&script), "sale(party) = (5) has no row");
    }
}

#[test]
fn violation_remains_in_a_table_that_swaps_its_name() {
    let script = format!(
        "{OFF} ALTER TABLE bill RENAME TO swap; ALTER TABLE invoice RENAME TO bill; ALTER TABLE swap RENAME TO invoice"
    );
    import_sql(TWO_LEDGERS).execute(&script).unwrap();
}

#[test]
fn rebuild_keeps_a_violation_only_in_its_column() {
    for columns in [["debit", "credit"], ["debit", "target"], ["source", "credit"], ["debit TEXT", "credit"]] {
        import_sql(ENTRIES).execute(&build_rebuild(columns, "debit, credit")).unwrap();
        expect_sql_error(import_sql(ENTRIES).execute(&build_rebuild(columns, "1, 9")), "= (9) has no row");
    }
    import_sql(ENTRIES).execute(&build_rebuild(["credit", "debit"], "credit, debit")).unwrap();
}

#[test]
fn rebuilt_table_may_reuse_the_schema_row_of_a_dropped_table() {
    for definition in ["TABLE search (memo)", "VIRTUAL TABLE search USING fts5(memo)"] {
        for filler in ["", "CREATE TABLE filler (memo);"] {
            let script = format!("DROP TABLE search; {filler} {}", build_rebuild(["debit", "credit"], "*"));
            import_sql(&format!("{ENTRIES} CREATE {definition}")).execute(&script).unwrap();
        }
    }
}

#[test]
fn violation_hides_no_orphan_whose_key_has_only_the_same_text() {
    for (valid_key, orphan_key) in [("5, 1", "'5', 1"), ("'5', 1", "x'35', 1"), ("'a, b', 'c'", "'a', 'b, c'")] {
        let mut database = import_sql(&format!(
            "CREATE TABLE parent (a, b, PRIMARY KEY (a, b)); CREATE TABLE child (a, b, FOREIGN KEY (a, b) REFERENCES parent);
             INSERT INTO parent VALUES ({valid_key}); INSERT INTO child VALUES ({orphan_key}), ({valid_key})"
        ));
        let script = format!("{OFF} DELETE FROM child WHERE rowid = 1; DELETE FROM parent");
        expect_sql_error(database.execute(&script), "has no row in parent");
    }
}

/// The limit that `docs/sql.md` states.
#[test]
fn violation_may_move_to_another_row_with_the_same_key() {
    let mut database = import_sql(ENTRIES);
    expect_sql_error(database.execute(&format!("{OFF} INSERT INTO entry VALUES (9, NULL)")), "has no row");
    database.execute(&format!("{OFF} INSERT INTO entry VALUES (9, NULL); DELETE FROM entry WHERE credit = 1")).unwrap();
}

/// Note 7 is an orphan.
const NOTES_AND_INVOICES: &str = "CREATE TABLE customer (id INTEGER PRIMARY KEY); INSERT INTO customer VALUES (1);
    CREATE TABLE invoice (party REFERENCES customer); INSERT INTO invoice VALUES (1);
    CREATE TABLE note (party REFERENCES customer); INSERT INTO note VALUES (1), (7)";

/// Each moves the rows of `$old` that satisfy `$filter` to a table `$new`, and drops `$old`.
const RENAMING_REBUILDS: [&str; 8] = [
    "CREATE TABLE $new $columns; INSERT INTO $new SELECT * FROM $old $filter; DROP TABLE $old",
    "CREATE TABLE draft $columns; INSERT INTO DRAFT SELECT party FROM $old $filter; DROP TABLE $old;
     ALTER TABLE draft RENAME TO $new",
    "ALTER TABLE $old RENAME TO draft; CREATE TABLE $new $columns; INSERT INTO $new SELECT * FROM draft $filter; DROP TABLE draft",
    "CREATE TABLE draft AS SELECT * FROM $old $filter; DROP TABLE $old; CREATE TABLE $new $columns;
     INSERT INTO $new SELECT * FROM draft; DROP TABLE draft",
    "CREATE VIEW source AS SELECT * FROM $old $filter; CREATE TABLE $new $columns; INSERT INTO $new SELECT * FROM source;
     DROP VIEW source; DROP TABLE $old",
    "CREATE TABLE $new $columns; INSERT INTO $new (rowid) SELECT rowid FROM $old $filter;
     UPDATE $new SET party = (SELECT party FROM $old WHERE rowid = $new.rowid); DROP TABLE $old",
    "CREATE TABLE $new $columns; CREATE TRIGGER t AFTER DELETE ON $old BEGIN INSERT INTO $new VALUES (old.party); END;
     DELETE FROM $old $filter; DROP TABLE $old",
    "CREATE TEMP TABLE draft AS SELECT * FROM $old $filter; DROP TABLE $old; CREATE TABLE $new $columns;
     INSERT INTO $new SELECT * FROM draft; DROP TABLE draft",
];

#[test]
fn tables_that_are_rebuilt_under_other_names_keep_only_their_own_violations() {
    let expand_template = |template: &str, old_name, new_name, filter| {
        let sql = template.replace("$old", old_name).replace("$new", new_name).replace("$filter", filter);
        sql.replace("$columns", "(party REFERENCES customer)")
    };
    for note_template in RENAMING_REBUILDS {
        // A copy through a TEMP table is not traced.
        for invoice_template in &RENAMING_REBUILDS[..7] {
            for is_note_first in [false, true] {
                let build_script = |filter| {
                    let mut parts = [
                        expand_template(invoice_template, "invoice", "bill", ""),
                        expand_template(note_template, "note", "remark", filter),
                    ];
                    parts.rotate_left(usize::from(is_note_first));
                    format!("{OFF} {}", parts.join(";"))
                };
                println!("{}", build_script(""));
                import_sql(NOTES_AND_INVOICES).execute(&build_script("")).unwrap();
                let script = format!("{}; INSERT INTO bill VALUES (7)", build_script("WHERE party = 1"));
                expect_sql_error(import_sql(NOTES_AND_INVOICES).execute(&script), "bill(party) = (7) has no row");
            }
        }
    }
}

#[test]
fn renaming_rebuild_keeps_a_violation_whose_copy_cannot_be_traced() {
    let rebuild = format!(
        "{OFF} CREATE TABLE bill (party REFERENCES customer); INSERT INTO bill SELECT * FROM invoice;
         DROP TABLE invoice; DROP TABLE note; CREATE TABLE remark (party REFERENCES customer)"
    );
    for script in [
        format!("CREATE TABLE temp.copy AS SELECT * FROM note; {rebuild}; INSERT INTO remark SELECT * FROM copy"),
        format!("INSERT INTO copy SELECT * FROM note; {rebuild}; INSERT INTO remark SELECT * FROM copy"),
        format!(
            "INSERT INTO copy SELECT * FROM note; {rebuild}; INSERT INTO remark SELECT * FROM copy; DROP TABLE copy"
        ),
        format!("{rebuild}; INSERT INTO remark VALUES (1), (7)"),
        format!(
            "{OFF} DROP TABLE note; DROP TABLE invoice; CREATE TABLE remark (party REFERENCES customer);
             CREATE TABLE bill (party REFERENCES customer); INSERT INTO remark VALUES (1), (7)"
        ),
        format!(
            "{OFF} SAVEPOINT s; DROP TABLE note; CREATE TABLE draft AS SELECT * FROM invoice; ROLLBACK TO s; RELEASE s;
             CREATE TABLE remark (party REFERENCES customer); INSERT INTO remark SELECT * FROM note;
             CREATE TABLE bill (party REFERENCES customer); DROP TABLE note; DROP TABLE invoice"
        ),
    ] {
        let result = import_sql(&format!("CREATE TABLE copy (party); {NOTES_AND_INVOICES}")).execute(&script);
        assert!(result.is_ok(), "{script}: {result:?}");
    }
}

/// See `journal/bug-renaming-rebuild-hides-new-orphan.md`.
#[test]
#[should_panic(expected = "has no row\", got Ok(())")]
fn known_issue_violation_hides_no_orphan_of_a_new_table_that_copies_no_rows() {
    let script = format!(
        "{OFF} CREATE TABLE remark (party REFERENCES customer); CREATE TABLE bill (party REFERENCES customer);
         DROP TABLE note; DROP TABLE invoice; INSERT INTO bill VALUES (7)"
    );
    expect_sql_error(import_sql(NOTES_AND_INVOICES).execute(&script), "has no row");
}

/// See `journal/bug-renaming-rebuild-hides-new-orphan.md`.
#[test]
#[should_panic(expected = "has no row\", got Ok(())")]
fn known_issue_violation_hides_no_orphan_of_a_table_that_is_rebuilt_through_a_temp_table() {
    let script = format!(
        "{OFF} CREATE TEMP TABLE a AS SELECT * FROM note; CREATE TEMP TABLE b AS SELECT * FROM invoice;
         DROP TABLE note; DROP TABLE invoice;
         CREATE TABLE remark (party REFERENCES customer); INSERT INTO remark SELECT * FROM a WHERE party = 1;
         CREATE TABLE bill (party REFERENCES customer); INSERT INTO bill SELECT * FROM b; UPDATE bill SET party = 7"
    );
    expect_sql_error(import_sql(NOTES_AND_INVOICES).execute(&script), "has no row");
}

#[test]
fn only_table_that_is_rebuilt_under_another_name_keeps_the_violations_that_the_application_copies() {
    let script = format!(
        "{OFF} DROP TABLE note; CREATE TABLE remark (party REFERENCES customer); INSERT INTO remark VALUES (7)"
    );
    import_sql(NOTES_AND_INVOICES).execute(&script).unwrap();
}
