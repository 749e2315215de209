# Which packs to merge

## Problem

Checkpoints and promotions add packs whose pages are scattered over the whole ledger. The number of packs and their
garbage must stay bounded, without rewriting the ledger for each promotion and without one job waiting for another.

## Merging any subset

A merge's output takes the position of its newest input. If inputs must be adjacent, one large live pack between two
sparse ones has to be rewritten too, and a hot pack below a staged bulk commit cannot be promoted with those above it.
The shard first allowed gaps only between packs with disjoint page ranges. That does not help: nearly every pack starts
at page 1 and ends near the last page.

Instead a merge writes only live pages: those that no newer pack holds, found from the page bitmaps. A live page can move
up past any pack that existed when the merge was planned, and later packs are added above all of those. So any subset
can merge, and checkpoints, promotions and compactions of one session run at the same time. The warm set is ignored when
deciding what is live, since it holds copies.

The cost is that the shard, which sees no bitmaps, cannot check this rule. The owner's code upholds it, `verify` and every
export would detect a violation through the database checksum, and a seeded test runs overlapping jobs against a plain
model (2,000 seeds of 300 operations passed).

## Policy

The same for both tiers, in this order:

1. Drop packs with no live page.
2. If stored pages exceed 1.8 times live pages, rewrite the sparsest packs.
3. Merge `merge_fan_in` packs that are within that factor in size, with all smaller ones. A pack of a quarter of the
   maximum size or more (64 MiB in bulk storage) is rewritten only by rule 2.

One compaction reads at most 256 MiB of live pages, as a stream.

## Measurements

`cargo run --release -p quirelog-pages --example measure_maintenance -- --fan-in N`, one ledger, real SQLite. Bytes are
promotions and compactions together, per step. Objects and the ratio are the maximum of 50 samples. The results do not
depend on the machine.

| Fan-in | Growing to 77 MiB, 400,000 steps: bytes | objects | stored / live | 321 MiB, 60,000 steps: bytes | objects | stored / live |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 989 | 4 | 1.29 | 3,736 | 5 | 1.20 |
| 4 | 578 | 7 | 1.64 | 1,782 | 7 | 1.24 |
| 8 | 397 | 10 | 1.79 | 1,595 | 10 | 1.38 |
| Rules 1 and 2 only | 377 | 11 | 1.79 | | | |

## Decision

Fan-in 4. It writes 42 to 52% less than 2. Fan-in 8 would save another 10 to 31%, but keeps more objects and more garbage,
and each bulk pack's index occupies the hot tier. Rule 2 alone did well on the small ledger, but by arithmetic it would
let a 6 GiB ledger collect about 400 promotions of 12 MiB before the first merge. No 6 GiB run was made.
