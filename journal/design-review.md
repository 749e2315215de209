# Review of the changes since 626cd64

## Problem

Within two hours the store's disk layer, the budget policy, imports, page memory and admission were rewritten in
parallel. Each change passed its own tests. That does not show that the changes agree with each other, or that an edited
test is as strict as before.

## Method

A model that had written none of it read the whole diff of the product crates against P1 to P5, and every changed line
of an existing test. The log files were compared with the writer of raft-engine 0.4.2. The benchmarks, `audit/`, the
fuzz targets and the OpenAPI document were not read. "Sound" means that reading found no fault; it is not a test result.

In a separate reading, another model found no fault in `crates/sqlite/src/ffi` as of 626cd64, the workflow executor,
writer, loader and replay, the value files and the direct-I/O log.

## Findings

None is on the commit path. All are in defaults and operator procedures, which the simulator does not run.

| Finding | Shown by | Resolution |
| --- | --- | --- |
| The applied state changed format under the same `format-version`. An old directory read as an empty state below its log, which counts as damage | A three-node cluster written by 626cd64 and started with the new binary: all 15 replicas discarded their logs | The version is 2, and version 1 is refused |
| A store node kept the inherited limit on open files, usually 1,024, and accepted 16,384 connections, before any TLS handshake. It opens a file for each flush and read, and stops if that fails. All nodes see the same fleet | `descriptors::connections_leave_descriptors_for_the_files`: the node exited with `Too many open files` | It raises the limit, and derives the connection limit from it |
| A single store that refused a restored backup advised emptying the runtime directory. That alone reuses pack ids. The documented `recover-store` procedure left out that step, so it ended in the same refusal | `forced_recovery::restored_backup_of_a_single_store_resumes_without_reusing_an_id`: without `recover-store`, a bulk object is overwritten | The message and the procedure name both steps |
| After a forced recovery, a sender reuses outbox sequence numbers that a receiver has seen, so new messages are dropped as duplicates | Reading | A new outbox origin would deliver the surviving messages twice. So the origin stays, and a new message's number skips to the generation of its owner's epoch, as pack ids do |

## Checked and found sound

| Area | Reason |
| --- | --- |
| Acknowledgement order | The delayed appends were reverted. The net diff does not change when an entry is sent, acknowledged or applied |
| Log files | A file is never longer than the capacity that raft-engine assumes, so its truncation at a rotation removes the padding. A rewritten partial block repeats the acknowledged bytes |
| Value files | A file is named only once durable. Ids only rise, a compaction carries forward the deletions of files that remain, and only the newest list of files counts. A file is truncated only once no view has it |
| Unflushed segments | A flushed segment is never extended, and no key is both written and deleted in one flush |
| Vote floor with two voters | Nothing is proposed while the promotion is pending, so a learner that holds a later entry also knows that the promotion is committed |
| Sparse pages and deltas | Equal bytes have one representation. The skipped range is the intersection of both gaps, and may be empty or inverted |
| Frozen change counter | SQLite reads page 1 only when a transaction starts. A stale imported header stays marked as stale, so SQLite uses the file's size; a new test covers that |
| Statements without a savepoint | Any error marks the transaction as rolled back. Workflow steps, which record errors, keep the savepoint |
| Allocator | Every block of a class has that class's layout, across `realloc` and threads |
| Tail and packs in one edit | Only live pages move up. The lock of hot jobs excludes evictions and other checkpoints, and packs under promotion are no input |
| Credit | The returned total is cumulative and is deducted before the grant, so a repeated or late request revokes nothing |
| Outcomes | Admission, a saturated shard and the memory budgets refuse before a step runs or commits, and never replace the reply of a write. A silent owner gives `unknown`, which persists across attempts |
| Map updates | The leader applies each update to its base and compares the result before it sends one |

## Changed tests

| Test | As strict? |
| --- | --- |
| pages `nearly_full_shard_*` | No: the rewrite dropped the check that nothing is due below 60% use. Restored, for every session |
| pages `scan_uses_large_requests_and_bounded_read_ahead` | Looser by design, and no fault test: 30 requests instead of 25, and 512 more pages, for the new queue of decompressed segments |
| sqlite `import.rs` | Its fixture always writes, which the streaming import need not. An HTTP test now covers the other case |
| ledger `store_faults.rs` | Stricter: the same faults, workers and timeout, plus sleeping invoices and the harness's random faults |
| ledger `long_sleep_survives_a_crash_of_every_process` | Moved unchanged |
| cli `reopening_after_many_steps_needs_few_bulk_requests` | Yes: the same steps, rows, at least 10 PUTs and at most 32 GETs. It now waits for each promotion |
| store `process` | Yes: only the reservation of ports and the order of spawning changed |
| store `disk.rs` | Stricter: no test was removed with the LSM tree, the bit flips and size bounds are the same, and four are new |
| store `random_faults`, `control`, `replication` | The same seeds, with more scenarios and assertions |
| quirelog `failover`, `security` | Stricter. A percent-encoded listing now needs any token, as the plain one does, and the test checks its prefix |
| state `budget`, `control_slots`; pages `commit`, `disk_cache` | Yes: exact values follow the new threshold floor, load unit, lent cache and prefetch rule |
| Simulator | No check changed. Imports are a new operation, which changes what each seed does |
| Fault harness | No check changed |
| The fleet benchmark's audit | Corrected: a repeated request is compared with the ids known at its first attempt |
| Sample of the stored formats | Rewritten, which hid the first finding |

## Design

A step goes one way: route, admission, owner, session, SQLite, commit record, shard, gate. So does a cold read: view,
pack set, caches, scheduler. A search for repeated runs of six lines found no duplicated logic, only similar constants
and signatures. Removed: a timer that nothing read, and three unused dependencies.

## Left as it is

- Replicas that all find damage all discard their logs. Only the applied state is kept for inspection.
- A store node's index holds an entry in memory for each flushed tail segment. Its size with 50,000 slowly written
  sessions was not measured.
- The stand-in counts the bytes read from each key and never forgets a key.
- Releasing free memory blocks each worker for 5 ms, because a task cannot choose its thread.

## Second review: 23dc295 to 7fb9973

### Method

A model that had written none of it read the diff of the product crates, and every changed line of an existing test,
simulator check, audit rule and benchmark. It also read the test changes since 2dc961b that the table above omits, and
those for map updates, rebalancing and prefetch. It built and ran nothing, so each finding is a trace through the code.

### Findings

None gives a wrong answer, or loses a step with one faulty disk of three.

| Finding | Sequence |
| --- | --- |
| A damaged value delays other sessions' commits | A read that fails, or needs a missing value, drops its responder. The client takes that for `NotLeader` and requeues every lane of the shard. A `Pin` shares its batch with commits, so they get no reply until the scrub and the repair end, and each resend creates another pin |
| A scrub deletes the only copy | `discard_value` deletes a whole segment or chunk for one bad bit, also on a sole voter, which used to stop and keep the bytes |
| `recover-store` can stop halfway | `recover_group` treats `Corrupt` from a write as a failure. It means that the write is durable and a compaction met a damaged value. Later groups are not recovered |
| Two faulty disks can lose a record that one still holds | A replica that cannot load reports only its stored commit index unless a majority has no state, and a rolled-back peer has state. It also reports no copy of a record if any segment of that session is damaged, which lets a snapshot overwrite it |

Three were then fixed, each with a test. A scrub keeps a copy of the damaged bytes, which restores the "deletes nothing" check
below. A forced recovery continues. An unloadable replica supplies the records of its intact segments. The delay to other
sessions was [removed later](damaged-replicas.md). The rolled-back disk beside an unloadable one remains a limit in
[docs/store.md](../docs/store.md).

### Checked and found sound

| Area | Reason |
| --- | --- |
| A copy from a stale peer | Peers read only applied state. A pack's blob is written once, its id is never reused, and the checksum covers the key. Each record must match the LSN, database checksum, page count and size in memory. The previous checksum is not compared, but an owner checks each delta's result |
| Divergence | No command reads storage or the list of missing values. A missing segment keeps its entries, its session is rewritten in the same flush, and a load checks the hot bytes |
| `Corrupt` from a flush | Only a compaction's read returns it, after the new file is durable |
| `not_committed` | CPU admission precedes the body, and the backlog's queue precedes the step. `ValueMissing` and `ValueLost` replace only replies that carry data, never a commit's |
| Eight commit batches in flight | Nothing in a lane depends on the window. A rejection waits for all earlier batches, a requeue keeps call order, and the shard checks each record's LSN and accepts a repeated one |
| Outbox sequences | A receiver compares with `<`, so gaps are harmless. Recovery ends every epoch, and later ones are in the new generation |
| Backlog | A waiter joins under the lock that a release takes after its decrement, and no `Reservation` is dropped under that lock |
| Page pool | Nothing under its lock allocates from the 4 KiB class. A block is in neither list during `madvise` |
| `randomblob` | The length is checked first, the bytes are initialized before the slice exists, and SQLite frees them |

### Changed tests

| Test | As strict? |
| --- | --- |
| store `corrupt_value_is_not_served_and_the_replica_is_rebuilt` | Yes. Its replacement has the same checks for loss and completeness, damages one segment and a blob instead of nine records' segments, and adds a restart. It expects no snapshot instead of one |
| store `corruption_of_the_only_copy_stops_the_node_and_deletes_nothing` | Partly. No damaged value is served and other sessions keep working, but "deletes nothing" no longer holds for a value. It is still tested for a replica that cannot load |
| cli `flipped_bit_in_the_only_copy_stops_the_store` | Yes. The log case is unchanged. The other has the same flip, and expects `corrupt_data`, an intact second ledger and a working delete |
| cli `flipped_bit_in_applied_state_is_repaired_from_the_other_replicas` | Stricter: the metric now shows a restored value, not only a detected one |
| Simulator | No check changed. A seed draws as many faults from 28 cases instead of 24, so each old fault is a seventh rarer |
| pages `backlog.rs` | The same assertions, and latency now includes the queue. Looser since d58f57e, and no fault test: congestion may take 5 s and 4 s to settle instead of 3 s. A new test bounds the latency from the start |
| protocol `calls_made_while_the_window_is_full_*` | Yes: exact batch sizes |
| quirelog `overload.rs`, protocol `connect_names_a_cluster_id_mismatch`, pages `caching.rs` | Stricter |
| Format sample, `versions.rs`, `disk.rs` | Yes: the versions rose with the format |
| store `control` (map updates) | Stricter: the watched map must equal the leader's |
| state `control_slots` (rebalancing) | Yes: the same bounds, with the load in its new unit, and two new tests |
| pages `disk_cache`, `commit` (prefetch) | Yes: the same seven requests, and none before the threshold. One test sets the threshold to 0, since it checks only the trigger |
| cli `reopening_after_many_steps_needs_few_bulk_requests` | Yes: rows are half as large again, under the same limits |
| Audit | New rules only since 23dc295. Before, the cluster's hot bytes were replaced by the enforced limit, since a lowered budget drains, and the smallest ledgers stopped getting forced maintenance |
| `f3` benchmark | Looser: every small ledger that outgrows the threshold leaves the class, not only the first 16. They are reported separately |
| `post-invoice` benchmark | The same checks on an easier workload: each rate starts with empty ledgers, for PostgreSQL too. Earlier figures are not comparable |
| S3 stand-in | Waiting transfers follow new settings, so a slowdown ends on time. That shortens the recovery in `f3` without any change to the engine |

## Third review: defaults, and the changes from c9b9fd3 to 718628b

### Method

A model that had written none of the code read every page of `docs/`, the options of each command, both clients and the
listeners, and asked of each caveat what a user gets who sets nothing. It also read b848d8f, a2df27e and d173246, which had had
no review, and each later product commit. A script checked the links, anchors, flags, metric names and file names in the
docs. The README's commands, and the examples of `docs/cli.md`, ran from a clean clone. It did not repeat the
[comparison with the libraries' sources](assumptions-review.md).

### Defaults

Each fix has a test.

| Default | Effect | Now |
| --- | --- | --- |
| Two of three voters that start on empty disks elect the third | It may lag. Acknowledged steps vanish without a message, and pack ids are used again, so a serving process can answer from cached pages of the lost history. Ephemeral disks and `Restart=always` suffice | The group waits for `recover-store`, and `no_leader_cause` says so |
| `--bulk-bucket quirelog`, with Amazon S3 as the endpoint | A process without the option uploads pages to a global name that anyone can own | Required, except for the stand-in |
| Files follow the umask | Any local user reads the log, the applied state and the disk cache | Directories 0700, the cache file 0600 |
| `/status` of a store needs no credential | It lists the ids of damaged sessions, also to a web page through DNS rebinding | Listed only to a node certificate or a loopback `Host` |
| The Rust and Python clients send a token to any URL | `http://` for `https://` exposes it. Only the command line checked | Refused beyond loopback |

Two other fixes for the empty disks were considered and not built. A cache key with the pack's index hash stops the wrong pages
but not the silent loss, and a promotion caches pages before that hash exists. Counting an empty voter only until it has a
vote floor would let it lower that floor once the second disk is gone. The cost of the chosen rule is that a survivor which
happens to be current also needs the command: it cannot prove that it is.

Left as they are, and documented:

- Nothing checks that all serving processes name the same bucket and prefix. A mismatch gives errors and misplaces objects,
  but deletes nothing.
- A rolled-back disk or a lost log beside a second faulty disk still loses steps without an operator's command. Without a witness it
  looks like a reboot.
- A store's metrics and Raft status need no token.

### Commits

| Commit | Finding | Resolution |
| --- | --- | --- |
| b848d8f, the fault point's pause | The wait of 200 ms only estimated the signal's delivery | `raise` stops the calling thread before it returns. A test fails with `kill` |
| a2df27e, damaged bytes | Three fsyncs for each damaged value, inside the scrub | One copy of the file |
| d173246, lost values | The view could be newer than the index that it was reported with | The index covers a running flush |
| adec211, a workflow's time | None. Replay restores the bound from the recorded deadlines | |
| 589025a, 7911c20, error correction | Parity does not cover a block that fails with an I/O error. A miscorrection is caught by the payload's own hash | Documented |
| 3349d62, background scrub | A scrub forgot that a restored value awaited its flush, so a snapshot could leave without it | Fixed |
| 4ab61ab, expiring credit | None | |
| 3f56865, prefetch task | The task parses the body again, and `--request-memory` does not count that copy | Only a body of up to 256 KiB is prefetched (b29da61) |
| 0bbb3a7, 568e8cb, admission queue | No waiter is left without a dispatcher, and both queues are bounded. An HTTP/2 connection may now hold 64 MiB of unread bodies instead of 1 MiB | Documented |
| 9364b09, the client's limit | A withheld attempt keeps an earlier `unknown`. A forwarded refusal loses its scope, so the client limits only that session | Left |
| 85b5fda, the pace of opens | By its formula, a sustained 150 to 600 full opens a second settle at a wait of 250 ms each, where none waited before. Not measured | Left |
| 84ffb42, f9ac59c, 7daf82a: shared handshake, a counter, merged hot reads | None. Any waiter drives a merged read, so a suspended one blocks no other | |

### Changed tests

Each was run against a deliberate defect.

| Test | Defect | Result |
| --- | --- | --- |
| store `an_uncorrected_bit_in_applied_state_is_never_served`, `compaction_resumes_*` | No check of a value's hash | Both fail |
| The same | No check of the footer's hash | Both pass, and so did the old ones. The new `damage_to_any_byte_of_a_footer_is_noticed` fails |
| cli `uncorrectable_bit_in_applied_state_*`, `uncorrectable_bit_in_the_only_tail_*` | No value is restored; no damaged file is kept | Both fail |
| cli `outage_affects_only_cold_pages_*`, which now pins its session | Every error's outcome is `unknown` | Fails |
| cli `cold_pages_of_different_statements_*`, which now warms the journal and holds the reads | No prefetch | Fails |
| quirelog `saturated_process_refuses_*`, which now waits for a refusal of process scope | Nothing is refused on arrival | Fails |
| store `one_intact_disk_restores_two_empty_ones`, which now forces a recovery first | An empty majority is verified | Fails, as does the new test with a lagging survivor. A second model found that it no longer committed a record afterwards, which it does again |

### Design

The delay after a refused connection and the registration of SQL functions are each written once now. A search for repeated
runs of six lines left only constants, route tables, parameter lists and the setup of tests.

### Two cores

`cargo test --workspace` ran four times under `taskset`, on two cores that other builds and tests shared, in about six minutes each.
At 65cbd09 `promotion_that_waits_for_bulk_storage_holds_up_no_merge` failed, from the defect that 4ab61ab fixes. At 795a800 and
718628b every test passed, 667 at the latter. The first run, at c9b9fd3, passed but for two doctest builds whose sources were
edited during it.
