# The deterministic simulator

## Problem

The state machines, the Raft core and the page layer each had seeded tests against a model of their neighbours. Nothing
ran them together under faults, and a test on real processes cannot repeat a failure. P1 to P5 are the promises of
docs/guarantees.md. The last section covers the later step to the whole engine.

## Design

- **One tokio runtime per process, all on one thread.** The first plan was one runtime with a paused clock. But
  production code spawns its own tasks, so a pause could only hold back a process's I/O while its timers kept firing, and
  a crash could not find its tasks. With a runtime each, a pause is not running it, a crash is dropping it, and a clock
  jump is advancing only its clock. A process runs in each millisecond in which it has input, and otherwise every 20 ms.
- **A crash closes the sockets first.** Tokio drops tasks in an order that follows process-wide task ids, which depend on
  the other threads. With the sockets closed, that order has no effect. 200 seeds gave one trace hash on 7 and 8 threads.
- **Own byte streams, not `tokio::io::duplex`**, because delivery must be an event that a partition can hold back. Client
  streams keep TCP's order, and get late and duplicate requests the way production does: a resend overtakes what a closed
  connection still carries. Streams between store nodes also lose, repeat and reorder frames.
- **The history is a tree of steps keyed by checksum.** Each step writes random bytes, so every state that a reader sees
  names one step and its ancestors. Checking linearizability then needs no search.
- **Three compound faults** sit among the independent ones, for example "only one disk syncs, all nodes crash, and that
  node returns last". They aim at the rules for fsync and old disks, which need several faults within milliseconds.
- **Recovery is unaided.** The first version let takeovers and forced maintenance continue after the faults, which could
  rescue a stuck owner. Now only the assigned server opens a session, and it only commits.

A seed costs about 115 ms of CPU (shared machine, `faults` profile) for about 7.7 simulated seconds and 130 acknowledged
steps. The aim of 50 ms was missed: the profile is flat, with allocation on top at 9%.

## Do the checks work?

Seeds that failed out of 40, with the first version of the workload:

| Deliberate defect | Failed | Checks |
| --- | --- | --- |
| No epoch check on commit | 38 | `SingleOwner`, `ConsistentReads` |
| No epoch check on publish | 33 | `SingleOwner`, `ConsistentReads` |
| No epoch check on read | 15 | `SingleOwner` |
| Acknowledge before fsync | 9 | `Durability`, `ConsistentReads` |
| Vote from an old disk | 3 | `Durability`, `ConsistentReads` |
| Cleanup ignores pins | 38 | `ConsistentReads`, `Progress` |

The other checks were tried once, with temporary edits of the production code:

| Edit | Failed | Check |
| --- | --- | --- |
| Ignore a failed upload | 3 | `BulkDurability` |
| Do not store a commit's summary | 40 | `Atomicity` |
| Report `unknown` as `not_committed` | 6 | `NotCommittedIsAbsent` |
| Write a truncated object first | 39 | `ImmutableObjects` |
| The sweeper deletes nothing | 11 | `NoLeaks` |
| Never ask for credit again after a denial | 12 | `Progress` |
| Lose the garbage list on load (later workload) | 14 | `ReplicaAgreement` |
| Do not enforce the budget | 0 | none |

The last row showed a flaw in the workload: promotion kept it under the budget by itself. With a promotion threshold of
half the share in some seeds, the same edit fails `HotBudget` in 9 of 100 seeds.

## Bugs found

Both stop progress for good. Neither gives a wrong answer.

**A learner's log blocked every election** (seed 14339, 1 of 20,000). During a replica move, the leader sent
entries to the learner and crashed before its own fsync. One other voter had lost power and the third was rolled back.
Both took the most advanced reported log, the learner's, as their vote floor. No voter reached it, and a learner cannot
campaign. Now only voters' logs set the floor. That is safe with three or more voters: after one promotion a quorum still
has two of them, and a learner that knows of a committed change still counts. With one or two voters every report counts
as before, so a group of two voters and a learner could still block this way (old-disks.md has the fix). Test:
`learner_with_the_longest_log_does_not_block_the_election_after_a_power_loss`, which times out without the fix.

**Unspent credit blocked every step** (4 of 1,000 seeds, when a third of them had a share of 32 KiB, half the smallest
that an operator can set). Four accounts each held a little less than the 4 KiB that admits a step, and each denied
request renewed its account. Stored bytes were 48% of the share, so no promotion was due; with the credit, use was 91%,
so no account could grow. The promotion threshold now falls with stored bytes plus credit, the sum that the limits use.
After the fix, 600 seeds with that share passed. Not renewing a denied account would also free the credit, but only
after 10 s, and would let one large waiting record starve the small ones. A share under about 5 KiB per account (two per
server) can still be filled by such remainders alone.

## Runs

The last three ran on 8-core virtual machines, and the others on a shared machine.

| Code | Seeds | Failed |
| --- | --- | --- |
| First version of the workload | 0 to 9,999 | 0 |
| Before both fixes | 0 to 19,999 | 1 |
| b9cb999, with both fixes | 20,000 to 69,999 | 0 |
| 8dc7255, after changes to imports, scans and the budget | 80,000 to 99,999 | 0 |
| 86d6a93, with the check of bulk copies | 0 to 99,999 | 0 |
| 0470583, with the relay around partial partitions | 0 to 99,999 | 0 |
| c5a8836, with damaged values and lost logs | 100,000 to 149,999 | 0 |
| d2e088b | 0 to 99,999 | 0 |
| d173246, which keeps the bytes of damaged values | 0 to 99,999 | 0 |
| 795a800, with [error correction](error-correction.md) and flips in the only current copy | 100,000 to 139,999 | 0 |
| 718628b | 0 to 99,999 | 0 |

The run at 0470583 took 351 s on 30 threads. It acknowledged 13.2 million steps, refused 577,339 commits and 257,902 edits of
ended epochs, and included 266,326 crashes, 133,739 power losses and 87,631 disk rollbacks.

## The whole engine in the simulator

### Problem

Independent checks of 0b37a27 found a deleted ledger that came back and paid twice, acknowledged steps that vanished
after two disks were lost, rows of another session after a restore, and faults that became results. 100,000 seeds had
passed. They could not have failed:

| Missed | Why |
| --- | --- |
| Retries, long polls and messages after a delete | The simulated server was its own code above the page layer. It had no routing, no retries and no workflows |
| Several lost disks, a restored cluster | The fault plan let only one node lose data, because the only accepted end of a run was full recovery |
| A pause that fails a step | There were no steps with timeouts, and no pause exceeded 2.5 s |
| `corrupt_data` at shutdown | Dropping a runtime dropped every reader with it. In production a blocking thread outlives the runtime |

### Options

- **Where to cut the transport.** The first idea was a trait for "forward this session request", which would have skipped
  the headers, the error encoding and the listener's graceful stop. The traits are instead at the level of an HTTP request
  and an accepted stream, so hyper and the production service run on the simulated byte streams. The profile stayed flat
  (no symbol above 3.4%).
- **Replace or keep the page-level server.** Kept, as the `pages` suite. The engine follows the slot assignment, so its
  owners rarely compete. Without the epoch check on reads, 0 of 60 engine seeds failed, and without the one on commits 7
  of 60, against 15 and 38 of 40 for the page-level workload. Imports and clones also need a thread that blocks on
  simulated I/O, which one thread cannot provide.
- **Ambient time and randomness.** Overriding `getrandom` and `clock_gettime` in the binary would need no change to the
  engine, but needs `unsafe` code and ties the tests to one C library; not built. Ids and jitter now come from
  `quirelog-random`. One cost: the ids of workflows started by messages no longer ascend within a millisecond.
  Reading the code also found two unbiased `select!`s, tokio's `watch` (it wakes receivers in a random order, also inside
  hyper's graceful stop, so dropped sockets now close in id order), two `spawn_blocking` calls and hyper's `Date` header.
  The first comparison still failed in 24 of 24 seeds: heartbeats carried the load in real CPU time. The simulated store
  connection now replaces it with a drawn one. Since then 150 seeds of each suite give one hash on 9 and on 13 threads.
- **The checker needs no search.** Every effect appends its id to a list, and every reply carries the whole list. Two
  observations must be prefixes of each other unless a delete can lie between them, and must share no effect if an
  acknowledged delete does. Only a client's own retry may run again. A delete with an unknown outcome switches the prefix
  rule off for its session, so one session is never deleted.
- **State hashes.** Wrong guess: that replicas store equal bytes at equal log positions. 40 of 60 seeds failed at once,
  because segment boundaries and the stored copy of a session depend on when the replica flushed. The hash is now taken
  from the loaded machine. Replicas rarely flush at the same position, so a fifth of the seeds flush after every batch,
  which gives about 120 comparisons a seed.
- **A refusal must be visible.** Accepting any refusal would pass a cluster that is merely stuck. With the rule that some
  process must also report that it is not ready, 280 of 300 restored clusters failed until `/readyz` covered a rollback.
- **Long pauses.** Real pauses of 6 to 35 s caught the old attempt timeout in only 3 of 60 seeds, since the session usually
  moves and the old owner is fenced. Jumps of a server's monotonic clock look the same from inside and move nothing; with
  them it is 8 of 60. A real sleep inside SQL would test the CPU-time limit, but would make a run depend on real time, so
  that stays with the tests of the SQLite layer.
- **Exit during a scan.** The scan's future is polled once more after its runtime is dropped. In 4 of 100 seeds tokio's
  timer panicked there ("being shutdown"). That ends the thread without a result, so this one panic is accepted at that
  one point.

### It catches the old behaviour

Seeds 0 to 99 on 9990bdf, before the fixes for deletes, lost disks and restores, with the first version of these suites:

| Suite | Failed | Checks, with their first seeds |
| --- | --- | --- |
| `deletes` | 91 | `ExactlyOnce` 53 (1, 2, 3), `DeletesAreFinal` 35 (4, 7, 10), `Workflows` 3 (16, 25, 53) |
| `lost-disks` | 71 | `ErrorClasses` 29 (10, 11, 13), `NoCrash` 20 (0, 3, 15: a store node did not start), `Durability` 12 (1, 5, 7), others 10 |
| `restored-cluster` | 94 | `ErrorClasses` 45 (3, 7, 9), `Durability` 36 (1, 2, 5), others 13 |

The error classes were fixed before the suites ran, so only their defects show the old behaviour. The tests keep all of these:

| Deliberate defect | Suite | Seeds that failed the tested check |
| --- | --- | --- |
| `no_session_incarnation_check` | `deletes` | `DeletesAreFinal` 24 and `ExactlyOnce` 29 of 60 |
| `ignore_evidence_of_loss` | `lost-disks` | `ReplicaAgreement` 20 of 60. None failed `Durability` first: the servers refuse a rolled-back shard too |
| `delete_before_all_replicas` | `lost-disks` | `ConsistentReads` 13 of 60, after the forced recovery |
| `no_history_check` | `restored-cluster` | `Durability` 22 of 60 |
| `wall_clock_step_timeout` | `engine` | `ErrorClasses` 8 of 60 |
| `lost_read_ahead_ends_scan` | `pages` | `ConsistentReads`; 16 of 200 failed |
| `flush_forgets_removed_epochs` | `pages` | `ReplicaAgreement` by hash; 11 of 60 failed |

With the fixes, seeds 0 to 1,999 of each of the four engine suites pass (b354ca4 plus the clock jumps), and seeds 0 to
4,999 of `pages` (3d0e822). The engine seeds acknowledged 449,000 requests, completed 88,000 workflows, deleted 11,739
sessions and forced 1,215 recoveries. One costs about 0.55 s of CPU in a debug build on a shared machine. No new bug was found.

Left out on purpose: a rollback without the witness beside a second lost disk leaves no evidence, and `restored-cluster`
keeps the servers alive, because a new process knows only the bucket's marker, which can be about 2 s old.
