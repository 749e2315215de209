# A wait beside the failure of `asyncio.gather` took a signal

**Found by** an independent model tester of workers.

**How it showed.** A retry loop around `gather(wait_for_signal, transact)` failed once. The first round's wait took the signal, and the second round waited for good.

**Cause.** `gather` neither cancels nor returns its tasks, and the SDK had no suspension and no check of losers. The uncancelled losers of `wait` and `as_completed` did the same.

**Fix.** [Unread signals](unread-signals.md): that wait is suspended, and any other loser whose signal nothing reads pauses the workflow.

**Test.** `test_unread_signals.py`.

**Cost.** 5 to 12 µs for each step in a `gather`, a marker in the journal, and the [limits](unread-signals.md#limits) listed there.
