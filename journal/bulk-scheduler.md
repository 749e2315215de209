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
  block, so the cache needs no format or recovery. The cost is a cold cache after a restart. [local-copy.md](local-copy.md) has what replaced it.

## SlowDown

S3 answers 503 `SlowDown` for minutes while it repartitions a prefix. The scheduler treated it as any error: ten attempts in
about 5 s, at an unchanged rate. The stand-in refuses a fixed share of requests whatever their rate, so ten attempts were
always enough in tests.

Such an attempt, or a 429, no longer counts, so only the operation's timeout ends the retries: 15 s for a demand read, ten
minutes for maintenance. A limit on the rate applies after admission, so priorities still decide the order.

| Option | Result |
| --- | --- |
| Halve the rate at each refusal, and raise it linearly | Not built. Refusals that do not depend on the rate, such as those of one hot prefix, would drive it to the minimum |
| Lower the limit on requests in flight | Not built. A refusal returns quickly, so few requests in flight can still be a high rate |
| Twice the rate that was accepted in the last 250 ms | Chosen |

In simulated time, with 64 senders that offer 3,200 requests a second (the tests in `bulk/rate_limit.rs`):

| Bulk storage | Sent a second | Accepted a second |
| --- | --- | --- |
| Accepts 200 a second | 400 | 200 |
| Refuses everything | 20 | 0 |
| Has recovered from that | 3,200 | 3,200 |
| Refuses every third request | 3,200 | Two thirds |

This was not run against S3. The limit is for the whole process, while S3's is for a prefix.

## Other mismatches with S3

- `BulkStorageFailing` divided retries by requests. A 403 is not retried, so expired credentials gave 0. The rule now
  counts failed attempts. No test had read the rules; one now takes the metric names from the rule itself.
- The index is appended to the last part, which made it larger than the others for some pack sizes. Cloudflare R2's
  documentation forbids that, and S3 and the stand-in accept it. The last part is now split.
- `object_store` loads the system's CA certificates when it builds its client, and fails if there are none. It is now
  told not to when neither the endpoint nor the source of credentials uses TLS.

## Known gaps

- An object truncated to before the requested range is reported as unavailable rather than corrupt.
