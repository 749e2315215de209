# A wait beside the failure of `asyncio.gather` took a signal

**Found by** an independent model tester of workers.

**How it showed.** A retry loop around `gather(wait_for_signal, transact)` failed once. The first round's wait took the signal, and the second round waited for good.

**Cause.** `gather` neither cancels nor returns its tasks, and the SDK had no suspension and no check of losers. The uncancelled losers of `wait` and `as_completed` did the same.

**Fix.** [Unread signals](unread-signals.md): that wait is suspended. Other losers still take signals, since the code may read them later.

**Test.** `test_unread_signals.py`.

**Cost.** A marker in the journal. The [limits](unread-signals.md#limits) have expected failures.
