# A full database refused a step that added no data while clocks disagreed

**Found by** an independent model reviewer of the clock fixes, with one store node and a serving process whose clock was 1 h fast.

**How it showed.** At `--max-database-size`, an `UPDATE` of one integer got `limit_exceeded`.

**Cause.** The step created [`_quirelog_commit_times`](bug-commit-time-from-a-fast-clock.md), whose page counted against the limit.

**Fix.** The step that creates the table may exceed the limit if its own changes fit. Later rows count against the limit, like those of the journal.

**Test.** `full_database_can_change_while_clocks_disagree`.

**Cost.** Once per session, the database can exceed the limit by that table and one journal entry.
