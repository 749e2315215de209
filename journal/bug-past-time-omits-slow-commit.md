# A time after a slow step's `committed_at` gave the state without it

**Found by** an independent model tester of the backup, with a transaction of 40 MB and a bucket of 10 MB/s.

**How it showed.** A snapshot or clone at 1.5 s after the step's `committed_at` had none of its rows.

**Cause.** The journal entry gets its time before the step is durable. The lookup took the state at the first cut after the time, and only ever went back from there.

**Fix.** If that state has no later entry, `past_states/by_time.rs` continues through the session's next archived states until one has, or until it reaches the live state. It
continues into the next incarnation too, since the slow step can be a session's first, and ignores the entries that an imported journal brought along. If the step that belongs to the
time is in a gap, the answer is `not_found`. If the bucket lacks the session's next step, the request waits, and then fails with `bulk_unavailable`.

**Rejected.** Setting `committed_at` after the upload: the entry is part of the uploaded pages.

**Test.** `time_after_a_slow_commit_selects_it` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** A lookup by time may load the next state as well, and read the catalogs up to it. This was not measured. It holds one state at a time, so the 256th snapshot by time
is no longer refused.
