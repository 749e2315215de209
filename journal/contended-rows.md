# Transactions on one busy row

**Problem.** Interactive transactions kept a p99 of 15 ms only up to 12,000 a second (T1: 30,000). At 20,000, [all of the slowest 1% were on the ten busiest ledgers](where-the-time-goes.md), with most cores idle.
The busiest gets 2.6% of the load, and each of its transactions reads and writes one row.

## The limit

A client gets no row before it is durable. So the next transaction on a row waits for the previous commit's quorum (Q), and then for its own client's round trip (C). One row commits at most 1 / (Q + C) times a second.
T1 needs 780, so Q + C must stay well below 1.28 ms. At 20,000 steps a second, Q alone was [1.4 to 1.6 ms](figures-of-0.4.0.md#where-the-gaps-are), of which 0.4 were the wait for a batch. Without that wait and with C at 0.3 to 0.5 ms,
a row saturates at 600 to 750 a second, which is a load of 23,000 to 29,000. **So T1 is out of reach while rows are gated**, unless the quorum becomes faster. A worker's function is not gated, and its row's limit is 1 / C.

## What the cycle contained besides

| Cost | Change |
| --- | --- |
| Each transaction first ran without the lock, and its commit queued for the lock only to fail. A worker's whole workflow ran twice | After conflicts in a row, transactions take the lock at once. Each further conflict doubles their number, and an overtaken transaction that passes validation ends it |
| The epoch check was sent once the lock was held, and could miss the batch of the previous commit | It is sent when the request arrives. Any proof after the arrival is enough, since the view is durable and of that epoch |
| The previous commit waited up to 1 ms for its batch | A lock holder asks the store client to flush, at most eight times in a flush interval |
| The holder's reply, and its client's next request, waited for other messages to share a write | Both are written at once |
| Three tasks with a timer for each transaction, which nearly always ended first | One queue for all. Only a lock holder still has a timer |

"Lock for a while after any conflict" was rejected on paper: it would limit a ledger with many rows and rare conflicts to 1 / (Q + C) too. With the doubling, the expected number of locked runs stays small while under half of the overtaken ones conflict.

The first version gave a predicted lock the idle timeout of 10 ms, and took its expiry as a sign that locking was useless. On a starved machine each expiry then released a burst of optimistic runs. It now has the full 40 ms,
which is the bound that other steps already had.

## Built and removed: provisional rows

Commit `849668fb` has the code. The commit "Let transaction functions run ahead of the quorum, and lock busy rows at once" sent rows to `run_transaction`'s function before they were durable, in all three clients. The client returned the function's value or error only after
the server had confirmed the state. That removes Q from the cycle, and one round trip to the quorum from every transaction. It was removed because a client's function is ordinary application code: nothing stops it from acting on a row
that a failover then loses.

## Measurements

Real processes on tmpfs, with 200 ledgers, so that the busiest gets a tenth of the load. The three builds ran at the same time, three times, **on 32 cores with a load average of 90 to 120**. Each wake-up then waits for a core,
which lengthens C far more than the batching does, so these runs understate the last three changes. Every ledger matched. The gated build also has the [cheaper step path](step-path.md), which the other two lack.

| Build | p99 at 3,000 a second, ms | Completed of 4,500 a second | Of 6,000 | Serving CPU at 3,000, us |
| --- | --- | --- | --- | --- |
| Before | 356, 310, 32 | 2,747, 3,359, 3,644 | 3,499, 4,062, 3,679 | 816, 816, 819 |
| Gated, with all changes | 270, 33, 19 | 3,218, 3,880, 3,954 | 3,558, 4,370, 4,177 | 747, 748, 752 |
| Provisional rows, with the first and the last change | 45, 16, 12 | All three times | 4,156, 5,917, 5,077 | 690, 714, 711 |

So the gated changes together raised the saturated rate by 2 to 17%, and provisional rows by 19 to 46% at 6,000. The changes were not measured one by one, since the noise exceeds each of them.

**Not done.** The holder's statements and the lookup of its key still run after the gate instead of during it, which keeps a dropped request free of effects. That is an estimated 0.1 ms of the cycle.
