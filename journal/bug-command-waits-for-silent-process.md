# The command line waited without limit for a silent process

Found by an independent model tester of the clients.

**Symptom.** With one process paused, `quirelog sql` and `workflow status --wait` still ran after 80 s, with `--retry-timeout 10s`.

**Cause.** Long-running requests had no timeout at all. The client stopped watching for a stall after `retry_timeout`, and never gave up on an attempt that it could not copy.

**Fix.** In the Rust client, for every long-running request:

- An attempt fails once its process has answered no health check for the attempt timeout.
- A stall leads to a copy at any age of the attempt.
- A load balancer answers the health checks itself, so there the client sends a copy after a timeout that doubles, and keeps the first attempt.
- An export's body fails after six attempt timeouts without data.

Giving `sql` the ordinary attempt timeout was rejected: a step may take 30 s, or an hour with a migration, and would never finish within the default `--retry-timeout`.

**Tests.** The two `long_running_request_` tests in `crates/client/tests/mock_servers/replies.rs`.

**Cost.** Behind a load balancer, a request that takes over 10 s is sent again, and a later error of it had the outcome `unknown`, until [the cluster refused such copies](bug-slow-step-ran-twice.md).
