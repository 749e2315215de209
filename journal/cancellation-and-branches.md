# Cancellation beside a deferral

## Problem

A cancellation is one journal entry that ends all steps in progress, so it waits while any branch is inside `defer_cancellation`. In a batch of five branches one of them always was
([the bug](bug-overlapping-deferrals-lose-cancellation.md)). A fix had to keep the journal's format, since a cluster can be rolled back, and had to keep the promise that a scope runs to its end.

**Invariant.** Until it is delivered, a cancellation changes nothing that the code can see, except as a slower disk could. It is never delivered before a message that the code has begun.

## Options

The first three were compared by reasoning. The fourth was built (b4b1d480, 0e3314f7) and removed before a release.

| Option | Result |
| --- | --- |
| Fail the steps outside a scope at once, each with an entry of its own | `try_map_concurrent` and `TaskGroup` then drop the other branches, also between a debit and its refund. A cancellation would also happen more than once |
| Let no new scope begin while a cancellation waits | A compensation is such a scope, and must run. Python's `with` cannot wait |
| Infer the branch from the commands | A worker's steps have no branch, and the end of one of two scopes looks like the start of a third |
| The SDK marks the steps of a scope, and the core withholds the others | It stopped every batch, but [six of six programs](bug-cancellation-withholds-steps.md) whose scope depended on another branch hung or answered wrongly |
| Withhold only the transactions that begin as a scope ends | Not built. Another scope's transaction must overtake them, and that scope may await them afterwards, so they would commit out of order |
| **Delay all transactions, in order, until the running attempts have ended** | Chosen. It keeps the invariant, and stops only some batches |

No option can stop every batch and keep the invariant: the core cannot know whether a scope will await a step of another branch, and the result of that step can begin another scope.

## Details

The last transactions of the scopes collect in the queue. When no attempt is running they commit, the steps that they begin queue behind them, and after the last one no scope is open.
A step outside a scope that is already between them begins a new scope, so the queue is drained before the next delay, which gathers all branches again.

An attempt may be waiting for a delayed transaction, so all delays of an execution end within 5 s of the first. There is none if a timer is due in that time, since it could win a race.
