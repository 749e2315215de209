# Records of the latest upload in a versioned bucket

## The problem

`meta/latest-cut` and each `meta/latest-segment-{shard}` were overwritten every 3 s, which is ten million versions of one key in a year if no rule expires them. These records exist to expose a listing
that lags or has lost its end, so their readers must find them without a listing.

## Options

| Option | Result |
| --- | --- |
| Write them less often | The loss of the newest segments would go unnoticed, and a gap's record needs the exact last segment |
| Name the update key after the line of the fixed key | A writer must read the fixed key before each upload, or it misses another writer's rotation |
| Derive the key from the position | An idle shard adds some 100 bytes for each segment and a busy one megabytes, so no divisor fits both |
| **One of 256 keys by the hour of the last cut, which the fixed key names** | Chosen |

Successive writers choose the same key without reading anything, and nothing has to be deleted. The update key is written before the fixed one, so a reader never takes what it held 256 hours earlier.
A reader does not compare the two lines, so a clock that is set back does no harm. It costs one more PUT an hour for each record, and one more GET for a reader.

A PUT of the fixed key that arrives after the next hour's sets the record back. That lasted until the hour after; a writer now reads the fixed key once a minute, and repairs it (`late_put_of_the_previous_interval_is_repaired_within_a_minute`).
A record may lag, since any PUT can be late, so that only weakens the check meanwhile.

**Tests.** In `crates/backup/src/rotating_record.rs`.
