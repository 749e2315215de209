# The warm set

## Problem

After a failover, a step on a large ledger reads about 20 pages, each found through the one before. At 30 ms per bulk
request, every page that is not in the hot tier delays the first commit.

## Design

Each promotion writes a hot pack of copies, chosen from the promoted pages, the previous warm set, and cached pages that
steps had to wait for. It never reads bulk storage for them. An import or another staged commit chooses one from its own
pages. The order is:

1. page 1, and interior pages whose rightmost child is also an interior page;
2. other interior pages, by use, up to three quarters of the set;
3. leaves, by use.

Use is the number of writes and misses, counted at checkpoints and fetches, so the step path pays nothing. Counts halve at
each promotion. They are not stored: a page of the previous warm set gets a bonus instead, so the set survives a change
of owner. The quarter for leaves exists because the interior pages of a 300 MiB ledger alone (0.55%, measured in an
earlier probe) exceed 1 MiB, and would push out the account balances that every step updates.

## Measurements

`cargo run --release -p quirelog-pages --example measure_maintenance -- --initial-mib 300 --step-count 60000
--warm-set-kib N`. Means of 50 cold opens of a 321 MiB ledger, each with one invoice step:

| Warm set | GETs before the first commit | Mean hot bytes of the ledger |
| --- | --- | --- |
| None | 12.5 | 1,593 KiB |
| 1 MiB | 4.0 | 2,473 KiB |
| 2 MiB | 2.4 | 3,300 KiB |

## Decision

1 MiB. It removes two thirds of the requests. The second MiB saves 1.6 more, about 50 ms, and would cost 3,000 large
ledgers another 2.4 GiB of hot tier. The set is also limited to a quarter of the shard's current promotion threshold, so
it shrinks under pressure, and a promotion that the budget refuses is published without one.

Not measured: the split between interior pages and leaves, and ledgers of several GiB.
