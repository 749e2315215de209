# The import of a small file did not end

Found by an independent model tester of SQL execution.

**Symptom.** A file of 24 KiB, whose FTS5 `_config` table was an endless view, held a step thread for an hour.

**Cause.** The check for unknown tokenizers runs a search, and so SQL from the file, outside the sandbox and under the timeout of a rebuild. The search for keys
and unfinished workflows did the same if `_quirelog_journal` was a view. Parsing a schema had no timeout at all.

**Fix.** The checks run in the sandbox under the step timeout, and exceeding it is `invalid_database`. Only the engine's own statements keep the hour.
The search for live state skips anything but a plain table. Opening a connection checks the timer, except inline, where 8 MiB of memory bound it.
Refusing views with a shadow table's name was rejected, since `x_content` is a natural name for the content view of `x`.

**Tests.** `import_of_a_file_whose_schema_runs_an_endless_query_is_refused`, `loading_a_schema_times_out` and `dropping_the_engine_tables_of_an_import_runs_no_sql_of_the_file`.

**Cost.** A schema that takes longer than the step timeout to parse or check is refused.
