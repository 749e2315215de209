# The cost of the fixes of 0.5.0

What have the bug fixes since release 0.4.0 (`7f83ac94`) cost in CPU time per step? This compares that release with `bd296045` on
[post invoice](../docs/benchmarks.md#post-invoice) at 20,000 steps/s. Later commits were not measured.

**No cost in CPU time or in the p99 was measurable.** The ratio of the median CPU times is 0.99 for a batch and 0.98 for a Rust workflow. These are
not gains: the runs of one build differ by 12 to 19%, so a cost of a few percent could go unnoticed. **The median of the disk writes per workflow rose by 8%.**

## Method

In a checkout of each commit:

```sh
cargo build --release --bin quirelog --bin quirelog-bench --bin quirelog-bench-server
for step in batch workflow; do
    taskset -c 20-31 target/release/quirelog-bench post-invoice --cpus 0-19 --step $step \
        --aging-steps 1000000 --rates 20000 --warmup 3s --duration 12s
done
```

The loop ran four times for each commit, alternately and 0.4.0 first. No run was discarded. `tools/bench` is the same in both commits, and each used its own client.

- Hardware: one virtual machine that ran nothing else, with 32 AMD EPYC cores, 125 GiB of memory, ext4 on a virtual disk, Linux 6.18 and Rust 1.95.0.
- Cluster: a new one for each run, with 3 serving processes, 3 store nodes and 3 shards, and without TLS or the backup.
- Sizes: 50,000 ledgers, chosen by a Zipf distribution with s = 0.8. The aging is scaled down from 10 million steps to 1 million, and the measured period from 30 s to 12 s, which is about 240,000 steps.
- Check: in all 16 runs, all 50,000 ledgers matched the about 1.3 million acknowledged steps. No measured request failed or was retried.

## Results

A cell lists the runs in their order. The ratio is the median with the fixes over that of 0.4.0. The first row is the CPU time of all of the cluster's processes.

### Batch

| Figure | 0.4.0 | With the fixes | Medians | Ratio |
| --- | --- | --- | --- | --- |
| CPU per step, us | 290, 298, 283, 265 | 292, 309, 276, 259 | 286.5 and 284 | 0.99 |
| In the serving processes, us | 189, 197, 183, 164 | 190, 203, 174, 157 | 186 and 182 | 0.98 |
| In the store nodes, us | 101, 101, 100, 101 | 102, 106, 101, 102 | 101 and 102 | 1.01 |
| The client's CPU per step, us | 81.2, 86.9, 83.3, 77.1 | 84.0, 88.1, 79.9, 78.0 | 82.25 and 81.95 | 1.00 |
| p50, ms | 2.44, 2.59, 2.47, 2.18 | 2.50, 2.69, 2.46, 2.13 | 2.455 and 2.48 | 1.01 |
| p99, ms | 5.70, 5.66, 5.69, 5.27 | 5.50, 5.88, 5.29, 5.29 | 5.675 and 5.395 | 0.95 |
| p99.9, ms | 8.6, 8.9, 8.2, 9.5 | 8.4, 8.2, 7.9, 16.3 | 8.75 and 8.3 | 0.95 |
| Slowest step, ms | 14, 17, 19, 19 | 13, 14, 12, 21 | 18 and 13.5 | 0.75 |
| The floor's p99, ms | 2.30, 2.71, 2.48, 1.88 | 2.71, 2.23, 2.31, 4.59 | 2.39 and 2.51 | 1.05 |
| Disk writes per step, bytes | 7254, 6324, 7174, 8363 | 6462, 6097, 8034, 8548 | 7214 and 7248 | 1.00 |

### Rust workflow

| Figure | 0.4.0 | With the fixes | Medians | Ratio |
| --- | --- | --- | --- | --- |
| CPU per workflow, us | 449, 492, 438, 412 | 464, 449, 418, 415 | 443.5 and 433.5 | 0.98 |
| In the serving processes, us | 332, 375, 322, 301 | 344, 332, 307, 300 | 327 and 319.5 | 0.98 |
| In the store nodes, us | 117, 117, 115, 111 | 120, 117, 111, 115 | 116 and 116 | 1.00 |
| The client's CPU per workflow, us | 94.0, 108.6, 92.2, 87.7 | 96.9, 95.1, 89.0, 87.0 | 93.1 and 92.05 | 0.99 |
| p50, ms | 2.98, 3.54, 2.82, 2.65 | 3.13, 2.88, 2.67, 2.71 | 2.90 and 2.795 | 0.96 |
| p99, ms | 7.94, 8.11, 6.88, 6.40 | 7.20, 7.07, 7.12, 6.96 | 7.41 and 7.095 | 0.96 |
| p99.9, ms | 11.9, 12.5, 10.2, 9.3 | 10.4, 10.3, 11.9, 10.0 | 11.05 and 10.35 | 0.94 |
| Slowest workflow, ms | 21, 26, 14, 15 | 20, 19, 19, 16 | 18 and 19 | 1.06 |
| The floor's p99, ms | 3.78, 4.66, 2.37, 2.75 | 2.70, 2.81, 2.51, 2.39 | 3.265 and 2.605 | 0.80 |
| Disk writes per workflow, bytes | 9780, 8931, 9990, 9312 | 10250, 10190, 10492, 10354 | 9546 and 10302 | 1.08 |

## Noise and scope

- Both builds became faster after the second pair of runs, so the drift is probably the host's. Within a pair, the ratios of the CPU times are
  1.01, 1.04, 0.98 and 0.98 for a batch, and 1.03, 0.91, 0.95 and 1.01 for a workflow.
- Steal time was 0.11 cores in the second workflow run of 0.4.0, which is its worst, and at most 0.03 in the others.
- Each workflow run with the fixes wrote more bytes than any of 0.4.0. The figure covers the whole device, and its cause was not measured.
- Not measured: other rates, the highest rate, fully aged ledgers, interactive transactions, HTTP, and Python and TypeScript workflows.
