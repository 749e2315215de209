# Faults on separate machines

## Problem

Tests on one machine cannot drop unsynced writes, cut single network paths or skew one clock. This entry records runs on
virtual machines that can.

## Method

Three store nodes, three serving machines and the bulk storage stand-in had 2 cores each, and the client had 4 (AMD EPYC;
round trip at least 2 ms, through tunnels that use the nodes' cores, so speeds are only indicative). The deployment
followed `docs/operations.md`, with mutual TLS and tokens and release builds. Only host names and directories differed,
and `--hot-budget 2GiB --promotion-threshold 256KiB` made promotions frequent. A real bucket, its lifecycle rule and
systemd were not tried.

- **History check:** `quirelog-harness check --ledgers 32 --clients 64`. It is a closed loop with heavy operations, and
  kept the nodes at 50-70% CPU.
- **Stalls:** a second client incremented a counter on 48 more sessions every 100 ms and checked each value. It retried on
  another server after an error or 0.5 s. A stall is the longest time from a step's first send to its acknowledgement.
- **Power loss** kills the processes without closing their connections and drops unsynced writes in the data directory.
  The kernel's boot id stays, so "no witness" means that the runtime directory was removed, as a reboot would. For all
  machines, the three roles lost power within 1.6 s of each other, and the store nodes in one call.
- Prometheus 2.34 scraped the cluster with `deploy/alerts.yml`. All 18 rules evaluated. `RequestsFailing` fired and seven
  others became pending, since most faults were shorter than their `for`.

Each fault below ran once per run. Build A preceded the relay described under "Findings". B has it, and C adds
the other changes up to 47ebd11.

| Run | Build | Load | Acknowledged steps | Checked reads | Workflows | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Power loss | A | 160 s | 44,729 | 18,854 | 1,848 | Pass |
| Partitions | A | 166 s | 49,828 | 21,192 | 2,030 | Pass |
| Slow disks, clock skew | A | 124 s | 45,828 | 19,852 | 1,979 | **Fail**: 5 late workflows, finding 2 |
| Rolling upgrade, replacements | A to B | 190 s | 59,575 | 24,865 | 2,426 | Pass |
| Partitions | B | 166 s | 46,013 | 19,303 | 2,014 | **Fail**: 1 unexpected error, finding 3 |
| Slow disks, clock skew | B | 124 s | 38,440 | 16,214 | 1,638 | Pass |
| Six partitions, a slow disk, four power losses | C | 150 s | 42,404 | 17,786 | 1,815 | Pass |

No run lost or repeated a step, returned a wrong read or overwrote an object.

## Stalls

| Fault | Longest stall |
| --- | --- |
| Power loss of one store node, without and with witness | 0.90 s, 0.88 s |
| Power loss of one serving machine | 0.85 s |
| Power loss of the stand-in | None over 0.3 s; the probe's sessions are small |
| Power loss of all machines, without and with witness | Until 3.5 s and 4.9 s after the restart |
| Power loss of all stores; two restart with witnesses | Until 2.5 s after their restart |
| The same without witnesses | Until 3.2 s after the **third** restarted, as designed |
| The same, all three restart, one with an empty disk | Until 3.6 s after the restart |
| One store's disk at 20 operations/s and 2 MiB/s for 20 s | 1.22 s; in the second run 2.74 s, not explained |
| All stores' disks at 300 operations/s | 0.31 s, 0.32 s |
| Clocks at +1 h, -30 s and +2 days | None over 0.3 s |
| Rolling restart of three stores and two servers | 0.58 s |
| A store machine destroyed and replaced | 0.88 s. The new one was ready within 8 s of its start, with under 30 MB of hot data |
| A serving machine destroyed and replaced | 1.62 s, including the probe's attempts on the dead address |
| A fourth store added, and another drained and removed | None over 0.3 s |

About 2 s of each restart is the scan of a 1.2 GB Raft log. The harness's longest gap between two acknowledgements on one
ledger is no measure of a stall: it was 3.5 s with no fault, and 20 s in the replacement run, probably because its
closed-loop clients wait up to 30 s on a dead address.

| Partition, 7 s each | Build A | Build B |
| --- | --- | --- |
| One store from all; only what it sends; only what it receives | 0.91, 0.88, 1.01 s | 0.93, 0.98, 1.11 s |
| One store from another | under 0.3 s | under 0.3 s |
| **One store from all servers** | 5.35 s; slow steps until after the heal | 3.11 s |
| **One server from one store** | 7.14 s, the whole partition | 4.06 s |
| One server from all stores; only what it receives | 1.09, 1.64 s | 1.10, 1.70 s |
| One server from the other servers | 4.14 s | 3.73 s |
| One store and one server from the rest | 2.14 s | 2.15 s |
| Bulk storage from the servers | 0.86 s | under 0.3 s |
| Every store from every other | 7.42 s | 8.22 s |

With build C, one store was cut off from all servers for 18 s: the longest stall was 2.49 s, and no step was slow after
the first 4.2 s. The slow disk caused several stalls of up to 1.29 s, and one of 2.83 s came as it ended and another store
lost power. Their cause was not traced; leadership returning to the slow node whenever it has caught up would fit.

## Findings

1. **A partial partition stalled sessions for as long as it lasted.** Raft saw nothing wrong, so a leader that a serving
   process could not reach stayed leader. A control leader in that position would also remove every server. Moving
   leadership was rejected by reasoning: it cannot satisfy two servers that each miss a different store. Forwarding single
   requests would break the order of a connection and the rule that a closed connection means death. Now a client whose
   connection attempt hangs for 1 s asks up to three other store nodes to relay the whole connection. The 4 s that remain
   are the 3 s after which a silent connection is closed, plus that second. Separately, the control leader counts silence
   only while it hears some server. The two changes were measured only together.
2. **A fast clock makes timers late.** Five workflows went to sleep on the server that was an hour ahead. After its clock
   was set back they were still waiting when the check gave up after 120 s. Their stored deadlines were an hour ahead, and
   all five completed when the clocks were moved there. A stored wall-clock deadline cannot know that its clock was wrong,
   so the product is unchanged and the manual states this. The fault schedule was wrong to expect otherwise. The rerun has
   the same faults and limits, and after the load advances the servers' clocks by the hour instead of waiting it out.
3. **`/move` to a server that was just removed returns `invalid_request`.** That refusal is correct, and the harness
   expected only `not_found`. The harness had meanwhile been changed, independently, to accept both.
4. Not fixed: serving processes do not relay for each other. A client that insists on a server that is cut off from the
   owner fails until the partition ends.

## Follow-up: the stalls

**Slow disks.** The guess above was wrong: leadership did not return to the slow node, it never left. A leader counted as
slow after trailing the commit index at every heartbeat for 0.5 s. But clients wait for the leader, so the commit index
stops until the fsync ends, and the next sample shows it caught up. Now every 20 ms tick adds 4 to a replica's score if it
lags and takes 1 off if not, and a score of 40 bars it from leading for 10 s.

Scripted cluster, one commit at a time for 30 s of simulated time, total delay of the commits:

| Leader's fsync | Before | After |
| --- | --- | --- |
| 60 ms | 20.0 s, never moved | 0.78 s |
| 100 ms | 24.0 s, never moved | 0.46 s |
| 200 ms | 27.0 s, never moved | 0.52 s |
| 400 ms | 28.5 s, never moved | 0.54 s |
| 1 s | 0.66 s | 0.56 s |

The first version did flap at 60 ms (14.2 s of delay): the new leader handed back after 0.5 s, before the old one's score
had reached 40. A successor now needs a score of 0. A follower with a 400 ms fsync delayed none of 1,500 commits.

**One server cut off from one store.** Lowering the 3 s silence timeout was rejected, since it would also close a
connection that is busy with a large upload, and resend that upload forever. After 200 ms of silence the client now opens a
second connection, directly and 300 ms later through the relays. Only if a relay wins does the link move. In simulated time
the stall is under 0.6 s, which is also below the 0.8 s after which a silent server is removed.

**A paused owner with the control group down.** A fixed timeout would also end long imports and waits. A forwarded request
that has waited 2 s now checks the owner's `/healthz`, and fails if that takes 3 s.
