# Fuzzing the decoders and the API

Property tests fed the decoders random and mutated bytes, but a checksum stops nearly all of those before the code behind
it. The targets in `tools/fuzz` recompute the checksums, or edit a valid file, so they need no stored corpus.

| Target | First run, 8 min | Second run, 5 min | Failures |
| --- | --- | --- | --- |
| `commit_record` | 7.8 million inputs | 2.6 million | None |
| `pack` | 9.3 million | 3.0 million | None |
| `wire` | 39.7 million | 13.0 million | None |
| `commands` | 1.0 million | 0.15 million | None |
| `import` | 1.7 million | 1.6 million | None |

Each had about one core of a shared machine, with overflow checks and no sanitizer. The first run relied on libFuzzer's
`-malloc_limit_mb`, which needs a sanitizer's hooks, so only the second, with a counting allocator, checked allocations.
The second also covers the streaming import and sparse pages. `commands` was still gaining coverage when it ended. C code
(SQLite, zstd) is not instrumented, so it gives the fuzzer no feedback.

## The HTTP API

Schemathesis 4.32 sent up to 300 valid and invalid requests to each of the 38 operations of a local cluster, some on
existing sessions, workflows and nodes. There was no 500, and every reply matched its schema. The five operations that
add, drain or remove nodes run last and may answer 503. A new store node's address is fixed to a socket of the test,
because the cluster connects to it. Generated SQL is nearly always invalid and no generated snapshot id exists, so this
tests parsing more than execution.
