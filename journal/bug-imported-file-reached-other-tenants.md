# An imported file let a tenant read and change any other tenant's session

**Found by** an independent model tester of tokens and tenants.

**How it showed.** A `write` token with a prefix imported a file in which one table's root page was also free. The engine's outbox took that page, and a plain `INSERT` sent a `sql_script` to another tenant.

**Cause.** The import checked only the header and the schema, the sandbox knows tables by name, and every outbox row was trusted.

**Fix.** The import checks the whole structure, each session of an earlier release is checked once, and an outbox row needs its digest: see [the decision](imported-file-structure.md).
The tester's import now gets 400 `invalid_database`, "it is malformed: page 16 is not a B-tree page". With that file imported by 0.4.0, the session and its clone refused writes after the upgrade.

**Test.** sqlite `structure.rs`, with the seeded `random_corruption_is_refused_or_never_reaches_an_engine_table`, and quirelog `http/malformed_files.rs`.

**Cost.** An import reads its file again. Each earlier session is read once, and the check of a large one takes one LSN.
