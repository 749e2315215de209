# The index of workflows

## Problem

A search opened every session, except for `failed` and `paused`: 4 to 9 minutes for a million hot ones, and a download of each offloaded one. The first page should take 200 ms (M4), without a cost to a workflow of one record, and with every acknowledged change.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| The changed rows in each commit record | Exact, but every step of a workflow pays, and the shard must merge rows on the commit path |
| Only a filter of names and statuses | A first page opens 35 offloaded ledgers, and the slowest GET alone takes 200 ms |
| A separate index that lags | A search would miss a workflow that was just acknowledged, which it never did |
| Rows that are valid for one LSN | No new field, but every ledger with any step in the last seconds must be asked |
| **Rows that are valid for one revision, which commits carry** | Chosen |

`update_summary` advances the revision. A session whose revision the index lacks matches every search and is asked. So a lost or damaged entry costs only time, and the index is not part of the replicas' comparison.
Each owner lists such sessions every 10 s, and indexes those whose revision has not changed since the last listing. The same loop covers released data, a restore and a crashed owner.

A workflow of one record leaves the revision alone, and sets three bits of its name in the summary. Completed workflows have only such a filter, so a search for them opens the sessions that may have one.
A running workflow's row can change without `update_summary`, so its session has a filter and no rows.

The summary is a released format. Its `Option` of the wake time became an enum whose first two variants have the old encoding and mean "not indexed". A session without workflows pays no byte, and another 3 to 7 for each record.

The rows, at most 640 bytes, are only on disk. Memory has 32 bytes for each session in a tree, and the key of its value. Rows in memory would take about twice that, by estimate.

## Measured

`quirelog-bench million --phases search`: 130,000 offloaded ledgers with 1 to 5 workflows, and 960 active ones at 500 steps/s, on one machine with a load average of about 100. One run, 11 searches each.

| First page of | p50 | Slowest |
| --- | --- | --- |
| `waiting`, or a common name | 37 ms | 67 ms |
| `waiting` with a prefix | 8 ms | 16 ms |
| `failed`, of which there are 20 | 26 ms | 40 ms |
| A name that no workflow has | 118 ms | 149 ms |

The last two were complete in one page. No idle ledger among those watched was opened. The last search asks the active ledgers whose workflows changed in the last 20 s, 64 at a time.

## What stands in the way

- A page asks about 512 such ledgers. With thousands of them, the first page of a rare name is empty and has a cursor.
- An upgrade or a restore opens every session once, eight at a time in each process. The backup does not hold the rows.
- A killed store node with 130,000 such ledgers was ready after 2.9 and 4.7 s, and took 2.5 s of CPU time. It then had about 1 KB of resident memory for each, which includes the replayed log and what the load has freed. That is twice M2.
  Its load still visits every session.

## Passes over all sessions

`query-all`, `migrate-all`, a search and the indexer close a session that they had to open. A migration of an offloaded session offloads it again, since its tail would otherwise stay hot. The pages that they read still pass through the caches; that effect was not measured.

**Tests.** quirelog `http/workflow_search.rs`; state `workflow_index.rs`.
