# Harmless steps scan the tables with foreign keys

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** On a ledger of 282 MiB with `--step-timeout 300ms`, an insert of the literal `'replace tyres -- van'` got `step_timeout`. 0.2.0 commits it in 10 ms.

**Cause.** In a statement with a comment marker, the word `replace` [counted as the clause](bug-nested-write-check-scans-ordinary-steps.md). Other keywords counted in any literal, as did `replace` in a table's definition.

**Fix.** Literals, quoted names and comments are removed before the search for keywords. The text is kept from a line comment in a trigger's statement, which SQLite traces without line breaks, and from a parameter
of the form `$name(suffix)`.

**Tests.** `keywords_in_literals_and_comments_cause_no_scan` and `quote_in_another_token_does_not_hide_a_replace_clause`.

**Cost.** In a schema whose writes are tracked, the text of a statement with the word `update` or `replace` is copied for each run.

**Open.** The [other approximations](../docs/sql.md#migrations-and-foreign-keys) remain. Each prevents an orphan row, and no narrower rule was tried. Two of them timed out on that ledger:

- `INSERT OR REPLACE` whose triggers update a row twice in a table with a partial unique index (`insert_or_replace_without_a_conflict_causes_no_scan`). SQLite does not report whether a row was replaced.
- `ADD COLUMN` with an unrelated `DROP TABLE` (`added_column_and_drop_of_an_unrelated_table_cause_no_scan`). The authorizer does not say what an `ALTER TABLE` adds or renames.
