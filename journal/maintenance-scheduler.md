# One maintenance scheduler, paced for each shard

## Problem

On sixty machines, lowering the hot budget at full load raised the small ledgers' p99 290 times for a minute
([sixty-machines.md](sixty-machines.md)). The store nodes' log writes rose 3.5 times, and use fell to about 50% although the goal
was 66%. On three serving processes the same cut cost 6 to 9 times.

## Cause

- Three schedulers started jobs: a task per session and job, a task per request, and the engine's loop over the shard's list. Each
  had its own limit, all counted jobs instead of bytes, and the engine's permits lapsed after 1 s, so a slow shard got more jobs.
- A listed session was rewritten however long ago it was listed.
- Up to 2 MiB of packs travelled inside an edit, on the connection of the commits.

No test saw this. The in-memory store has no bandwidth, and the tests of the budget maintained one session at a time.

## Design

- `plan.rs` is a pure function from a session's facts and its shard's use to the next job of each of three lanes. A request from an
  operator, the memory budget or the shard only sets a fact.
- `runner.rs` admits a job (retry delay, permit, pacer), plans it again, and runs it under a guard that the job takes as an
  argument. The three job locks are gone: the schedule, under the session's mutex, says what runs, and asserts that two jobs never
  share an input.
- A job that waited more than 200 ms asks the shard whether the session is still listed. Repeating the shard's rule in the owner
  would have needed the unspent credit, which the owner does not see.
- Hot packs are at most 512 KiB and are staged one at a time on the upload connection. A staged blob needs room of its own, so a
  shard too full for that gets it inside the edit, as before.
- The shard's list alternates rewrites and promotions. With rewrites first, a paced owner would not reach the promotions, which free
  the most for their cost.

### The pacer

Each process has a token bucket for each shard. Jobs that steps or memory wait for bypass it.

| Choice | Reason |
| --- | --- |
| The lowest rate is 512 KiB/s for the process plus 4 KiB for each commit | Garbage comes from commits, so noise in the latency cannot stop maintenance |
| The rate rises by 20% after each window in which a job waited, and halves after one whose slowest commit took 1.3 times the usual | The target is a p99. A mean hides a stall of 1% of the commits |
| Above 88% use the rate is at least 8 times the lowest | At 90% small ledgers are refused, which is worse than a delay |
| A job pays before it starts. Only a compaction pays as it reads | A job that is slowed halfway holds the session's tail |
| Saved credit is one second of the base rate | The first version saved 4 MiB. Every process spends that at the moment of a cut |

The shard could grant these bytes, as it grants credit. That is one more logged command for each grant, and the leader does not see
the latency of commits that go directly to a quorum. The owners do, so each steers itself, as TCP senders do. Whether sixty of them
converge was not measured.

## Measurements

**The pacer by itself.** The test `budget_cut_is_absorbed_without_doubling_the_commit_latency` has four servers on a shard with one
disk of 50 MB/s, in simulated time, and cuts the budget so that use is 85%. The commits' p99 over the next 10 s goes from 5 to 7 ms.
With `wait_for_turn` returning at once it goes to 113 ms.

**Asking the shard again.** When the pressure ends 10 ms after the listing, the old code went on to free 12% of the hot bytes, and the
new code frees at most 5%. **Staging** shrinks the edit of a 128 KiB checkpoint from 130,728 bytes to under 1,024. Its effect on latency by
itself was not measured.

**On real processes**, `quirelog-bench f3 --budget-factor 1.1` with three serving processes and short phases: a baseline of 10 s, 15 to
25 s after the cut, and 20 s of fault. The new code also has the direct commit path and the local copy. The figures are the small ledgers' p99
as a multiple of the baseline, one run for each row. No step of a small ledger failed, and no run exceeded the budget.

| Machine and load | Version | Baseline | After the cut | Fault | Recovery, by halves |
| --- | --- | --- | --- | --- | --- |
| Quiet, 32 cores; 924 ledgers, 1,000 steps/s | `0b37a27` | 9.3 ms | 2.14 | 1.52 | 1.37, 1.11 |
| | `9903ad0` | 3.5 ms | 1.69 | 1.76 | 1.52, 1.46 |
| Load average 65 to 100; 408 ledgers, 300 steps/s | `0b37a27` | 246 ms | 2.23 | 1.85 | 0.37, 0.24 |
| | | 61 ms | 2.25 | 0.87 | 0.71, 0.67 |
| | New, before the last tuning | 17 ms | 1.01 | 2.44 | 11.56, 1.37 |
| | `9903ad0` | 21 ms | 3.44 | 2.22 | 1.49, 2.40 |
| | | 12 ms | 1.53 | 1.60 | 2.10, 1.58 |

The quiet run meets the limit of 2, and its p99 after the cut is 6 ms against 20. The others vary as much without maintenance as with it,
and decide nothing. At this size the old code shows 2 and not 290.

## What went wrong

- The first simulated test passed on the old code too. Its sessions freed so much for each rewrite that the burst lasted 1% of the
  run. Its sessions now free less for each byte written, and it fails without the pacer.
- Runs on the shared machine, at a load average of 65 to 180 on 32 cores, could not compare latencies. In one, version 0.1.0 did not
  even reach the end of the scenario.
- A refused checkpoint starved the job that would free its room. Seed 4883 of the simulator's `pages` suite stayed at 55,582 of 65,536 hot
  bytes for two minutes: a database of 23 KB had 47 KB of hot packs and a tail that was due. The shard listed it on every poll, but the
  planner put the due checkpoint first, the shard refused it, and the failure dropped the listing. The old code ran listed jobs in a task
  of their own, and the tests of a full shard had automatic checkpoints off. Larger credit targets and direct commits were suspected
  too, but the unspent credit was 245 bytes.

  Now the first refusal keeps the listing, and while both last the tail does not count as due. Putting only the rewrite first would not
  do: the shard can refuse that too, and the promotion that follows is not planned for a due tail of a small session, and is aborted for
  an overdue one. The cost is that the checkpoint is retried only after the listed job ends.

## On sixty machines

The whole fleet at 20,000 steps/s, with `f3 --budget-factor 1.1` and phases of about a minute. The figures are the small ledgers' p99 as a multiple of the baseline,
one run each. Version 0.1.0 had 290 after the cut.

| Build | After the cut | Fault | Recovery, by halves | Failed steps of small, outgrown and large ledgers after the cut |
| --- | --- | --- | --- | --- |
| The pacer alone. **Void**, see below | 5.6 | 2.6 | 11.0, 1.6 | 2; 17,752; 4,799 |
| With the two changes below, and a regression in the store | **43** | 4.3 | 2.5, 1.7 | 0; 914; 1 |
| The store fixed, on a lighter fleet: younger, and with 600 large ledgers of 32 MiB | 1.9 | 1.35 | 1.2, 1.0 | 0; 2,101; 816 |

The audits of the last two runs passed, and use peaked at 91% of the budget. In the last, no store node sent a snapshot or moved a leadership. It had 21 GiB in the hot tier instead of 33, so it does not
show that the second run's fleet would now pass. Its slowest small step took 53 s, probably on a ledger that had just outgrown the threshold. The first run's audit found eleven invoices too many in one ledger. The generators of an aborted scenario were
still sending while this one read its starting totals, which the commit counters show. A generator now stops when its scenario does.

A budget of 1.1 times the hot bytes puts every shard at 91%, so large ledgers are refused until the rewrites have freed 13%. That took 45 s, at 200 rewrites a second.

| Finding | Change | Effect |
| --- | --- | --- |
| A refused process asked each shard for credit every 20 ms. By calculation that is up to 29,000 logged commands a second, more than the commits | Back off to 640 ms | At most 8 requests in 2 s in the test. Not measured apart on the fleet |
| The throttle delays a step by up to 0.8 s under its session's lock, so a ledger with 400 steps/s queued for as long as use was above 66%, although it was falling | No throttle while use falls | Throttled steps fell from 1.8 million to 52,000 |
| In the second run two followers fell behind the retained log within 35 s, and one then restarted its snapshot for over twelve minutes | See [faulty-store-nodes.md](faulty-store-nodes.md) | The pacer sees only the quorum's latency, so a slow third replica does not slow it |

A wrong guess: the serving processes had logged "the shard is saturated" for small ledgers, which looked like large sessions' commits filling the backlog. Those lines were from the
aborted scenario too.

Not tried: letting large ledgers commit above 78% while use is falling. It would end the refusals, whose retries reached 21,000 a second, but it changes how a logged command applies.

## Not done

- Hot packs are still compressed on the async workers, in slices of 64 KiB.
- Packs still share each store node's log, peer connections and fsync with commits, and reach its disk twice.
- A pack in pieces smaller than 512 KiB would need a command that appends to a staged blob. Smaller packs instead would lengthen every
  page lookup, which tries the packs in turn.
