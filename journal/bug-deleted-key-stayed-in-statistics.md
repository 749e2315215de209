# A deleted key stayed in exports and clones after a vacuum

**Found by** an independent model tester of the embedded library.

**How it showed.** An erased e-mail address was in the export of a vacuumed session that had been analyzed.

**Cause.** `ANALYZE` copies up to 24 keys of each index into `sqlite_stat4`.

**Fix.** A vacuum empties that table. `sqlite_stat1` has only counts, and stays.

**Test.** `capture::vacuum_removes_a_deleted_key_from_the_statistics`.

**Cost.** The planner has no samples until the next `ANALYZE`.
