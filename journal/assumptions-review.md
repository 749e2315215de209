# Review of the code that the simulator does not run

## Problem

The simulator runs neither the HTTP engine, nor SQLite, nor the real S3 client. A wrong assumption in those parts could
give a wrong result, lose data or leak data under the default configuration.

## Method

One short reading pass by a model that had not written the code. It compared the source with `guarantees.md`,
`http-api.md`, `sql.md`, `security.md`, `operations.md`, `clients.md`, `local-cluster.md` and the second half of
`workflows.md`, and `crates/pages/src/bulk` with the source
of `object_store` 0.14.3. Each fixed bug first had a failing test. "Sound" below means that reading found no fault; it
is not a test result. Nothing ran against Amazon S3, and its limits are quoted from memory.

## Findings

| Finding | Effect | Resolution |
| --- | --- | --- |
| Any path that ended in `/query` counted as a read | An error from deleting the session `query`, or from a signal or workflow of that name, had no `outcome`. Both clients read a missing outcome as `not_committed`, even where it was `unknown` | Whole routes are matched. Test: `write_error_has_an_outcome_when_its_path_ends_in_query` |
| The schema fingerprint omitted the header's incremental-vacuum flag | `PRAGMA auto_vacuum` returned the mode of the session that last used the pooled connection | The flag is in the fingerprint, which is not stored. Test: `sessions_with_one_schema_report_their_own_auto_vacuum_mode` |
| S3 sends status 200 before a copy finishes, and `object_store` accepts any body that is not an `<Error>`, even an empty one | A clone could publish a pack whose object does not exist. Shown with a mock; how often S3 does this is unknown | A HEAD of the target follows each copy, and a missing target is retried. Test: `copy_is_repeated_if_a_success_response_left_no_object` |
| A clone drops the engine tables but copies their pages as free pages | The clone's export holds the source's stored replies | Every connection now runs with `secure_delete`. Setting it only for the drop would miss pages that were freed earlier, and an implicit vacuum would download the whole database. Deletes, and a clone's drop of the journal, now write the pages that they free; that cost was not measured |
| `guarantees.md` said that only timers depend on a clock | Pruning of idempotency keys uses the owner's clock too | The text is corrected |

Found by reading, and fixed later ([workflow-retention.md](workflow-retention.md)):

- The request hash of a workflow start or a signal parses numbers as 64-bit values. Two bodies that differ only beyond
  that precision count as a repeat instead of `idempotency_conflict`. The hash is stored, so a fix changes the format.
- The journal is pruned only by a journaled step whose LSN is a multiple of 64. A session whose journaled steps never
  have such an LSN keeps its rows. That costs space only.
- A message batch can reach about 3 MiB, so a `--max-request-size` below that can block an outbox.

## Checked and found sound

| Area | Reason |
| --- | --- |
| Retries | `unknown` persists across attempts. Only a failed connect counts as not sent. An import, a delete and a clone are not repeated after `unknown` |
| Idempotency records | The journal row decides, so a stale or colliding index entry is harmless. The sweep removes only entries below the first row. A repeated reply waits for the gate of its view |
| Shortened replies | The marker is a control character, which JSON text always escapes |
| Authorization | Snapshot ids are checked against the session on query and release. A clone checks both ids. Scopes use decoded segments. Tokens require TLS, so the forwarding header needs a node certificate |
| Import and export | A truncated file is refused. An export renews its pin, and withholds its last page until the checksum is verified |
| Workflow messages | Only durable messages are sent, from the oldest unacknowledged one. The receiver's sequence number commits with the effect. Batches and error messages are bounded |
| Connection pool | Fingerprints are compared byte for byte. The page cache is keyed by database and checksum. Engine and user statements have separate caches. DDL, TEMP objects and connection pragmas close the connection |
| Part sizes and copies | Parts have 5 MiB and bulk packs 256 MiB: about 52 parts against a limit of 10,000, and far below the 5 GB limit of a copy |
| An `<Error>` in a 200 response | `object_store` parses the body of a copy and of a multipart completion, and fails also with retries disabled |
| Repeated multipart completion | After an error, a HEAD with the expected size counts as success. No other writer uses the key |
| Listings and deletes | Listings resume from the last key, and `PrefixStore` prefixes the offset. Bulk delete is disabled, so no per-key error can be missed |
| Credentials | With a static key, or `--bulk-anonymous`, the builder selects the static provider before any metadata provider |

Not reviewed in this pass: the VFS and allocator in `crates/sqlite/src/ffi`, the workflow executor and replay, and the
other pages of `docs/`. [design-review.md](design-review.md) covers them, and the changes since.
