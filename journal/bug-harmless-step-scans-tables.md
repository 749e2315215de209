**Status.** Ended by [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md).

# Harmless steps scan the tables with foreign keys

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** On a ledger of 282 MiB with `--step-timeout 300ms`, an insert of the literal `'replace tyres -- van'` got `step_timeout`. 0.2.0 commits it in 10 ms.

**Cause.** In a statement with a comment marker, the word `replace` [counted as the clause](bug-nested-write-check-scans-ordinary-steps.md). Other keywords counted in any literal, as did `replace` in a table's definition.

**Fix.** Literals, quoted names and comments are removed before the search for keywords. The text is kept from a line comment in a trigger's statement, which SQLite traces without line breaks, and from a parameter
of the form `$name(suffix)`.

**Tests.** `keywords_in_literals_and_comments_cause_no_scan` and `quote_in_another_token_does_not_hide_a_replace_clause`.

**Cost.** In a schema whose writes are tracked, the text of a statement with the word `update` or `replace` is copied for each run.

## REPLACE and unrelated DDL

Two more steps timed out on that ledger: an `INSERT OR REPLACE` whose triggers update a row twice in a table with a partial unique index, and `ADD COLUMN` with an unrelated `DROP TABLE`.

**Cause.** A partial or expression index was assumed to depend on every column, and every update under `REPLACE` to have deleted a row. Any drop beside any `ALTER TABLE` was assumed to hide a key.

**Fix.** Three narrower rules:

- The delete of a `REPLACE` changes another row only through a foreign key action or a recursive trigger. SQLite traces the start of each action, so a statement with neither is not checked.
- An index's expression or `WHERE` clause depends on a column only if its text contains the name of that column or of a generated one.
- A drop hides a key only if the step altered the same table, or renamed a table and dropped a column or a table that its first schema lacks.

**Tests.** `insert_or_replace_without_a_conflict_causes_no_scan`, `replace_that_runs_an_action_causes_no_scan_if_no_unique_index_names_the_updated_column`,
`added_column_and_drop_of_an_unrelated_table_cause_no_scan` and `unrelated_alter_and_drop_cause_no_scan`. `crates/sqlite/tests/sqlite/random_foreign_keys.rs` runs a full `foreign_key_check` and
`integrity_check` after each random step that commits. 100,000 steps with `REPLACE` and 100,000 with DDL left no violation. Narrowing the rules exposed [two older gaps](bug-intermediate-key-hides-new-orphan.md).

**Open.** The trace does not say which delete started an action. So a step is still checked if it runs any action, updates a column of a unique index under `REPLACE`, writes that row twice,
and a delete in that table can update it (`replace_that_runs_an_action_in_another_table_causes_no_scan`). The order of the trace and update callbacks does not help, because nothing reports the end of an action.
The [other approximations](../docs/sql.md#migrations-and-foreign-keys) remain too.
