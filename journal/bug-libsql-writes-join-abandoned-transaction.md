# After a lost `ROLLBACK`, `libsql` for Node adds later writes to the abandoned transaction

**Status.** Fixed for a restart of the client's serving process, and [for overload](bug-libsql-overload-is-not-busy.md). Open for a request that the network or a load balancer loses.

**Found by** an independent model tester of the clients and connectors.

**Symptom.** The serving process at the client's URL, which did not own the session, was restarted during `db.transaction(fn)`. A statement and the helper's `ROLLBACK` both failed.
Three later plain inserts each returned `changes: 1`, and none was stored. If the owner is restarted instead, every later write fails until the application sends a `ROLLBACK`.

**Cause.** By reading: the client keeps its last baton after a network error. The baton has the whole state of the connection (`crates/http/src/libsql/state.rs`), so it continues
the transaction on any process, until that has been silent for 60 s.

**Fix.** The baton of an open transaction names the process that gave it out, and that run's id. If the same name meets it with another id, the next statement rolls the transaction back. That statement and each later one fail with
`SQLITE_BUSY` until a `ROLLBACK`, as after a restart of the owner. A `COMMIT` still goes to the owner, and so does an empty request before the rollback, since the statement may be a copy of one that has committed.

| Option | Why not |
| --- | --- |
| Commit the later writes by themselves | A program that retries its statement would commit half a transaction |
| Refuse a baton that arrives on another TCP connection | A load balancer changes connections between any two requests |
| Refuse it after any change of the serving processes | The balancer's 502 is faster than the cluster map, and a rolling upgrade would end every open transaction at each step |
| A shorter idle timeout | The next write usually follows at once |

**Cost.** A transaction fails if its serving process restarts between two of its requests, even if none was lost. A baton in a transaction is about 100 bytes longer.

**Open.** If only the `ROLLBACK` is lost, the server receives exactly the requests of a program that continues its transaction, and that program must get its results. Only the client can know the difference.
Its source confirms that: it changes its baton, its URL and `inTransaction` only after a reply, so nothing that the server sent earlier can make a failed request leave a trace in the next. `inTransaction` stays true, so the program can tell.

**Tests.** `libsql::no_write_joins_a_transaction_whose_serving_process_has_restarted`, and for the open case `known_issue_native_client_commits_a_write_after_a_lost_rollback` in `tools/libsql/test/known-issues.test.ts`.
