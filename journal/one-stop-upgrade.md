# One upgrade that stops all nodes

**Problem.** Release 0.3.0 could run beside 0.2.0, and served at cluster version 3 until an operator ran `set-version 4`. About 60 version
comparisons gave each feature an older fallback, and 18 of 62 known bugs existed only there. Release 0.4.0 changes the journal, the protocol and
the shard's rules, so a third layer of fallbacks would have followed.

## Options

| Option | Verdict |
| --- | --- |
| Another rolling upgrade | Every fix needs an unfixed twin, which serves until an operator acts |
| Start only on a cluster whose flushed state is at version 4 | The old rules could go. But users of 0.1.0 and 0.2.0 need two binaries, and so does the recovery of a crashed cluster |
| Convert each directory offline | A replica cannot know which of its last entries are committed, and an acknowledged record may be only in two other nodes' commit buffers |
| Upgrade through the log, before any request | Chosen |

## Design

`--upgrade` changes one file, `format-version`, which keeps the earlier releases away. The nodes then start as after any crash. A leader whose
state is below version 5 answers `Busy`, and proposes what that state calls for:

1. It dissolves the ensemble. That is the existing collection, so every acknowledged record enters the log under the old rules.
2. It [compares the replicas](state-hashes.md).
3. It logs `SetProtocolVersion(5)`, which runs the migration and ends every epoch.

No progress is stored apart from the log. So a crash, a new leader and a node that returns later need no code of their own. After step 3 no
record in an old commit buffer belongs to a current epoch, so a later change of the write path has to decode old buffers but never to mix them
with new records.

The old rules remain only where `apply` depends on them, as named variants of `Rule`. Three branches that only shaped the replies to queries were
deleted. What `set-version 4` had started, such as recording the bucket's location, needed no migration step: serving processes already did it at
their start if the record was absent.

The store client had a mechanism that never resent an operator's change without a sequence. Every change has one now, so it is deleted.

## The pause

One machine with 32 cores, shared with builds at a load average of about 60. Release 0.3.0 wrote 50,000 ledgers of `examples/ledger` on 16
shards, each with a sleeping invoice, about 0.5 GB in the hot tier. All nodes were killed under load. The time runs from the start of three store nodes and
three serving processes until 240 ledgers, spread over the ids, have each committed a step. The files were in the page cache, and the new binary was a test
build with debug assertions. Each row is one run.

| Start | Pause |
| --- | --- |
| 0.3.0 again, for comparison | 5.9 s |
| Upgrade | 4.6 s |
| Upgrade, and then a check of all ledgers and of 24,090 acknowledged steps, which found none missing | 3.3 s |
| Upgrade without witnesses, as after a reboot | 9.4 s |

The upgrade's own entries are lost in the noise. The pause is the time to load the hot tier, which follows its size, so aged ledgers on a cold
disk take longer. That was not measured. With one of three nodes down, a small cluster served after 5.9 s, of which 5 s are the wait for that node's hash.

An independent model tester repeated this before the release, with the binaries and the Python client of 0.3.0: 50,000 ledgers, three more of 92 MB in bulk storage, 12,000 sleeping workflows,
the backup on, and 300 steps, transfers and timers a second throughout. The load average was 80 to 140. The pause is the longest time without an acknowledgement, so it includes the old nodes' stop. Each row is one run.

| The old cluster | New build | Pause | Slowest request | Acknowledged writes |
| --- | --- | --- | --- | --- |
| Got SIGTERM | Release | 2.3 s | 4.0 s | 86,110 |
| Got SIGTERM, and a serving process waited 5 s for its requests | Debug | 8.2 s | 10.3 s | 11,756 |
| Was killed, and lost its witnesses | Release | 6.7 s | 7.4 s | 11,524 |
| The same, and the new store nodes were killed at three stages of the upgrade | Debug | 10.9 s | 12.8 s | 12,768 |

No request failed, and every ledger had each acknowledged write once. The 11,000 sleepers that got their signal completed, and the others still waited for the month's end. The first search of workflows took 43 s.
The first run went on to offload 16,800 sessions, move to five replicas, lose two store nodes, restore the continued backup into five shards instead of 16, and restore four sessions in place to a time before the upgrade.

## A sequenced set-version

A [refused `set-version`](bug-refused-change-takes-effect.md) could apply later. Wrapping it in `Sequenced` was not enough, for two reasons. The
leader's check of the members did not look inside the wrapper, so it would have been skipped. And the leader refused before it proposed anything, so
the control group had no refusal to remember. The leader now logs `Refuse(reason)` under the change's sequence, and the existing table of refusals answers
every copy.

## Tests

`scenarios/upgrade.rs` crashes all nodes after every round of messages of an upgrade whose records are only in commit buffers, and leaves out each
node in turn. `released_cluster.rs` and `compatibility.rs` open what the three releases wrote.
