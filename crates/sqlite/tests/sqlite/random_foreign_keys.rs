//! Random steps that make SQLite miscount violations, against plain SQLite with `foreign_key_check` and `integrity_check`.
//! `QUIRELOG_TEST_SEED_COUNT` sets the length of the run.

use quirelog_sqlite::Error;
use quirelog_sqlite::rusqlite::ffi;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::plain_sqlite::{run_on_plain_sqlite, split_statements};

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

/// Runs each step on the initial state of a schema, which may have violations. Statements are separated by `;`, and their
/// errors are ignored. A step must commit exactly if it is valid, unless SQLite refuses it. A `DROP TABLE` must fail
/// exactly if in SQLite it would change another table.
/// Returns the number of invalid steps that plain SQLite commits.
fn run_random_steps(schema_template: &str, generate_step: impl Fn(&mut Generator) -> String) -> u64 {
    let seed_count: u64 = std::env::var("QUIRELOG_TEST_SEED_COUNT").map_or(8, |count| count.parse().unwrap());
    let (mut commit_count, mut miscount_count, mut refused_drop_count) = (0, 0, 0);
    for seed in 0..seed_count * SCHEMA_COUNT_PER_SEED {
        let mut generator = Generator(ChaCha8Rng::seed_from_u64(seed));
        let schema = generator.expand_template(schema_template);
        let mut database = TestDatabase::open(&create_pool(), Snapshot::default());
        let result = database.write(|transaction| {
            quirelog_sqlite::set_user_actions_enabled(transaction.get_engine_connection(), false)?;
            transaction.get_engine_connection().execute_batch(&schema)
        });
        result.unwrap();
        let initial_snapshot = database.snapshot.clone();
        for _ in 0..STEP_COUNT_PER_SCHEMA {
            let script = generate_step(&mut generator);
            let case = format!("seed {seed}: {schema}\n{script}");
            database.snapshot = initial_snapshot.clone();
            if let Err(Error::Body(error)) = database.execute(&script) {
                let code = error.sqlite_error().map(|error| error.extended_code.get());
                assert_ne!(code, Some(ffi::SQLITE_CORRUPT_INDEX), "{case}");
            }
            database.snapshot = initial_snapshot.clone();
            let mut refused_drops = Vec::new();
            let result = database.run_step(|db| {
                let is_refused =
                    |sql| query_rows(db, sql).is_err_and(|error| error.to_string().contains("would change rows"));
                refused_drops.extend(
                    split_statements(&script).enumerate().filter(|(_, sql)| is_refused(sql)).map(|(index, _)| index),
                );
                while db.execute_batch("RELEASE s").is_ok() {}
                Ok(())
            });
            let expected = run_on_plain_sqlite(&schema, &script, false);
            assert_eq!(refused_drops, expected.skipped_drops, "{case}");
            refused_drop_count += refused_drops.len();
            // SQLite's own result is comparable only if it runs each statement.
            let enforced = (script.contains("DROP TABLE") && !expected.has_failed_statement)
                .then(|| run_on_plain_sqlite(&schema, &script, true))
                .filter(|outcome| !outcome.has_failed_statement);
            match result.map_err(|error| error.to_string()) {
                Ok(()) => {
                    let dump = database.read(dump_database).unwrap();
                    assert!(expected.is_valid != Some(false), "an invalid step was committed: {case}");
                    assert_eq!(dump, expected.dump, "{case}");
                    assert!(enforced.is_none_or(|outcome| outcome.dump == dump), "an action was skipped: {case}");
                    commit_count += 1;
                }
                // This is SQLite's own error.
                Err(error) if error == "FOREIGN KEY constraint failed" => {
                    assert!(!expected.has_committed || expected.is_valid == Some(false), "{error}: {case}")
                }
                // Half of a rebuild moves the imported orphan, 7, to another table. The oracle cannot tell tables apart there.
                Err(error)
                    if error.contains("(x) = (7)") && script.contains("TABLE new") && expected.has_failed_statement => {
                }
                Err(error) => {
                    assert!(expected.is_valid != Some(true), "a valid step was refused with {error}: {case}");
                    miscount_count += u64::from(expected.has_committed);
                }
            }
        }
    }
    println!(
        "{commit_count} steps committed; {miscount_count} invalid steps were refused that plain SQLite commits; \
         {refused_drop_count} drops were refused"
    );
    assert!(commit_count > 0);
    miscount_count
}

/// As `run_random_steps`, for a generator that must reach a case which SQLite miscounts.
fn check_random_steps(schema_template: &str, generate_step: impl Fn(&mut Generator) -> String) {
    assert!(run_random_steps(schema_template, generate_step) > 0);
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
    let miscount_count = run_random_steps(schema, |generator| {
        let statement = "{UPDATE node SET {id = id|code = code|code = parent|code = #|name = name}\
            {|, {parent|company} = iif(id = #, #, {parent|company})} {|WHERE id {=|<} #}\
            |UPDATE node SET id = id, code = code, company = iif(id = #, 9, 1)\
            |INSERT INTO node VALUES (#, #, 'a', 1, #) ON CONFLICT DO UPDATE SET code = code, company = #\
            |INSERT INTO item VALUES (#)|{DELETE FROM node WHERE id = #|REPLACE INTO node VALUES (#, #, 'a', 1, NULL)}\
            |{CREATE INDEX j ON node (parent, upper(name))|DROP INDEX {i|j}|ALTER TABLE node RENAME TO old|DROP TABLE node}}";
        let statements = (0..generator.0.random_range(1..5)).map(|_| generator.expand_template(statement));
        statements.collect::<Vec<_>>().join(";")
    });
    // Without the patch of `build.rs`, SQLite commits some of these orphans.
    assert_eq!(miscount_count, 0);
}

#[test]
fn random_writes_beside_imported_violations_commit_no_new_one() {
    const ACTIONS: &str =
        "{||ON DELETE {CASCADE|SET NULL|SET DEFAULT}} {||ON UPDATE {CASCADE|SET NULL}} {|DEFERRED|DEFERRED}";
    const KEY: &str = "{#|#|#|'#'|#.0|NULL}";
    let schema = format!(
        "CREATE TABLE account (
            filler AS (id), id {{INTEGER|INT|TEXT|}} PRIMARY KEY, code {{|INT|TEXT|REAL}} UNIQUE, copy AS (code) {{|STORED}} UNIQUE
        ) {{|WITHOUT ROWID}};
        CREATE TABLE line (
            memo, account {{|INT|TEXT}} DEFAULT 2 REFERENCES account {{|(code)|(copy)}} {ACTIONS},
            parent REFERENCES line {ACTIONS}, copy AS (memo) {{|STORED}} {{||REFERENCES account DEFERRED}}, id {{INTEGER|INT}} PRIMARY KEY
        ) {{|WITHOUT ROWID}};
        {{|CREATE INDEX line_account ON line (account);}}
        INSERT INTO account (id, code) VALUES (1, 1), (2, 2);
        INSERT INTO line (id, account, parent, memo) VALUES (1, {KEY}, NULL, 1), (2, {KEY}, #, #), (3, {KEY}, #, NULL);
        {{|ALTER TABLE line ADD added DEFAULT {{1|4}} REFERENCES account DEFERRED;}}
        {{||CREATE TRIGGER t {{BEFORE|AFTER}} {{INSERT|DELETE}} ON account BEGIN UPDATE line SET account = {KEY} WHERE id = #; END;}}"
    );
    check_random_steps(&schema, |generator| {
        let statement = format!(
            "{{{{INSERT|REPLACE|INSERT OR FAIL}} INTO line (id, account) VALUES (#, {KEY}) {{|, (#, {KEY})}}\
             |{{INSERT|REPLACE}} INTO account (id, code) VALUES (#, {KEY}) {{|, (#, #)}}\
             |UPDATE {{|OR REPLACE}} line SET {{id = #|id = id + 5|account = {KEY}|parent = #|memo = #|added = #}} WHERE id {{=|<}} #\
             |UPDATE line SET account = iif(id = #, {KEY}, 1)|UPDATE {{|OR REPLACE}} account SET {{id|code}} = # WHERE id = #\
             |DELETE FROM {{line|account}} {{|WHERE id = #|WHERE id = #}}\
             |{{PRAGMA {{foreign_keys|defer_foreign_keys}} = {{ON|OFF}}|SAVEPOINT s|ROLLBACK TO s|CREATE TABLE other (a)\
             |ALTER TABLE {{line|account}} {{ADD extra|DROP filler|DROP added|RENAME memo TO note}}}}}}"
        );
        let statements = (0..generator.0.random_range(1..6)).map(|_| generator.expand_template(&statement));
        statements.collect::<Vec<_>>().join(";")
    });
}

#[test]
fn random_rebuilds_have_the_result_of_sqlite_or_are_refused() {
    const ACTIONS: &str = "{|ON DELETE {CASCADE|CASCADE|SET NULL|SET DEFAULT|RESTRICT}|ON DELETE CASCADE} {|DEFERRED}";
    let define_columns = |parent: &str| format!("(id INTEGER PRIMARY KEY, x REFERENCES {parent} {ACTIONS})");
    let schema = format!(
        "CREATE TABLE a (id INTEGER PRIMARY KEY, x); CREATE TABLE b {}; CREATE TABLE c {}; CREATE TABLE saved (id, x);
         INSERT INTO a VALUES (1, 1), (2, 2); INSERT INTO b VALUES (1, {{1|NULL}}), (2, {{2|NULL|7}});
         INSERT INTO c VALUES (1, {{1|NULL}}); {{|||CREATE TRIGGER t AFTER DELETE ON b BEGIN INSERT INTO saved VALUES (0, 0); END}}",
        define_columns("a"),
        define_columns("{a|b|b}")
    );
    // The statements of one alternative name the same table, `$`, whose parent is `^`.
    let rebuild = format!(
        "CREATE TABLE new {}; INSERT INTO new SELECT * FROM $ {{||WHERE id = 1}}; DROP TABLE $; ALTER TABLE new RENAME TO $",
        define_columns("^")
    );
    let statement = format!(
        "{{{rebuild}|{rebuild}|DROP TABLE $|DROP TABLE $; CREATE TABLE $ {}|ALTER TABLE $ RENAME TO old_$|ALTER TABLE old_$ RENAME TO $\
         |INSERT INTO saved SELECT * FROM $|INSERT INTO $ SELECT id + 2, x FROM saved|DELETE FROM $|UPDATE $ SET x = NULL\
         |INSERT INTO $ VALUES (#, {{1|2|NULL}})|{{SAVEPOINT s|ROLLBACK TO s|PRAGMA foreign_keys = OFF}}\
         |PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON|PRAGMA foreign_keys = ON\
         |{{|DROP TABLE ^;}} INSERT INTO saved SELECT count(*), 0 FROM $ {{JOIN (SELECT 1 AS x) USING (x)|NATURAL JOIN (SELECT 1 AS x)}} {{|; DROP TABLE $}}}}",
        define_columns("^")
    );
    check_random_steps(&schema, |generator| {
        let statements = (0..generator.0.random_range(1..5)).map(|_| {
            let (table, parent) = *[("a", "a"), ("b", "a"), ("c", "b")].choose(&mut generator.0).unwrap();
            generator.expand_template(&statement).replace('$', table).replace('^', parent)
        });
        statements.collect::<Vec<_>>().join(";")
    });
}

#[test]
fn random_drops_are_refused_exactly_if_an_action_matches_a_row() {
    const TYPE: &str = "{|INTEGER|INT|TEXT|REAL|TEXT COLLATE NOCASE}";
    const VALUE: &str = "{1|'1'|'01'|1.0|'a'|'A'}";
    let schema = format!(
        "CREATE TABLE account (id {TYPE}, PRIMARY KEY (id {{||COLLATE {{NOCASE|BINARY}}}})) {{|WITHOUT ROWID}};
         CREATE TABLE line (id INTEGER PRIMARY KEY, account {TYPE} REFERENCES account ON DELETE {{CASCADE|SET NULL}} DEFERRED);
         {{|CREATE INDEX line_account ON line (account);}} INSERT INTO line VALUES (1, {VALUE})"
    );
    check_random_steps(&schema, |generator| {
        generator.expand_template(&format!(
            "INSERT INTO account VALUES ({VALUE}); {{|INSERT INTO line VALUES (2, {VALUE});}} DROP TABLE account {{|; DROP TABLE line}}"
        ))
    });
}
