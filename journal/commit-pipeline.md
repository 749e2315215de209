# The owner's commit pipeline

## Problem

A process commits tens of thousands of steps a second over thousands of sessions. Readers need immutable snapshots, the
replies of the store must be handled even if nobody waits for them, and an idle session must cost no task or timer.

## Decisions

These were made by reasoning; the alternatives were not built.

- **Snapshots.** The pages changed since the manifest are a persistent map. `commit` takes the view by value, so when no
  reader shares the snapshot it is updated in place and no node is copied.
- **Replies.** One task per shard awaits replies in submission order. A task per commit would cost a spawn and a wake-up
  each. Letting gates poll the replies would stall the pipeline when a client disconnects.
- **Outcomes.** A fenced request returns the last LSN of its epoch, so every open gate gets an exact answer. After a
  timeout the outcome is unknown and the session is given up: only a new epoch can settle it.
- **Epoch checks.** A read always sends one. Waiting for an outstanding commit's acknowledgement looks equivalent, but
  that commit may have been applied before a takeover that preceded the read.
- **Staged commits.** The tail is checkpointed by an ordinary edit first, which costs a round trip and needs no second
  checkpoint path. Readers wait while the committing edit is in flight: a pin elsewhere could already see the new state.
- **Eviction.** A clock sweep drops whole tails and keeps the epoch. The holds on packs stay, because an older view may
  still share them.

## Measurement

`measure_maintenance` times the `commit` call for one invoice on one ledger: 8 to 12 us on a shared machine. That
includes encoding the deltas, updating the snapshot, credit, and the in-memory store applying the record.

## Pipelined against waiting for each commit

`window_record_count = 1` in `PagesConfig` makes a session wait for each commit; the default is 1,024. `post-invoice` on
an idle 32-core virtual machine, commit `e380dcd`, 5 s per rate, one run each:

| Load | Pipelined | Waiting |
| --- | --- | --- |
| One ledger, 500 steps/s | p50 1.3, p99 2.2 ms | p50 1.5, p99 6.2 ms |
| One ledger, highest rate | 10,000/s at a p50 of 2.1 ms; saturated at 14,000 | 800/s at 1.4 ms; saturated at 1,200 |
| 50,000 ledgers, 60,000 steps/s | p50 4.8, p99 12.6 ms, 210 us of CPU | p50 867, p99 6,900 ms, 273 us |

The busiest ledger gets 2.6% of the steps, so waiting caps the whole skewed workload too. Pipelining stays.
