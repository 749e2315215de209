# Error correction in a store's files

## Problem

Run 8 of the [audit](audit.md) left one store stale and wiped another. The third restarted with three flipped bits in its
value files and one in its log. One had hit a segment's headers, so the only current copy could not load, and a forced
recovery lost 1,444 acknowledged steps.

`process/damage.rs` repeats that with real processes, 100 flips in the value files and 20 in the newest log entries. Before
this change it timed out with all five groups unloadable. Three had a damaged footer, one damaged headers and one damaged
metadata. So the headers were the lesser part of the problem.

## Options

| Option | Result |
| --- | --- |
| Fetch the records from the stale peer before the load, and check them against the checksum chain | By reasoning: repairs one of those five groups, and only if the records are older than the partition. Metadata and footers differ between replicas |
| Take the stale peer's state, and replay the own log from there | By reasoning: needs the log back to the partition, intact, and it is kept for 5 minutes at most. The flip in the log ends it |
| Confine a damaged session, and load the others | A session's commands allocate pack ids and budget. A replica that has lost its state would diverge from one that returns later |
| A second copy of headers, metadata and footers | By reasoning: four formats change, the log is not covered, and a 100 KiB footer is easily hit in both copies |
| Locate a bit from raft-engine's own CRC-32 | Free to write, and the first plan. But any damage of a 1 MiB batch looks like one flipped bit once in 500, and nothing would check the result. A torn write could become a wrong entry |
| A CRC for each sector below both formats, and parity in value files | Chosen |

The deciding observation: an entry or a session written after the partition exists on no peer. Any scheme that asks peers
fails for a flip there, and the unapplied log consists of such entries.

## Design

- **A sector** is a CRC-32 and 508 bytes. The CRC locates one flipped bit. Devices write a sector atomically, and the log
  writer already rewrote its last block with each commit, so there is no extra write. raft-engine sees only the payload.
- **The old checksums stay** above the sectors. A wrong correction is therefore ordinary damage, and goes to the
  [repair from peers](damaged-replicas.md).
- **Value files** are immutable, so they also get interleaved XOR parity: one sector in 64, and at least a 4 KiB block. Disks
  lose whole blocks more often than single bits. The log has none, since each commit would have to write a second block.
- **Several bad sectors in a group** defeat plain parity. But if their errors are a few bits, the group's XOR lists those
  bits, and a sector's CRC selects its own subset.
- **A file that needed a correction** is an input of the next compaction, so damage does not accumulate.

Trials in which some data sector stayed wrong, with uniformly random flips in one file:

| File | Flips | Trials | CRC only | And parity | And the subset search |
| --- | --- | --- | --- | --- | --- |
| 4 KiB | 3 | 20,000 | 1,832 | 0 | 0 |
| 4 KiB | 20 | 20,000 | 19,827 | 14,407 | 28 |
| 64 KiB | 100 | 10,000 | 10,000 | 10,000 | 372 |
| 1 MiB | 100 | 10,000 | 9,010 | 732 | 1 |
| 16 MiB | 100 | 10,000 | 1,339 | 0 | 0 |
| 16 MiB | 1,000 | 2,000 | 2,000 | 343 | 0 |

The process test now passed 200 of 200 runs. The simulator passes its disks' contents through the same encoding, and with the
defect `no_error_correction` a shard stays without a leader. That fault is drawn after the others, so 100,000 seeds have
exactly the crashes, power losses and damaged disks that they had before. The audit then repeated run 8's sequence on separate
machines without a violation.

## Cost

The log grows by 0.8% and value files by 2.4%. On a busy core of the 32-core machine a log sector took 70 ns to encode, of
which 50 were the CRC, and a value file's sector 125 ns. A first version passed sectors by value, and spent 60 ns beside the
CRC instead of 20. A 1.5 KiB commit thus costs three replicas about 0.6 us for the log, and 1.1 us more if it is flushed.

`commit_benchmark --worker-threads 1` on an 8-core virtual machine, alternating, with that first version and the background
scrub. Each cell is the mean and the range.

| Sessions | Runs of each | Commits/s before | After | Store CPU per commit before, us | After |
| --- | --- | --- | --- | --- | --- |
| 1 | 5 | 1,163 (952-1,336) | 1,146 (1,015-1,220) | 1,069 (910-1,295) | 1,082 (1,014-1,224) |
| 32 | 5 | 21.0k (18.5-22.8) | 19.1k (14.4-24.6) | 142 (128-160) | 155 (117-185) |
| 32, in both orders | 14 | 21.3k (15.8-25.1) | 20.6k (15.9-25.3) | 133 (111-163) | 139 (115-171) |
| 512 | 5 | 79.3k (68.4-89.1) | 76.7k (67.9-85.3) | 55.2 (47.8-64.1) | 53.3 (47.4-59.4) |

Throughput is 1 to 9% lower in every row, and each difference is well within the spread of the runs. So a loss of about 3% is
neither shown nor excluded. The p99 ranges overlap likewise: 2.7 to 5.2 ms before and 2.8 to 5.1 ms after, in the third row.

## Background scrub

A node reads 256 KiB of one value file every 250 ms and checks the sectors' CRCs, those of the parity too. It needs no index
and takes no lock during the read. It uses direct I/O, or it would only check the page cache. Within a group it goes from the
newest file to the oldest: in the other direction, a group that writes more than 1 MiB/s would hold it forever.

An I/O error there is logged and counted, but does not stop the node. The pass starts from the same file after a restart, so
one unreadable cold block would make the node exit again and again.

## Changed tests

Eight tests flipped one bit to reach detection or the repair from peers, and the bit is now corrected. They flip it as before
and then give the sector a matching CRC, so the same damage reaches the same code under the same assertions.

## Not done

- An unreadable block could be rebuilt from parity like a wrong one. Today a read that meets an I/O error stops the node.
- Damage beyond correction in what a load needs still blocks a shard if that replica is the only current one, even if a stale
  peer holds those bytes. [store.md](../docs/store.md#what-is-not-recovered) lists the cases.
