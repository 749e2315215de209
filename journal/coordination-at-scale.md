# Coordinating hundreds of serving processes

## Problem

With 240 serving processes and a quarter of the shards silent for 15 s, the processes' CPU time rose 3.7 times and live ones were removed (M5). Four exchanges grew with a product.

| Exchange | Grew with | Now |
| --- | --- | --- |
| Each process read each other's receipts while a shard was silent to it, and sent each to the shard | Processes squared | A held shard selects one reader |
| Each process polled each shard for due sessions every second, and for a rollback every 2 s | Processes times shards | Notices in heartbeat replies |
| Each process fetched each other's description | Processes squared | Three processes for each distinct code |
| Each join or removal changed the map, and each change made all processes list all shards | Changes times both | Batches; only a process that gained slots lists |

## Measurements

One shared machine of 32 cores, at a load average of 80 to 120, with twelve store nodes and 16 shards. One run each; every acknowledged step was present once. The builds differ in all four rows above, which were not measured apart.

| 240 processes, 500 steps/s to healthy shards | `f00a4736` | After |
| --- | --- | --- |
| Serving cores: before, during, 8 to 13 s after | 3.6, 13.4, 5.8 | 3.3, 4.1, 3.2 |
| Store cores before | 2.6 | 1.8 |
| False removals | 6 | 0 |
| Healthy shards' p99 during the fault | 790 ms | 8.8 ms |

Sixty idle processes sent the store 2,557 requests a second before, and 1,026 after, of which 600 are heartbeats. An idle process still takes over 1% of a core. Its timers are the suspect; that was not profiled.

## Who reads the receipts

| Option | Verdict |
| --- | --- |
| All processes, but only during a hold | Still the square, after every power loss |
| The owner of slot 0 | After a power loss the map names dead processes, and new ones have not registered |
| A random delay, so that the first reader suppresses the others | The number of readers depends on the bucket's latency |
| **The shard's leader selects one of the processes that ask, every 400 ms** | The selected one is known to reach the shard |

One reader may be cut off from the bucket, where before any of hundreds would present a receipt that was published during the hold. So the hold now needs a second check, which starts in its last tenth.
That is stronger than before: a late receipt used to be presented only if it won a race with the end of the hold. The cost is that an outage of the bucket between the two checks prolongs the hold.

A shard that is restored with its witnesses has no hold. Published receipts then race with other processes' commits, as before, but reach the shard only after the owner of slot 0 has seen it return and has read them.

## Due sessions

| Option | Verdict |
| --- | --- |
| A long poll for each process and shard | A pending request makes its link ping ten times a second, and slower pings would miss a silent leader |
| A stream from each store node | The same, and a node's shards are on several threads |
| **Shard leaders report to the control group, and heartbeat replies carry each process's part** | No new message for a process. Without a notice it polls as before, so timers do not depend on the control group |

A notice has only the earliest due time. The lists stay with the shards, because at month end they would put 10,000 ids a second through one node. So a pair with running workflows is still listed four times a second.

A shard that is held, rolled back or without a leader sends no report, so the same notice lets the polls for a rollback stop, once the marker implies the process's receipts. The first rule compared the marker
with the receipt. That is wrong for a process that was paused while a restored history overtook the lost one. The rule now needs one successful poll that carries both.
The simulator passed 600 seeds each of `restored-cluster`, `lost-disks` and `engine`.

## Removals

A fixed rate of removals was rejected, because it slows the loss of a zone exactly as much as a storm. They differ in two ways: in an overload silent processes return, and they are in all zones.
So timeouts grow with the delays that live processes have survived, and a silence that no zone explains takes the longest timeout. That allowed the base timeout to fall from 0.8 to 0.6 s.
The first pause of a quiet process above 0.6 s still removes it. These rules have tests on a simulated clock; the run above removed nobody, so it does not show what each contributes.

## A lossy process that rejoined

`process_with_a_lossy_network_loses_its_slots` failed once on a loaded machine. It passed 75 runs beside builds, and failed 3 of 36 when its processes got random pauses of 0.2 to 1 s. In each, a pause removed the victim as *silent*
before it had four slow seconds, and its next heartbeat registered it again. Such a process is now on probation until it has had two fast seconds. Reading the code showed a second way: a new control leader forgot every exclusion.
The process now repeats its state in its heartbeats. Under the same pauses it then rejoined in none of 48 runs. Three of those failed earlier, in the setup, which names a process
that a pause above 0.6 s had just removed: the shorter timeout and the probation make that likelier.

On a real network, 5% loss took 18 s to find. The likely cause is that TCP's repairs stay within the margin of 30 ms over 1.5 times a noisy median, so the margin is 10 ms for a machine that retransmits three times as much as its peers.
That rule has not run on a real network.
