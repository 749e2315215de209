# Waits and budgets

## Problem

Testers found six ways in which something that only waited kept what others needed: memory for open transactions, a worker's runs, a session's executors and the hot tier.
The invariant: nothing waits without a bound while it holds a permit, a lock or memory; every byte and slot is charged; one session gets only its share.

Figures are from single runs of the testers' scripts on development builds, on a shared machine. The options that were not chosen were rejected by argument, and not built.

## Memory of a worker's transaction

A transaction's log cannot be discarded, so it must not wait to grow.

| Option | Why not |
| --- | --- |
| Roll back and retry after a backoff | Equal transactions can refuse each other again, without a bound |
| Reserve the limit of 128 MiB for every transaction | A session could run two |
| Let the oldest exceed the pool | One for each session is no bound for the process |
| **Roll back, and wait for twice the refused size before the next run** | Chosen. At the limit of a transaction's size no growth is refused, so there are about ten runs at most |

The worker's permit is taken first and the memory second, and a holder of memory waits for no permit. So there is no cycle.
The pool now bounds overtaking. Its scan of the waiters was quadratic when they waited for their own session, and is linear now.
Eight transactions of 60 MiB never ended; now all commit.

## A worker's runs

| Option | Why not alone |
| --- | --- |
| A share for each session | 1,000 cold sessions with one run each still fill the worker, and pollers still starve their own session |
| A `Pool` for the share | It visits every waiter at each release, and a month end has 50,000 |
| Leave the worker in each retry loop | A run also waits in migrations, page reads, the session's lock and the queue for memory, and the next such wait would be missed |
| Drop the executor's future | It would lose buffered results of attempts, and the fetch in progress |

Three rules are used together:

1. `RunPermits` has the headroom rule of `Pool`, with one queue for each session. The session with the fewest runs goes first.
2. `Residency`: while a workflow of the same session or of one with fewer runs waits, a run leaves at any wait that outlasts its time slice. The slice is 1 ms for each replayed entry,
   which keeps replay's share of the time as small as without contention. The same holds for a session's 2,048 executors.
3. Preemption: a run for which the worker has had no work for 2 s loses its permit, if another session waits with at most 1/16 of the runs. That covers every wait of the executor, which
   continues and notices the loss when it next needs the worker. If the wait then succeeds, the timeout of the next execution doubles, so slow work finishes. If it fails, the transaction is dropped
   and the task backs off, so an outage does not raise the timeout. A session never preempts for itself: its runs queue for one lock, and would only displace each other.

Beside 1,000 pollers, another session's workflow had not begun after 60 s, and now takes under 0.1 s. The worker then uses 33% of a core instead of 7%, for replays.
Beside 1,100 workflows in a bucket outage it did not run, and now takes under 0.1 s.

Attempts in progress are work, so they are not preempted. Many sessions with long attempts can fill a worker; that is what `max_run_count` is for.

## Suspended attempts

Evicting at once would repeat external calls in the manual's loop over `race_all` whenever it sleeps or calls between two results. The core does not know an attempt's timeout, so
it keeps the workflow for the default of that, 60 s, and for 2 s while others wait.

## Hot bytes of old states

**Transactions.** A pin in the shard for each old view would add a logged command to every slow transaction. Charging the packs to the memory for old states would not follow the hot budget.
So the owner adds up what its views retain, oldest first, and a long report outlives the newer transactions. The limits are those of snapshots, and 1% once the shard is 75% full, which
also covers the views of several processes. With a share of 64 MiB, 25 open transactions stopped another ledger; now 80 do not.
Beyond the third, light sessions share a reserve of 16%, because [old views of others released all newer ones](bug-idle-readers-release-other-sessions-views.md).

**Exports.** Limits in `Command::Pin` would need a new cluster version, and would refuse clones. `Command::Snapshot` has them in 0.4.0 already. The manual promises that an export works when the
snapshots are at their limit, so each process has one exemption for each session, within 16% of the share plus two states. One for each shard [let a session block the others](bug-slow-exports-block-other-sessions-exports.md). Of 20 slow exports of a busy ledger, 2 now run and 18 get `overloaded`; they retain 17 MiB instead of 49.

The first version also opened the snapshot as a query does. That pool has no share for each session, so slow exports of one ledger filled it, and every further export or large snapshot
query waited 15 s for its refusal. The second version charged the tail to the memory for replies: of 120 slow exports with `--memory 1GiB`, 12 ran, in 265 MiB instead of 1,420. But that pool closes slow readers
once it is half full, so [running exports were aborted](bug-export-tails-abort-running-exports.md). Work memory would let a slow client delay replays. So tails have a pool of their own, which has shares and only refuses new exports. Of those 120 exports, 29 now run, in 685 MiB.

## What waits, and what ends it

This covers the workflow runtime, the workers, interactive transactions and pins. It does not cover the bucket's queues, the backup or the store.

| What | Holds | Bound | Budget | Ended by |
| --- | --- | --- | --- | --- |
| Retry of a task | Its executor slot | 2,048 for each session and kind | None: no payload | Success, or the end of the epoch |
| Wait for a worker's permit | Its executor slot, no payload | The same | None | Rules 1 to 3, or the worker's loss |
| Wait for a replay's memory | Its executor slot | The same | Work memory | Bounded overtaking |
| Wait for a transaction's memory | A preemptible run, and one request | The worker's runs | Work memory | The holders' 10 minutes |
| Retry of a worker's statement or commit | A preemptible run, the log | 128 MiB | Open transactions | Preemption, the worker's loss, or 10 minutes |
| Retry of the engine's write, or of a migration | A preemptible run, the buffered entries | 1 MiB and one result | **None** | Success, or the end of the epoch. Giving up would repeat external calls |
| Wait for a worker's answer | The run, its mailbox | A quarter of the budget | Work memory | 60 s of silence |
| Wait for a timer or signal | The executor, the run | 2 s, or 1 ms for each entry | **None** for Rust code's own variables | That time, or the time slice |
| Awaited attempt | The same | Three quarters of a worker | The same | The attempt's timeout |
| Suspended attempt | The same | 60 s | The same | That time, or 2 s under contention |
| Suspect's turn | One of 32 permits, or an isolation lock | 5 s, quadrupled with each loss | None | That time |
| A callee's retry without a worker | All messages from the caller's session | 3 s | None | A refusal |
| A dry run's wait for a full worker | The same, and the session's retry lock | One for each session | None | Rules 1 to 3 |
| A worker's function that keeps conflicting | The session's lock | 750 ms of silence, a sixth of the time | None | Its commit. **Nothing**, if it always pauses for longer |
| A round of closing sessions | Their pages | The open sessions | Tails, until the close | The round's end, or 5 s |
| An idle stream | Its registered statements | 256 KiB of text | **None** | The stream's end |
| Temporary files of an open transaction | Disk space | Twice the database limit each | **None**; open transactions once they are in memory | The transaction's end |
| Client's open transaction | Log, connection, parsed schema | 128 MiB | Open transactions | 60 s of silence, or 10 minutes |
| Its lock | The session's writes | One ahead of a step | None | 10 to 750 ms of silence, or 5 s |
| Its view | Tail, replaced packs | See above | Old states; the hot budget | Release after 1 s if over a limit |
| Export | A pin, its tail, two chunks | Limits of snapshots | Exports; replies for the chunks | The minimum transfer rate |
| Clone, restore of a session | A pin | 1,024 for each session | Work memory | The copy's end |

## Not done

- A stream's [registered statements](bug-idle-streams-keep-their-buffers.md) are outside the budgets.
- A write within 3 s of a delete gets `session_deleted` if it loses a reply, although its session exists again. Only a write that overlaps the delete is undecidable. Two fixes were not built.
  The refusal could state the delete's age, as in 0.3.0, so that a call with a generated key that began later binds again; that relies on the delete's time. And a delete's reply could carry the shard's sequence, which needs no clock but helps only the deleting client.
- Temporary disk space has no share for each session. When open transactions fill the disk, other sessions' large steps continue in memory, within `--sql-memory`.
- A worker's transaction function runs again after each time limit, without an overall timeout. No fix was attempted.
- Other nodes' connections count toward `--max-connections`, so idle clients can exclude forwarding. A reserve for them is untried.
- An owner's restart loses the cached indexes of offloaded sessions, as the manual states. Keeping them in the disk cache is untried.

## Limits that were judged no bugs

Each by reading, without a run.

| Limit | Why it stays |
| --- | --- |
| A new snapshot gets `limit_exceeded` while the hot budget is lowered | The limit is a share of that budget, and is really exceeded. It lasts until a snapshot ends or the operator acts, so a retryable code would only make clients wait in vain |
| Owners that return sessions at once can together exceed 70% use | That is a target for offloading, which corrects it. Each return's edit is checked against the hot budget itself |
| Connections have no limit for each address | Behind a load balancer all have one address, so such a limit would refuse correct programs. The total and the idle time are stated limits, with options |
| An offloaded session needs the bucket | That is what offloading means. The alternative is to refuse steps once the hot tier is full |
| A move of a session repeats its external calls in progress | Calls are promised at least once under one key, and a crash repeats them in the same way. [planned-stops.md](planned-stops.md) has the design that would avoid it |
