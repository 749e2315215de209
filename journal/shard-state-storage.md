# How a shard keeps its state

## Problem

Every step is applied on three replicas, so applying a commit record should cost about a microsecond. The records are
already in the Raft log, and writing each again as its own key would double the disk traffic and hand the embedded store
100,000 small values a second. A disk error on one replica must never make it decide differently from the others.

## Options

| Option | Outcome |
| --- | --- |
| `apply` reads and writes a key-value store | Rejected unbuilt: validating a checkpoint would read the disk, so every command could fail on one replica only |
| One value per flush for all sessions | Rejected unbuilt: one idle session would keep the whole value, so disk use would not follow the accounted bytes |
| One value per session and flush, with a list of its records in the session's metadata | Rejected unbuilt: two writes per session and flush, one of which grows with the tail |
| One value (a segment) per session and flush, and no metadata write for a commit | Chosen |

Memory holds all metadata and 24 bytes per retained record, so `apply` has no storage argument at all. A record that is
checkpointed before the next flush is never written. The price is that a start reads every segment. Blobs are stored in
chunks of 256 KiB, so a range is verified without reading the whole blob. Each checksum covers the key too, and the
header holds totals, so a misplaced or missing value is detected.

Epochs come from a counter in the machine, not from the log index: one log entry holds many commands, and two opens of
one session in the same entry would otherwise share an epoch.

## Measurements

`cargo bench -p quirelog-state`: 500,000 records of 1,200 bytes, skewed like Zipf s = 0.8, a flush every 16 MiB, storage
in memory. Ranges are over three runs on a shared 32-vCPU machine with a load average near 20. The records share one
delta buffer, which flatters the encoding time.

| Per commit | 50,000 sessions in the shard | 6,250 sessions |
| --- | --- | --- |
| `apply` | 1.08-1.48 us | 0.44-0.57 us |
| `flush`, on the applying thread | 0.47-0.68 us | 0.15-0.26 us |
| Encoding, on the writing thread | 1.17-1.57 us | 0.37-0.60 us |
| Values written | 0.53 | 0.27 |
| Loading (653 and 600 MiB of tails), in total | 0.61-0.82 s | 0.29-0.37 s |

With many sessions in one shard, most commit once between flushes, so segments only halve the number of values. A longer
flush interval lowers it further.

## The wake index

The first version searched one ordered set of (slot, wake time) once per requested slot. With a million sleeping sessions
and nothing due, that took 16-28 us for one of 60 servers, but 16.5-19.5 ms for a single server with all 16,384 slots:
a stall of the Raft thread on every poll. Keeping each slot's earliest wake time in a hash map brought that to
0.23-0.33 ms, for one more tree search when a commit changes its wake time.
