**Status.** Fixed.

# An imported index on the schema table let a tenant replace the engine's tables

**Found by** an independent model tester of [the second fix](bug-imported-views-replaced-engine-tables.md). Release 0.4.0 accepts such a file too.

**Symptom.** The file had an index on `sqlite_master`, which SQLite accepts while it loads a schema. It shared its B-tree with an index of the tenant's own table. The tenant renamed its tables to the engine's names, and ran SQL in another ledger.

**Cause.** The comparison of rows and parsed objects saw the index on neither side. The listing of objects skipped `sqlite_master` with all that is attached to it, and SQLite answered the query for the rows from the index, which omitted its own row.
The sandbox's count of reserved names read the same index.

**Fix.** The listing of objects skips only that table itself, any object that is attached to it is refused, and the rows are read without an index. Both sides now come from page 1's tree alone.

**Test.** `index_on_the_schema_table_is_refused`, for an import and for a session of an earlier release.

**What remains.** This was the third way into the engine's tables, after shared pages and views. The digests of outbox rows stop none that replaces whole tables, because they are in the same file.
A key outside the file, or the authorization of each message at its receiver, would. Neither is built.
