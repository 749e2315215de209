# Retrying, finding and resuming workflows

**Status.** The choice of the removed entries was replaced by [retry as crash recovery](retry-as-crash-recovery.md).

## Problem

A missing table or one malformed approval failed a month-end close for good, with its period still locked. `resume` returned
200 and did nothing. Rolling one process back paused closes, and they stayed paused after the roll forward. The tests missed
both because they asserted exactly that: `failed` was final, and a pause ended with a manual `resume`.

## Which entries a retry removes

| Option | Why not |
| --- | --- |
| Truncate the journal at the last failed entry | A concurrent step that committed after the failure runs twice |
| Remove every failed entry | After "credit failed, refund committed", the credit runs on top of the refund |
| Remove only failures at the journal's end | Safe, but `join(fails, commits)` can never be retried |
| Record at failure time which step caused the error | Code maps errors freely, and workflows that 0.1.0 failed have no such record |

Chosen: ask the code. Replay has no effects, so a dry run withholds the failed entries. If a later entry does not replay without
them, the workflow reacted to them, and they are delivered and kept. What is still withheld at the end is removed.

The first version had only that pass, and was wrong. Steps match by name and occurrence, so with a failure withheld, a concurrent
branch can take the entry of the failed branch's compensation if both use one name. A first, ordinary replay therefore notes which
entries started a journaled step, and those are never withheld. `retry_is_refused_after_a_compensation` has that shape.
That was still not enough: see [bug-retry-reruns-compensated-step.md](bug-retry-reruns-compensated-step.md).

Other cases found by reading the code:

- A failure deleted the workflow's pending calls, so a retry of `try_join(call, fails)` would have waited for ever. A failed
  workflow now keeps its calls and stores their replies until it is pruned. One that 0.1.0 failed has lost such replies.
- Pruning deletes a journal from its end over several transactions. A retry in between would repeat committed steps, so an expired
  workflow is refused, and a partly pruned row is expired by any clock.
- Rewriting an exhausted `run` attempt into a retryable one would keep its history, but it registers an operation earlier than the
  original run did, and shifts the occurrences of concurrent steps of that name. The entry is removed instead.

## Failed calls

At first neither end of a failed call could be retried, so one missing table in a subsidiary ended a consolidation for good. A second call would repeat
the callee's committed steps, and a retry of the callee alone could credit an account after the caller had refunded. So the retry starts at the caller,
whose dry run shows that it has not reacted to the error. It removes the reply, and puts a retry message in the outbox in the same transaction. The
callee plans its own retry on receipt, which continues down a chain of calls. The journal lacks a call's target, so the dry run records it.

The callee always replies: a refusal becomes the caller's new error, since an error of the delivery would block the outbox. A deleted target is
refused up front, because the usual check of a call would report it as never run.

## Signals that do not decode

Skipping such a signal would need no operator. But programs handle that error today, and their journals would no longer replay. A
version marker at the point of the error fixes that and breaks the opposite case: code that later accepts the payload no longer
reaches the marker. So the wait still returns the error, and a retry discards the signal, unless the deployed code now decodes it.

## Resuming after a deployment

A wake time on paused rows would open each such session for ever, to run code that cannot have changed. Code changes only with the
owner, so each process reads the shards' index of sessions with paused workflows when the slot map changes, and every 30 s, and makes
one dry run for each slot assignment. A dry run cannot tell whether a panic or hang in a step is fixed, so a hang stays paused, and [a panic needs another release](deployments.md).

## Search

The shards count only failed and paused workflows. Indexing names or other statuses there would add bytes to every commit record, so
other searches ask each session's owner, 16 at a time. A wait is stored in the row's unused `output` column, which needs no new
version of the tables. The extra UPDATE for each wait has not been timed.

On a local cluster of three serving processes (the optimized dev profile, a shared 32-core machine at a load of about 100), with 5,000
sessions that were all open, of which 1,250 had a failed workflow and 3,750 a waiting one:

| Operation | Time |
| --- | --- |
| Search for `failed`, two runs | 0.38 s, 0.44 s |
| Search for `waiting`, which asks all 5,000 | 1.56 s, 1.57 s |
| Search for `paused`, with no match | 6 ms, 16 ms |
| `retry-all`, one run. All 1,250 then completed, each with exactly one row inserted | 2.2 s |
