# One session service

## Problem

The only way to reach a session was `Router::call_session`, which took a URI and returned an HTTP response. Messages between sessions, clones, the search for workflows
and `TestEngine` all constructed HTTP requests, and the search parsed its own JSON. A second transport would have had to do the same, or to copy routing,
incarnations and idempotency. A model's design review also found that imports joined 22 of the HTTP crate's 31 modules in one cycle, that reply shapes were spelled out in 33 `json!`
calls and again for OpenAPI and for the Rust client, and that a busy session's body was parsed twice.

## Decision

`crates/service` has one typed method for each operation, and `crates/api` has the types. Only the chosen options below were built and measured.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The interface | A method with its own reply type. It gives the router a closure for the owner, and an `OwnerRequest` of borrowed arguments for forwarding | One `call(Request) -> Reply` of enums: every caller would unwrap a variant that the compiler cannot check |
| Forwarding | The trait `PeerLink`. HTTP implements it by encoding the arguments as the public route | Keeping the original URI and body in the request, which other transports do not have |
| Statements | JSON text or a typed list. Only the owner decodes the text | Decoding in the transport: a forwarding process would parse up to 16 MiB that it never runs, and hold the list until the reply |
| Replies | `Reply<T>`: a value, or JSON from the owner or from SQLite's rows | Always a value: a result of 32 MiB would be built as a tree, and a forwarder would drop the fields of a newer owner |
| A busy session's queue, which needs a `'static` future | The list and its text in one `self_cell`, shared with the prefetch | Parsing again, as before. Copying every string, which doubles a large body outside its memory permit |
| Authorization | The service checks the `Grant` in each method, from one table. HTTP also checks early, so that it reads no refused body | Only in the transport: the rules for a clone's target and for `engine_state=keep` depend on arguments, and a new transport could omit them |

The Rust client keeps two forms of its own. `Statement` is a builder over `serde_json::Value`. `Workflow` has strings where the server has enums, so that a later status does not fail the call.
For the same reason the client reads `Problem<String>`.

## Cost

Requests of five statements over loopback HTTP/1.1, with the client, the server and an in-memory store in one development build. The counts cover all three, and come from a counting
global allocator. They differed by at most 0.1 in three runs.

| Per request | Before | After |
| --- | --- | --- |
| Allocations, one connection | 54.9 | 56.9 |
| Allocations, 16 connections on one session | 66.9 | 62.1 |
| Allocations of a query | 37.2 | 39.2 |
| CPU time in us, one connection: median and range of 7 alternating runs on a busy machine | 174.8 (167.2 to 231.8) | 182.8 (172.1 to 207.4) |
| The same over 60 shorter runs, with startup | 179.2 (168.7 to 243.4) | 178.6 (171.1 to 247.1) |

The CPU times vary too much to show or exclude a difference of a few percent.
The aim was no more work for any step, and an uncontended step misses it by two small allocations: the cell and its `Arc`. The queue gains more than that. A forwarded start or signal
now also copies its payload once. There are no instruction counts: the machine had no hardware counters, and under Valgrind both builds crash at startup. In the real server, that is in `rustix`'s lookup of the vDSO.

## Compatibility

112 requests, on the owner and through another process, got the same status, header names, fields, types and error texts from release 0.3.0 and from this change. The stored hash and reply
of a transaction were equal too, and a unit test pins that hash. What differs: the order of an object's fields, the order of the names in the error for an unknown query parameter, and that a
malformed start, signal or query string is refused by the process that receives it.

## What went wrong

- A typed list can hold NaN, which JSON cannot. The owner stored NULL, while a forwarder refused the same request. The first test without a transport found it, and both refuse it now.
- The OpenAPI test counted the required fields of inline schemas, and found too few once the replies became references. It now follows them, and also fails for an undocumented field.
- Copies of a request for a snapshot are recognized by a stored hash of the body's text. So `create_snapshot` takes that text as a `fingerprint` beside its typed options.

## Preconditions

`if_lsn` and `expect_changes` are checked inside the transaction and after the lookup of the idempotency key, so the repeat of a committed request gets its reply and not a refusal. They enter the
request's hash only when present. `if_lsn` never creates a session, and 0 is refused: migrations commit before the batch, so "does not exist yet" could not be honoured.

### An LSN does not identify a state

The first version left a recreated session to a line in the manual, which advised a bound sequence from before the read. The shipped clients cannot follow it: they bind each call anew. A model
tester read at LSN 1, deleted and recreated the session, and committed with `if_lsn` 1. After `backup restore` it did the same at LSN 6, which the restored session had reached by another step.

| Option | Result |
| --- | --- |
| Continue the LSNs after a delete | The tombstone needs a new format, an import brings its own LSNs, and a restore does not know the LSNs that it lost |
| Require `Quirelog-Bound-Sequence` with `if_lsn` | A sequence that is read after the query proves nothing, and the server cannot tell. It does not cover a restore |
| Compare the session's `uid` | A restore keeps it |
| **A `timeline` in the reply, and `if_timeline`** | Chosen. It is the last delete's sequence or the start of the shard's generation, whichever is later. The owner has both in memory |

Timeline 0 is omitted and is the default. So most replies keep their bytes, and a client that ignores the field is refused on a later timeline, with the field to add. The shipped clients take only
the pair. I first gave a repeat the current timeline, and a test of imported keys showed that it then differed from the first reply. The journal now stores the field with the results.
