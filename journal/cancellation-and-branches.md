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
| **Wait until no scope is open, as 0.4.0 does** | Chosen. It keeps the invariant, and a batch whose scopes keep overlapping runs to its end |

No option can stop every batch and keep the invariant: the core cannot know whether a scope will await a step of another branch, and the result of that step can begin another scope.

## Why the delay failed

It claimed to show the code only what a slower disk could. An independent model tester put a 12 s attempt beside a payment in one scope, so a cancellation delayed the debit by 5 s. A timer of 6 s then won against the payment, which left a debit without its settlement,
and a `call` with a deadline of 4 s was not run after the debit. Both paid without the cancellation. The core cannot see a deadline that the code has only computed, so no delay is safe.

**Test.** `cancellation::pending_cancellation_does_not_delay_a_transaction_beside_an_attempt`.
