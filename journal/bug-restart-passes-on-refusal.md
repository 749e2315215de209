# A healthy process passes on the refusal of one that is starting

**Status.** Fixed.

**Found by** an independent model tester of regressions.

**Symptom.** During a rolling restart, requests to a healthy serving process got 503 "this process has not joined the cluster yet". That happened in 1 of 80 restarts, and in 17 of
20 if the starting process had little CPU. The error is retryable.

**Cause.** By reading: a process registers, and so owns slots, before `crates/quirelog/src/server.rs` calls `set_service`. `create_not_joined_error` (`crates/http/src/handler.rs`)
does not set `is_ownership_lost`, so the forwarding process does not retry (`crates/service/src/routing.rs`).

**Fix.** That error now has `is_ownership_lost`, which only a forwarded request's reply shows. The forwarding process retries for up to 10 s, also if it runs 0.4.0.

**Test.** `process_that_has_not_joined_tells_only_a_forwarding_process_to_retry` in `crates/quirelog/tests/http/cluster.rs`. The tester's script now has no error in 20 restarts.
