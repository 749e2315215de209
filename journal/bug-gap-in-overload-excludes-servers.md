# A gap in an overload excluded serving processes

## Problem

Three runs on sixty machines excluded a serving process nine times, once and once. None was removed as silent or hung, and each reported at most 0.1% of retransmissions. So the rule was that for
[slow round trips](unhealthy-servers.md), which is older than [the new timeouts](coordination-at-scale.md). The machines had 30 to 60% steal time. Why `f00a4736` kept such machines in its one run is not known.

| Exclusions | Load | Verdict |
| --- | --- | --- |
| Seven | At most 40,000 steps/s | As designed. But the processes stayed out while the other machines were over 90% busy |
| Four | Around a gap between two periods of overload | Wrong. The peers' capacity was judged by the last second alone |

## Fix

The peers must have had room for the load in each of the last 15 s. An exclusion for slowness ends once they have been saturated for 4 s, and the first rule then prevents the next. So a slow process is excluded up to 15 s later after a burst.
An exclusion for a stall or for the bucket is unchanged, because such a process would not relieve its peers.

Both rules have tests on a simulated clock, and have not run on real machines. The load is still the workers' busy time. It omits the kernel's and a tunnel's, which took about 40% of those machines.
