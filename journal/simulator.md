# The deterministic simulator

## Problem

The state machines, the Raft core and the page layer each had seeded tests against a model of their neighbours. Nothing
ran them together under faults, and a test on real processes cannot repeat a failure. P1 to P5 are the promises that
docs/simulator.md maps to checks.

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
