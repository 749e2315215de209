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
| **Wait until no scope is open, as 0.4.0 does** | Chosen. It keeps the invariant, and branches whose scopes keep overlapping run to their end |
| **Also lower the limit of `map_concurrent`** | Chosen, in Rust ([below](#a-lower-limit)). It stops the usual batch |

No option can stop every batch and keep the invariant: the core cannot know whether a scope will await a step of another branch, and the result of that step can begin another scope.

## Why the delay failed

It claimed to show the code only what a slower disk could. An independent model tester put a 12 s attempt beside a payment in one scope, so a cancellation delayed the debit by 5 s. A timer of 6 s then won against the payment, which left a debit without its settlement,
and a `call` with a deadline of 4 s was not run after the debit. Both paid without the cancellation. The core cannot see a deadline that the code has only computed, so no delay is safe.

**Test.** `cancellation::pending_cancellation_does_not_delay_a_transaction_beside_an_attempt`.

## A lower limit

The failed options delayed steps that the program had a right to. `map_concurrent` promises only *at most* `limit` items at a time, so the start of an item beyond the first `limit` is the one delay that a program must already allow.

While a cancellation waits, the Rust SDK suspends the first steps of such an item for as long as another item of the same combinator is inside a scope (`branch_tree/batch_items.rs`). Items that have had a result or begun an attempt are never delayed.
When the last scope ends, the steps resume and the cancellation interrupts them, as it would in a sequential loop. If a scope elsewhere still defers it, the batch continues in groups.

Not starting the item at all would need a journal entry, since a replay must start it at the same point, and 0.4.0 could not replay that entry. A suspension needs none: the item's code runs to its first step in both cases.

An item's scope could still poll for a later item, and would then wait for ever. A Rust branch can await another only by repeating steps, so an item whose scopes have had a second timer or 65 results suspends no other.
Such a poll is delayed, and a batch of such scopes is not interrupted.

| Not interrupted | Why |
| --- | --- |
| Items that are wholly inside a scope | No step may be interrupted, as in a sequential loop |
| A fixed set of branches that each loop, or two batches side by side | No limit relates them |
| A semaphore or a pool in Python or TypeScript | A free permit is a promise to run, and a scope can await any task. A worker's steps also have no branch |

**Tests.** `pending_cancellation_does_not_starve_a_scope_that_awaits_later_items` and `batch_that_a_cancellation_cannot_interrupt_runs_to_its_end`, in `cancellation.rs`.

**Cost.** A scope that waits for a signal which only a later item causes now waits until it is cancelled by force. Each poll of an item updates a map, and each activation during a pending cancellation visits the items in progress.
