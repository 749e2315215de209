# One clone kept all others waiting

**Found by** an independent model tester who reviewed [the charge for clones](bug-concurrent-clones-exceed-memory.md).

**How it showed.** A ledger had 180 MiB of hot bytes after an outage of the bucket, and was cloned while the bucket was slow. The clone of a small, hot session took 26 s instead of 0.1 s.

**Cause.** The first clone asked for three times its source's hot bytes, more than `--work-memory`. Such a permit is granted only alone, and leaves nothing for clones, imports and long replays.

**Fix.** A clone asks for at most half of the pool. Two such permits do not fit together, so those clones still run one at a time.

**Test.** `clone_that_exceeds_the_work_memory_leaves_room_for_a_small_one` in `crates/quirelog/tests/http/databases.rs`.

**Cost.** One clone at a time is charged less than its estimate: by default, one whose source has over 85 MiB of hot bytes.
