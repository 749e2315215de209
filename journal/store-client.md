# Batching and failover in the store client

## Problem

Every step is one command to a shard leader. The client must keep each shard's commands in order across resends, cost
little per command, and leave a dead or silent leader quickly without overloading a slow one.

## Batching

Commands of a shard that arrive while its window is full form the next request. The writer then sends all queued
frames of a connection in one vectored write.

`commit_benchmark` with 512 closed-loop sessions, 4 clients, 16 shards and 3 store processes on loopback, edited to
set the window and to print the client's CPU. Three alternating runs of 3 s, on a shared machine with a load average
of 15 to 25. CPU is per commit, and the client's includes the load generator.

| Option | Commits/s | p50, ms | Client CPU, us | Store CPU, us |
| --- | --- | --- | --- | --- |
| One command per request, no window | 40,178; 79,731; 71,692 | 12.1; 5.6; 6.4 | 12.8; 16.1; 16.9 | 49.0; 65.8; 69.1 |
| Batches, no window | 73,262; 78,995; 79,002 | 5.8; 5.5; 5.7 | 15.7; 15.4; 15.0 | 69.6; 64.3; 64.8 |
| Batches, window 2 | 71,303; 71,039; 83,954 | 6.5; 6.3; 5.5 | 15.9; 15.1; 13.1 | 69.7; 68.4; 62.0 |
| Batches, window 1 | 61,694; 48,092; 86,552 | 7.5; 10.1; 5.2 | 14.4; 15.9; 12.2 | 69.5; 68.4; 57.3 |

The expected large gain from batching did not appear: the options differ by less than the noise. Write coalescing was
on in all of them, and with 8 sessions per client and shard the batches stay small. The default window is 2, because a
window bounds the bytes in flight and the size of a resend, and with 1 a command that arrives just after a send waits
a whole round trip. An open-loop run on a quiet machine should revisit it.

## Order

A node can drop one batch and accept the next, for example during an election, and the second is then rejected as out
of order. So the client withholds a response that contains a rejection until the earlier batches are answered, and
after `NotLeader` or a closed connection resends everything unanswered, in call order.

## Silent leaders

Two designs were considered and not built:

- Resending after a timeout doubles the load on a leader that is merely slow.
- Closing a connection after half a second without a pong makes a briefly paused control leader see the heartbeat
  connections close, which it takes for the death of those processes. It also misses a node that answers pings while
  its Raft thread is stuck.

Instead, after 200 ms without a response, or without a pong during a long poll, the client asks the other replicas
every 25 ms whether they lead, and switches when one does. A connection is closed only after 3 s of silence. With a
new leader already elected, the tests switch within 100 ms of simulated time after a kill and 300 ms after a pause.
