# Pruning, repeats and message sizes

## Problem

A review by reading found three defects (assumptions-review.md). Writing their tests showed a fourth.

## The journal was pruned only at multiples of 64

Not every LSN has a journal row: a workflow's change to `waiting` has none. A session that starts one waiting workflow
after another has rows at odd LSNs only, and was never pruned.

| Option | Result |
| --- | --- |
| Count the rows in memory | A session that is reopened between steps never reaches the count |
| Also prune in the first step after an open | That step would read the journal's oldest page, which is cold, in every failover |
| Prune with probability 1/64 | A step that runs again after a page miss would usually skip the pruning that caused the miss |
| Prune when the last row is in an earlier interval of 64 LSNs | Chosen. The last row is on the page that the step appends to, and the answer is cached, so it costs two small queries an interval |

An interval adds at most 64 rows and its pruning removes up to 128, now counted in rows and not in LSNs, so it keeps up
with any pattern of LSNs. An idle session's journal is still not pruned: it does not grow, and waking every ledger to
delete rows would rewrite cold pages. Finished workflows are pruned there, because their expiry is a wake time.

## Timers waited behind expired workflows

Expiry times are rounded up to whole days in UTC, so a day's workflows all expire at midnight, when month-end timers
are due. One index held both kinds of wake time, and the dispatcher read its first 2,304 rows. A timer that was due
after the expiry was not seen until all but that many expired workflows had been deleted, at 256 rows a commit.

The index now starts with whether the row is active, and the dispatcher reads each half. A second partial index would
have added a page to every ledger with workflows. Filtering by status in the query would have walked over the expired
rows in every round.

## Inputs that differed beyond 64 bits counted as a repeat

The stored hash was of the parsed JSON, which rounds numbers, while workflow code gets the text and may read a `u128`
or a decimal.

| Option | Result |
| --- | --- |
| serde_json's `arbitrary_precision` | A Cargo feature changes the parsing of every crate in the user's binary |
| Recurse over `RawValue` | Parses the text once for each level of nesting |
| Hash the text | A retry through another serializer would be a conflict |
| Rewrite numbers as normalized strings, then parse | Chosen. One more linear pass |

## A small request limit blocked an outbox

A batch of messages is an internal request, and one payload of 1 MiB can double when it is escaped. Smaller batches
cannot help a single large message, and a lower bound on `--max-request-size` would take a useful setting away. The
internal route now has its own limit of 4 MiB.
