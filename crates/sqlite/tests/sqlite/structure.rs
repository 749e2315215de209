//! Malformed files: none that passes the import can make two tables share a page.
//! `QUIRELOG_TEST_SEED_COUNT` sets the length of the random test.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use quirelog_format::{DatabaseState, Page, PageNumber, PageReadError, PageSource};
use quirelog_sqlite::rusqlite::{self, Connection};
use quirelog_sqlite::{ConnectionPool, Error, Limits, StructureMark};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::import::{create_file, import_file};

const PAGE_SIZE: usize = 512;
const SCHEMA: &str =
    "CREATE TABLE a (id INTEGER PRIMARY KEY, memo UNIQUE); CREATE INDEX a_by_length ON a (length(memo));
    CREATE TABLE b (id, memo, PRIMARY KEY (memo, id)) WITHOUT ROWID; CREATE VIEW v AS SELECT * FROM a;";

const USER_ROW_COUNT_SQL: &str = "SELECT count(*) FROM sqlite_schema WHERE instr(name, '_quirelog_') = 0";

fn split_file(file: &[u8]) -> Snapshot {
    let mut snapshot = Snapshot::default();
    for (bytes, number) in file.chunks(PAGE_SIZE).zip(1..) {
        let page = Page::copy_from_slice(PageNumber(number), bytes);
        let checksum = snapshot.state.checksum ^ page.hash();
        snapshot.state = DatabaseState { page_size: PAGE_SIZE as u32, page_count: number, checksum, ..snapshot.state };
        snapshot.pages.push(page);
    }
    snapshot
}

#[track_caller]
fn expect_refusal(file: &[u8], expected_text: &str) {
    match import_file(&create_pool(), file, &Limits::default()).map(drop) {
        Err(Error::InvalidDatabase(reason)) if reason.contains(expected_text) => {}
        other => panic!("expected {expected_text:?}, got {other:?}"),
    }
}

fn create_file_with_schema_edit(edit_sql: &str) -> Vec<u8> {
    create_file(&format!(
        "PRAGMA page_size = {PAGE_SIZE}; {SCHEMA} CREATE TABLE c (x); CREATE TABLE dropped (x); DROP TABLE dropped; PRAGMA writable_schema = ON; {edit_sql}"
    ))
}

#[test]
fn table_that_shares_its_root_with_a_table_or_the_freelist_is_refused() {
    for root_sql in ["1", "(SELECT rootpage FROM sqlite_schema WHERE name = 'a')", "rootpage + 1"] {
        let file =
            create_file_with_schema_edit(&format!("UPDATE sqlite_schema SET rootpage = {root_sql} WHERE name = 'c'"));
        assert!(matches!(import_file(&create_pool(), &file, &Limits::default()), Err(Error::InvalidDatabase(_))));
    }
}

/// Each of these files passes `PRAGMA integrity_check`.
#[test]
fn schema_row_that_a_drop_would_leave_is_rewritten() {
    for edit in [
        "name = 'C', tbl_name = 'C' WHERE name = 'c'",
        "tbl_name = 'C' WHERE name = 'c'",
        "tbl_name = CAST('c' AS BLOB) WHERE name = 'c'",
        "tbl_name = 'c' || char(0) || 'x' WHERE name = 'c'",
        "type = 'INDEX' WHERE name = 'a_by_length'",
        "name = 'A_by_length' WHERE name = 'a_by_length'",
        "tbl_name = 'b' WHERE name = 'sqlite_autoindex_a_1'",
    ] {
        let file = create_file_with_schema_edit(&format!("UPDATE sqlite_schema SET {edit}"));
        assert_eq!(list_structure_problems(&file), [""; 0], "{edit}");
        let pool = create_pool();
        let imported = import_file(&pool, &file, &Limits::default()).unwrap();
        for mut database in [imported, open_checked_session(&pool, &file).unwrap()] {
            for sql in ["DROP INDEX a_by_length", "DROP TABLE a", "DROP TABLE b", "DROP TABLE c", "DROP VIEW v"] {
                database.execute(sql).unwrap();
            }
            assert_eq!(database.query::<i64>(USER_ROW_COUNT_SQL), 0, "{edit}");
            assert_eq!(database.query::<String>("PRAGMA integrity_check"), "ok", "{edit}");
        }
    }
}

#[test]
fn root_page_of_a_trigger_is_cleared() {
    let file = create_file_with_schema_edit(
        "CREATE TRIGGER t AFTER INSERT ON c BEGIN INSERT INTO b VALUES (1, new.x); END;
         UPDATE sqlite_schema SET rootpage = 2 WHERE name = 't'",
    );
    let pool = create_pool();
    let imported = import_file(&pool, &file, &Limits::default()).unwrap();
    for mut database in [imported, open_checked_session(&pool, &file).unwrap()] {
        assert_eq!(database.query::<i64>("SELECT rootpage FROM sqlite_schema WHERE name = 't'"), 0);
        database.execute("INSERT INTO c VALUES ('fired'); DROP TRIGGER t").unwrap();
        assert_eq!(database.query::<String>("SELECT memo FROM b"), "fired");
        assert_eq!(database.query::<String>("PRAGMA integrity_check"), "ok");
    }
}

#[test]
fn view_whose_row_is_there_twice_can_be_used_and_dropped() {
    let file = create_file_with_schema_edit(
        "INSERT INTO sqlite_schema VALUES ('view', 'v', 'v', 0, 'CREATE VIEW IF NOT EXISTS v AS SELECT * FROM a')",
    );
    let pool = create_pool();
    let imported = import_file(&pool, &file, &Limits::default()).unwrap();
    for mut database in [imported, open_checked_session(&pool, &file).unwrap()] {
        database.execute("INSERT INTO a VALUES (1, 'rent'); ALTER TABLE a RENAME TO renamed").unwrap();
        assert_eq!(database.query::<String>("SELECT memo FROM v"), "rent");
        database.execute("DROP VIEW v; CREATE TABLE v (x)").unwrap();
        assert_eq!(database.query::<String>("SELECT group_concat(type) FROM sqlite_schema WHERE name = 'v'"), "table");
        assert_eq!(database.query::<String>("PRAGMA integrity_check"), "ok");
    }
}

#[test]
fn object_with_the_name_of_an_automatic_index_of_the_engine_is_refused() {
    for definition in ["INDEX $ ON c (x)", "TABLE $ (x)", "VIEW $ AS SELECT 1"] {
        for name in ["sqlite_autoindex__quirelog_workflows_1", "SQLITE_AUTOINDEX__Quirelog_workflows_1"] {
            let file = create_file_with_schema_edit(&format!("CREATE {}", definition.replace('$', name)));
            expect_refusal(&file, "replaces or is attached to an engine table");
        }
    }
}

/// The index lists every schema row but its own, and the file's author can change it through the table `mirror`.
#[test]
fn index_on_the_schema_table_is_refused() {
    let columns = "name, type, rootpage, sql";
    let file = create_file_with_schema_edit(&format!(
        "CREATE TABLE mirror (name text, type text, rootpage int, sql text); CREATE INDEX by_name ON mirror ({columns});
        INSERT INTO mirror (rowid, {columns}) SELECT rowid, {columns} FROM sqlite_schema;
        INSERT INTO sqlite_schema SELECT 'index', 'sqlite_x', 'sqlite_master', rootpage,
            'CREATE INDEX sqlite_x ON sqlite_master ({columns})' FROM sqlite_schema WHERE name = 'by_name'"
    ));
    expect_refusal(&file, "is attached to sqlite_schema");
    assert!(open_checked_session(&create_pool(), &file).is_none());
}

#[test]
fn schema_whose_rows_and_objects_do_not_correspond_is_refused() {
    let insert = "INSERT INTO sqlite_schema";
    for edit in [
        format!("{insert} VALUES ('view', 'V', 'v', 0, 'CREATE VIEW IF NOT EXISTS v AS SELECT 1')"),
        format!("{insert} VALUES ('view', 'c', 'c', 0, 'CREATE VIEW IF NOT EXISTS c AS SELECT 1')"),
        format!("{insert} SELECT type, name, tbl_name, rootpage, NULL FROM sqlite_schema WHERE name = 'a_by_length'"),
        "DELETE FROM sqlite_schema WHERE name = 'sqlite_autoindex_a_1'".to_owned(),
        "UPDATE sqlite_schema SET rootpage = 0 WHERE name = 'c'".to_owned(),
    ] {
        let (pool, file) = (create_pool(), create_file_with_schema_edit(&edit));
        assert!(matches!(import_file(&pool, &file, &Limits::default()), Err(Error::InvalidDatabase(_))), "{edit}");
        assert!(open_checked_session(&pool, &file).is_none(), "{edit}");
    }
}

/// What the engine does before the first write to a session of release 0.4.0. Returns `None` if it is malformed.
fn open_checked_session(pool: &ConnectionPool, file: &[u8]) -> Option<TestDatabase> {
    let (mut snapshot, limits) = (split_file(file), Limits::default());
    let source = Arc::new(snapshot.clone());
    match pool.check_structure(source.clone(), &limits).and_then(|()| pool.check_session_schema(source, &limits)) {
        Err(Error::InvalidDatabase(_)) => return None,
        result => result.unwrap().into_iter().for_each(|write_set| snapshot.apply(write_set)),
    }
    Some(TestDatabase::open(pool, snapshot))
}

/// Returns SQL that respells columns of the rows that match `condition`, in ways that SQLite still loads.
fn generate_row_edits(random: &mut ChaCha8Rng, condition: &str) -> String {
    let spellings = ["upper($)", "lower($)", "$ || char(0) || 'x'", "CAST($ AS BLOB)"];
    let generate_edit = |_| {
        let column = ["type", "name", "tbl_name"][random.random_range(0..3)];
        let value = spellings[random.random_range(0..spellings.len())].replace('$', column);
        let divisor = random.random_range(1..4);
        format!("UPDATE sqlite_schema SET {column} = {value} WHERE rowid % {divisor} = 0 AND {condition};")
    };
    (0..4).map(generate_edit).collect()
}

#[test]
fn random_schema_is_usable_unless_it_replaces_or_is_attached_to_an_engine_table() {
    const USER_SCHEMA: &str = "CREATE TABLE Invoice (id INTEGER PRIMARY KEY, number UNIQUE);
        CREATE INDEX Invoice_Id ON invoice (id); CREATE VIEW Numbers AS SELECT number FROM Invoice;
        CREATE VIRTUAL TABLE Notes USING fts5(body);
        CREATE TRIGGER Note AFTER INSERT ON INVOICE BEGIN INSERT INTO Notes VALUES (new.number); END;";
    const ENGINE_SCHEMA: &str = "CREATE VIEW _quirelog_version(version) AS SELECT 1;
        CREATE TABLE _quirelog_keys (key UNIQUE); CREATE INDEX _quirelog_keys_by_length ON _quirelog_keys (length(key));";
    // `$new` is an unused reserved name, and `$old` is that of an engine table.
    const FOREIGN_OBJECTS: [&str; 12] = [
        "CREATE VIEW $new AS SELECT * FROM Invoice",
        "CREATE VIEW $new AS SELECT 1; CREATE TRIGGER t INSTEAD OF INSERT ON $new BEGIN SELECT 1; END",
        "DROP VIEW _quirelog_version; CREATE VIEW _quirelog_version(version) AS SELECT 1 FROM Invoice",
        "CREATE TRIGGER t AFTER INSERT ON $old BEGIN SELECT RAISE(IGNORE); END",
        "CREATE TRIGGER $new AFTER INSERT ON Invoice BEGIN SELECT 1; END",
        "CREATE INDEX i ON $old (key)",
        "CREATE INDEX $new ON Invoice (id)",
        "CREATE VIRTUAL TABLE $new USING fts5vocab(Notes, row)",
        "CREATE VIRTUAL TABLE _quirelog USING fts5(body)",
        "CREATE TABLE child (key REFERENCES $new)",
        "CREATE TABLE $new (number REFERENCES Invoice (number) ON UPDATE CASCADE)",
        "CREATE TABLE $new (id, target AS ('victim'))",
    ];
    let seed_count = std::env::var("QUIRELOG_TEST_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    let pool = create_pool();
    for seed in 0..seed_count {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let encoding = ["UTF-8", "UTF-16le", "UTF-16be"][seed as usize % 3];
        let setup =
            format!("PRAGMA page_size = {PAGE_SIZE}; PRAGMA encoding = '{encoding}'; {USER_SCHEMA} {ENGINE_SCHEMA}");
        let edits = generate_row_edits(random, "instr(tbl_name, '_quirelog_') = 0");
        let file = create_file(&format!("{setup} PRAGMA writable_schema = ON; {edits}"));
        let imported = import_file(&pool, &file, &Limits::default()).unwrap();
        for mut database in [imported, open_checked_session(&pool, &file).unwrap()] {
            database.execute("INSERT INTO Invoice VALUES (1, 'a')").unwrap();
            assert_eq!(database.query::<i64>("SELECT count(*) FROM Notes('a')"), 1, "seed {seed}");
            for sql in ["DROP VIEW Numbers", "DROP INDEX Invoice_Id", "DROP TABLE Invoice", "DROP TABLE Notes"] {
                database.execute(sql).unwrap();
            }
            assert_eq!(database.query::<i64>(USER_ROW_COUNT_SQL), 0, "seed {seed}");
        }
        for template in FOREIGN_OBJECTS {
            let mut spell_name = |name: &str| {
                let change_case = |letter: char| if random.random() { letter.to_ascii_uppercase() } else { letter };
                let name: String = name.chars().map(change_case).collect();
                ["$", "\"$\"", "[$]", "`$`", "'$'"][random.random_range(0..5)].replace('$', &name)
            };
            let sql = template.replace("$new", &spell_name("_quirelog_workflow_outbox"));
            let sql = sql.replace("$old", &spell_name("_quirelog_keys"));
            let edits = generate_row_edits(random, ["true", "false", "rootpage = 0"][seed as usize / 3 % 3]);
            let file = create_file(&format!("{setup} {sql}; PRAGMA writable_schema = ON; {edits}"));
            assert!(open_checked_session(&pool, &file).is_none(), "seed {seed}: {sql}; {edits}");
            // The fixture's import drops none of these objects.
            let result = import_file(&pool, &file, &Limits::default());
            assert!(matches!(result, Err(Error::InvalidDatabase(_))), "seed {seed}: {sql}; {edits}");
        }
    }
}

#[test]
fn unused_page_is_accepted_only_without_auto_vacuum() {
    let create_leaky_file = |mode| {
        create_file(&format!(
            "PRAGMA auto_vacuum = {mode}; {SCHEMA} PRAGMA writable_schema = ON; DELETE FROM sqlite_schema WHERE name = 'a_by_length'"
        ))
    };
    import_file(&create_pool(), &create_leaky_file(0), &Limits::default()).unwrap();
    expect_refusal(&create_leaky_file(1), "neither used nor free");
}

#[test]
fn new_imported_and_vacuumed_databases_are_marked() {
    let read_mark = |database: &TestDatabase| StructureMark::read(&database.snapshot.pages[0].to_bytes());
    let (pool, file) = (create_pool(), create_file(&format!("PRAGMA page_size = {PAGE_SIZE}; {SCHEMA}")));
    let mut unchecked = TestDatabase::open(&pool, split_file(&file));
    unchecked.execute("CREATE TABLE c (x)").unwrap();
    assert_eq!(read_mark(&unchecked), StructureMark::Unchecked);
    let imported = import_file(&pool, &file, &Limits::default()).unwrap();
    for mut database in [TestDatabase::create(&pool, SCHEMA), imported] {
        database.execute("CREATE TABLE c (x)").unwrap();
        assert_eq!(read_mark(&database), StructureMark::WellFormed);
        database.vacuum();
        assert_eq!(read_mark(&database), StructureMark::WellFormed);
    }
}

struct CountingSource(Snapshot, AtomicU32);

impl PageSource for CountingSource {
    fn state(&self) -> DatabaseState {
        self.0.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.read_page(number)
    }
}

#[test]
fn cyclic_statistics_row_is_refused_and_costs_an_unchecked_database_few_reads() {
    let mut file = create_file(&format!(
        "PRAGMA page_size = {PAGE_SIZE}; CREATE TABLE t (x); ANALYZE; INSERT INTO sqlite_stat1 VALUES ('t', NULL, zeroblob(2000000))"
    ));
    // Pages 2 and 3 are the roots of `t` and `sqlite_stat1`. The row's overflow chain follows that of `sqlite_stat4`.
    let first_overflow_number = u32::from_be_bytes(file[3 * PAGE_SIZE - 4..][..4].try_into().unwrap());
    file[(first_overflow_number as usize - 1) * PAGE_SIZE..][..4].copy_from_slice(&first_overflow_number.to_be_bytes());
    expect_refusal(&file, "referenced twice");

    // The limit ends SQLite's own reading of that row.
    let limits = Limits { max_memory_bytes: 1 << 20, ..Limits::default() };
    let source = Arc::new(CountingSource(split_file(&file), AtomicU32::new(0)));
    let result = create_pool().create_database().read(source.clone(), &limits, |_| Ok::<_, rusqlite::Error>(()));
    assert!(matches!(result, Ok(()) | Err(Error::Limit(_))), "{result:?}");
    assert!(source.1.load(Ordering::Relaxed) < 30, "{} pages were read", source.1.load(Ordering::Relaxed));
}

/// What SQLite's own check finds in the B-trees and the freelist, apart from unused pages.
fn list_structure_problems(file: &[u8]) -> Vec<String> {
    let copy = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&copy, file).unwrap();
    let connection = Connection::open(&copy).unwrap();
    // A damaged record fails the later checks of the rows, but the first row has these problems.
    let report: String = query_value(&connection, "PRAGMA quick_check(100000)").unwrap_or_default();
    let problems = report.strip_prefix("*** in database main ***\n").unwrap_or_default().lines();
    problems.filter(|problem| !problem.ends_with("never used")).map(str::to_owned).collect()
}

fn generate_write(random: &mut ChaCha8Rng) -> String {
    let (table, divisor) = (["a", "b"][random.random_range(0..2)], random.random_range(2..5));
    let memo = format!(
        "id || hex(zeroblob(id * {} % {}))",
        random.random_range(1..99),
        [9, 90, 900][random.random_range(0..3)]
    );
    let (first_id, integers) = (random.random_range(0..200), select_integers(random.random_range(1..60)));
    match random.random_range(0..5) {
        0 => format!("DELETE FROM {table} WHERE id % {divisor} = 0;"),
        1 => format!("UPDATE OR IGNORE {table} SET memo = {memo} WHERE id % {divisor} = 1;"),
        _ => format!(
            "INSERT OR IGNORE INTO {table} SELECT id, {memo} FROM (SELECT n + {first_id} AS id FROM {integers});"
        ),
    }
}

/// Changes a byte of a page's header, of a cell's start, or of the last four bytes before a cell, which may be a page number.
fn corrupt_file(file: &mut [u8], random: &mut ChaCha8Rng) {
    let page_count = file.len() / PAGE_SIZE;
    let page_offset = random.random_range(0..page_count) * PAGE_SIZE;
    let pointer_offset = page_offset + 12 + 2 * random.random_range(0..3);
    let cell_offset = usize::from(u16::from_be_bytes([file[pointer_offset], file[pointer_offset + 1]]));
    let offset = match random.random_range(0..8) {
        0 => [35, 39, 55][random.random_range(0..3)],
        _ if page_offset == 0 => random.random_range(100..120),
        1..4 => page_offset + random.random_range(0..20),
        _ => page_offset + (cell_offset + PAGE_SIZE - 4 + random.random_range(0..9)) % PAGE_SIZE,
    };
    file[offset] = match random.random_range(0..3) {
        0 => file[offset].wrapping_add(1),
        1 => file[offset].wrapping_sub(1),
        _ => random.random_range(0..page_count) as u8,
    };
}

#[test]
fn random_corruption_is_refused_or_never_reaches_an_engine_table() {
    let seed_count = std::env::var("QUIRELOG_TEST_SEED_COUNT").map_or(12, |count| count.parse().unwrap());
    let (pool, mut refusal_count, mut acceptance_count) = (create_pool(), 0, 0);
    for seed in 0..seed_count {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let writes: String = (0..12).map(|_| generate_write(random)).collect();
        let encoding = ["UTF-8", "UTF-16be"][seed as usize % 2];
        let original = create_file(&format!(
            "PRAGMA page_size = {PAGE_SIZE}; PRAGMA encoding = '{encoding}'; PRAGMA auto_vacuum = {}; {SCHEMA} {writes}",
            seed % 3
        ));
        import_file(&pool, &original, &Limits::default()).unwrap();
        for case_index in 0..100 {
            let mut file = original.clone();
            corrupt_file(&mut file, random);
            let mut database = match import_file(&pool, &file, &Limits::default()) {
                Err(Error::InvalidDatabase(_)) => {
                    refusal_count += 1;
                    continue;
                }
                result => result.unwrap(),
            };
            acceptance_count += 1;
            assert_eq!(list_structure_problems(&file), [""; 0], "seed {seed}, case {case_index}");
            let engine_sql =
                format!("INSERT INTO _quirelog_journal SELECT n || hex(zeroblob(n)) FROM {}", select_integers(200));
            database.write(|transaction| transaction.get_engine_connection().execute_batch(&engine_sql)).unwrap();
            let read_journal =
                |database: &TestDatabase| database.query::<String>("SELECT group_concat(entry) FROM _quirelog_journal");
            let expected_journal = read_journal(&database);
            for sql in [generate_write(random), "DROP TABLE a".into(), generate_write(random)] {
                // A damaged record may fail the statement.
                database.execute(&sql).ok();
            }
            assert!(read_journal(&database) == expected_journal, "seed {seed}, case {case_index}");
            let file = Vec::from_iter(database.snapshot.pages.iter().flat_map(Page::to_vec));
            assert_eq!(list_structure_problems(&file), [""; 0], "seed {seed}, case {case_index}, after the writes");
        }
    }
    assert!(
        refusal_count > 10 * seed_count && acceptance_count > 10 * seed_count,
        "{refusal_count} {acceptance_count}"
    );
}

/// See `journal/sqlite-build.md`.
#[test]
#[should_panic(expected = "malformed database schema")]
fn known_issue_session_with_a_trigger_on_a_name_of_a_shadow_table_is_readable() {
    let file = create_file(&format!(
        "PRAGMA page_size = {PAGE_SIZE}; CREATE TABLE receipt_content (body);
         CREATE VIRTUAL TABLE search USING fts5 (body, content = receipt_content);
         CREATE TRIGGER t AFTER INSERT ON receipt_content BEGIN SELECT 1; END; ALTER TABLE search RENAME TO receipt"
    ));
    let database = create_pool().create_database();
    let read = |transaction: &mut quirelog_sqlite::Transaction<'_>| {
        transaction.user_or_abort(|db| query_rows(db, "SELECT * FROM receipt_content"))
    };
    database.read(Arc::new(split_file(&file)), &Limits::default(), read).unwrap();
}
