# Contradictions in the manual of 0.4.0

A model reader who listed the promises of 0.4.0 found 18 places where two pages, or a page and the project's brief, disagree. Each was settled by reading the code that decides it.
Where the brief is on the other side, the row says whether the system changed.

| | Disagreement | Outcome |
| --- | --- | --- |
| 1 | P1 says "any crash", but overlapping crashes can leave a shard waiting, and two lost disks lose steps | A lost disk is no crash, and the fault model says so. P1 now refers to the conditions of progress. The wait with an intact majority is [a bug](bug-wait-for-a-third-node.md) |
| 2 | A snapshot lasts for `ttl_ms`, but a purge or a shard restore ends it | Both are an operator's explicit commands, not cleanup, and the reader gets an error. The guarantee names them |
| 3 | `--fill-rate` is the most that processes download, but some transactions download a whole session regardless | The rate limits background downloads, and the page says so. The other download is for one transaction that keeps waiting for pages, runs beside it and ends with it. A reopen causes none |
| 4 | The brief moves data past a threshold, but idle small sessions move whole | Deliberate, and only in a shard that is over half full: see [idle tiering](idle-tiering.md) |
| 5 | A kill "does not change an answer", but three kills pause a workflow, and a failover near a delete fails a write | The first sentence of the guarantees names both |
| 6 | Nothing leaves a process before it is durable, but a worker's function sees such state | The concepts name that exception and its rule |
| 7 | Every read of an absent session is `not_found`, but transactions read it as empty, and a failed one can leave a migrated session | The API's page states all three |
| 8 | A query is read-only and never blocks steps, but commits migrations | The API's page says so, with `migrate=false` |
| 9 | `--keep-idle-sessions-hot` works "at any use", but sessions are promoted above 73% | The option's text and the page give 73% |
| 10 | Active small sessions stay hot, but are offloaded from 60% use | The architecture states the conditions |
| 11 | No step fails because of the backup, but a slowed shard's steps get `overloaded` | See [the backup's gaps](bug-bucket-outage-drops-backup-history.md) |
| 12 | An outage leaves no gap while the budget has room, but 1,024 images cause one | The same |
| 13 | No keyed write runs again after a delete, but the guard lasts for `--retention` | That sentence is in the changelog of 0.4.0, which stays as released. The guarantees have the limit, which is that of every idempotency key |
| 14 | Steps guarantee the same in every language, but a large result and a race's loser differ | The workflows' page names both differences |
| 15 | Python pauses code that blocks for 5 s, but a blocked worker is lost after 2 s | Both hold: `run_worker` pings while workflow code blocks, but not while a step's function does. The page says which |
| 16 | After a failover "nothing has committed", but Django's driver can report that it may have | The second is a commit without any reply, and Django's page names it |
| 17 | An open savepoint fails a step, but an interactive commit releases it | The rule names that exception |
| 18 | One request id gives one snapshot, but a past state can get two | [A bug](bug-late-copy-of-a-write.md) |
