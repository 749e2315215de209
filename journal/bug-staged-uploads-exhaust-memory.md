# Large steps took unbounded memory while bulk storage was slow

**Found by** an independent model tester of large fleets.

**How it showed.** 80 steps of 40 MiB, with 3 s of bulk latency, took 3.2 GiB.

**Cause.** Each upload buffers several parts before it waits for bulk storage, and nothing limited the number of staged commits that upload.

**Fix.** Eight upload at once. The others wait with their pages in a temporary file, for up to 15 s, and then get `overloaded` and are not committed. The same case now peaks at 411 MiB, and 63 of its 80 steps are refused.

**Test.** `few_staged_commits_upload_at_once` in `crates/pages/tests/owner/memory_limits.rs`.

**Cost.** Large steps can be refused while eight long uploads run.
