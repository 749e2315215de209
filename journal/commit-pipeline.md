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
