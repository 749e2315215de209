# Cancellation beside a deferral

## Problem

A cancellation is one journal entry that ends all steps in progress, so it waits while any branch is inside `defer_cancellation`. In a batch of five branches one of them always was
([the bug](bug-overlapping-deferrals-lose-cancellation.md)). A fix had to keep the journal's format, since a cluster can be rolled back, and had to keep the promise that a scope runs to its end.

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
| --- | --- |
| Fail the steps outside a scope at once, each with an entry of its own | `try_map_concurrent` and `TaskGroup` then drop the other branches, also between a debit and its refund. A cancellation would also happen more than once |
| Let no new scope begin while a cancellation waits | A compensation is such a scope, and must run. Python's `with` cannot wait |
| Infer the branch from the commands | A worker's steps have no branch, and the end of one of two scopes looks like the start of a third |
| **The SDK marks the steps of a scope, and the core withholds the others** | Chosen. The journal has only entries that earlier releases replay |

## Details

A scope can await a step that began outside it. If it has no step of its own in progress, withholding would stop the workflow for good, so then the other steps continue. That rule also covers
workers that mark nothing. A scope that waits for its own step and for another branch together gets only the former.

A running attempt and the entries without an effect are not withheld. Each branch can therefore begin one more scope after the request.

A worker begins the function of its oldest transaction by itself, and that one may be withheld. To let it apply the core's rule would have put one decision in three places. So while a cancellation is pending, the
server sends no live activation, and names the step of each transaction. If a function may have begun before that, the workflow is replayed, since no run calls a function twice.

A batch whose items consist only of a scope is still not interrupted, as a loop of scopes never was.
