# Cancellation beside a deferral

## Problem

A cancellation is one journal entry that ends all steps in progress, so it waits while any branch is inside `defer_cancellation`. In a batch of five branches one of them always was
([the bug](bug-overlapping-deferrals-lose-cancellation.md)). A fix had to keep the journal's format, since a cluster can be rolled back, and had to keep the promise that a scope runs to its end.

**Invariant.** Until it is delivered, a cancellation changes nothing that the code can see. It is never delivered before a message that the code has begun.

## Options

Withholding (b4b1d480, 0e3314f7) and the delay (685628a9) were built, and removed before a release. The others were compared by reasoning.

| Option | Result |
| --- | --- |
| Fail the steps outside a scope at once, each with an entry of its own | `try_map_concurrent` and `TaskGroup` then drop the other branches, also between a debit and its refund. A cancellation would also happen more than once |
| Let no new scope begin while a cancellation waits | A compensation is such a scope, and must run. Python's `with` cannot wait |
| Infer the branch from the commands | A worker's steps have no branch, and the end of one of two scopes looks like the start of a third |
| The SDK marks the steps of a scope, and the core withholds the others | It stopped every batch, but [six of six programs](bug-cancellation-withholds-steps.md) whose scope depended on another branch hung or answered wrongly |
| Withhold only the transactions that begin as a scope ends | Not built. Another scope's transaction must overtake them, and that scope may await them afterwards, so they would commit out of order |
| Delay all transactions, in order, until the running attempts have ended, for at most 5 s | It stopped only some batches, and defeated deadlines (below) |
| Lower the limit of Rust's `map_concurrent` | It stopped the usual batch, but [hung a correct one](#a-lower-limit) |
| **Wait until no scope is open, as 0.4.0 does** | Chosen. It keeps the invariant, and a batch whose scopes keep overlapping runs to its end |

No option can stop every batch and keep the invariant: the core cannot know whether a scope will await a step of another branch, and the result of that step can begin another scope.

## Why the delay failed

It claimed to show the code only what a slower disk could. An independent model tester put a 12 s attempt beside a payment in one scope, so a cancellation delayed the debit by 5 s. A timer of 6 s then won against the payment, which left a debit without its settlement,
and a `call` with a deadline of 4 s was not run after the debit. Both paid without the cancellation. The core cannot see a deadline that the code has only computed, so no delay is safe.

**Test.** `cancellation::pending_cancellation_does_not_delay_a_transaction_beside_an_attempt`.

## A lower limit

Built in 55a32f5b and e7cd515c, and removed before a release. `map_concurrent` promises only *at most* `limit` items at a time. So while a cancellation waited, the Rust SDK suspended the first steps of an item beyond the first `limit`
for as long as another item was inside a scope. That needed no journal entry, and stopped batches of 20 items with five kinds of first step. An item whose scopes had had a second timer or 65 results counted as polling, and suspended no other.

A model tester then cancelled a batch whose first item awaited, inside a scope, a signal that its last item sends. It waited for ever, where 0.4.0 completes it.
Exempting a scope that awaits a signal or a reply gives no invariant: a `run` step can retry until a bank has the whole batch, and one long timer can expire where a later item would have won the race.
Any step of a scope can depend on a later item, so no suspension is safe.

**Tests**, in `cancellation.rs`: `pending_cancellation_does_not_block_a_scope_that_awaits_a_later_items_signal`, `pending_cancellation_does_not_starve_a_scope_that_awaits_later_items` and `batch_that_a_cancellation_cannot_interrupt_runs_to_its_end`.
