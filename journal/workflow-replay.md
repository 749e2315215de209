# Matching a replay to the journal

## Problem

A workflow function is run again from its start after every crash or long wait. Its steps may be concurrent, its code
may have changed, and a `transact` closure should be able to borrow local variables. A replay must reach exactly the
state of the first run, or stop.

## Options

The first two were rejected on paper, not built.

1. **Match by position.** Concurrent steps complete in an order that their start order does not determine, and an
   inserted step would silently receive its neighbour's result.
2. **Match by name, and let each step's future look up its own result and do its own write.** On replay all results
   are ready at once, so a race is won by the first branch polled rather than by the recorded winner. Worse, a future
   that workflow code stops polling (the loser of a `select` that is kept) can sit in the session lock's queue and
   block the whole ledger.
3. **One executor that completes one step at a time.** A step's future only registers (kind, name, occurrence) and
   waits. The executor delivers one journal entry, polls the function until every branch waits, and then delivers the
   next. Live and replayed runs go through the same delivery, so `join`, `race` and even `FuturesUnordered` repeat
   their order with no code of their own. An entry that matches no waiting step is a mismatch.

## Choice

Option 3. Its consequences:

- The executor owns the transaction, but the closure lives in the function's future. Requiring `'static` closures
  would make users clone every variable. Instead the executor polls the function inside the transaction and passes the
  connection in a scoped thread-local. No `unsafe` is needed.
- A closure that calls `unwrap` panics on a page miss, which is routine on a cold ledger. So a panic is caught around
  the closure alone, and counts only if the run had no page error.
- Entries that need nothing from the database (recorded values, expired timers, results of attempts) are delivered at
  once and written with the next transaction. A sleep between two steps therefore adds one commit, not three.
- A version marker has no entry in an old journal. Live runs record a pending marker before any other step, so on
  replay a marker that is not the next entry must be newer than the journal, and yields 0.
- The idempotency key of a `run` step is recorded as its own entry instead of being derived from the workflow's
  identity. Then a deployment that renames a step whose call was in flight is a mismatch, not a second charge under
  a new key.
- Wrong guess: that one interrupting cancellation is enough for compensation. Writing the example's transfer showed
  that a cancelled `call` leaves the sender unable to tell whether to refund, and that a first cancellation can
  interrupt the refund of an ordinary failure. `defer_cancellation` was added for both.

Two of these claims were wrong. `FuturesUnordered` did not always repeat its order ([wake-ups](bug-wake-order-swaps-steps.md)),
and a marker that yields 0 after a suspension reorders other steps ([markers](bug-marker-swaps-steps.md)).

## Measurements

`cargo bench -p quirelog --bench workflows`: one thread, in-memory store, a shared 32-vCPU machine, one run. A step is
a one-row UPDATE, and its time includes the page layer and the store's state machine.

| | Result |
| --- | --- |
| Consecutive `transact` steps, mean of each 10,000 of 100,000 | 23-27 us, 24 first and 23 last |
| Replay of 100,001 / 200,001 / 300,001 entries after a crash | 187 / 388 / 382 ms: 1.3-1.9 us an entry |

With the durability wait before an attempt removed, the test
`attempts_share_one_key_and_never_see_a_step_that_is_later_lost` fails, as it should.
