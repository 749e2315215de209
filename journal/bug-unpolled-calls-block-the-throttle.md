# Calls that nobody polled blocked the Rust client's throttle

**Status.** Fixed. No release had it.

**Found by** an independent model tester of the clients.

**Symptom.** A program awaited a call inside a `buffer_unordered` loop. After one burst had met `overloaded`, that call waited for its whole retry timeout and failed, although the server was idle.

**Cause.** The buffered calls held or were granted the window's slots, and a slot expired only while its own future was polled.

**Fix.** The window records when it granted each slot, and a task expires them while any call waits. Each expiry without a recent refusal raises the limit, so it doubles every 250 ms. A timer in each waiter was rejected, because a backlog can have a million.
The Python and TypeScript clients' calls run without being polled.

**Test.** `calls_that_nobody_polls_do_not_block_another` in `crates/client/src/throttle.rs`.

**Cost.** A refused call keeps its slot for at most 250 ms, and no longer for its whole backoff.
