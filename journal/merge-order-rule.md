# What a shard checks about a merge

## Problem

A merge's output takes the position of its newest input. If kept packs lie between the inputs, an old version of a page in
the output would hide a newer one in a kept pack. The owner prevents that exactly, with page bitmaps: it writes only pages
that no newer pack holds. The shard's check is a second line of defense against a bug in the owner.

## Options

| Rule | Result |
| --- | --- |
| Refuse if an input's page range overlaps that of a skipped newer pack | Built first. Nearly all hot packs span the whole file, so it refused correct merges |
| No check | Built second. It accepts an output that is provably wrong |
| Merge only adjacent packs | Not built. Bulk and hot packs interleave after a staged commit, and compaction chooses by size and garbage |
| Compare page bitmaps in the shard | Not built. It is exact, but applying an entry never reads disk, so every bitmap would stay in each replica's memory or travel in each edit |
| Refuse what the pack descriptions prove wrong | Chosen |

## The rule

A description proves that a pack holds its first page, its last page, and every page between them if its page count fills
the range. For each page that the output must hold, the shard finds the newest input that may hold it. If a newer kept pack
below the output's position must hold that page too, the edit is refused. Warm sets are copies and are ignored.

A correct owner never meets this: it would have left that page out. The rule sees dense packs (imports, VACUUM, appended
ranges) and range ends. It misses a wrong page inside a sparse pack, where a right and a wrong output can have the same
description. That remains the job of the owner's bitmaps and of the database checksum that `/verify` and exports recompute.
