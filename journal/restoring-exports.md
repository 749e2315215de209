# Restoring an export

## The problem

Export and import were the only documented backup, and the import dropped every `_quirelog_*` table. After a restore a
retried request posted twice, and a workflow that waited between a debit and its credit was gone. The tests asserted
exactly that: import had been designed as a way to copy a session, and nobody had tested it as a restore.

Neither behaviour is a safe default. A copy that resumes its source's workflows pays twice, and a restore that drops them
never pays. So a file that holds keys or unfinished workflows is refused until the request chooses.

## LSNs

The journal's primary key is the LSN, and a new session started at 1.

| Option | Result |
| --- | --- |
| Renumber the restored rows below 1 | A retried key would get another LSN than its first reply had, and every row is rewritten |
| Store an offset in the database | One more read in every step, and two meanings of LSN |
| **Start the session after the journal's last LSN** | Chosen. The shard lets the first manifest edit of a session name any LSN |

## Messages

A receiver drops a message whose sequence number is not above the last one from the same origin.

| Option | Result |
| --- | --- |
| Keep the origin | The restored session reuses sequence numbers, and its new messages are dropped |
| Take a new origin | A restored message that had already arrived runs again |
| Keep the origin and skip far ahead | Right for one restore. If the source still runs, or the file is restored twice, one copy's messages silence the other's |
| **Restored messages keep the old origin, and new ones get a new origin** | Chosen |

The cost is that a receiver does not order a restored message's workflow before a new one's.

## Replies that arrived after the export

The callee's session had sent its reply and deleted it, and its incarnation was current, so the restored caller waited for ever.
No test had let another session move on between an export and its restore.

| Option | Result |
| --- | --- |
| End every restored call as "outcome unknown" | Simple, but discards the results of callees that still run |
| Ask once, at the restore | Lost if the callee's session is restored later. A copy under another id never hears of a callee that finishes later |
| **Each check of a call older than a minute asks for the reply again, and a restore makes every call due** | Chosen. It needs no new column, and also covers a reply that a forced recovery lost |

The request follows the call's start in one outbox, and its answer follows the first reply in the other, so neither can overtake.
It costs a long call one write in each session at every check: about ten on the first day, and then one a day. A workflow's row
keeps only the text of its error, which may have been "outcome unknown" itself, so a failure that is sent again is always that.
Calls that 0.1.0 started have no row and are not covered.

## The file is untrusted

The runtime retries without end on a row that it cannot read, and an index on an engine table can block every step. So
the schema must equal the engine's own, each table passes `integrity_check`, and each row is decoded once. A forged outbox
can start a workflow in any session, so `keep` needs a token without a prefix.

## Bytes that should not be in a file

`secure_delete` zeroes a page when it is freed, and a test checked that. But SQLite does not journal a page that it takes
from the freelist, since its contents do not matter. A rollback to a savepoint puts the page back with the new rows in it,
and the commit writes it. A failed statement and a failed workflow step roll back the same way. The test had no rollback,
and no free pages before the write.

The capture now zeroes the free pages that the transaction wrote. Walking the whole freelist would read cold pages in
every step. SQLite allocates from the front and rewrites each trunk page that it uses, so the walk stops at the first
trunk that the transaction did not write. A step that does not touch the freelist pays one lookup.

The command line checked for a `-wal` file, but not for a hot `-journal`, which marks half a transaction in the database
file itself. It now checks both, before the upload and again at its end, together with the file's modification time.
