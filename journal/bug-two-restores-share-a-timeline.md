# Two restores of one backup have the same timeline

**Status.** Open.

**Found by** an independent model tester of the promises.

**Symptom.** A backup was restored, served, and restored again, as after a wrong `--at`. A client had read 6000 at LSN 2 of the first restored cluster. The second had 100 at the
same timeline and LSN, and the client's write with `if_version` committed. Restoring the first restored cluster's own backup gave 412.

**Cause.** The new generation is the cut's plus one (`crates/backup/src/restore.rs`), and a session's timeline is that generation's first sequence
(`crates/pages/src/session/handle.rs`).

**Not fixed.** Not yet attempted. A restore does not know of other restores of its source, so the timeline needs a part that differs for each.

**Test.** `known_issue_each_restore_of_a_backup_has_its_own_timeline` in `crates/quirelog/tests/http/known_issues.rs`.
