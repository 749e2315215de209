# Whole batches, and later flushes

## Problem

At [full size](where-the-time-goes.md) three store nodes took 59 us for a step at 60,000 steps/s and wrote 10.7 times the record, and a batch's round trip had a p99 of 7 to 13 ms. The goals are 100,000 steps/s at a p99 of
10 ms (S1), about 12 us (S2), and 6 times the record (S7). A node decoded each record three times and encoded it twice, and a follower received it twice. [store-write-path.md](store-write-path.md) has the earlier profiles.

**S1 and S7 are still missed, and a record that outlives its flush is still written twice on a node.** The store's CPU time fell by a fifth, the round trip's median by a third, and the bytes by about a tenth.

## Design

| Change | Why it is safe |
| --- | --- |
| A replica stores an owner's request as it arrived. The leader proposes whole batches, and a collection lists and reports batches | Votes and proposals still follow each record's chain. A batch with a refused, repeated or early record is encoded again from its other records |
| An append names the batches that the leader still buffers. A follower that lacks one holds the append, and asks | That happens before the check of incarnations, so to Raft it is a network that delays or drops. The model is unchanged. An id is the first record and a hash of the bytes |
| A checkpoint or a merge starts no collection | It replaces nothing after the record that it names, which the leader proposes first. For the budget it follows the rule of `Stage` |
| A vote's write starts, and its reply leaves, before the turn applies entries | Only the order of independent outputs changes |
| A node flushes after up to 512 MiB of entries instead of 16 MiB a shard, and encodes each value as it writes it | The log was the durable copy already, and the limit of 10 s stays. What dies before the flush is written once, and a session's records of one flush are one value |
| A background piece's size follows the disk's shortest recent fsync, not the last one | A busy device made the pieces larger, and so the log's wait longer. After 4 s without a pause the old rule applies |

## Measurements

A virtual machine with 32 AMD EPYC cores and one disk ran nothing else, on a host with other tenants. `f00a4736` and the new code alternated three times, and every ledger matched. Cells have one value for each run.

```sh
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --duration 6s --warmup 1s --rates 20000,60000,60000,60000
taskset -c 0-9 commit_benchmark --seconds 5 --rates 100000,100000,100000,100000,100000
```

| Post invoice, aged by 10 million steps | Build | p50, ms | p99, ms | Round trip: p50 | p99 | Store CPU, us |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 a second, at once after the aging | Old | 3.0, 2.9, 3.1 | 14.9, 12.9, 16.7 | 1.3, 1.3, 1.4 | 13.7, 8.7, 12.2 | 109, 108, 110 |
| | New | 2.7, 2.6, 2.8 | 6.4, 6.0, 10.7 | 1.2, 1.2, 1.2 | 2.9, 2.9, 7.5 | 115, 113, 98 |
| 60,000, the first period | Old | 28, 4.4, 4.7 | 98, 16.1, 13.8 | 18.7, 2.2, 2.2 | 71, 7.8, 7.5 | 56, 59, 56 |
| | New | 3.6, 4.0, 4.2 | 11.6, 11.8, 15.9 | 1.5, 1.7, 1.7 | 4.3, 4.7, 8.6 | 46, 48, 43 |
| 60,000, the last: at 11 million steps | Old | 5.4, 4.4, 4.8 | 20.7, 15.6, 15.2 | 2.7, 2.2, 2.3 | 13.3, 7.2, 7.3 | 63, 58, 58 |
| At 14 million | New | 4.6, 3.8, 3.7 | 31.3, 14.2, 11.1 | 2.0, 1.7, 1.6 | 10.6, 5.6, 4.3 | 55, 50, 49 |

A flush now spans several seconds, so one period has from 4,500 to 7,800 bytes a step. The means of all periods at 60,000 are 6,970, 7,090 and 7,020 before, and 6,480, 6,180 and 6,310 after, with the packs added back to the period that left them out. That is about 9.5 times the record instead of 10.7.

The serving processes saturated at 75,000, so `commit_benchmark` gave the store nodes 100,000 records a second with checkpoints and without SQL. Its sessions are young, so it has no compaction.

| Fourth period; next with the same settings | p50, ms | p99, ms | Store CPU, us |
| --- | --- | --- | --- |
| Old | 1.9, 1.9, 2.2; 1.8, 1.8, 2.5 | 5.7, 4.7, 5.5; 4.9, 23, 37 | 38, 37, 38; 38, 37, 39 |
| New | 1.8, 1.5, 1.5; 1.7, 1.5, 1.5 | 3.6, 3.3, 3.6; 3.1, 3.2, 3.1 | 30, 29, 29; 33, 33, 30 |

### Each change by itself

Temporary switches changed one thing for one period at 60,000. **None of the differences is larger than the noise.** Both builds had slow periods, once five in a row.

| Switch | Round trip's p99, ms | Kept |
| --- | --- | --- |
| None: the first and the last period | 4.3, 4.7, 8.6; 10.6, 5.6, 4.3 | |
| Votes wait for the turn's entries, as before | 13.7, 49, 3.9 | No |
| Pieces follow the last fsync, as before | 9.6, 27, 3.8 | No |
| `sync_file_range` for a piece, and one fsync for the file | 8.6, 14.4, 79 | No |
| Hot packs of at most 128 KiB instead of 512 | 4.9, 50, 10.0 | No |
| Packs are left out of the log, as a bound on what a path of their own could gain | 28, 154, 5.9 | Not durable |
| Flush threads at `SCHED_IDLE` | 13.9, 4.1, 4.7. `commit_benchmark`: 3.3, 2.6, 2.7 | No: a busy machine would starve the flush, and then the shard |
| Flush threads at `SCHED_BATCH` with slices of 50 ms | 12.1, 5.7, 3.9. `commit_benchmark`: 3.5, 3.0, 2.9 | No |

On a loaded machine, `commit_benchmark` at 50,000 took 39.8, 40.3 and 50.0 us with flushes of 16 MiB, against 37.4 and 38.6 between them. With whole appends it took 41.7, 33.2 and 39.4, and with a collection for each checkpoint
38.2, 39.9 and 44.2. Those follow the flushes in each period, so they show nothing. The change to whole batches had no switch. Huge pages gained nothing: 23.7 to 27.0 us with them, and 24.8 to 27.2 without.

The larger files needed one fix after these runs. A compacted file that a view still read at the next write was deleted at once, and beside the `unlink` of 128 MiB an fsync took 23 to 33 ms. With the backup on, every flush did that.
Such a file now waits until it can be truncated in steps, which showed no effect on an fsync.

## Why the applied state does not refer to the log

A throwaway model of the lifetimes of records and packs gives the bytes between 10 and 14 million steps, as multiples of the record. It omits padding and indexes. It gives 8.8 for the old design, where 10.7 was measured, and 7.6 for the new one, where 9.5 was.

| Design | Log | Flush | Compaction | Zeros in new log files | Sum |
| --- | --- | --- | --- | --- | --- |
| Copy, after 36 MiB on a node (before) | 4.2 | 3.9 | 0.8 | 0 | 8.8 |
| Copy, after 435 MiB (chosen) | 4.2 | 3.3 | 0.1 | 0 | 7.6 |
| Copy, after 1,740 MiB | 4.2 | 2.7 | 0 | 0 | 6.9 |
| Refer to the log | 4.2 | 0 | 0.9 | 1.4 | 6.5 |
| Refer to the log, with garbage of twice the live bytes | 4.2 | 0 | 0 | 4.2 | 8.4 |

So references would save about one more, and still miss 6 before their padding and indexes. A fast fsync needs blocks that were written before, so each byte by which the hot tier grows is written twice in any design.
They would also cost one of these, as medians of two interleaved runs on a loaded machine:

| Way | Cost |
| --- | --- |
| No zeros: `fallocate` | A write of 24 KiB and its fsync take 197 and 121 us instead of 121 and 77 |
| Tails stay out of the page cache | A read of one record takes 28 and 27 us instead of 1.5, and an open needs one for each record of its tail. A failover opens thousands of sessions |
| The log goes through the page cache | 142 and 86 us for the write, and each fsync writes whole pages |

The wrong guess was that later flushes would reach about 8 times the record. They took less from the flush and the compaction together than the model says, and why was not traced.

## What stands in the way

- **S7.** The log alone is 5.1 times the record: 2.9 for records, 1.7 for packs and 0.6 for padding. Six needs references and half the packs. By the [checkpoint rule](checkpoint-frequency.md), half the packs means tails that are several times longer, in every failover.
- **S2.** At 100,000 a second a node takes about 10 us for a record: 6.3 on the Raft thread, 1.9 for the log and 1.6 for the flush. Of the Raft thread's part, 1.4 is the state machine, mostly cache misses, 1.0 the kernel, 0.7 the buffer, 0.6 decoding and 0.6 copies.
  No symbol has over 5%. At 20,000 the three nodes still take 2.2 cores, so most of the cost is for each batch and each fsync, and only fewer of those would lower it.
- **S1.** Without SQL and compaction the store nodes hold a p99 of 3 to 4 ms at 100,000. With both, at 60,000, the round trip's p99 is under 6 ms in 12 of 27 periods, switches included, but above 8 in 15 and above 20 in 6.
  The old code had none of 9 under 7, 4 above 8 and 1 above 20. So **slow periods may have become more frequent**. No trace separates the host's load on the disk from the bursts of flushes and compaction, which are now fewer and longer. [A later comparison of both sizes](where-the-time-goes.md#the-flush-size-and-the-write-pacer) did not separate their p99 either.
