# A session restore refuses a state that is seconds old as expired

**Found by** an independent model tester of the backup and its restores.

**Symptom.** A session was cloned or imported, vacuumed, and took one transaction. `session restore --lsn 1` was refused, because a step may be older than the `--retention` of 45
days. Without the vacuum it succeeded.

**Cause.** `has_expired_entries` (`crates/engine/src/journal/undone.rs`) takes any LSN before the journal's first entry for a pruned one, although a vacuum writes no entry.

**Fix.** The step that creates a journal after LSN 2 records that nothing precedes it, as a row for LSN 0 in `_quirelog_commit_times`. Every release that has this table deletes that row with its first prune, so it stays true after a rollback.
A restore carries the row over with the undone entries. A journal that 0.4.0 began has none, and is still refused.

**Rejected.** Comparing the time of the state's base with the retention: a process with a shorter `--retention` may have pruned entries since.

**Cost.** One page in such a session.

**Test.** `first_state_of_a_vacuumed_clone_can_be_restored` in `crates/quirelog/tests/http/known_issues.rs`.
