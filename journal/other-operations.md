# The slowest operations other than a step

## Problem

Only posted invoices had been timed. `quirelog-bench operations` times 26 operations on a ledger of 0.6 MiB and on one of
412 MiB with 100,000 finished workflows, from empty caches, with bulk storage at 30 ms. All figures are single runs on one
8-core virtual machine whose speed drifted by up to a factor of two, so only large differences mean anything.

On the small ledger nothing took over 55 ms at the median. On the large one most reads cost one to five consecutive bulk
requests. Two operations stood out.

| Large ledger, ms: first, then p50 | Before | Covering index and sibling read-ahead | And cached read-ahead |
| --- | --- | --- | --- |
| List the 200 waiting workflows | 1,392; 1,515 | 169; 2.7 | 134; 3.4 |
| Clone | 7,281; 7,743 | 7,086; 8,611 | 3,366; 3,631 |

## Listing by status

The index on `status` found 200 keys, and each row was on another page of the history. The misses ascended, so they
started a scan, which fills no cache: the second request was as slow as the first. Rows that have not completed now have
an index that holds every listed column. Completed rows, which are dense and the large majority, keep a narrow one. The
price is one more page in a ledger with workflows, and a second copy of each unfinished workflow's id and name. The
history took 86.6 s to create before and 88.0 s after. Fetching the rows concurrently was not built: it would still cost
200 requests.

## Clone

A clone drops the engine's tables and overwrites their pages, so it reads all of them.

Wrong guess: that the time went to the index of random workflow ids, whose leaves are in no order in the file and were
fetched one by one. A blocking source now predicts such misses from their parent page (`view/siblings.rs`), which takes a
walk over 30 scattered leaves from 30 consecutive misses to at most 3. By itself that gained nothing in this benchmark.
It is kept for walks over an index that is colder than this one; its gain there is counted in a test, not timed.

The stand-in's counters showed the cause: each clone of a smaller ledger fetched about 40 MB from 13 MB of objects. The
engine's tables and indexes grow side by side, so dropping each one scanned the same blocks again, and the checksum of
the write set once more. The clone's read-ahead now fills the block caches. Other scans still do not.

What is left is one pass over 110 MiB, one decompression of it for each B-tree, and writing the zero pages. Copying the
history unread would take constant time, but the clone's export would then hold the source's replies.

## Left as it is

A snapshot query costs a commit to renew the pin and a load of its tail, 7 ms against 1.2 ms for a query. Short range
reads (400 rows, 100 workflows) wait for their two to five pages one after another.
