# A step's path through the serving process and the client

**Problem.** The serving process took about 180 us for a post-invoice step and the Rust client about 60, against goals of 100 for all of the engine and 30 (S2). The profile was flat.

**Result.** The serving process takes 17 to 19% less on young ledgers, and 8 to 14% less on aged ones from 20,000 steps/s. The aim was half. Latency did not improve, and S1, S2, S3, S4 and S6 are all missed.

## On a quiet machine

32 AMD EPYC cores, the default layout on 20 of them, 50,000 ledgers and plain release builds. `167a53ad` alternated with `a16a669a`, which is the same with this entry's changes. The latter also had the rejected
variants below behind switches, and unless a row says otherwise they were **on**: a thread for the store client, short time slices, a poll for I/O every 15 tasks, and larger thread caches in the allocator. Every ledger matched, and no request failed.
Cells are the serving processes' CPU time in us a step; the client's, with the load's generation; and the p50/p99 in ms.

```sh
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --aging-steps 600000 --warmup 1s --duration 4s --rates 20000,60000,100000
```

| Young ledgers | 20,000 a second | 60,000 | 100,000 |
| --- | --- | --- | --- |
| Before, with up to 6 cores of steal time | 248; 80; 4.2/12 | 170; 47; 16/61 | Saturated |
| Before | 214; 80; 2.2/5.0 | 156; 53; 3.1/8.7 | 135; 54; 4.6/11 |
| Before | 206; 80; 2.3/5.5 | 166; 53; 3.3/8.3 | 143; 54; 5.8/59 |
| After | 186; 77; 2.2/4.7 | 126; 46; 3.2/7.8 | 111; 42; 6.8/30 |
| After | 188; 80; 2.1/4.5 | 134; 49; 3.4/7.9 | 116; 37; 5.5/17 |
| After | 190; 80; 2.2/4.4 | 135; 49; 3.4/7.8 | 123; 47; 5.0/11 |
| **As committed**: the first three variants off | 173; 76; 2.2/5.2 | 125; 43; 3.4/8.5 | 110; 39; 4.8/16 |
| Only the store client's thread off | 175; 77; 2.2/5.2 | 127; 46; 3.3/7.4 | 116; 37; 5.6/20 |
| A poll for I/O every 61 tasks, Tokio's default | 190; 82; 2.2/4.4 | 133; 47; 3.3/6.9 | 117; 41; 5.1/14 |
| No write pacer | 180; 79; 2.2/4.2 | 131; 49; 2.9/7.3 | 128; 52; 4.3/9.8 |
| The pacer at 1 ms instead of 0.5 | 192; 83; 2.3/4.9 | 131; 48; 3.9/8.3 | 113; 39; 5.2/14 |
| No huge pages | 191; 79; 2.2/4.7 | 136; 45; 3.3/7.5 | 120; 39; 5.1/15 |
| No suspension of workers | 218; 82; 2.3/4.6 | 147; 47; 3.5/9.1 | 118; 37; 6.6/18 |
| A flush to the store every 0.5 ms instead of 1 | 206; 82; 2.1/4.9 | 144; 48; 3.2/7.7 | 124; 47; 5.0/15 |
| 4 threads and cores each, and 8 cores for the stores | 181; 82; 2.4/6.1 | 134; 46; 3.5/8.7 | 114; 46; 6.8/64 |

One run of each build on ledgers aged by 10 million steps, for 8 s a rate:

| | 2,000 | 20,000 | 40,000 | 60,000 | 80,000 | 100,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 522; 162; 1.5/9.6 | 232; 83; 2.4/6.2 | 201; 59; 2.9/7.9 | 181; 56; 3.6/16 | 171; 60; 5.1/63 | 144; 54; 12/79 |
| After | 619; 200; 2.1/7.5 | 214; 84; 2.7/43 | 176; 61; 3.7/19 | 159; 50; 4.4/11 | 147; 49; 5.2/16 | 130; 42; 16/74 |

Both saturated at 120,000. The second run was worse up to 40,000. Its stores and its generator also took a quarter more CPU time at 2,000, and its cores waited 7 s for the host against 0.9, so the machine may have been disturbed. That was not confirmed.

With TLS and the backup, at 50,000 a second on ledgers aged by 2 million steps, three periods of 30 s took 155, 163 and 161 us, with a p99 of 79, 10.1 and 11.1 ms. Ten minutes were not run.
One ledger alone reached 20,000 a second at a p50 of 25 ms, where the earlier build did 18,000.

**The write pacer is a trade-off.** At 100,000 it saves the server and the client about 10 us each, and adds 0.7 to 2.5 ms to the median; the only run within 10 ms at that rate was without it. At 60,000 it added 0.4 ms and saved
almost nothing. So it now needs 12 unanswered requests instead of 6, which by Little's law leaves it mostly off at 60,000. With that threshold it [did not change the p99 at full size](where-the-time-goes.md#the-flush-size-and-the-write-pacer).

## Where the time went, and what each change gained

The development machine has no hardware counters, so these are inclusive times from `perf`'s timer samples, in us a step. One serving process with 5 threads ran 2,000 to 2,500 ledgers, aged by 400,000 steps, on a 32-core Xeon
virtual machine **under a load average of 80 to 100**. Both builds had thin LTO and frame pointers. Each column is one profile of 3 s, so differences under 1 us are noise. The second column includes the effect of huge pages.

| Part | Before | After | Change |
| --- | --- | --- | --- |
| Reading and decoding the request, the handler, the reply | 32 | 17 | A scanner decodes a plain transaction in one pass, with no URI, header map or body text. The WebSocket library zeroes 1 KiB for each read instead of 16 |
| The application's statements, with their page reads | 32.7 | 24.5 | The last pages written and the interior pages are in flat arrays, and are prefetched (2.0 us, against 1.0). SQLite has 7.5 KiB of lookaside memory |
| The key's lookup and the journal's two rows, likewise | 14.4 | 10.6 | The same |
| `COMMIT`, with the copy and the hash of each page | 13.7 | 11.8 | Page 1 is not written for the change counter. Vectors search for the gap |
| Deltas | 12.9 | 9.9 | Comparisons use the CPU's widest vectors. In a loop: 5.3 to 4.2 us on a young ledger and 7.4 to 5.4 on an aged one, for records 0.6% larger |
| Acknowledgements | 3.0 | 1.7 | A record is its reply's waker, so sending it wakes no task |
| `recv` and `send` | 4.2 | 1.8 | The client's write pacer |
| All | 155 | 117 | Side by side at 25,000 steps/s: 154 and 149 against 120 and 120 |

**Huge pages** gained at most 3% on the quiet machine's young ledgers. On the development machine, with both variants running side by side: 135, 132 and 136 us against 118, 120 and 119. That variant also had the executable in huge pages. Against one with only the heap it took 141, 114 and 120 to 147, 111 and 143,
which is noise, so the executable is left alone. Simply allowing them for all processes collapsed one run to half its rate, with 3 cores of steal time: the host backs each new huge page 4 KiB at a time. So a thread maps them ahead of the heap.
It cost 54 MB, of 364, and in a process of 1.4 GB it reached 62% of the memory.

## What failed

- Probing a literal at every fifth byte instead of each gained nothing by itself (5.1 against 5.4 us). Most of a delta's time is mispredicted branches at the ends of about 60 runs.
- `MADV_COLLAPSE` of dense regions would need no memory ahead, but it holds the address space's lock during the slow fault. It was not built.
- A tighter comparison loop and half the search table cut a delta's instructions from 43,000 to 34,000 (Callgrind), and saved no time, for records 1% larger.
- **A thread for the store client**, so that no hop of a batch waits behind steps. It cut the p99 of the receipt's stage from 0.6-1.9 ms to 0.3-0.9, but not the step's, and cost 13 us at 20,000 a second.
  Short time slices for that thread and the receipt's, and more frequent polls for I/O, changed nothing that the noise did not.

## What stands in the way

The new stages account for the time that was in none. At 60,000 a second the median of 3.3 ms is 0.03 in Tokio's queue, 0.06 of execution, 0.5 until the flush, 1.3 for the quorum, 0.05 for the receipt, about 0.3 until the reply is queued,
and 1.0 in the client and the sockets, or 0.7 without the pacer. Wherever the new build's p99 exceeded 15 ms on 50,000 ledgers, with 5 threads and below saturation, the p99 of the quorum's round trip was more than a third of it, and that of Tokio's queue at most 5 ms.

Cache misses on pages no longer explain the CPU time: a transaction took 56.5 us with 2,500 ledgers and 58.0 with 12,000, on the development machine. Of the 130 us with the latter:

| Part | us |
| --- | --- |
| The application's five statements, and `BEGIN` | 26 |
| The key's lookup and the journal's two rows | 11 |
| Prefetching, copying, hashing and comparing the pages, and their deltas | 25 |
| The rest of the step, admission and the reply | 24 |
| Decoding, the task and the client's socket | 17 |
| The store client, receipts and acknowledgements | 13 |
| Checkpoints and merges | 4 |
| The runtime and the rest | 10 |

No function outside `memmove` and the delta's exceeds 5 us. Three larger changes remain, and none was built:

| Change | Estimate | Obstacle |
| --- | --- | --- |
| The journal's rows travel in the record, and enter SQLite in batches | 15% | Exports, snapshots and the backup would all have to apply them |
| A profile-guided build | 20%, from an earlier prototype | The goals are judged by the plain build |
| Several steps of a busy ledger in one record, which S6 needs: a step's serial part is about 50 us, and 40,000 a second leave 25 | Twice the rate, from that prototype | No state would exist at the LSNs inside a group, and a past state can be requested at any LSN |
