# The cost of the later fixes

This compares `672effc9` with `2ecdcbc5`, which has a further series of bug fixes, on [post invoice](../docs/benchmarks.md#post-invoice).
Later commits were not measured. [An earlier comparison](cost-of-the-fixes-of-0.5.0.md) used other options.

**No cost in CPU time per step or in the median p99 was measurable.** The ratio of the median CPU times is 1.00 for a batch and 0.98 for a Rust workflow.
The runs of one build differ by 4 to 9%, so the second ratio is not a gain, and a cost of a few percent could go unnoticed.
**The median wall time of a whole run, which includes the setup, rose by 3%.**

## Method

In a checkout of each commit:

```sh
cargo build --locked --release -p quirelog-cli -p quirelog-bench
B="taskset -c 20-31 target/release/quirelog-bench post-invoice --cpus 0-19 --aging-steps 500000 --warmup 2s --duration 8s"
$B --rates 20000
$B --step workflow --rates 10000
```

The two benchmarks ran three times for each commit, alternately and `672effc9` first. No run was discarded. `tools/bench` is the same in both commits, and each used its own client.

- Hardware: one virtual machine that ran nothing else, with 32 AMD EPYC cores, 125 GiB of memory, ext4 on a virtual disk, Linux 6.18 and Rust 1.95.0. Steal time was 0.00 cores in every measured period.
- Cluster: a new one for each benchmark, with 3 serving processes, 3 store nodes and 3 shards, and without TLS or the backup.
- Sizes: 50,000 ledgers. The aging is scaled down from 10 million steps to 500,000, and the measured period from 30 s to 8 s.
- Check: in all 12 benchmarks, all ledgers matched the acknowledged steps. No measured request failed or was retried.

## Results

A cell lists the runs in their order. The ratio is the median of `2ecdcbc5` (with the fixes) over that of `672effc9` (before). The CPU time per step is that of all of the cluster's processes.

### Batch, 20,000 steps/s

| Figure | Before | With the fixes | Medians | Ratio |
| --- | --- | --- | --- | --- |
| CPU per step, us | 288, 265, 273 | 273, 274, 284 | 273 and 274 | 1.00 |
| In the serving processes, us | 188, 165, 179 | 174, 173, 185 | 179 and 174 | 0.97 |
| In the store nodes, us | 100, 100, 95 | 98, 101, 99 | 100 and 99 | 0.99 |
| The client's CPU per step, us | 81.4, 77.9, 80.0 | 78.4, 79.6, 80.7 | 80.0 and 79.6 | 0.99 |
| p50, ms | 2.26, 2.12, 2.31 | 2.17, 2.20, 2.41 | 2.26 and 2.20 | 0.97 |
| p99, ms | 5.05, 4.82, 5.21 | 4.51, 4.96, 5.37 | 5.05 and 4.96 | 0.98 |
| p99.9, ms | 8.4, 7.4, 7.8 | 6.5, 7.7, 7.9 | 7.8 and 7.7 | 0.99 |
| Slowest step, ms | 13, 12, 13 | 11, 13, 11 | 13 and 11 | 0.85 |
| The floor's p50, ms | 1.08, 0.97, 1.04 | 0.98, 1.04, 1.05 | 1.04 and 1.04 | 1.00 |
| The floor's p99, ms | 2.19, 1.74, 2.18 | 2.06, 2.21, 3.17 | 2.18 and 2.21 | 1.01 |
| Completed steps/s | 20029, 20012, 19956 | 20028, 19931, 20036 | 20012 and 20028 | 1.00 |
| Disk writes per step, bytes | 6404, 6458, 5991 | 6437, 6581, 6465 | 6404 and 6465 | 1.01 |
| Disk flushes per step | 0.328, 0.370, 0.319 | 0.335, 0.367, 0.315 | 0.328 and 0.335 | 1.02 |
| Disk busy, % | 74, 91, 81 | 84, 91, 87 | 81 and 87 | 1.07 |

### Rust workflow of one step, 10,000 workflows/s

| Figure | Before | With the fixes | Medians | Ratio |
| --- | --- | --- | --- | --- |
| CPU per step, us | 621, 591, 627 | 612, 608, 591 | 621 and 608 | 0.98 |
| In the serving processes, us | 392, 376, 398 | 394, 389, 380 | 392 and 389 | 0.99 |
| In the store nodes, us | 229, 215, 229 | 218, 219, 211 | 229 and 218 | 0.95 |
| The client's CPU per step, us | 135.1, 126.9, 134.8 | 128.1, 120.6, 130.1 | 134.8 and 128.1 | 0.95 |
| p50, ms | 2.49, 2.38, 2.62 | 2.44, 2.30, 2.46 | 2.49 and 2.44 | 0.98 |
| p99, ms | 6.04, 5.94, 6.06 | 5.81, 5.53, 6.00 | 6.04 and 5.81 | 0.96 |
| p99.9, ms | 10.0, 8.4, 8.4 | 9.4, 8.3, 8.2 | 8.4 and 8.3 | 0.99 |
| Slowest step, ms | 19, 13, 12 | 16, 13, 12 | 13 and 13 | 1.00 |
| The floor's p50, ms | 1.11, 1.00, 1.09 | 1.02, 0.96, 1.01 | 1.09 and 1.01 | 0.93 |
| The floor's p99, ms | 1.92, 1.92, 2.84 | 2.00, 1.87, 2.37 | 1.92 and 2.00 | 1.04 |
| Completed steps/s | 10018, 9977, 9987 | 9983, 10009, 9953 | 9987 and 9983 | 1.00 |
| Disk writes per step, bytes | 15035, 16329, 15871 | 16408, 14451, 14959 | 15871 and 14959 | 0.94 |
| Disk flushes per step | 0.683, 0.717, 0.643 | 0.680, 0.719, 0.710 | 0.683 and 0.710 | 1.04 |
| Disk busy, % | 92, 88, 88 | 87, 90, 87 | 88 and 87 | 0.99 |

### Both commands, including the setup, the aging and the check

| Figure | Before | With the fixes | Medians | Ratio |
| --- | --- | --- | --- | --- |
| Wall time, s | 46.1, 45.1, 46.8 | 45.7, 47.4, 51.5 | 46.1 and 47.4 | 1.03 |
| The whole machine's CPU time, measured by its host, s | 658, 627, 656 | 640, 664, 714 | 656 and 664 | 1.01 |

## Noise and scope

- The medians of the whole runs' wall time and CPU time are both above the range of `672effc9`. The last run was the slowest, with 51.5 s and 714 s of CPU time. The setup, the aging
  and the check were not compared separately, so three runs do not show whether that is noise or a cost in one of them.
- That run also had the worst p50 and p99 of a batch, and the worst p99 of the floor, which does not involve the engine.
- The median of the disk writes per batch is 1% higher, and just above the range of `672effc9`. The figure covers the whole device.
- `2ecdcbc5` [patches SQLite](sqlite-build.md#patches) and adds a lookup to each workflow load. No change was timed by itself, so one's cost could be hidden by another's gain.
  Workflow loads were not counted, so these runs give no bound on that lookup's cost.
- Not measured: other rates, the highest rate, fully aged ledgers, long SQL statements, workflows of several steps, interactive transactions, HTTP, the backup, and Python and TypeScript workflows.
