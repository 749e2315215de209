# Checking histories on real processes

## Problem

The engine's own tests and the simulator share its authors' assumptions, and the simulator leaves out SQLite, HTTP,
routing, workflows and the operating system. The promises P1 to P5 of [guarantees.md](../docs/guarantees.md) needed a
check from outside: one that sees only what a client sees, written from the documents by someone who wrote none of the
engine.

## Method

**No search for a linearization.** A general checker searches over orders, and every `unknown` outcome stays
concurrent with all later operations. It was not built. Instead each step increments a sequence number and appends its
id to a table, and each read returns the sequence that it saw. The final database then states the only possible order,
and the check is one sort and one pass. That does not trust the database: the order must agree with real time, contain
every acknowledged step once, and reproduce every reply and the final file when it is run in plain SQLite.

- Everything that a step writes depends on a digest of all earlier steps, so a reply computed from a state that was
  later lost differs from the replay.
- The table of step ids has no unique index. One would turn a repeated step into a SQL error, hiding it.
- The client library's retries are off and each attempt is recorded. A step may take effect only after the start of
  its first attempt that was not `not_committed`, so a false `not_committed` shows even when a retry succeeds.
- A snapshot, clone or export is a read whose interval is its creation. It is queried after the source has been
  rewritten, compacted and cleaned up, by servers with a 4 MiB memory cache and a 16 MiB disk cache.
- A workflow waits twice for the same signal name, and each signal is sent twice under one key. A duplicate lets the
  second wait end before the second signal is sent; a lost signal leaves the workflow unfinished.
- Most attempts time out after 1.5 s, so that one paused process does not stop every client. The rest wait 30 s, longer
  than a server's own retries, to receive its verdict.

## Results

All on one shared, overloaded machine (load average 60 to 100 on 32 cores), with the `faults` profile. Each cluster had
three serving processes, three store nodes, two shards and a promotion threshold of 256 KiB.

### F1: a paused owner resumes after takeover, rewrite and cleanup

The owner stops itself at one of 19 fault points. In every cycle it reached the chosen point, 39 to 64 times per point
in each run of 1,000. Cleanup has no grace time. The two long runs are on different commits.

| | First run | Second run | `--no-rewrite` |
| --- | --- | --- | --- |
| Cycles | 1,000 | 1,000 | 200 |
| Stale commits refused by the shard | 251 | 236 | 101 |
| Stale manifest edits refused by the shard | 162 | 190 | 56 |
| Objects deleted while the old owner was paused | 4,552 | 4,647 | 115 |
| Cycles with such a deletion | 1,000 | 1,000 | 39 |
| Acknowledged steps | 5,379 | 5,188 | 870 |
| Queries and snapshots checked | 8,048 | 8,049 | 1,603 |
| Overwritten objects, objects left at the end | 0, 0 | 0, 0 | 0, 0 |
| Violations | 0 | 0 | 0 |

The second run took 216 s on eight clusters. Refusals are fewer than cycles because most points lie after a request was
accepted, or in an operation that commits nothing. `--no-rewrite` exists because a rewrite makes a stale record fail
the LSN and checksum checks as well, which would hide a missing epoch check.

### Random faults

Three runs of 180 s with 8 ledgers and 32 clients, and one with 40 ledgers, all without a violation:

| | Count |
| --- | --- |
| Faults, of 16 kinds | 234 |
| Acknowledged steps | 72,683 |
| Attempts answered `not_committed` (other than SQL errors), answered `unknown`, unanswered | 10,799, 9, 2,488 |
| Repeated keys | 8,472 |
| Queries, snapshots, clones, imports | 27,923, 523, 185, 194 |
| Workflows, each with five steps, two signals and two timers | 3,260 |
| Verifications | 742 |

A server rarely answers `unknown`: it resolves the outcome itself unless the fault outlasts its ten seconds of retries.
The unanswered attempts are checked by the same rule.

### Repeat after later changes to the store and maintenance

At commit 9ee4526: 400 F1 cycles (87 stale commits and 72 stale edits refused), and two runs of 150 s of random faults,
one of them with 48 clients on two ledgers (34,466 acknowledged steps and 1,479 workflows in all). No violation.

### Repeat after the repair of damaged replicas

Each run had its own virtual machine: 8 cores for F1 and 4 for the random faults. No violation, and no overwritten object.

| | c5a8836 | d2e088b | d173246 | 718628b, with exact pauses |
| --- | --- | --- | --- | --- |
| F1, 1,000 cycles: stale commits and stale edits refused | 188, 139 | 197, 173 | 226, 160 | 231, 287 |
| F1: objects deleted while the old owner was paused | 4,328 | 4,343 | 4,344 | 4,673 |
| Random faults for 10 minutes: faults | 223 | 215 | 217 | 206 |
| Acknowledged steps, workflows, queries | 105,327, 4,709, 40,434 | 89,942, 3,808, 35,700 | 110,963, 4,819, 42,970 | 85,815, 3,719, 34,297 |

The last run acknowledged the fewest steps. Each run drew its own faults on another machine, so the counts do not compare speeds.
Its longest time without an acknowledgement was 16.8 s, whose cause was not traced.

### Deliberate defects

| Defect | First caught in cycle | How |
| --- | --- | --- |
| `no_epoch_check_on_read` | 1; nine stale reads in ten cycles | `Linearizability` |
| `no_epoch_check_on_commit` | 2 | `corrupt_data`: the shard refused the rightful owner's next record |
| `no_epoch_check_on_publish` | 14 | `corrupt_data`: a checksum mismatch, then a missing pack |
| `cleanup_ignores_pins` | 1 | `corrupt_data`: a snapshot's pack was gone |

Three of the four surfaced as errors from the engine's second line of checks, not as wrong answers.

## Findings

No run showed a wrong answer or a lost step. Two runs failed, both through a wrong expectation of the harness:

- Three objects outlived their sessions by 120 s. The harness then asked for snapshots with a ten-minute timeout, and a
  snapshot whose reply is lost cannot be released, so that is the likely holder; it was not confirmed in that run. With
  the default of 60 s and a wait of 150 s, the bucket has emptied in every later run that reached that check.
- `/move` to a serving process that was stopping returned `invalid_request`, which was undocumented and which the
  harness took for a violation. The refusal is right. It is now documented, and expected for that route only. The
  histories of that run (two ledgers, 21,931 steps) passed.

`single_store_survives_a_kill` was reported to have failed once under load, and its output was not kept. It did not recur on an
oversubscribed 4-core virtual machine in about 2,000 runs, on disk and on tmpfs, nor in 224 runs of a variant with 40 kills at
random times. The child process that inherited a log's lock (fixed in d26fced) would explain it, but that is unconfirmed.
At protocol version 5 it passed 600 more runs, three at a time, on 32 cores at a load average of about 40.

## Not covered

- Lost unsynced writes and network partitions. They need the simulator, or `check` against separate machines.
- A timer that fires with no request at all: the workload keeps its ledgers open.
- External calls and messages between sessions, which `sql_script` cannot express. `examples/ledger` tests those.
- Ledgers above a few MiB, and deleting and re-creating one id under load.

## The pause was not at its point

`missing_epoch_check_on_publish_is_caught` once ran its 100 cycles without a violation. Twelve copies side by side needed 1.6
to over 40 s. A fault point sent SIGSTOP to its own process, and the kernel may give that to another thread, so the calling
thread usually sent its edit before the process stopped. The edit was then not stale. The thread now sleeps after the signal, and
twelve copies each caught the defect in under 2 s. The test is unchanged. Earlier runs of `f1` were weaker than they seemed.
