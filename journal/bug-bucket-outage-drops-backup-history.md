# In an outage of the bucket, the backup drops acknowledged steps

**Status.** Open.

**Found by** an independent model tester of suspected bugs.

**Symptom.** With a hot budget of 40 MiB, four small sessions each rewrote 200 kB 100 times during an outage of 5 s. No step was refused, and 85 of 100 acknowledged LSNs were in a
listed gap of the backup. With 4 GiB there was none. Eight writers of 1.5 MB caused gaps on a healthy bucket in one of two runs.

**Cause.** [The throttle](backup-backpressure.md) delays a step by at most 4 s (`pace_record` in `crates/pages/src/upload_pacer.rs`). The queue then outgrows the free budget, and
the shard drops it (`crates/state/src/shard/archive/recording.rs`).

**Not fixed.** Not yet attempted. Refusing those steps would keep the history, but would make small ledgers depend on the bucket.

**Test.** `known_issue_steps_are_refused_before_the_queue_is_dropped` in `crates/quirelog/tests/http/large_step_bursts.rs`.
