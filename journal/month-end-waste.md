# The waste of a month end

[month-end.md](month-end.md) left five suspects: repeated dispatches, opens that lag, a watchdog that replaces healthy workers, archivers that fall behind, and the cost of a timer.
Timers and the backup now stay within their targets on a saturated process, and a timer costs 45% less in all. **The latency of steps under saturation did not improve**, and their median is a tenth or more higher: the peak itself takes as much CPU time as before.

All runs shared a 32-core machine with a load average of 60 to 130. The same build's p99 of steps ranged from 0.17 to 14 s between runs, so later comparisons ran two clusters at the same time, on two cores each. Every run checked its ledgers and timers.

| Workload | Arguments of `quirelog-bench million --servers 1 --shards 1 --phases create,timers,month-end --max-small-size 256KiB --large-sizes 32MiB` |
| --- | --- |
| One thread | `--cpus 0-3 --server-threads 1 --idle-ledgers 15000 --timers 15000 --due-in 60s --due-period 30s --small-ledgers 1300 --large-ledgers 16 --rate 170 --peak-rate 2500 --peak-margin 10s` |
| Two cores, for all processes | `--cpus 0-1 --server-threads 2 --idle-ledgers 12000 --timers 12000 --due-in 85s --due-period 20s --small-ledgers 600 --large-ledgers 4 --rate 170 --peak-rate 2500 --peak-margin 6s`. "Heavy" is 3,200 steps a second |
| Timers alone | `--cpus 0-1 --server-threads 1 --idle-ledgers 5000 --timers 5000 --due-in 85s --due-period 10s --small-ledgers 20 --large-ledgers 2 --rate 10 --peak-rate 10 --peak-margin 40s` |

## Where the time went at `99929255`

One thread, with 2,500 steps and 500 timers a second. It completed 2,153 commits a second at 401 us each, where the load needs 3,900. The steps' p99 was 39 s, and that of the timers 2.6 s.
At the [floor of 45 us a commit](step-roofline.md), that load would take a fifth of the thread. The shares are of a profile of 10 s.

| Share of the serving process | What |
| --- | --- |
| 28% | Clients' steps and queries |
| 12% | Dispatches. **3.4 points were SQLite compiling two statements again on every run** |
| 10% | Loading workflows: their rows, the replay and the schema's version |
| 12%, 5% | The workflows' steps; their ends |
| 8% | Opens, GETs and the indexer |
| 8% | The store's connections and receipts |

Timers alone showed what a peak's profile hides, because it comes afterwards. **Every woken ledger was copied back to the hot tier**, at about the cost of its timer, and then to the backup. Until its turn came it stayed open,
and the shard listed it four times a second. A list of 1,024 such ledgers also counted as truncated, and was fetched again at four times the size. Listings took 28% of the shard's leader.

## Changes

One build had a switch for each. The rows of "two cores" are single runs, one after another, so only the mechanism's own figure counts.

| Change | Without it | With it |
| --- | --- | --- |
| **A dispatch holds** until a commit, the end of a task, or the next wake time in the tables | 1.33 dispatches for each workflow, on two cores. One for each poll while a workflow runs | 1.03, and up to 1.4 under the heavy load. None while it runs |
| The dispatcher's statements name their constant | 50 us a timer in the profile | None |
| **The watchdog keeps a worker** that is runnable and has had under half a tick of CPU time | 2,824 and 1,603 replacements in 20 s | 4 to 42 |
| **The archivers have a thread and connections of their own** | The backup was 12 and 16 s behind | 3.1 to 4.2 s |
| An offloaded session's open is charged only for its hot bytes | Timers 3.0 and 6.9 s late at p99 | 1.7 to 2.0 s, and 5.6 s in one run on a slower machine |
| **A session that only its timers have woken is indexed and closed at once**, and stays offloaded | Timers alone, over 50 s: 11.9 s of CPU time in the serving process, and 19.8 s in the store nodes | 6.8 and 10.5 s, at the same time |
| A poll lists only the next interval, and only due sessions make a list truncated | 12.4 and 20.2 s at `99929255` | The 11.9 and 19.8 s above, which is within the noise. Polls fell from 87 to 39 in 10 s |

- **Dispatches.** The tables are a function of the LSN, so the rule needs no knowledge of who writes them, and no timer can be missed. The prototype skipped 19 of 20 polls, and so delayed a session's other timers by up to 5 s.
  A timer can still get a second dispatch, if a poll falls between its step and its end.
- **Compiling.** `LIMIT ?1 + 0` had not been enough. SQLite also compares a bound value with the constants of partial indexes, so `(status IN (...)) = ?1` expired its statement.
- **The watchdog.** A false replacement also paced the section, and a pause shortens the tick to 1 ms for 2 s, which causes more replacements. A thread that sleeps or waits for a disk is replaced as before, and so is any thread without `/proc`.
  One that spins with under half of a CPU is replaced later, in proportion.
- **The archivers** read 256 KiB for each round trip, and a round trip on saturated workers takes 20 to 40 ms. Larger replies would not have helped the images, and would sit ahead of commits on the same connection.
- **The pacer** allowed about 16 opens for each round trip. An open that waits already asks for its class, and that reply has the hot bytes. Hot sessions are charged as before, so failovers are too.
- **Closing.** Such a session would be closed as idle before its next timer anyway. It stays open and returns as before if a request uses it, if it has written 64 KiB, or if its next timer is within a minute. The shard is unchanged.
  The index is sent 250 to 500 ms after the commit, because the shard ignores it until the leader has logged that commit. The closes stay in the batches of the eviction, since each needs a seal.
  On a saturated process a close can take longer than two listings, and the return would reopen the ledger. So closing sessions are left out by id. Returns in a peak then fell from between 137 and 266 to 22, in one run. That race has no test.
  **Cost:** a ledger that only timers write needs the bucket or the local copy for its next one, also while its shard has room.

A timer now takes an open, two commits, one index command and one close, and six SQLite transactions: the dispatch, the load, the schema's version, the step, the end and the index. It no longer takes an epoch check, or the queries, pack and image of a return.

## All changes together

Two cores, `99929255` and the new build at the same time, with the cores exchanged between pairs. Cells are old; new. No request failed.

| Pair | Timers' p99, s | The backup's age, s | Replaced workers | Steps' p50, ms | Steps' p99, ms | CPU time for each commit, us |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 5.4; 4.8 | 12.2; 4.1 | 897; 86 | 65; 80 | 501; 457 | 348; 344 |
| 2 | 5.8; 4.1 | 15.1; 4.1 | 2,881; 16 | 95; 114 | 14,230; 11,149 | 381; 364 |
| 3 | 4.8; 2.9 | 11.2; 4.0 | 927; 64 | 60; 78 | 241; 357 | 336; 343 |
| 4 | **1.0; 2.1** | 6.1; 4.1 | 79; 69 | **42; 82** | **127; 272** | **310; 348** |
| 5 | 3.8; 1.8 | 10.1; 4.1 | 612; 8 | 67; 73 | **273; 3,553** | 331; 323 |

The new build of pair 1 had the first of the attempts below, and that of pair 2 the other two. Pairs 3 and 4 had only the order of the opens. Only pair 5 had the check of closing sessions by id, and also other changes, such as earlier refusals, under the old client. **The steps' median was higher in all five.**
Within the peak the new build indexed 11,000 ledgers where the old one indexed 1,000, closed them, and kept the backup and the timers current. Postponing the index and the close while the workers are saturated is the next thing to try.

At 1,500 steps a second, below saturation, the steps' p99 was 80; 83 ms and that of the timers 0.53; 0.24 s. A workload that was not tuned to, `quirelog-bench timers` with 6,000 timers in one second on 600 open ledgers,
had timers 1.5; 1.4 s late, and steps at a p99 of 37; 44 ms. Both are single pairs.

## What lost

| Attempt | Result, in pairs of runs |
| --- | --- |
| Only 16 opens at once until a timer is 2 s late, so that timers yield to steps: "Try timers that yield to requests until they are two seconds late" | The steps' p99 was 439 against 192 ms, and 171 against 222. Timers were 1.2 and 1.5 s later. A delay of 2 s moves only 2 s of work |
| Opens without tokio's budget, 256 at once, and ahead of the overdue open sessions: "Start the opens of due sessions whatever is already open" | Heavy: 3.6 against 3.5 s late, 3.1 against 2.8 s, and for the order 2.1 against 2.0 s. The guess that the budget limited the opens was wrong |
| No prefetch of a session that is about to wake: "Prefetch no session that is due within two seconds" | 12% fewer GETs in one pair, and more in the other |

## What stands in the way

- **The peak's CPU time is unchanged.** The old build postponed the index and the close until the peak was over, simply by being too slow for them. They now take about what the dispatches and returns took.
- **A timer's own profile is flat.** Of about 600 us on this machine, the step takes 160, the load 170, the end 55, the dispatch 50, the first page's fetch 40 and the index 30. About 65 us of those are first reads of pages.
  Committing the end with the step would save about 8%, by that profile. It was not built, because the code after the step would run under the session's lock, and a hang there would undo a step that commits today.
- **An open that has waited 10 ms asks for its class,** and that query needs a collection. Under saturation nearly every timer does. The listing could carry the class, in a new reply.
- **The benchmark's idle ledgers share one schema.** Real ones would each need a connection, and compile the engine's statements again. That was not measured.
- Nothing here ran at full size. By reading, a listing of due or unindexed sessions visits only its process's slots, apart from the shard's sessions that need maintenance. A listing of the coldest sessions can visit all open ones, of which timers now leave few.

**Tests.** quirelog `http/dispatch.rs`, `http/archiver_channel.rs`, and `session_that_only_a_timer_has_woken_is_indexed_and_closed_and_stays_offloaded` in `http/offload.rs`; watchdog `preemption.rs` and `spinning_worker_is_replaced`;
`listings_of_due_rows_are_compiled_once`; `only_offloaded_sessions_without_hot_bytes_open_by_the_hundred`.
