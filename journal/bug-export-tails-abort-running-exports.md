# The tails of exports aborted running exports, and took their session's memory for replies

**Found by** an independent model tester, in the unreleased fix of [another bug](bug-exports-fill-the-hot-tier-and-memory.md).

**How it showed.** Of 12 exports at 64 KiB/s, of ledgers with tails of 3.2 MiB, 6 were cut after a 200. With `--request-memory 16MiB`, one export got its ledger's replies of 10 KB refused.

**Cause.** The decoded tail was charged to the memory for replies. Nine of them filled half of it, and from there on a reader that is 2 s behind is closed. A steady slow reader probably seems so because its socket drains in large steps.

**Fix.** Tails have their own pool, which refuses an export before it starts and never ends one. An export takes 2 MiB of the memory for replies, as in 0.4.0. See [waits-and-budgets.md](waits-and-budgets.md).

**Test.** `snapshots::tail_of_an_export_takes_no_memory_for_replies`.

**Cost.** One more budget, as large as `--work-memory`.
