# A session restore refuses a state that is seconds old as expired

**Status.** Open.

**Found by** an independent model tester of the backup and its restores.

**Symptom.** A session was cloned or imported, vacuumed, and took one transaction. `session restore --lsn 1` was refused, because a step may be older than the `--retention` of 45
days. Without the vacuum it succeeded.

**Cause.** `has_expired_entries` (`crates/engine/src/journal/undone.rs`) takes any LSN before the journal's first entry for a pruned one, although a vacuum writes no entry.

**Not fixed.** Not yet attempted.

**Test.** `known_issue_first_state_of_a_vacuumed_clone_can_be_restored` in `crates/quirelog/tests/http/known_issues.rs`.
