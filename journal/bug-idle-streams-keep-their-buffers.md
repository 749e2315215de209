# Idle streams keep their buffers, outside every memory budget

**Status.** Fixed, apart from registered statements.

**Found by** an independent model tester of limits and tiers.

**Symptom.** 6,000 idle streams that had each carried a request of 200 KB and a reply of 60 KB took 1,768 MiB in a process with `--memory=1GiB`. That is about 300 KiB each, against
35 KiB after requests of 100 bytes.

**Cause.** The WebSocket library's buffers grow to the largest frame, and never shrink.

**Fix.** The library neither shrinks its buffers nor says whether it holds part of a frame. `FrameTracker` follows the frame headers on their way to it, which is less code than a codec of our own. After a message of over 8 KiB,
`Socket` replaces the library's state as soon as it is between messages, has read all input and has flushed. The Rust client shares that code.

**Tests.** `crates/stream/tests/socket.rs`. Two sockets retained 401,414 bytes after one message of 200 KB, and now retain under 16 KiB. The tester's 6,000 streams now take 214 MiB, or 36 KiB each.

**Cost.** A stream that pauses between large messages allocates its buffers again for each. That was not measured.

**Still open.** Registered statements take up to twice 256 KiB for each stream, outside every budget. Charging them to the memory for requests was rejected by argument: they last as long as their stream, so at the default of 256 MiB
some 500 full, idle streams would get all requests refused. Nor can the protocol refuse a registration without closing the stream. The clients of 0.4.0 know no reply that makes them send a statement's text instead.
The expected failure is `known_issue_registered_statements_count_against_the_memory_for_requests`.

## A fix that was undone

Streams shared equal statements, and distinct ones were charged to a pool with a share for each token. A refused registration closed its stream, and the idle streams that had statements. No release had this.

A model tester ran 220 busy Python clients with one token and the default options. Each had registered 400 statements with literals, 64 MiB in all. The next client's batch failed after 119 s with `overloaded` and the outcome `unknown`,
on an otherwise healthy server. Without the fix, or with equal statements, all 230 clients succeeded.

Only streams that had been silent for 500 ms were closed, so busy ones kept the share. A client registers a statement at its second use, also within one batch, so each retry on a new stream was refused again.
One token's refusal also closed the idle streams of all other tokens, which freed nothing of its share. In one run, 45 read-only tokens with 828 busy streams made another tenant's batch fail.

**Untried.** The tester proposed that the server choose the streams to close by token and age, and `drain` busy ones too. After such a close, clients could also stop registering at that endpoint for a while, though not those of 0.4.0.
