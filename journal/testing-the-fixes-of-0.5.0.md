# What the testers of 0.5.0's fixes found, and what nobody has run

Each group of fixes went to an independent model tester on real processes. Every one of them found a new bug, and nearly all found a regression from 0.4.0, although each fix had passed its own tests and the script that first showed its bug.

## What that taught

| Kind of fix | Outcome |
| --- | --- |
| A rule in an SDK that infers what the code means: which race loser is forgotten, which failed task is a bug, which argument needs a copy, when a cancellation may act | Each broke a correct program, two of them with lost or wrong money. A second rule did too. They were removed, so their original bugs are [known issues](../docs/known-issues.md) |
| A check of an untrusted file | Four testers in a row reached the engine's tables: by [shared pages](bug-imported-file-reached-other-tenants.md), [views](bug-imported-views-replaced-engine-tables.md), [an index on the schema table](bug-index-on-schema-table-hid-rows.md) and [a clone](bug-clone-repaired-malformed-source.md) |
| A new limit or charge | It refused or aborted work that 0.4.0 completed, in exports, wakes and a new ledger's first transactions |
| A rule whose inputs are stored facts, as in the store and the backup | Few regressions, each with a small fix |

The most productive method was to run one program on 0.4.0, on the new code, and across the upgrade, and to compare the three results.

The rolling upgrade from the real 0.4.0 binaries was run three times under load, with a rollback and `set-version 6`, on about 16,000 workflows. Nothing was lost. That was before the last fixes of restores.

## Leads

These come from reading the code. None has been run.

| Area | Lead |
| --- | --- |
| Backup | An expiry, `rebuild_image` and a purge after a shortened retention may load a large image whole, as [a past state does](bug-past-state-of-a-backlog-exhausts-memory.md) |
| Backup | Without cuts, an incremental image at the end of the queue becomes complete after 5 s, so uploads may grow quadratically again |
| Backup | Only the latest revision of the migrations is uploaded, so the cuts between two quick changes have the older one |
| Shard restore | It may forget a pending `--discard-history`. Any lasting error of one target may block its release. A second loss after a forced cancellation may hide lost sends |
| Reads | Every timeout lowers the limit of reads, and only small reads raise it, so it may stay low after an outage |
| Hot tier | A request for credit names only an account's largest waiting charge, so a step that would fit may be refused. `pace_record` waits for up to 4 s under the write lock |
| Deletes | Only 1,024 ended epochs are kept, so a mass delete during a change of leader may report `unknown` |
| SQL | A user's table named `json_each` should shadow the function in the engine's SQL for restores |
| Transactions | A hung function keeps the long lock's grant for up to 10 minutes. A waiter for much memory can be overtaken by its own session without a bound |
| Python client | SQL that is not a `str` ends the stream at its second use (seen once). A refusal is repeated without a delay if a proxy removes `Quirelog-Bound-Sequence` |
| Python workers | A workflow of 0.4.0 with `localcontext` around a step now passes that context on, without a marker. A keyed retry across the SDK's upgrade has other JSON if 0.4.0 dropped a default |
| Django | Under its test runner, an instance from outside a block may be bound to the test database's name |
| TypeScript client | Private fields that Babel or swc has compiled may be sent as `{}` |
| Rollback | After a session restore with reassigned keys, 0.4.0 derives keys by position again |
