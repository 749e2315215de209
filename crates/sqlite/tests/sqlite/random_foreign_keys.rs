//! Random steps that make SQLite miscount violations. A full `foreign_key_check` must find none after a commit.
//! `QUIRELOG_TEST_SEED_COUNT` sets the length of the run.

use quirelog_sqlite::Error;
use quirelog_sqlite::rusqlite::{Connection, ffi};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const DEFERRED: &str = "DEFERRABLE INITIALLY DEFERRED";
const SCHEMA_COUNT_PER_SEED: u64 = 20;
const STEP_COUNT_PER_SCHEMA: usize = 20;

struct Generator(ChaCha8Rng);

impl Generator {
    /// Replaces each `{a|b}` in `template` by one of its alternatives, and each `#` by an integer from 1 to 5.
    fn expand_template(&mut self, template: &str) -> String {
        let mut sql = template.to_owned();
        while let Some(start) = sql.rfind('{') {
            let end = start + sql[start..].find('}').unwrap();
            let alternatives: Vec<_> = sql[start + 1..end].split('|').map(str::to_owned).collect();
            sql.replace_range(start..=end, alternatives.choose(&mut self.0).unwrap());
        }
        while sql.contains('#') {
            sql = sql.replacen('#', &self.0.random_range(1..=5).to_string(), 1);
        }
        sql.replace("DEFERRED", DEFERRED)
    }
}

/// Runs each step on the initial state of a schema, and each refused one on plain SQLite too, which must commit a
/// violation at least once. Statements are separated by `;`, and their errors are ignored.
fn check_random_steps(schema_template: &str, generate_step: impl Fn(&mut Generator) -> String) {
    let seed_count: u64 = std::env::var("QUIRELOG_TEST_SEED_COUNT").map_or(8, |count| count.parse().unwrap());
    let (pool, mut commit_count, mut miscount_count) = (create_pool(), 0, 0);
    for seed in 0..seed_count * SCHEMA_COUNT_PER_SEED {
        let mut generator = Generator(ChaCha8Rng::seed_from_u64(seed));
        let schema = generator.expand_template(schema_template);
        let mut database = TestDatabase::create(&pool, &schema);
        let initial_snapshot = database.snapshot.clone();
        for _ in 0..STEP_COUNT_PER_SCHEMA {
            let script = generate_step(&mut generator);
            let run_script = |db: &Connection| script.split(';').for_each(|sql| drop(query_rows(db, sql)));
            database.snapshot = initial_snapshot.clone();
            if let Err(Error::Body(error)) = database.execute(&script) {
                let code = error.sqlite_error().map(|error| error.extended_code.get());
                assert_ne!(code, Some(ffi::SQLITE_CORRUPT_INDEX), "seed {seed}: {schema}\n{script}");
            }
            database.snapshot = initial_snapshot.clone();
            if database
                .run_step(|db| {
                    run_script(db);
                    Ok(())
                })
                .is_ok()
            {
                assert!(database.read(|db| Ok(is_consistent(db))).unwrap(), "seed {seed}: {schema}\n{script}");
                commit_count += 1;
            } else {
                let reference = Connection::open_in_memory().unwrap();
                reference.execute_batch(&format!("{schema}; BEGIN")).unwrap();
                run_script(&reference);
                miscount_count += u64::from(reference.execute_batch("COMMIT").is_ok() && !is_consistent(&reference));
            }
        }
    }
    println!("{commit_count} steps committed; plain SQLite committed a violation in {miscount_count} refused steps");
    assert!(commit_count > 0 && miscount_count > 0);
}

fn is_consistent(db: &Connection) -> bool {
    // The check fails with "foreign key mismatch" for a key that SQLite cannot enforce.
    query_rows(db, "PRAGMA foreign_key_check").unwrap_or_default().is_empty()
        && query_value::<String>(db, "PRAGMA integrity_check").unwrap() == "ok"
}

#[test]
fn random_replace_commits_no_orphan() {
    let schema = "CREATE TABLE node (
            id INTEGER PRIMARY KEY, name {|UNIQUE|UNIQUE ON CONFLICT REPLACE}, memo, kind, copy AS ({memo|kind|id}),
            parent {|DEFAULT 3} REFERENCES node ON DELETE {SET NULL|SET NULL|SET DEFAULT|CASCADE|NO ACTION} {|DEFERRED}
        ) {||WITHOUT ROWID};
        CREATE TABLE entry (id INTEGER PRIMARY KEY, node REFERENCES node {|ON DELETE {CASCADE|SET NULL}} DEFERRED, value);
        CREATE TABLE item (entry REFERENCES entry {|ON DELETE CASCADE} DEFERRED);
        INSERT INTO node VALUES (1, 1, 1, 1, NULL), (2, 2, 2, 2, 1), (3, 3, 3, 3, 2), (4, 4, 4, 4, 3);
        INSERT INTO entry VALUES (1, {1|NULL}, 1), (2, {4|NULL}, 2); INSERT INTO item VALUES (1);
        {|CREATE INDEX node_parent ON node (parent);}
        CREATE UNIQUE INDEX i ON node ({name|\"MEMO\"|abs(memo)|[kind] + 0|copy|-copy})
            {|WHERE {memo > 0|kind < 5|parent NOTNULL|copy > 0|name > 0}};
        {|CREATE UNIQUE INDEX j ON node (id > 0) WHERE {memo|kind|copy} IN (1, 5);}
        CREATE TRIGGER a {AFTER|BEFORE} INSERT ON entry BEGIN
            UPDATE {||OR REPLACE} node SET {name|memo|kind} = new.value WHERE id = new.node;
        END;
        {|CREATE TRIGGER b {AFTER|BEFORE} DELETE ON {node|entry} BEGIN
            UPDATE node SET {parent = NULL|memo = memo + 5} WHERE {parent = old.id|id = #};
        END;}";
    check_random_steps(schema, |generator| {
        let statement = "{{INSERT|REPLACE|INSERT OR REPLACE} INTO entry VALUES (#, #, #){|, (#, #, #)}\
            |UPDATE {|OR REPLACE} node SET {name|memo|kind|id} = # WHERE id {=|=|>} #\
            |REPLACE INTO node VALUES (#, #, #, #, #)|INSERT INTO item VALUES (#)}";
        let prefix = "{|||PRAGMA recursive_triggers = ON;|CREATE TABLE other (a);}";
        generator.expand_template(&format!("{prefix} {statement} {{|; {statement}}}"))
    });
}

#[test]
fn random_ddl_commits_no_orphan() {
    const COLUMNS: &str = "(id INTEGER PRIMARY KEY, x {|REFERENCES {a|b|c} {|DEFERRED|DEFERRED}})";
    let schema = format!(
        "CREATE TABLE account (id INTEGER PRIMARY KEY); CREATE TABLE line (account REFERENCES account DEFERRED);
         CREATE TABLE a (id INTEGER PRIMARY KEY, x); CREATE TABLE b {}; CREATE TABLE legacy (id);
         INSERT INTO a VALUES (1, 1), (2, 2); INSERT INTO b VALUES (1, 1), (2, 2)",
        COLUMNS.replace("|c", "")
    );
    // The statements of one alternative name the same table, `$`.
    let statement = format!(
        "{{CREATE TABLE $ {COLUMNS}; INSERT INTO $ (id, x) VALUES (1, 1)|DROP TABLE $|DROP TABLE $|DROP TABLE legacy\
         |DROP TABLE $; CREATE TABLE $ {COLUMNS} {{|; INSERT INTO $ (id, x) VALUES (1, 1)}}\
         |ALTER TABLE $ RENAME TO {{a|b|c|d}}|ALTER TABLE $ RENAME {{x|y}} TO {{x|y|z}}|ALTER TABLE $ DROP {{x|y}}\
         |ALTER TABLE $ ADD {{x|y}} {{|AS (id + {{0|1}}) REFERENCES {{a|b}} DEFERRED}}\
         |ALTER TABLE $ ADD {{x|y}} AS (id + 1) REFERENCES {{a|b}} DEFERRED\
         |INSERT INTO line VALUES (9); {{DELETE FROM $ WHERE id = {{1|2}}|INSERT INTO $ (id) VALUES ({{1|2|3}})}}\
         |SAVEPOINT s|ROLLBACK TO s}}"
    );
    check_random_steps(&schema, |generator| {
        let statements = (0..generator.0.random_range(2..8))
            .map(|_| generator.expand_template(&statement).replace('$', &generator.expand_template("{a|a|b|b|c|d}")));
        statements.collect::<Vec<_>>().join(";")
    });
}

#[test]
fn random_writes_to_a_collated_key_commit_no_orphan() {
    const ACTIONS: &str =
        "{||ON DELETE {CASCADE|SET NULL|RESTRICT}} {||ON UPDATE {CASCADE|SET NULL}} {|DEFERRED|DEFERRED}";
    const CODE: &str = "{'a'|'A'|'a '|'b'|'B'|'c'|'C'}";
    // `$` is the collation of the primary key.
    let schema = format!(
        "CREATE TABLE company (id INTEGER PRIMARY KEY); INSERT INTO company VALUES (1), (2);
        CREATE TABLE account (
            code TEXT {{||COLLATE {{NOCASE|RTRIM}}}}, name {{|UNIQUE|UNIQUE ON CONFLICT REPLACE}},
            link {{||REFERENCES {{company|account}} {ACTIONS}}}, PRIMARY KEY (code COLLATE $)
        ) {{|WITHOUT ROWID}};
        CREATE TABLE line (id INTEGER PRIMARY KEY, account {{|TEXT|COLLATE NOCASE}} REFERENCES account {ACTIONS}) {{||WITHOUT ROWID}};
        CREATE TABLE item (company PRIMARY KEY REFERENCES company {{|DEFERRED|DEFERRED}}) {{|WITHOUT ROWID}};
        CREATE VIEW entry AS SELECT code, name FROM account;
        INSERT INTO account VALUES ('a', 1, NULL), ('b', 2, NULL);
        INSERT INTO line SELECT * FROM (VALUES (1, {{'a'|'A'|'a '}}), (2, {{'b'|'B'}})) WHERE column2 COLLATE $ IN ('a', 'b');
        {{|CREATE INDEX line_account ON line (account);}}
        CREATE TRIGGER a INSTEAD OF INSERT ON entry BEGIN
            {{|INSERT INTO line VALUES (#, {CODE});|INSERT INTO item VALUES (#);}}
            {{INSERT|REPLACE}} INTO account (code, name) VALUES (new.code, new.name); {{|DELETE FROM line;}}
        END;"
    );
    let schemas = ["NOCASE", "RTRIM", "BINARY"].map(|collation| schema.replace('$', collation));
    check_random_steps(&format!("{{{}}}", schemas.join("|")), |generator| {
        let statement = format!(
            "{{{{INSERT|REPLACE}} INTO {{account (code, name)|entry}} VALUES ({CODE}, #)\
             |INSERT INTO account VALUES ({CODE}, #, {{#|{CODE}}}), ({CODE}, #, NULL)\
             |INSERT INTO account VALUES ({CODE}, #, NULL) ON CONFLICT DO UPDATE SET {{code = {CODE}|name = #}}\
             |UPDATE {{|OR REPLACE}} account SET {{code = {CODE}|name = #|link = #}} WHERE name = {{1|2}}\
             |DELETE FROM account WHERE name = {{1|2}}|DELETE FROM {{line|company}} WHERE id = {{1|2}}\
             |INSERT INTO line VALUES (#, {CODE})|INSERT INTO item VALUES (#)\
             |{{CREATE TABLE other (a)|PRAGMA {{defer_foreign_keys|recursive_triggers}} = ON|SAVEPOINT s|ROLLBACK TO s\
             |ALTER TABLE {{account RENAME TO old|old RENAME TO account}}|DELETE FROM old|DROP TABLE line}}}}"
        );
        let statements = (0..generator.0.random_range(1..5)).map(|_| generator.expand_template(&statement));
        statements.collect::<Vec<_>>().join(";")
    });
}

#[test]
fn random_update_of_a_tree_with_an_expression_index_commits_no_orphan() {
    let schema = "CREATE TABLE company (id INTEGER PRIMARY KEY); INSERT INTO company VALUES (1);
        CREATE TABLE item (company PRIMARY KEY REFERENCES company DEFERRED) {|WITHOUT ROWID};
        CREATE TABLE node (
            id INTEGER PRIMARY KEY, code INT UNIQUE, name, company REFERENCES company {|DEFERRED},
            parent INT REFERENCES node {|(code)|(copy)} {||ON UPDATE {CASCADE|SET NULL}} {|DEFERRED},
            copy INT AS (code) {|STORED}, label AS (lower(name))
        ) {||WITHOUT ROWID};
        CREATE UNIQUE INDEX node_copy ON node (copy);
        INSERT INTO node VALUES (1, 1, 'a', 1, {NULL|1}), (2, 2, 'b', 1, 2), (3, 3, 'c', 1, {2|3});
        {|CREATE INDEX i ON node ({parent, lower(name)|parent, label|label, parent});|CREATE INDEX i ON node (parent, -id);}";
    check_random_steps(schema, |generator| {
        let statement = "{UPDATE node SET {id = id|code = code|code = parent|code = #|name = name}\
            {|, {parent|company} = iif(id = #, #, {parent|company})} {|WHERE id {=|<} #}\
            |UPDATE node SET id = id, code = code, company = iif(id = #, 9, 1)\
            |INSERT INTO node VALUES (#, #, 'a', 1, #) ON CONFLICT DO UPDATE SET code = code, company = #\
            |INSERT INTO item VALUES (#)|{DELETE FROM node WHERE id = #|REPLACE INTO node VALUES (#, #, 'a', 1, NULL)}\
            |{CREATE INDEX j ON node (parent, upper(name))|DROP INDEX {i|j}|ALTER TABLE node RENAME TO old|DROP TABLE node}}";
        let statements = (0..generator.0.random_range(1..5)).map(|_| generator.expand_template(statement));
        statements.collect::<Vec<_>>().join(";")
    });
}
