# A profile-guided build

**Problem.** A step's [profile is flat](step-path.md#what-stands-in-the-way). In a new one only `memmove` (8%), the delta search and SQLite's interpreter (4% each) had more than 2%, so what remains is spread over all of the code.

**Result.** `tools/build-pgo` takes a quarter off the serving processes' CPU time, on a workload that it was not trained on. The goals are judged by the plain build, and S1, S2 and S6 are missed by both.

## Method

The script compiles the Rust code and all C code with LLVM 22, and trains on `quirelog-bench steady` for 30 s. That also posts invoices, but with another schema and other statements, and with reports and large ledgers. No unrelated workload was measured. It took 11 minutes on 32 cores.
The plain build compiles SQLite with GCC 12, so **the gain includes the change of the C compiler**, which was not separated.

Nodes end with `_exit` or a signal, so the counters are mapped to their files. LLVM then wrote profiles that `llvm-profdata` took for truncated, until value profiling was turned off. So indirect calls are not promoted.

Both builds had [version 2 deltas](commit-encoding.md#version-2-edits-and-periodic-literals) and the temporary switches and trace of [flush-pieces.md](flush-pieces.md). They ran on one virtual machine with 32 AMD EPYC cores, in the default layout on 20 of them.
Every ledger matched. Neither the tests nor the fault harness have run on the profile-guided binary.

```sh
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --ledgers 5000 --aging-steps 300000 --warmup 500ms --duration 3s --rates 100000
taskset -c 20-31 quirelog-bench post-invoice --cpus 0-19 --ledgers 1 --aging-steps 0 --warmup 500ms --duration 3s --rates 15000,20000,25000,30000
```

| Young ledgers at 100,000 steps/s, alternating | Serving CPU, us | Store CPU, us | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Plain | 120, 117, 122 | 28, 28, 27 | 4.1, 4.3, 4.0 | 13.2, 12.8, 9.4 |
| Profile-guided | 89, 85, 90 | 25, 23, 25 | 3.3, 3.2, 3.2 | 7.1, 101, 6.4 |

On 50,000 ledgers aged by 10 million steps, each build had one cluster, and cells are its periods of 5 s without a switch. The plain one ran first on the new machine, whose cores then waited 83 s for the host, against 6 s. So this table overstates the gain.

| Steps/s | Plain: serving + store CPU, us | p99, ms | Profile-guided: CPU | p99 |
| --- | --- | --- | --- | --- |
| 60,000 | 159 + 50 | 12.5 | 111 + 42 | 8.7 |
| 80,000 | 147 + 44, 143 + 39, 151 + 43 | 27, 18.5, 73 | 102 + 32, 103 + 35 | 19.5, 7.5 |
| 100,000 | 131 + 35, 134 + 35 | 37, 51 | 100 + 31, 107 + 31 | 8.9, 23 |

The aging took 115 and 79 s.

## One ledger

| Offered steps/s | Plain: completed | p50, ms | Profile-guided: completed | p50, ms |
| --- | --- | --- | --- | --- |
| 15,000 | 14,970, 14,959 | 3.5, 3.5 | 14,990, 15,067 | 2.7, 2.6 |
| 20,000 | 19,434, 17,963 | 27, 288 | 19,908, 19,905 | 3.3, 3.3 |
| 25,000 | 14,762, 14,859 | 124, 142 | 24,477, 24,328 | 36, 41 |
| 30,000 | 13,727, 13,879 | 324, 207 | 17,748, 17,937 | 110, 92 |

Past saturation requests are refused and retried, and the completed rate includes the seconds in which the last retries wait.

**Grouping a busy ledger's steps was not built.** A step's serial part is about 50 us, and over half of it captures and encodes the pages of that one step. Only one record for several steps would share that, and then no state would exist at the LSNs inside it.
A snapshot, a clone and a restore [promise the exact state at any LSN of the journal](../docs/backup.md#which-state-a-time-or-an-lsn-selects). Moving the deltas to another core keeps that promise, but by the
[shares of the serial part](one-busy-ledger.md#what-binds) it gains at most a quarter. On 50,000 ledgers grouping would reach little: by calculation, at 100,000 steps/s at most 8% of the steps follow another of their ledger within the same millisecond.
