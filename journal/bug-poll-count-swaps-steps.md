# Branches of `tokio::join!` that awaited a shared step exchanged their keys

**Found by** an independent model tester who reviewed the fix in `bug-trial-polls-change-replay-order.md`.

**Symptom.** Two branches of `tokio::join!` awaited one `Shared` transaction and then paid a supplier each. After a replay, with no fault, one supplier was paid twice
and the other never, and the workflow completed. With `stream::select`, 12 of 1,000 random programs gave a step the result of another.

## Cause

These combinators begin each poll with the next branch. A `Shared` step shows its result to several branches in one poll, so their order depends on the number of
earlier polls. The journal kept only the first trial poll of each step, and left out that of the entry's own step.

## Fix

At cluster version 4 an entry stores how often each step was polled, and a replay repeats that. A journal that begins at that version is marked as exact: an entry without a row
implies one poll of its own step, so sequential transactions, timers and signals still store nothing. A retry replaces the delivery of a removed entry with one more poll.

| Rejected | Why |
| --- | --- |
| Implying that poll in every journal, or at cluster version 3 | A cancellation shows several results at once too. acb5a70 would replay the compensations of a `tokio::join!` in another order than this release |
| Reloading the workflow whenever one result starts several steps of one name | Every fan-out does, so a loop of joins is quadratic, and attempts in progress are repeated |
| Counting the wake-ups of one result, to detect `Shared` | A `FuturesUnordered` around the join merges them |

A count is stored modulo 27,720, which bounds the replay of a long attempt and is exact for joins of up to 12 branches.

## Entries from before cluster version 4

They lack the counts, so their order cannot be reproduced. If such an entry [is shared](bug-retry-misses-shared-step.md) and precedes two steps of one name, a second replay probes it (`probe_branch_order`).
The workflow pauses if further polls change the order of the steps of one name that the entry started, or if several branches awaited it and it started one step only, as under a stream's consumer.
A `resume` accepts the replay's order. A workflow that is in memory during `set-version 4` stores counts from its next load on.

**Still open.** The consumer of a `stream::select` takes its steps while the branches are not polled, so no probe sees the rotation. If it starts none or several at once, or a `FuturesUnordered` is inside the `Shared`,
its polls are those of a `join_all` or of a single branch. Pausing for those would stop every earlier workflow that uses `Shared` and repeats a name, although they replay correctly.

## Tests

`replay_order::rotating_combinators_over_a_shared_step_replay_in_their_first_order`, and `retry_keeps_the_order_of_a_rotating_join` for the removed entry.
In `http/restore.rs`: `journal_that_began_before_version_4_records_the_order_of_a_later_rotating_join`, `rotating_join_that_ran_before_version_4_pauses_until_resumed` and
`other_joins_of_a_shared_step_that_ran_before_version_4_replay_without_a_pause`. `known_issue_rotating_stream_with_a_joining_consumer_that_ran_before_version_4_pauses` is expected to fail.

## Cost

One more row for each journal, one for each attempt that was polled more than once, and one for each step of a journal that began before version 4. One more lookup for each step.
A replay polls the code twice for most entries instead of once. None of this was timed.

A journal with such shared entries is replayed at least twice at each load. It pauses also where the replay has the right order. Without counts, 169 of 1,500 random programs with `FanOut` paused and none exchanged
a result unnoticed. Of 1,200 programs without `Shared`, 1 paused needlessly.
