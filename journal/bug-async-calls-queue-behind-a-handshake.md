# A burst of calls on an idle `AsyncClient` stayed unsent, or used up the descriptors

**Status.** Fixed.

**Found by** an independent model tester of the clients.

**Symptom.** Of 2,000 tasks that repeated a query, over 1,100 waited in their first call for up to 30 s, beyond every timeout. And 2,000 writes after 2 s without one opened a connection each, so the application's own `open` failed.

**Cause.** Calls that arrived during a stream's handshake queued on an `asyncio.Lock`, which passes to one waiter in each iteration of the event loop, while later calls kept the iterations long. And each write that found the shards' sequences outdated fetched them itself.

**Fix.** The calls await one event, and one fetch. The slowest call of the tester's script now takes 1.1 s. The Rust client shares its fetch too, with a deadline in case the fetching call is dropped. TypeScript already did. Python's threads still fetch for themselves.

**Tests.** `clients/python/tests/test_async_bursts.py`, and `burst_of_writes_shares_one_fetch_and_awaits_it` in the Rust client.
