# Two restores of one backup have the same timeline

**Found by** an independent model tester of the promises.

**Symptom.** A backup was restored, served, and restored again, as after a wrong `--at`. A client had read 6000 at LSN 2 of the first restored cluster. The second had 100 at the
same timeline and LSN, and the client's write with `if_version` committed. Restoring the first restored cluster's own backup gave 412.

**Cause.** The new generation is the cut's plus one (`crates/backup/src/restore.rs`), and a session's timeline is that generation's first sequence
(`crates/pages/src/session/handle.rs`).

**Fix.** A hash of the cluster's id changes the timeline's bits below the generation. Two restores into one prefix must have different ids. A generation that 0.4.0 has opened keeps
its timelines, so an upgrade fails no `if_version`. Random bits in the shard's state were rejected, because they need a new command and cluster version.

**Test.** `restore_sources::each_restore_of_a_backup_has_its_own_timeline`.

**Cost.** If a serving process of 0.4.0 runs after a restore by this release, the timeline changes between the two values, which can cause a needless 412. Two restores into different buckets under one `--cluster-id` still share it.
