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
serves `audit_server`, which adds two workflows through the public API. One inserts a random nonce, passes it to a mock bank in
the recorder, stores the receipt, sends four numbered messages and continues as new, three times. A step that was lost after
its call would run again with another nonce. The bank fails 15% of the calls after recording them.

Other clients write 4.6 MiB, more than the promotion threshold, into sessions that stay at 76 KiB.

From run 11 on, the audit also checks progress and schedules:

- **Healthy periods.** Earlier runs checked availability only after the faults, so a restart hid a session that hung: they did
  not find the deadlock that eda5e3a fixed. Now about 100 s of faults end with the kill of one server, and 35 s without faults
  follow. In those, no request, session or due workflow may wait for more than 20 s, and after 20 s no request may get `unavailable`.
  The manual promises progress but no time, so 20 s is the audit's own limit. It was set before run 11 and never changed.
  In periods that were really healthy the slowest request took 5.3 s. Workflows measured up to 16.5 s, which is what a step reports
  that ran just before the period on a clock 20 s ahead. So the limit cannot be lower than the clocks' offset.
- **Schedules.** The second workflow follows a cron schedule of 1, 3, 10 or 120 s in each of 24 sessions that get no request during
  the load. It records each deadline, `Context::now`, SQL's clock and the system's clock. Since adec211 the first two clocks are raised to
  the deadline, so they would hide a timer that really expired early. The third is therefore checked too, in the part of a healthy
  period after its first 20 s.

`audit/tests` corrupts a real record, or a minimal one for the rules that need faults, and expects the matching rule each time. Every rule has such a case. Runs 8
and 14 are controls with a real loss and a real hang. Checking takes 60 to 120 s for a million attempts.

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
| A timer is never early by the owner's clock, and the workflow's time stays at or after its deadline | `early_timer` |
| Each occurrence of a schedule runs once and in order, with no request, also after an outage | `schedule_occurrences` |
| Faults cost only time: once they end, every session and workflow makes progress | `request_progress`, `session_progress`, `workflow_progress`, `healthy_availability` |
| `COMMIT`, `ATTACH`, a storage pragma, a change to `_quirelog_*` objects and `OR ROLLBACK` fail the whole step (from run 12) | `atomicity`, `error_code` |
| A message takes effect once, so transfers conserve money | `transfer_postings`, `conservation` |
| Messages run once and in the order of sending, also across `continue_as_new` | `message_delivery`, `message_order`, `payment_steps` |
| An external call runs at least once, under one key of its own, after the steps before it are durable; a recorded value is the same on replay | `call_result`, `call_key`, `call_durability` |
| A session below the promotion floor has no bulk bytes and never gets `bulk_unavailable` | `small_session_tier`, `small_session_steps` |
| Errors have the documented code, status, `retryable`, `outcome` and `Retry-After`; flipped bits in a GET are repaired | `error_code`, `error_format` |
| No shard exceeds its limit, which is above the budget only while falling to a lowered one | `hot_budget`, `enforced_hot_budget`, from the cluster's own figures, three times a second |
| No object key is written twice | `object_keys` |

**Not checked:** version markers; retention; the rest of the SQL sandbox, limits and token scopes; a real S3 service; every
speed and memory figure; a hang that a later fault ends before the next healthy period. The virtual machines' power loss keeps direct writes and whole 4 KiB blocks, and
any fsync saves all renames. So it cannot show a missing fdatasync on the Raft log, a torn block or a missing directory fsync.

## Deployment

Three store nodes, three serving machines and the stand-in had 2 cores each, and the client had 4, on separate virtual
machines. The deployment followed `docs/operations.md` with mutual TLS, tokens and release builds. It differed in host names,
in the serving binary (`ledger`, and `audit_server` from run 6), and in options that make background work frequent: 4 shards,
`--flush-size 1MiB`, `--log-retention 8MiB`, a promotion threshold of 1 MiB (4 MiB from run 5), 24 MiB of page cache, 32 MiB of
tails, 64 MiB of disk cache and a sweep every 20 s. The stand-in answered in 10 ms at the median. A real bucket and systemd were
not tried. From run 11 on, the stand-in had 1 core, each machine followed a fault timeline that was generated beforehand from a seed,
and partitions and packet loss were nftables rules.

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
| 11 | adec211 | 790 s | The same | A part of the full set, without power losses and the restart of run 8 | 537,724 | 282,553 | 0 |
| 12 | c3da5e6 | 815 s | The same | The sequence of run 8, 15 times, and that of run 5, five times, during server and bulk faults | 426,745 | 210,652 | 0 |
| 13 | 5140288 | 743 s | The same | 22 power losses, and the sequence of run 8 five times | 570,796 | 317,568 | 0 |
| 14 | 718628b | 2,075 s | The same | The extended set | 1,122,104 | 581,632 | **Failed**: 530 of the progress rules, and no other |
| 15 | a7b52c9 | 1,800 s | The same | The extended set, with full disks first: see below | 1,082,058 | 558,933 | **Failed**: 1 of `error_code` |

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
sequence in run 9, which was repeated later in the run. The full set leaves out the sequence of run 8.

Run 10 also had 37,148 acknowledged workflow starts, 29,430 bank calls and 74,000 steps of small sessions. 14,772 of those steps
began and ended within a bulk outage. One outage had none, as had two in run 9; other faults ran meanwhile, and the cause was not
traced. The longest time without any acknowledged step was 15.8 s.

The extended set, with the counts of run 14:

| Fault | Count |
| --- | --- |
| The sequence of run 8: 3 to 100 flips in values and up to one in the log, a stale peer, an empty or old disk on the other, and a kill or planned stop of the damaged node, with and without its witness | 13 |
| The sequence of run 5, with flips; with six overwrites of 128 KiB, which parity cannot correct | 2; 2 |
| Flips or overwrites beside healthy peers, then a kill or a power loss | 4 |
| Power losses | 22 |
| Store kills; server kills, planned stops and pauses | 182; 216 |
| Nodes cut off from some or all others | 47 |
| Bulk outages; periods of bulk errors; lowered budgets | 25; 6; 12 |
| Changes of a server's clock to -20, -3, 0 or +20 s, throughout the other faults; those that set it back | 404; 156 |
| Healthy periods | 13 |
| The other faults of the full set | At least 1 each |

Run 15 used the same seed, and added four faults that fill the disk of a node's log while the node is cut off. To fit 1,800 s it left out the
last seven scenarios and the replaced machine. It had the sequence of run 8 11 times, 22 power losses, 162 clocks set back and 11 healthy periods.

The stale peer is always one whose disk has had no flips since it was last empty, and the flips precede its partition. So
an intact copy of all damaged data exists. Damage to data that no other replica had is a different fault, whose outcome
[store.md](../docs/store.md#what-is-not-recovered) states; the audit does not inject it.

Outages without a step of a small session did not recur: each of the 46 outages that were counted in runs 12 to 14 before the hang had 16 to
1,215. One during the hang had 3, because each of the workload's three clients retries one session until it answers. So any fault that
blocks three sessions stops that workload. That could explain runs 9 and 10, but is not proven for them.

After runs 1 to 3, 6, 9, 10, 13 and 15 the stand-in held exactly the objects and bytes that the cluster listed as live, so no object had leaked.

## What fifteen runs missed, and the local fault driver

Independent checks of 0b37a27 found wrong answers of four kinds, and the audit had reported one request of one kind. Its fault
scripts were not in the repository either, so nobody could repeat a run. `run-local` now injects the faults on local clusters.

| Kind | Why the audit missed it | New rules |
| --- | --- | --- |
| A write, message or call runs again after a DELETE | Only a session with a single client was ever deleted, and its id was abandoned after any unknown outcome, which is exactly when the engine retries. No deleted session had a workflow or received a message. Conservation was summed over ledgers that were never deleted | `write_after_deletion`, `session_resurrection`, `recreation`, `deletion_conservation`, `call_outcome` |
| An older history, or another session's rows, after disk faults | A guard started a disk fault only while all stores were ready, so an intact copy always existed. The audit took the manual's list of limits for permission, and its checker had no notion of a correct refusal: a missing final export was a violation | `older_history`, `foreign_rows`, `silent_refusal` |
| A pause becomes a step's recorded failure | The step timeout kept its default of 30 s, the steps ran for milliseconds, and a paused owner's successor redid the work. A failure is recorded only if the pause falls within SQL, outlasts the timeout and causes no failover | `step_failure` |
| A shutdown is reported as damage | `error_code` could see it, and did once in 15 runs. A random SIGTERM rarely meets a cold scan that is still waiting when the process exits, 5 s later | `false_damage` |

**What a client can prove about a DELETE.** A request that was sent before a DELETE may still be in a socket, and is then a new write
that may create the session. So the rules count a write as received only if its reply or its effect was seen before the DELETE began. Each
write is sent once, because a client's retry is a new write too. A message or call never counts as a client's write.

**Random faults were not enough.** Three clients now race deletes with writes throughout the load. At 0b37a27 they caught the long poll
(69 times in the run below) and messages that create a deleted session, but never a repeated transaction or message. Those need a fault
between a commit and its acknowledgement. The driver makes that window by pausing the receiver, sending, pausing the sender and resuming the receiver.

**A disk loss needs evidence to be fair.** If all disks and all processes go back together, no node can know. So each scenario leaves a
witness, a damaged sector, an empty disk or a serving process that acknowledged the lost steps. A founder restored from before the
cluster grew, forced recovery and two clusters on one prefix are not covered.

Release build of 0b37a27, `--duration 300 --seed 1`, 123,878 attempts under load and 566 deletions:

| Scenario | Times run | Violations |
| --- | --- | --- |
| The load's own deletions | | 69 `write_after_deletion`, 137 `session_resurrection`, 4 `call_outcome` |
| `delete_during_retries` | 3 | 14 `write_after_deletion` among 18 writes, 7 `session_resurrection` |
| `delete_and_kill_sender` | 3 | 9 `write_after_deletion`, 6 `session_resurrection`, 3 `deletion_conservation` (deposited and refunded) |
| `delete_and_resume_sender` | 3 | 6 `session_resurrection`, 4 `call_outcome` (still waiting after 60 s) |
| `pause_all_servers`, `pause_all_nodes` | 3 each | 30 `step_failure`: all 18 workflows and 12 requests |
| `pause_one_server` | 3 | 3 `step_failure`, all of requests. The workflows completed on the next owner |
| `stop_during_transfers` | 2 | 1 `false_damage`. A run of this scenario alone had 10, in 3 of 9 stops |
| `replace_one_disk` | 3 | None |
| `restore_all` | 1 | 140 `older_history`, 12 `foreign_rows` |
| `restore_all_with_servers`, `restore_all_and_reboot`, `restore_two`, `restore_and_wipe`, `restore_and_damage`, `damage_and_wipe`, `damage_two_and_reboot`, `damage_sole_store_and_reboot` | 1 each | 64 to 120 `older_history` each |
| `wipe_two`, `restore_sole_store` | 1 each | None: that version already refused |

No import got `invalid_database` and no export was wrong, so only corrupted records show that those rules can fire. The same holds for
`recreation`.

Debug builds of the fixed code:

| Commit | Run | Result |
| --- | --- | --- |
| e99ebdf | Load for 170 s, seed 1 | 64,465 attempts, no violation |
| 8c676a2 | Load for 240 s, seed 1 | 90,485 attempts, no violation |
| 8c676a2 | The eleven disk losses, seed 2 | 2 `silent_refusal` in `restore_all_and_reboot`: the shard refused, but `/readyz` said 200. Fixed in 004631a |
| 347e4ef | Everything, seed 3 | 80,135 attempts under load with 627 deletions, and the eleven disk losses: no violation |

What went wrong on the way:

- The first shutdown scenario found nothing in nine stops. It limited servers to 4 threads and used a bulk outage, in which over half of the
  scans failed with `bulk_unavailable` just before the exit. With the default threads, half as many scans again, and slow bulk storage as well as
  outages, it fires. The three changes were not measured apart. It stays a race: repeat the scenario to be sure.
- `recreation` first reported 17 false violations. A repeated write had created the table before the workflow that re-creates the
  ledger, which then failed. A re-creation now counts only once that workflow has completed.
- `damage_two_and_reboot` ended in a refusal with one seed and an older history with another. The seed chooses the sector.
- The first run on the fixed code hung for minutes: all three stores had exited, because the tombstone of a deleted session with an id
  over 22 bytes exceeded the disk's limit on keys. The driver now aborts with `node_crash` and the node's last log line.

## Findings

### Fixed: a snapshot query got `corrupt_data` during a planned stop

One request of run 15 got status 500, which is not retryable: `no pack in manifest version 1 of session ... holds page 2081`. It
queried a live snapshot of an imported session of 24 MiB that had been deleted. That state had been exported correctly 3 s before.

| Seconds after the query began | Event |
| --- | --- |
| -2 to 10 | Bulk outage |
| About 0 to 8 | Two stores are down or unverified, one of them with an old disk |
| 4 | A serving process gets SIGTERM |
| 10.4 | The error. The client's next request finds its connection closed |
| About 11 | That process has exited |

So the query probably waited on the stopping process, and a read that the shutdown cancelled was reported as damage. The record does not name
the server, and the client released the snapshot without another query. So neither that cause nor the snapshot's integrity is proven.
No other request got `corrupt_data`, no other rule was broken, and the run was not repeated.
The cause was later reproduced and fixed: see [error-classes.md](error-classes.md).

### Fixed: a serving process that cannot write its log keeps its slots and serves none

An error in the audit's fault script exposed this. In run 14 the script filled a serving machine's disk, as planned, and then crashed
because its own state file was on that disk. So the disk stayed full, and the clock 20 s ahead, for 7 minutes instead of 8 s.

1. After 90 s the process's log, on the same disk, ended in the middle of a line.
2. About 80 s later, during a partition of the stores, a third of all sessions began to fail with `this process does not hold slot assignment`.
3. The control group listed the process with 5,462 slots. Its own `/readyz` said that it was not a member, and its map was stale.
4. Freeing the disk changed nothing for 3 minutes. A restart of the process ended the outage, after 7.5 minutes.

On one machine it takes 25 s: close the pipe of a serving process's standard error, and pause the process for 3 s. A second process with a
working log recovers from the same pause. Earlier runs missed it because a disk was full for 8 s, and the last block of the log still had room.

The checker reported 530 violations, all in the last three periods, which the crashed script had wrongly declared healthy. Those of
the first follow from the script's error alone: temporary files failed with `unavailable`, and steps were dated 20 s late. The
other two contain the hang. The first ten periods had no violation, and no answer of the whole run was wrong or lost.

A failed write to standard error had panicked in the task that watches the cluster map. Since a7b52c9 such a write is ignored, and
a panic in such a task ends the process. The reproduction above then recovers, and run 15 broke no progress rule.

### Fixed: a damaged replica that restarts as the only current copy

Run 8 added a restart to the sequence below, and failed at the first attempt:

1. Three bits were flipped in store 2's value files, and one in its log.
2. Store 3 was cut off for 12 s. Store 1 then restarted with an empty disk, and store 2 restarted too.
3. One flip had hit the headers of a tail segment, so store 2 could not load that shard. Its log ends at 110,224, store 3's at 107,953.
4. The shard stayed without a leader. Store 2 kept its files, and the logs and `/status` named the cause.

No client got a wrong answer up to there. But the only remedy was a forced recovery on store 3, which lost 1,444 acknowledged ledger
steps. The checker reported that under eleven rules. Since 589025a a node [corrects such damage alone](error-correction.md). Runs 12 to 14
repeated the sequence 33 times without a loss or an operator.

### Fixed: two timers of run 10 expired while the owner's clock was behind their deadline

At 10:53:11.97 two serving machines had their clocks set back by 20 s, during a bulk outage and under a budget of 15 MiB.

| Deadline | Expiry in the journal, by the owner's clock | The same in true time |
| --- | --- | --- |
| 10:53:09.992 | 10:52:55.007 | 10:53:15.007 |
| 10:53:10.480 | 10:52:56.325 | 10:53:16.325 |

Both deadlines had passed on every clock before the change, so neither timer was early in true time. The rule reads the clock in
the step after the timer. Probably the owner found each timer due before the change, and the outage delayed the commit. The record
cannot show when the owner compared the times, so that is not proven. Since adec211 a workflow's time never precedes its expired timers.
The rule was not changed. In runs 11 to 14, 37 of 38,358 occurrences ran while the system's clock was behind their deadline, and
the workflow's time was right in each.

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

## A false alarm after direct commits

A full local run with seed 3, after the new commit path, admission and local copy, broke one rule: `older_history`, 18 times in
`restore_and_damage`. The other ten disk losses and the load had no violation. No step was missing. The cluster had kept serving with all
its steps, probably because the zeroed sector now held a commit buffer's entry that nothing reads again. Until then this scenario had
always ended in a refusal, so the rule had never seen a repeated step's reply, which is the first reply and predates later steps.
The rule now dates such a reply by the first attempt that may have committed it, and requires all replies under one key to be equal.

The scenario had zeroed only the first sector that held the step's key, which since direct commits is the buffer's copy. It now waits until the
store's buffers are empty, so that the Raft entry is on that disk, zeroes every sector of the directory that holds the key, and fails if one remains
or none was in the log. It searches for the key's halves, because a sector's CRC splits about one copy in 20. With seeds 1 to 3, and in the three
other scenarios that damage a disk, every request after the loss was then refused.
