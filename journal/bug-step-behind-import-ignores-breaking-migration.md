# A step that waited behind an import ignored the file's breaking migration

A lead from [the earlier fix](bug-release-without-migrations-ignores-breaking.md), which an independent model tester of that fix reproduced in about 2% of imports.

**Symptom.** In a process without migrations, a transaction that overlapped the import of a file with a breaking migration committed on it. Later ones were refused.

**Cause.** The version is checked before the step takes the session's lock. With no migration to run, that check passes on an absent session and leaves it absent, so an import or a clone can still create it.

**Fix.** A transaction that was checked on an absent session, and then finds one, reads the version within its step. Queries and workflows check only sessions that exist.

**Test.** `step_that_waits_behind_an_import_obeys_its_breaking_migration`.

**Cost.** One schema read in such a step; not measured.
