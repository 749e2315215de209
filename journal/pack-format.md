# Pack format, block size and prior art

## Problem

A 6 GiB ledger must open on another process without being downloaded, and its bytes must stay out of the replicated
store. So any page has to be reachable with one request, from metadata that is small enough to replicate.

## Prior art

This is from the project's earlier survey of these systems; none was rerun here.

| System | Lesson | Effect here |
| --- | --- | --- |
| Graft, turbolite | A page bitmap over compressed frames locates a page cheaply | The index. We add compaction and fencing, each of which one of them lacks |
| Litestream, LiteFS | A database checksum can be updated incrementally. A map entry for every page makes opening slow | The XOR checksum; an index entry for each block, not each page |
| Neon | Immutable layers tier well, but fetching whole layers makes cold reads expensive | Ranged reads of one block |
| SlateDB | Readers pin a manifest. Fencing through an object name fails once cleanup deletes that object | Manifests and pins live in the shard, and bulk storage holds only bytes |
| celld | Restoring the whole database, from many objects, makes failover grow with size and age | Lazy reads; bulk indexes are kept in the hot tier |
| Rivet Depot | Fencing belongs inside the storage transaction. Deleting after a grace period trusts clocks | Only the shard declares a pack dead |

## Compression and block size

The earlier probe found that 64 KiB frames compress no better than single pages. So each page is compressed alone and
a block is only the unit of fetching and checksumming: a point read decompresses one page rather than sixteen, and the
caches keep blocks compressed.

`measure_encodings` on a 7.7 MiB ledger, one run on a shared machine. Writing includes decompressing and comparing.

| Codec | Ratio | Write, us a page | Read, us a page |
| --- | --- | --- | --- |
| LZ4 | 1.22 | 6.9-8.5 | 1.2-1.8 |
| zstd level 1 | 1.75 | 23-30 | 7.8-9.5 |

| Block size | 4 KiB | 16 KiB | 64 KiB | 256 KiB |
| --- | --- | --- | --- | --- |
| Index, KiB per GiB | 3,075 | 772 | 196 | 52 |

The ratios are below the probe's 1.6 and 2.0, probably because these journal rows hold random keys and hashes. Block size did not
change them.

The block size of bulk packs under the fleet workload: `quirelog-bench f2 --before 60s --after 12s` on virtual machines
with 8 cores, one run each.

| Bulk block | Demand reads in the run | Their bytes | Large ledgers' steps: p50, p99 | First commit after a kill: p50, maximum |
| --- | --- | --- | --- | --- |
| 16 KiB | 27,100 | 164 MiB | 39, 255 ms | 0.52, 0.84 s |
| **64 KiB** | 20,500 | 484 MiB | 22, 235 ms | 0.63, 0.94 s |
| 256 KiB | 16,000 | 1,483 MiB | 6, 205 ms | 0.47, 0.86 s |

Each factor of four saves about a quarter of the requests and triples the bytes. The failover does not depend on it.
These runs had no bandwidth limit: at 20,000 steps/s the three sizes would need about 45, 135 and 410 MiB/s while the
caches are as cold as here, so 256 KiB does not fit a 200 MiB/s link, and 16 KiB is the better size on a narrower one.

## Choice

Hot packs use LZ4, because checkpoints and merges rewrite their pages often and count toward CPU per step. Their blocks
are 16 KiB. Bulk packs use zstd, which stores 30% fewer bytes; its cost of about 180 MB/s a core is why uploads compress
four batches in parallel. Their blocks are 64 KiB: the index of 6 GiB is then 1.1 MiB of hot tier, against 4.5 MiB at
16 KiB, while a miss transfers about 37 KiB, which is small beside 30 ms of latency.
