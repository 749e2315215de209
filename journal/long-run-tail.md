# The tenth minute's 35 ms

**Question.** In [ten minutes of post invoice](where-the-time-goes.md#the-final-figures-of-release-040) at 50,000 steps a second, with TLS and the backup, the last minute had a p99 of 35 ms instead of 9 (S4).
The log's writes had a p99 of 11 ms, the floor probe one of 16, and the flush threads took twice their first minute's CPU time. Does the store reach a cliff at that age?

**Result.** No cliff was found, and **the 35 ms did not recur, so its cause is not established and nothing was changed**. The flush threads' CPU time nearly doubles by the tenth minute and then nearly levels off.
Ledgers of that age had a p99 of 8.4 to 11.2 ms on a quiet machine. S4 has not been run again at full size, and S1 is still missed.

## Thirty minutes at a twentieth of the size

`99929255` ran 2,500 ledgers, aged by 500,000 steps, at 2,500 steps a second, with TLS, the backup, one shard and one serving process of 2,700 MiB. So each ledger had the full run's age and rate, and flushes followed the same limit of 10 s.
Everything shared two cores and a disk on a machine with a load average of 35 to 95, so only the counts and CPU times mean anything: the p99 was about 30 ms throughout, and 546 ms in a minute in which the floor's was 181. Every ledger matched.

| For each step, on three nodes | Minute 2 | 3 and 4 | 5 and 6 | 9 and 10 | 11 and 12 | 19 and 20 | 29 and 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Commit buffers, bytes | 1,109 | 1,153 | 1,173 | 1,218 | 1,230 | 1,275 | 1,284 |
| Raft entries, which are mostly packs | 591 | 678 | 788 | 854 | 971 | 894 | 1,002 |
| Value files | 2,110 | 2,274 | 2,521 | 2,715 | 2,979 | 2,922 | 3,105 |
| Of that, compaction | 3 | 239 | 285 | 296 | 461 | 439 | 498 |
| The flush threads' CPU time, us | 4.7 | 6.6 | 7.1 | 8.0 | 9.4 | 8.5 | 8.6 |
| The store nodes' | | 258 | 251 | 242 | 238 | 232 | 244 |
| The serving process's | | 198 | 196 | 193 | 188 | 195 | 204 |
| A node's hot MiB | 154 | 212 | 268 | 367 | 401 | 608 | 832 |

The minutes include 73 s of aging, part of which is in the first column. Compaction starts once the garbage equals the live bytes, in the third minute. That and larger packs explain the flush threads of the full run, which went from 0.28 to 0.59 cores.
At most 0.13% of the steps had a page miss.

## That age at the full rate

The guess was the rule for [a flush's pieces](flush-pieces.md): after 4 s of pieces without a pause they follow the device's delay, up to 2 MiB, and the log waits behind them. Longer flushes would reach those 4 s although they keep up.
The commit "Grow the pieces of a flush only while it falls behind" also requires that a shard's next flush is already due by size.

It alternated three times with `d70ffc8e` on a quiet machine of 32 cores, most of whose memory had been written once. The new build also had the changes of [fuller-batches.md](fuller-batches.md), and neither had link-time optimization.
The ledgers had 690 to 880 steps each during the first four periods, and those of the tenth minute had 740 to 800. But there were a quarter as many, so each got four times the rate. No request failed, and every ledger matched.

```sh
taskset -c 20-31 quirelog s3 --data-dir /dev/shm/bucket &
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --tls --backup-retention 7days --bulk-endpoint http://127.0.0.1:7420 --server-arg=--bulk-anonymous \
    --ledgers 13000 --aging-steps 9000000 --warmup 200ms --duration 12s --rates 50000,50000,50000,50000,20000,100000,100000
```

Large pieces are the share of the flush threads' bytes that they wrote in quarter seconds with a mean write above 400 kB.

| Steps/s | Build | p50, ms | p99, ms | The log write's p99, ms | Large pieces, % | CPU, us: serving; stores |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | Old | 2.5, 2.4, 2.7 | 6.0, 5.5, 6.1 | 1.1, 1.0, 1.3 | 0 | 223 to 236; 110 to 120 |
| | New | 2.4, 2.6, 2.6 | 5.4, 6.4, 6.4 | 1.0, 1.2, 1.0 | 0 | 214 to 231; 110 to 116 |
| 50,000, twelve periods | Old | 3.1 to 3.7 | 8.5 to 11.2; two above 10 | 1.4 to 2.7 | 0 | 168 to 183; 55 to 58 |
| | New | 3.2 to 3.4 | 8.4 to 9.7 | 1.4 to 1.8 | 0 | 170 to 179; 55 to 57 |
| 100,000 | Old | 7.4, 10, 9.7, 9.3, 21, 14 | 193, 1,676, 115, 64, 2,814, 59 | 2.8, 8.5, 3.9, 3.5, 6.0, 7.0 | 0, 10, 12, 4, 27, 4 | 139 to 149; 34 to 39 |
| | New | 8.5, 11, 8.4, 7.9, 9.9, 8.7 | 83, 1,404, 76, 61, 103, 85 | 3.0, 8.0, 3.4, 3.2, 3.8, 3.7 | 0, 7, 1, 0, 0, 2 | 141 to 146; 36 to 39 |

**The guess was wrong at 50,000**: no piece grew with either rule. At 100,000 the new rule had fewer large pieces, but the p99 does not separate, and the old build's cores waited 10, 1 and 22 s for the host against 1 to 3 s. The commit was reverted.
The table also shows that the gap between flushes costs this run no measurable latency.

## What stands in the way

- **S4.** The p99 at 50,000 is about 9 ms at any age measured, so any disturbance misses 10. One suspect for the tenth minute remains untested. That machine had 72 GiB of its memory written beforehand, and
  [its host must back each new page](where-the-time-goes.md#the-flush-size-and-the-write-pacer). Scaled by twenty, the first table gives 22 GiB of live values in the page cache at that minute, and up to as much garbage.
  With the bucket's 22 GiB and the processes, the run passed 72 GiB at about that time. Write all of the memory before the next long run.
- **S1.** With TLS and the backup, 100,000 steps a second take 13.9 to 14.9 of the serving processes' 15 cores, and 3.4 to 3.9 of the stores' 5. Each period had 700 to 56,000 retries. The serving processes' CPU time binds before the store does.
