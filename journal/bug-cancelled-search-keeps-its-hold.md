# A cancelled search for a past state kept its hold

**Found by** an independent model reviewer of the clock fixes, from the code. A test confirmed it.

**How it showed.** A client closed its connection during a request for a past state. A snapshot that nobody knew stayed for the request's `ttl_ms`, and counted against the session's 256.

**Cause.** A search holds each state whose journal it reads. It released the hold after an error, but not when its future was dropped.

**Fix.** A guard releases the hold when it is dropped. A task of its own awaits the reply that names the hold, so that a cancellation before that reply is covered too.

**Test.** `cancelled_search_by_time_releases_its_hold` in `crates/quirelog/tests/http/commit_times.rs`.

**Cost.** One task for each hold.
