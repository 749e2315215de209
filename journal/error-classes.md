# Damage, engine faults and a step's own failures

## The problem

Faults of the engine reached users as permanent results.

| Input | Result before | Cause |
| --- | --- | --- |
| The only serving process is paused for 31 s during a workflow step of 2 s | The step fails for good | The timeout read the monotonic clock |
| SIGTERM during scans of bulk pages | `corrupt_data` for 18 of 320 scans of intact snapshots | The runtime dropped the read-ahead task, and the scan took the closed channel for the end of the pages |
| The 1,025th snapshot, then any export or clone | `corrupt_data` | Every shard rejection without a case of its own became `Corrupt` |
| A bucket that does not exist | `corrupt_data` | S3 answers 404 for it, as for a missing key |
| A snapshot with `ttl_ms` 300 | It expires under its query | A reader did not know the timeout, and renewed every 500 ms |
| A `run` step in a database at its size limit | 12 calls in 20 s with `max_attempts` 1 | Writing the result failed, and the task restarted without it |

The common cause was the types. `Corrupt(String)` was documented as "damaged or missing, or an invariant is broken", so it
was the default for any unexpected state. A workflow chose what to record by the error's HTTP code, so a `sql_error` of the
engine's own statements, or a limit that earlier journal entries had reached, counted as the step's failure.

## Why the checks missed it

- The simulator ran no SQLite and no workflows, and killed a process's tasks together. Only a blocking thread outlives the
  runtime. The audit met that once in 15 runs ([audit.md](audit.md)).
- No test paused a process for longer than the step timeout in the middle of a step, with no other process to take the session over.
- The limits were tested with a client's transaction, which simply gets the error. No test reached the pin limit.
- The test of renewal used a timeout of 3 s, six times the fixed interval.

## The types

- `Damage` (`pages/src/damage.rs`) has a private field. Its constructors take a pack id that is missing, two checksums, a
  failed verification or the shard's `ValueLost`. It is the only way to `corrupt_data`.
- `Internal` is a broken invariant, reported as `internal_error`. It is not retryable, as before, so that retries do not hide a bug.
- `Interrupted` is a task that the runtime dropped. The read-ahead channel carries its end as a message. `TaskHandle` resolves
  to `Interrupted` where `RemoteHandle` panicked, which covers the block reads and uploads of imports, exports and clones.
  After the change, 384 scans during 12 shutdowns gave no `corrupt_data`. A blocking thread that starts a timer after the
  shutdown still panics inside tokio, which closes the connection.
- `StepError` (`quirelog/src/session/step_error.rs`) is created by one function, from SQLite's result. A workflow records
  that, its closure's error and a failed check of the closure's changes. Every other `Error` is retried, whatever its code.

## Each former source of `corrupt_data`

| Source | Class | Code |
| --- | --- | --- |
| A block or index fails its hash or has the wrong size in repeated reads, in either tier | Damage | `corrupt_data` |
| A page fails its hash after its deltas; the warm set's copy has another hash | Damage | `corrupt_data` |
| The pages do not add up to the database checksum; a tail record names another previous checksum | Damage | `corrupt_data` |
| A pack is missing, and the epoch or pin is confirmed afterwards | Damage | `corrupt_data` |
| A value is damaged on every replica | Damage | `corrupt_data` |
| The read-ahead task was dropped | Interrupted | `unavailable` |
| A value is damaged on the leader only (the store client already retried and converted this) | Transient | `unavailable` |
| `NoSuchBucket` | Configuration | `bulk_unavailable` |
| The pin limit | Limit | `limit_exceeded` for a snapshot, `overloaded` for an export or clone |
| `SQLITE_CORRUPT` on pages that passed their checksums | The user's data | `invalid_database` |
| Any other shard rejection; a reply of another type | Invariant | `internal_error` |
| No pack holds a page; a merge's input lacks one; a selected or edited pack is not in the manifest; a gap in a tail's LSNs | Invariant | `internal_error` |
| A new pack holds fewer pages than it was given; an encoder's precondition | Invariant | `internal_error` |
| A block or delta that passed its checksum does not decode; an unknown format version | Invariant | `internal_error` |
| A gap in a workflow's journal; an invalid row in the workflow tables | Invariant | `internal_error` |

`POST /verify` lists damage and broken invariants alike as problems.

## Each source of `invalid_database`

| Source | Class |
| --- | --- |
| The header, the page size or the length of an uploaded file | The user's data |
| SQLite cannot read the imported schema, or cannot drop the engine's tables in it | The user's data |
| `SQLITE_CORRUPT` in a later statement | The user's data |
| Any `corrupt_data` while the staged packs were read, which the import renamed | No longer: it keeps its own class. An interrupted read could come this way |

## Each source of a recorded failure

| Source | Recorded? |
| --- | --- |
| The closure's error; a deferred constraint; a forbidden schema change; a full rollback; a refused commit | Yes |
| The step timeout | Yes, in CPU time |
| The transaction's own memory, value or temporary file limit | Yes |
| The database size limit | Yes, once the step has been tried without earlier buffered entries |
| An attempt's error | Yes |
| An attempt's timeout | Yes, of which a pause uses at most a sixteenth |
| A sleep, or the timeout of a wait for a signal | Yes, in wall time, which is their meaning. A signal that arrived first wins |
| An error of the engine's own SQL in the step's transaction | No longer |
| A failed page read, temporary file I/O, the process's memory limit, a lost epoch, a full hot tier | No, as before |
| The timeouts of admission, forwarding, the store client and bulk requests | No, as before: all are retryable |
| The pin of an export or clone expires during a pause | No. The request got `snapshot_expired`, and now gets `unavailable` |

## The step timeout

`CLOCK_THREAD_CPUTIME_ID` is not in the vDSO, so reading it is a system call. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Read it in the progress handler | A system call at every check |
| Read it at the start of every step | One on every short step |
| Read it first when a step has run for a while | Misses one long function call at the start |
| Never time out inline. Read it when a blocking run starts, and again when the monotonic clock says that the timeout may have expired | Chosen. An inline step reads the same clock as before, and one that a pause interrupts runs again on a blocking thread |

Time in `read_page` is still subtracted from the monotonic time, and both measures must exceed the timeout. The cost: a closure
that sleeps inside its transaction hardly uses its timeout.

An attempt waits for another service, so its timeout has to be real time. It runs as 16 timers in a row, each started when
the last has fired. That also covers an executor that does not poll the attempt while another branch waits for storage.

## The size limit

Pausing the workflow, or holding the result in memory until there is room, would both leave the call to be repeated after the next
failover, and a pause needs a write too. So the records of accepted work are exempt from the limit. New workflows, signals and
application SQL are not. A running workflow can therefore pass the limit by the size of its journal.

## Snapshots

581 snapshots of one session of 1.5 MB, rewritten between them, made the large sessions of its shard fail with `hot_tier_full`.
With the limit, the 59th is refused at 90 MB of a share of 1 GiB, and those sessions keep committing.

| Option | Verdict |
| --- | --- |
| Revoke old snapshots under pressure | Breaks the promise that a snapshot lasts |
| Promote pinned packs to bulk storage | A pin's manifest is immutable, and small sessions would depend on bulk storage |
| Limit all bytes that the pins name | In a small shard, refuses a second snapshot that keeps almost nothing |
| Refuse a new snapshot while the pins keep over 8% of the share beyond the current state | Chosen. The total is at most that plus one state. 8% fits between the 66% that maintenance aims for and the 78% at which steps are refused |

The check is in a new command, `Snapshot`, because `Pin` entries of an old log must apply as they did. Exports and clones still use
`Pin`, and end with their request. `Pin` keeps its limit of 1,024, so snapshots stop at 1,000. The snapshots of many sessions
together have no limit other than the budget.

The reply to a renewal now carries `ttl_ms`, and a reader renews three times in each timeout. A timeout of a few round trips
to the store can still expire between two renewals, and the query then fails with `snapshot_expired`.
