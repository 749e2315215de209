# Import, export and scan at the speed of the link

## Problem

A 6 GiB ledger should move at 70% of a 200 MiB/s link. It is stored as 1,887 MiB, so that is 13.5 s, or 457 MiB/s of
database. Only the export reached it.

## Roofline

The link needs 9.4 s. An import compresses and checks 1.6 million pages at 23 to 30 us each, which is 36 to 47 core-seconds,
or at least three cores for the whole time. A scan is one SQLite thread over 96 million rows and index entries.

## Measurements

`quirelog-bench large-ledger` on virtual machines with 8 cores, which also run the client and the stand-in. MiB/s on
the link, one figure for each run. The machines differ, and so do runs on one machine.

| Cumulative change | Import | Export | Scan |
| --- | --- | --- | --- |
| Start | 44 | 169 | 144 |
| Upload while the file arrives | 114, 112 | 161, 160 | 137, 134 |
| Uploads wait less; read-ahead counts stored bytes | 153 | 186 | 135 |
| A scan's planning leaves the SQL thread | 187, 145 | 191, 190 | 166, 156 |

A further run of the third row gave 70 for the import and 97 for the export. Its machine had also given a tenfold step
latency in another benchmark, so it was not used again.

- **Import.** The first design wrote the file to disk, validated it, hashed it on four threads and only then uploaded
  it. More threads for each stage gained nothing measurable: the stages had to overlap. Pages now go from the request
  body into reserved packs, and SQLite validates the schema and drops the engine's tables on a view of those packs, as
  for a clone. The costs: a file that turns out to be truncated has been uploaded before its packs are deleted, and a
  change of owner fails the import. The first 8 MiB are buffered, so a small file never reaches bulk storage.
- **Uploads** stopped compressing at three points: the request that starts a multipart upload, the oldest of six parts,
  and the completion of the previous pack. Each was a round trip with a long tail, once or more per 78 MiB pack.
- **Read-ahead** was 128 MiB before compression, which for this ledger is 39 MiB or 195 ms of the link: less than the p99
  latency. It is now 96 MiB as stored. That fixed the export and cost 70 to 90 MiB of memory. The wrong guess was that it
  would help the scan, which was limited by its thread wherever rows are small.
- **Scan.** Decompression was already parallel, but the SQL thread planned the requests and, for each page, searched the
  caches twice, read the clock and entered the runtime. A task now feeds it decompressed segments, and it looks there
  first.

## Not done

`CREATE INDEX` runs at about 200 MiB/s of database, limited by SQLite's sorter on one thread.
