# The Rust throttle's tests depend on the machine's speed

**Status.** Fixed. It was a fault of the tests.

**Found by** a run of the whole suite at a load average of about 190, in which three tests of `crates/client/tests/mock_servers/throttle.rs` saw no withheld request.

**Cause.** They start 300 calls against a window of 256 slots, and a slot expires after 250 ms. On a busy machine the first slots had expired before the last call began. A delay of 2 ms after each start failed all eight tests.

**Fix.** Tokio's clock is paused while the calls start. With the same delay, all eight pass. No assertion changed.
