# Cache sizes follow the machine

**Problem.** The tails had 384 MiB and the page cache 192 MiB on any machine. In the ten-minute run the tails outgrew that, so sessions were evicted and reloaded from the store nodes, beside 100 GiB of unused memory (S4).

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Larger constants | They kill a small container, which the old ones could do already |
| Follow the memory that is free at the moment | Processes that start together all see the same free memory. The pools that are derived from the tail memory have fixed capacities |
| Half of the machine, as databases that expect to be alone take | Two processes would fill it. The local copy also needs the kernel's cache |
| **3/16 of the machine or of the cgroup's limit, and `--memory` for a process's share** | Chosen |

Between 1.5 and 3 GiB the sizes are the old ones, and below that they shrink. Four processes that know nothing of each other take three quarters of a large machine.
A local cluster, which `quirelog dev`, the tests and the benchmarks all use, divides the memory by its number of nodes. It passes the share in a variable, because the tests also start programs of earlier releases.

The limits for requests, SQL and replays stay fixed. They decide which requests are refused, and that should not depend on the machine that a session happens to be on.

## Measurements

A run that exceeds the real former limits needs millions of steps, so these were scaled to 1/16: 24 and 12 MiB. One serving process, 4,000 ledgers on tmpfs with 100,000 steps, then 5,000 steps/s for 3 s.
Both variants ran at the same time, three times, **under a load average of about 100 on 32 cores**. Neither kept the rate in the first pair. Every ledger matched. CPU time is in us a step.

| Limits | Tails, MB | Reloads | Serving process | Store nodes |
| --- | --- | --- | --- | --- |
| Former, scaled | 33 to 34 | 2,571, 1,909, 1,961 | 179, 180, 188 | 106, 105, 130 |
| From the machine | 37 to 38 | 0 | 172, 141, 162 | 83, 73, 86 |

So tails that were only a tenth over their limit cost 11 to 33% more CPU time. Where they fit, nothing changes: with 20,000 ledgers and 103 MB of tails, one pair of runs with the real limits took 185 us before and 203 after, and neither reloaded.
The ten-minute run was not repeated.
