# A forked Python client returned other processes' replies

Found by an independent model tester of the clients.

**Symptom.** After a fork within 5 s of a request, 49 of 500 calls returned another session's rows, and 34 returned success for steps that were rolled back.

**Cause.** The children inherited the pool's idle connections, wrote their requests to one socket, and read whichever reply came next. Only the pool of
threads was reset at a fork. The locks of the pool, the router and the endpoints could also be inherited while held, and the async client kept its
parent's aiohttp session.

**Fix.** Each call compares the process's id and count of forks with those under which the transport was built, and builds a new pool and router if they differ.
`os.register_at_fork` alone was rejected, because a server that forks in C need not run the hooks. The inherited objects are kept alive and unused:
finalizing an aiohttp connector would unregister the parent's sockets from the epoll instance that both processes share.

**Tests.** `clients/python/tests/test_fork.py`. All three tests of a fork failed before.

**Cost.** One `getpid` for each call.
