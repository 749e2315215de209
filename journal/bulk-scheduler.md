# Bulk scheduler, read-ahead and caches

## Problem

After a failover many cold sessions read at once, while promotion must continue and scans want the whole link. Bulk
storage answers in 30 ms at the median and 200 ms at p99, fails some requests, and can lose a response.

## Measurements

`cargo run -p quirelog-pages --example measure_reads` runs the production code against a model with that latency
(log-normal) and a shared 200 MiB/s link. It uses **simulated time, so CPU cost is left out**. The ledger is 2 GiB,
stored as 1,068 MiB: one base pack under eight sparse packs.

| Read-ahead limit, uncompressed | 8 MiB | 32 MiB | 64 MiB | 128 MiB |
| --- | --- | --- | --- | --- |
| Stream, MiB/s on the link | 60 | 148 | 188 | 192 |

Bandwidth times median latency is only 6 MiB, but pages are consumed in order, so the window has to cover the slowest
request. The limit has since become 96 MiB of stored bytes ([large-transfers.md](large-transfers.md)). Every
setting read each byte once, in 1,098 requests. A query that reads every third page reached 188 MiB/s, and an upload
with six 5 MiB parts in flight 193 MiB/s.

| Point reads | p50 | p99 | GETs a read |
| --- | --- | --- | --- |
| No hedging | 31 ms | 197 ms | 1.00 |
| **Hedged at the running 90th percentile** | 32 ms | 133 ms | 1.10 |

A memory cache hit through nine packs took 305 ns of real time in the development profile, on one thread.

## Decisions that were reasoned, not measured

- Maintenance has a fixed quarter of the request and byte limits. Under strict priority a failover would stop
  promotion; with an unlimited share, the backlog after an outage would stop reads.
- The first interface was `ObjectStore` alone. Its multipart handle numbers parts by call order, so a failed part cannot
  be sent again, and with the client's retries off one 503 would fail a whole pack. Hence `BulkStore`, which adds
  `MultipartStore`.
- An attempt's timeout doubles after each timeout. With a fixed one, a slow link would restart uploads forever.
- The disk cache is a ring file that starts empty, not a cache library. The pack index already has a hash for every
  block, so the cache needs no format or recovery. The cost is a cold cache after a restart.

## Known gaps

- An object truncated to before the requested range is reported as unavailable rather than corrupt.
