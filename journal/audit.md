# The independent audit

## Problem

The fault harness and the simulator were written with the engine, and could share its misunderstandings. The audit is a
second recorder and checker, written from the README and `docs/` without reading the harness, the clients or the
request path.

## Method

`audit/` records every HTTP attempt with its start and end on one monotonic clock. A step increments a sequence number,
folds its key into a digest, logs the key and rewrites a range of page-sized rows with bytes derived from the key. So each
reply names the whole history that the server saw. The final export gives the order of the steps. A model without SQL
replays that order, and predicts every query, snapshot, export and clone. With the order known, linearizability is one pass
over the intervals, and needs no search.

A key refused with `not_committed` is never sent again. A fifth of the retries after `unknown` or no reply are abandoned,
and a tenth of the steps have no key. Requests go to random servers. Idle connections deliver queries to a paused owner after
its successor has committed. 32 ledgers of 80 KiB to 24 MiB take steps of one page up to the whole ledger, while other
clients force checkpoints, promotions, compactions, cleanups and vacuums.

The ledger example's bank runs inside the process, and its concurrent transfers have no known order of sending. So the audit
serves `audit_server`, which adds one workflow through the public API. It inserts a random nonce, passes it to a mock bank in
the recorder, stores the receipt, sends four numbered messages and continues as new, three times. A step that was lost after
its call would run again with another nonce. The bank fails 15% of the calls after recording them.

Other clients write 4.6 MiB, more than the promotion threshold, into sessions that stay at 76 KiB.

`audit/tests` corrupts a real record in 69 ways, and expects the matching rule each time. Every rule has such a case. Run 8
is a control with a real loss. Checking takes about 60 s for a million attempts.

| Promise | Rules |
| --- | --- |
| P1, P5: an acknowledged step survives, also in a bulk outage, and is readable from either tier | `durability`, `export_contents`, `verify`, `availability` |
| P2: the database matches its journal; no partial transaction, small or staged | `journal`, `atomicity`, `query_contents`, `export_contents` |
| P3: one history for each session; a former owner's writes and reads never show | `single_history`, `lsn_order`, `foreign_step`, `linearizability` |
| P4: a reader sees one complete state, and cleanup spares it | `query_contents`, `snapshot_stability`, `integrity`, `error_code` |
| Steps, queries and the creation of snapshots, clones and exports are linearizable | `linearizability` |
| A key commits once, returns the first reply and refuses another body; a server's own retries commit once | `exactly_once`, `first_reply`, `idempotency_conflict` |
| `not_committed` never takes effect | `not_committed`, `copy_not_committed`, `workflow_not_committed`, `deletion` |
| After `unknown` a step is wholly present or absent, for all readers | `single_history`, `query_contents`, `export_contents` |
| A snapshot outlives failovers and a delete, and ends only with its timeout or release | `snapshot_stability`, `copy_snapshot`, `snapshot_expiry`, `snapshot_release` |
| An export is one valid SQLite file | `integrity`, `export_contents` |
| A clone or import is complete, independent and without a journal; a deleted id starts afresh | `copy_durability`, `export_contents`, `import_contents`, `copy_journal`, `foreign_step`, `deletion` |
| A workflow's transactions commit once and in order, and it resumes with no request | `script_steps`, `workflow_durability`, `workflow_status` |
| An acknowledged signal is kept, once for each key | `script_steps` |
| An acknowledged cancellation stops a script | `cancellation` |
| A timer is never early by the owner's clock | `early_timer` |
| A message takes effect once, so transfers conserve money | `transfer_postings`, `conservation` |
| Messages run once and in the order of sending, also across `continue_as_new` | `message_delivery`, `message_order`, `payment_steps` |
| An external call runs at least once, under one key of its own, after the steps before it are durable; a recorded value is the same on replay | `call_result`, `call_key`, `call_durability` |
| A session below the promotion floor has no bulk bytes and never gets `bulk_unavailable` | `small_session_tier`, `small_session_steps` |
| Errors have the documented code, status, `retryable`, `outcome` and `Retry-After`; flipped bits in a GET are repaired | `error_code`, `error_format` |
| No shard exceeds its limit, which is above the budget only while falling to a lowered one | `hot_budget`, `enforced_hot_budget`, from the cluster's own figures, three times a second |
| No object key is written twice | `object_keys` |

**Not checked:** version markers and schedules; retention; the SQL sandbox, limits and token scopes; a real S3 service; every
speed and memory figure. Availability is checked only after the faults, so a restart hides a session that hangs: the audit
did not find the deadlock that eda5e3a fixed. The virtual machines' power loss keeps direct writes and whole 4 KiB blocks, and
any fsync saves all renames. So it cannot show a missing fdatasync on the Raft log, a torn block or a missing directory fsync.

## Deployment

Three store nodes, three serving machines and the stand-in had 2 cores each, and the client had 4, on separate virtual
machines. The deployment followed `docs/operations.md` with mutual TLS, tokens and release builds. It differed in host names,
in the serving binary (`ledger`, and `audit_server` from run 6), and in options that make background work frequent: 4 shards,
`--flush-size 1MiB`, `--log-retention 8MiB`, a promotion threshold of 1 MiB (4 MiB from run 5), 24 MiB of page cache, 32 MiB of
tails, 64 MiB of disk cache and a sweep every 20 s. The stand-in answered in 10 ms at the median. A real bucket and systemd were
not tried.

Every command of the page worked as written, including these:

- **Certificate renewal** of all six nodes under load, with the key copied 2 s after the certificate. The store nodes logged
  the mismatch, kept the old pair, and then reported the new expiry.
- **Replacement** of a store machine under load. The new one was ready about a second after its start.
- **Alerts.** Prometheus evaluated all 20 rules of `deploy/alerts.yml`. In runs 1 to 3 seven fired and seven more
  became pending. The other six stayed inactive.

## Runs

| Run | Commit | Load | Hot budget | Faults | Attempts | Acknowledged steps | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2dc961b | 440 s | 128 MiB | 41 at random: power losses, kills, pauses, partitions, packet loss, slow, full, empty and old disks, bulk faults | 417,419 | 263,437 | 0 |
| 2 | 48c7450 | 420 s | 48 MiB | Eight bulk outages of 25 s, power losses, empty disks and clocks off by 20 s, while servers were killed and paused | 274,306 | 164,453 | 0 |
| 3 | 48c7450 | 400 s | 36 MiB | About 70 store kills in 100 s; flipped bits in a store's files and in the disk caches; store clocks off by 2 h; full disks under a server and the stand-in; two rollback scenarios | 316,992 | 184,218 | 0 |
| 4 | 99e8ded | 270 s | 64 MiB, lowered to 14-21 | A store machine replaced, a bulk outage, power loss of all stores, server kills and pauses | 255,467 | 159,070 | 0 |
| 5 | b7765c3 | 1,830 s | 128 MiB, lowered 11 times | The kinds above, with 30 power losses and 23 partitions | Not counted | Not counted | **Failed**: a shard was lost |
| 6 | 23dc295 | 1,950 s | 128 MiB, lowered to 14-21 | The full set without bit flips and the replaced machine | 1,221,192 | 621,122 | 0 |
| 7 | a949555 | 420 s | The same | The sequence of run 5, five times, with 3 to 100 flips. 72 values were replaced | 355,442 | 188,483 | 0 |
| 8 | a949555 | 270 s | The same | That sequence with a restart of the damaged node, then a forced recovery | 48,365 | 23,073 | **Failed**: 3,284 |
| 9 | d2e088b | 2,160 s | The same | The full set. 119 values were replaced | 1,469,781 | 761,380 | 0 |
| 10 | d173246 | 1,830 s | The same | The full set. 82 values were replaced | 1,295,512 | 672,477 | **2** of `early_timer`: see below |

The step counts include the 5% of keys that are sent again. In the rollback scenarios store 1 is cut off, so that stores 2
and 3 alone hold the newest steps. Store 2 then restarts with an empty or an old disk and meets store 1 while store 3 is
absent. No step was acknowledged until store 3 returned, and none was lost.

The full set, with the counts of runs 9 and 10:

| Fault | Count |
| --- | --- |
| Power loss of one or all stores, with and without the witness; of one or all servers; of the stand-in | 23, 20 |
| Partitions, also one-way, between servers, and from the stand-in | 24, 22 |
| Store kills | 147, 140 |
| Server kills, planned stops and pauses, at random throughout | 240, 214 |
| Bulk outages of 12 or 25 s | 21, 18 |
| Bulk errors, flipped bits, lost replies and late mutations for 20 s; then a lowered budget for 22 s | 13, 11 |
| The sequence of run 5, on each store in turn, with 3 to 100 flips and an empty or an old disk | 6, 6 |
| Other flips in a store's values and log, followed by a kill or a power loss | 3, 3 |
| Rollback scenarios without flips | 3, 2 |
| An empty disk, an old disk, a paused store, a replaced store machine, renewed certificates, server clocks off by 20 s, store clocks off by 2 h, flips in the disk caches, packet loss, slow disks, a full disk under each kind of node | At least 1 each |

A fault that rolls a disk back or flips its bits starts only while all stores are ready. That guard skipped the flips of one
sequence in run 9, which was repeated later in the run. **The full set leaves out the sequence of run 8, which still fails.**

Run 10 also had 37,148 acknowledged workflow starts, 29,430 bank calls and 74,000 steps of small sessions. 14,772 of those steps
began and ended within a bulk outage. One outage had none, as had two in run 9; other faults ran meanwhile, and the cause was not
traced. The longest time without any acknowledged step was 15.8 s.

After runs 1 to 3, 6, 9 and 10 the stand-in held exactly the objects and bytes that the cluster listed as live, so no object had leaked.

## Findings

### Open: a damaged replica that restarts as the only current copy

Run 8 added a restart to the sequence below, and failed at the first attempt:

1. Three bits were flipped in store 2's value files, and one in its log.
2. Store 3 was cut off for 12 s. Store 1 then restarted with an empty disk, and store 2 restarted too.
3. One flip had hit the headers of a tail segment, so store 2 could not load that shard. Its log ends at 110,224, store 3's at 107,953.
4. The shard stayed without a leader. Store 2 kept its files, and the logs and `/status` named the cause.

[store.md](../docs/store.md#damaged-data) states this limit, and no client got a wrong answer up to there. But its only remedy
is a forced recovery on store 3. That worked as written and lost 1,444 acknowledged ledger steps, which the checker reported
under eleven rules. The flip preceded the partition, so store 3 probably held the damaged records and nothing had to be lost.
It takes two faulty disks and a stale third. [damaged-replicas.md](damaged-replicas.md#not-done) has the next step.

### Open: two timers of run 10 expired while the owner's clock was behind their deadline

At 10:53:11.97 two serving machines had their clocks set back by 20 s, during a bulk outage and under a budget of 15 MiB.

| Deadline | Expiry in the journal, by the owner's clock | The same in true time |
| --- | --- | --- |
| 10:53:09.992 | 10:52:55.007 | 10:53:15.007 |
| 10:53:10.480 | 10:52:56.325 | 10:53:16.325 |

Both deadlines had passed on every clock before the change, so neither timer was early in true time. The rule reads the clock in
the step after the timer. Probably the owner found each timer due before the change, and the outage delayed the commit. The record
cannot show when the owner compared the times, so that is not proven. The rule was not changed and the run was not repeated.
Either the owner should compare again when it commits, or the promise should say that its clock has *reached* the deadline.

### Fixed: a leader discards the only current copy of a shard

Run 5 lost one shard after 19 minutes, and it never came back. The final exports were therefore impossible, and the
history of that run is unchecked. The sequence was:

1. Bits were flipped in store 3's value files, and stayed unnoticed.
2. Store 1 was cut off, so stores 2 and 3 alone committed. Store 2 then restarted with an empty disk.
3. Store 3 led the shard and began to send both peers a snapshot at index 245,825. It read the damaged value and logged
   `rebuilding the replica from its peers`, although neither peer was current: store 1's log ends at 244,001.
4. From then on stores 2 and 3 list no replica of the shard, and store 1 is never elected.

No stale copy took over, but the entries after 244,001 existed on no running replica. The leader had discarded its replica for
one bad value, and no log named a cause for the missing leader. Since 3575f2b a replica
[replaces single values](damaged-replicas.md) from any peer. Runs 7, 9 and 10 repeated the sequence 17 times without a loss.

### Others

1. A full hot tier also refuses new snapshots, exports and clones. The manual named only steps, and now names these.
2. A serving process of another cluster id reconnects without backoff. Two of them made a store node log 7,900 warnings
   in under a minute. Fixed in 053fd5b.
3. The audit's own first design was weak on P5. It forced promotions on every ledger, so in a bulk outage all writers soon
   waited for cold pages, and only about 7 steps a second were acknowledged. The smallest ledgers now stay hot
   until they outgrow the threshold. In run 5 the first outage had about 500 steps a second, and the later ones 5 to 30.
4. Budgets of 48 and 36 MiB produced almost no `hot_tier_full`, because promotion kept up. Lowering the budget under load does.
5. In run 9 a store restarted with 100 flipped bits beside two healthy peers, and logged three times that no replica has a copy of
   a damaged value. It was catching up, and later entries had freed those values. No client got `corrupt_data`, but the remedy for
   that alert is to delete the session. Fixed in d173246; run 10 repeated the fault without that message.
6. A page of workflows has 10,000 items by default, and the manual said 1,000. The manual was corrected.
