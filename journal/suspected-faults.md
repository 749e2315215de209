# Faults that were suspected and never confirmed

Release 0.4.0 left a list of failures that had occurred once, or had never been explained. This entry says what each new attempt showed.
**A run that does not reproduce a fault does not explain it.** The new runs had four cores of a shared 32-core machine, at a load average of 45 to 190. The clusters used a release build of `672effc9`, with their data in memory.

## New attempts

| Suspicion | Attempt | Result |
| --- | --- | --- |
| A serving process vanishes around a SIGSTOP, or does not rejoin after one | Three processes under 16 writers for 500 s: 2,100 pauses of up to 40 ms, and 105 that lasted until the removal | Not reproduced. None ended, the slowest rejoined in 2.3 s, and all 89,491 steps were there once. [The race of `pthread_detach`](bug-crash-at-exit.md) remains a possible cause |
| Three tests failed once or twice | On a development build, with their data on disk: `steps_sent_to_a_paused_owner_...` 108 times, `single_store_survives_a_kill` 122 times, and `restarted_process_commits_during_a_bulk_outage` 2,682 times | Not reproduced |
| A power loss with five replicas fails steps on a busy machine | Five store nodes and two serving processes were killed, the witnesses deleted, and all but one store node started. 9,000 steps at 300 a second, retried for 60 s; three runs | Not reproduced. None failed or was lost, and the slowest took 6.9 to 7.5 s. The first run had twelve store nodes, a debug build, and a generator that was 3 s late |
| Small ledgers wait for seconds while the bucket is slow and then down | The `f3` run of [the benchmarks](../docs/benchmarks.md#a-lower-hot-budget-and-slow-bulk-storage) with less aging, once for each row below | Small ledgers waited only with offloading and without a local copy. That is [the stated cost of offloading](../docs/idle-ledgers.md#what-it-costs) |

| During the fault | Small ledgers: p99; slowest | Large ledgers' p99 | Failed |
| --- | --- | --- | --- |
| Defaults | 45 ms; 137 ms | 49 ms | 0 |
| `--disk-cache=0` | 124 ms; 61 s | 35 s | 0 |
| That and `--keep-idle-sessions-hot` | 11 ms; 32 ms | 46 s | 1 step of a large ledger |

## Other evidence

None of these was run again for this entry.

| Suspicion or limit | Evidence |
| --- | --- |
| Month end on a million ledgers fails requests | [One later run](where-the-time-goes.md#a-million-ledgers-after-the-speed-work), on faster machines, failed none, and its timers were at most 3.9 s late. Its p99 and the backup's age still miss their targets |
| 2,000 wakes a second slow the active ledgers | In that run the small ones' p99 rose from 29 to 60 ms, where it had risen to 3.9 s. The outgrown ones' rose from 61 to 573 ms |
| The fleet fails requests from empty caches | [One process's share](wake-cost.md#the-fleet-on-a-slow-bucket) now fails none, even at a latency of 1 s. The sixty machines have not run that again |
| Overload ends worse in 0.4.0 than before | [It did not](where-the-time-goes.md#overload-on-sixty-machines), in three alternating runs of each build |
| The watchdog replaces preempted workers | Confirmed and [fixed](month-end-waste.md#changes): from 1,603 and 2,824 in 20 s to at most 42, on one machine |
| The tenth minute's p99 of 35 ms | [It did not recur](long-run-tail.md), and its cause is unknown |
| 849 retries at 100,000 steps a second | Never traced. The newest build had none in three runs at 280,000 on sixty machines, which is another setup |
| A ninefold p99 after a store node's SIGSTOP | [A fix fits it](takeover-cost.md#a-silent-store-node-f2), and no run shows the cause |
| Three rules for removing slow processes have run only in tests | No new evidence |
| Returns of several owners exceed the free room | [They exceed only a target](waits-and-budgets.md#limits-that-were-judged-no-bugs), and never the budget. By reading |
| An idle ledger's 630 bytes of memory | [About 370 are explained](idle-tiering.md). No new evidence |
| Stalls of releases before 0.4.0 | Never traced. No new evidence |
| Two searches of the five-voter model are unfinished | No new evidence |
| Amazon S3, TLS to the bucket, Kubernetes, and a fleet with ledgers over 600 MiB | Still never run |

## Limits that are no bugs

| Limit | Why |
| --- | --- |
| A token's prefix does not limit the messages of a compiled workflow | That code is the operator's, and runs in the serving process. A transfer that one tenant starts must reach another's ledger, so inheriting the prefix would refuse correct programs. [The manual](../docs/security.md) tells such a workflow to check its target |
| The first page of a search can be empty | It has a cursor, as [the manual](../docs/workflow-operations.md#finding-workflows) says, and no match is missed. The 43 s after an upgrade from 0.3.0 build the index once |

## Checks that had been loosened

| Check | Now |
| --- | --- |
| The fault harness retried any `limit_exceeded` of a snapshot | It is a violation again, unless the harness has lowered the hot budget and the refusal states a limit below that lowered budget. [The refusal itself](waits-and-budgets.md#limits-that-were-judged-no-bugs) is correct there |
| The planted defect of held steps covered only signals | Timers and attempts have their own. The random programs find the attempt's at seed 50, after the idle timeout of 120 s. **They do not find the timer's in 500 seeds**, so a directed test must |
| The audit's `small_session_tier` assumes that its sessions are not offloaded | Only the manual had changed. The rule has no exception, so an offload can fail a run, and cannot hide a violation |
