# Idle streams keep their buffers, outside every memory budget

**Status.** Fixed, apart from the registered statements of workers.

**Found by** an independent model tester of limits and tiers.

**Symptom.** 6,000 idle streams that had each carried a request of 200 KB and a reply of 60 KB took 1,768 MiB in a process with `--memory=1GiB`. That is about 300 KiB each, against
35 KiB after requests of 100 bytes.

**Cause.** The WebSocket library's buffers grow to the largest frame, and never shrink.

**Fix.** The library neither shrinks its buffers nor says whether it holds part of a frame. `FrameTracker` follows the frame headers on their way to it, which is less code than a codec of our own. After a message of over 8 KiB,
`Socket` replaces the library's state as soon as it is between messages, has read all input and has flushed. The Rust client shares that code.

**Tests.** `crates/stream/tests/socket.rs`. Two sockets retained 401,414 bytes after one message of 200 KB, and now retain under 16 KiB. The tester's 6,000 streams now take 214 MiB, or 36 KiB each.

**Cost.** A stream that pauses between large messages allocates its buffers again for each. That was not measured.

**Registered statements** took up to twice 256 KiB for each stream, outside every budget. They last as long as their stream, so in the memory for requests some 500 full, idle streams would get all requests refused.
Nor can the protocol refuse a registration without closing the stream. Three rules together make that refusal rare and brief:

- Streams share equal statements, so any number of clients of one program cost one copy.
- Distinct statements have a pool of their own, in which a token gets a share.
- After a refusal, the idle streams that have statements close as they do at their idle timeout, so the retry finds room within a second.

The tests are `registration_beyond_the_budget_is_refused_until_an_idle_stream_has_closed` and `streams_share_the_memory_of_equal_statements`. It costs a lock for each registration, and a pointer's indirection for each use. That was not measured.

**Limit.** A worker's registrations are not charged, because the end of its stream would count as a loss against its workflows.
