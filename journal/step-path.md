# A step's path through the serving process and the client

**Problem.** The serving process took about 180 us for a post-invoice step and the Rust client about 60, against goals of 100 for all of the engine and 30 (S2). The profile was flat.

## Where the time went, and what each change gained

The machine has no hardware counters, so these are inclusive times from `perf`'s timer samples, in us a step. One serving process with 5 threads ran 2,000 to 2,500 ledgers, aged by 400,000 steps, on a 32-core Xeon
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

**Huge pages**, by themselves, with both variants running side by side: 135, 132 and 136 us against 118, 120 and 119. That variant also had the executable in huge pages. Against one with only the heap it took 141, 114 and 120 to 147, 111 and 143,
which is noise, so the executable is left alone. Simply allowing them for all processes collapsed one run to half its rate, with 3 cores of steal time: the host backs each new huge page 4 KiB at a time. So a thread maps them ahead of the heap.
It cost 54 MB, of 364.

## What failed

- Probing a literal at every fifth byte instead of each gained nothing by itself (5.1 against 5.4 us). Most of a delta's time is mispredicted branches at the ends of about 60 runs.
- `MADV_COLLAPSE` of dense regions would need no memory ahead, but it holds the address space's lock during the slow fault. It was not built.
