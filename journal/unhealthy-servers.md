# Serving processes that are alive but hung or slow

## Problem

Heartbeats come from a thread of their own, so that a long step does not look like a death. They therefore proved nothing about the workers:
a process whose workers hung kept its slots for ever. So did one with 50 ms more latency or 5% packet loss, which raised the
cluster's p99 6 to 11 times. Every fault test had killed, paused or cut off a whole process.

`/readyz` had the opposite fault. It required the control group, which steps do not need, so a load balancer dropped every
process while sessions still committed. Its only test stopped the shards' quorum too. A reply from any shard now counts as well.

## The signal

| Option | Verdict |
| --- | --- |
| The latency of real commits | Not built. It depends on the ledgers, so a process with one hot or heavy ledger would be removed, and then the next owner. A process without slots has no samples, so it could return only on trial |
| The kernel's count of retransmissions | Not built. It is specific to Linux, and sees no delay |
| The heartbeat's own round trip | Chosen. It is the same work on every process, is off the steps' path, and continues without slots |

It sees only the path to the control leader. A process that is slow to one other store node, or only to its clients, stays.

The statistic is each second's maximum, since a loss of 5% does not move a median. Ten samples a second contain a loss in only 40% of
the seconds, and fifty in about 90%. In the first version a process sampled faster after any round trip above 50 ms. But the control leader is the
first bottleneck at sixty processes ([sixty-machines.md](sixty-machines.md)), and its own hiccup would have multiplied its load. Now the leader asks for
more samples, and only from a process that was slower than its peers.

A stall is the time for which the heartbeat thread has run since a timer last fired on the workers. With wall time, a process that
resumed from SIGSTOP would report a stall.

## The action

The leader removes the process and does not register it again until it has recovered. That needs no new log command or stored state, takes the
process out of the clients' slot map, and fails its `/readyz`. A drain would hand over more gently, but a new leader could not tell it
from an operator's. The price is that a new leader forgets the exclusion, and the process gets some slots until it is found again.

| Hazard | Rule |
| --- | --- |
| The store or the whole network is slow | The comparison is with the median of the same second |
| The cluster empties | At most a third is excluded for slowness, a hung process only if another works, and an excluded one returns at once when needed |
| The load follows the slots | No exclusion of a process that is over 80% busy, or if the others would be |
| Flapping | 4 slow seconds of 6 to leave, 20 healthy ones to return, doubled each time up to 320 |

A request that hangs every process that it reaches would pass from owner to owner until one is left. The exclusion does not prevent that.
The watchdog on SQL and workflow code has to.

## Measurements

The fleet and the machine are those of [client-failover.md](client-failover.md). The kernel had no netem, so `quirelog-bench slow-server` puts a TCP
proxy before each store node. It models a loss as one read that arrives 200 ms late and holds up those behind it, which is harsher than
TCP's fast retransmit on a busy connection. The clients' connections have no fault. Three runs each, not alternated:

| Fault | Build; load average | Excluded after, s | Small ledgers' p99 before the fault, ms | From 10 to 16 s after it |
| --- | --- | --- | --- | --- |
| 50 ms | 0b37a27; 54-107 | Never | 715, 196, 460 | 315, 269, 267 |
| 50 ms | Now; 92-117 | 4.5, 3.8, 4.1 | 46, 48, 40 | 35, 33, 29 |
| 5% loss | 0b37a27; 66-113 | Never | 57, 407, 60 | 279, 308, 354 |
| 5% loss | Now; 101-133 | 6.3, 5.0, 5.7 | 41, 50, 43 | 35, 25, 36 |

No process rejoined during a fault. The baseline follows a restart by 5 s, so it includes cold reads, and four of the six for 0b37a27 are
too noisy for a ratio.

With `f2 --hang` on a development build without TLS, at a load average of 50-62, the p99 from the hang to the next commit was 2.2, 1.9 and 2.7 s.
Of that, 1.6 s is the timeout. With the exclusion disabled, the test of the same fault gets no reply within its 60 s.
