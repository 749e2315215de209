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

`audit/tests` corrupts a real record in 54 ways, and expects the matching rule each time. Every rule has such a case.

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
| Errors have the documented code, status, `retryable`, `outcome` and `Retry-After`; flipped bits in a GET are repaired | `error_code`, `error_format` |
| No shard exceeds its limit, which is above the budget only while falling to a lowered one | `hot_budget`, `enforced_hot_budget`, from the cluster's own figures, three times a second |
| No object key is written twice | `object_keys` |

**Not checked:** external calls (at least once, stable key, only after durable steps); the order of messages;
version markers, `continue_as_new` and schedules; retention; the SQL sandbox, limits and token scopes;
forced recovery; a real S3 service; every speed and memory figure. The virtual machines' power
loss keeps direct writes and whole 4 KiB blocks, and any fsync saves all renames. So it cannot show a missing fdatasync on the
Raft log, a torn block or a missing directory fsync.
