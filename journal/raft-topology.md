# Many Raft groups on one log

## Problem

A step needs an fsync on a quorum, and the aim is over 100,000 steps a second. One Raft group stops at one thread and
one leader's disk. Many groups multiply fsyncs and heartbeats unless they share them.

## Libraries

Measured in an earlier probe, on a shared 32-vCPU VM:

| Option | Result |
| --- | --- |
| `raft` (raft-rs) 0.7 | No I/O, 2-7 us per proposal over three replicas. Panics on a follower with a shorter log |
| `openraft` 0.10 | Several async tasks per group. Speed not measured |
| `raft-engine` 0.4, one writer | 98,000 synced 1 KiB entries/s in batches of 64, 209,000 in batches of 256 |
| `raft-engine`, 64 unbatched writers | 31,000 entries/s |
| Waking a thread on another core | 96 us per round trip |

Choice: raft-rs, because a core without I/O can be simulated, and raft-engine with exactly one writer thread. Whatever
arrives during an fsync, from any group, shares the next one.

## Structure

The groups are divided into partitions (`--raft-threads`). A partition is a tokio task rather than a thread of its own,
so that a connection reader can hand it work without waking another core. A dedicated thread was not measured. Each
client batch is one entry. A leader sends appends before its own fsync. Followers learn the commit index from the next
append, which saves one message per entry. All groups send heartbeats on the same tick, in one frame per peer.

## Measurements

`examples/commit_benchmark.rs`: three processes and one disk, 16 shards, 1.5 KiB records, closed loop, 3-4 s per run, CPU
summed over the three stores. The 32-vCPU machine was shared with builds (load average 19 to 38), so throughput varies
twofold between equal runs. Only the CPU column is steady enough to compare.

| Commits in flight (one run each, system allocator) | Commits/s | p50 | p99 | CPU per commit |
| --- | --- | --- | --- | --- |
| 1 | 648 | 1.2 ms | 3.4 ms | 1,887 us |
| 64 | 14,300 | 3.9 ms | 13 ms | 168 us |
| 512 | 53,200 | 8.0 ms | 28 ms | 81 us |
| 2,000 | 109,000 | 15.5 ms | 59 ms | 53 us |

| 512 in flight (three alternating runs, mimalloc) | Commits/s | CPU per commit |
| --- | --- | --- |
| 1 partition, 1 tokio worker | 56,800, 43,800, 27,800 | 58, 62, 50 us |
| 1 partition, 4 workers | 34,900, 54,400, 28,700 | 59, 80, 59 us |
| 1 partition, 32 workers | 51,000, 52,700, 43,000 | 69, 65, 66 us |
| 4 partitions, 4 workers | 31,900, 54,800, 70,100 | 76, 79, 82 us |

I guessed that the size of the tokio pool would dominate the CPU cost. It changes it by about a fifth. In a profile of
the whole benchmark 58% of the samples were in the kernel, led by wake-ups and context switches, so the cost is per
batch and falls as batches grow. More partitions make smaller batches, so the default is one.

With all four processes confined to two cores and 2,000 commits in flight, two 8 s runs gave 46,200 and 54,700 commits/s
at 35 and 26 us per commit. Neither had an election after the load began.

## Elections

raft-rs draws timeouts from the operating system. Only leaders are ticked, and the core times the other roles from its
seed.

- The first version gave all followers the same initial timeout. A scenario with a silent leader missed its one-second
  bound, as a split vote would. Campaigns are now 60 ms apart in placement order, and a candidate that meets a rival
  retries after such a delay instead of a full timeout.
- A closed connection starts a pre-vote at once. With real processes, the longest commit across three kills and
  restarts of one node each was 13-32 ms per shard (one run, light load).

## Bugs that the scenarios found

- A learner of an idle group was never promoted: after a snapshot raft-rs leaves it in the probe state until the next
  entry, and the promotion rule asked for the replicate state.
- One of 1,000 random fault runs never caught a follower up. Its window was full of lost appends, and the pacing of
  disk reads waited for that window to drain. One read per heartbeat is now always allowed.
