# A base that does not copy idle sessions

## Problem

Every base copied every session, at least every 3.5 hours and after every gap. At 1 TiB of hot ledgers that is 7 TiB a day without a single step (M2). A lookup of one session also read whole catalogs.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| A catalog names the image in an old segment | The segment also holds overwritten and deleted rows, which must expire. So its survivors are copied whenever a neighbour changes |
| Offloaded sessions' records inside the catalog | No further object, but six times the catalog, and nothing for idle sessions that stay hot |
| Each catalog is a change to the previous one | No cost at all for an idle session, but one damaged catalog breaks every later base |
| An object for every image of a base | A PUT, and an entry in the shard for one retention, for each session that took a step in the period |
| **An object for a session that was unchanged for a whole period, with a pack id** | Chosen |

The pack id is the point. Retention, holds, purges, the sweep of late PUTs, a lost history and the check of a moved bucket all work by pack, and none needed new code. Only catalogs name the objects, so segments, digests and their rewrite by a purge are unchanged.
If segments named them, two archivers that disagree about a damaged session could leave a segment whose object the shard has given up.

A commit costs nothing: a base compares the sum of LSN and manifest version with that of the image. A forced recovery gives up all objects, because the lost history may have deleted them. A gap and `--discard-history` keep them.

A catalog's pages are ranges of slots, so a restore into another shard count can split them without reading an image. A standby that follows the segments needs the objects only for its first base.

## Measured

`quirelog-bench million --phases idle`: 130,000 offloaded ledgers in four shards on one busy machine, a base every 30 s, one run. The benchmark divides by 120,000.

| Period | PUTs | Bytes written for each ledger |
| --- | --- | --- |
| Each of the first six, in which the objects are written | 20,500 | 13 |
| Each later one | 56 to 60 | 32 |

An offloaded ledger's object has about 80 bytes. A hot ledger's has its hot bytes, which every base used to copy; that case is covered by tests and was not timed. A past state among these ledgers took 0.2 to 0.4 s from the command line, with a bucket without delay.

## What stands in the way of none at all

- The catalog: 30 bytes a ledger and base, or 200 MB a day for a million. The shard also builds it in one command, which visits every session.
- The sweep lists every object every 15 minutes, one request for each thousand.
- About 50 bytes of memory for each session and replica, by the types.
- A damaged object is not replaced until its session changes. `verify` reports it. A [missing one is](bug-lost-image-is-not-replaced.md).

**Tests.** quirelog `http/idle_images.rs`. The simulator's `backup` suite reaches the objects, and catches `reuse_outdated_image`.
