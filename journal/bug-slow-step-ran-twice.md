# A slow step ran twice, and its failure became an unknown outcome

Found by an independent model tester who reviewed the fix for a [silent process](bug-command-waits-for-silent-process.md).

**Symptom.** `quirelog sql --url http://localhost:7400` with a step that failed after 14 s ran it twice, and reported "may have committed". No fault or proxy was involved.

**Cause.** The Rust client takes any URL that no process advertises for a load balancer's, and sent a copy of a long-running request after 10 s. The copy waited behind the original,
whose failure freed the idempotency key, and then ran. The client also discarded the original's error.

**Fix.** Only the cluster knows whether it has the original. The request carries `Quirelog-Request-Id`, and its copy `Quirelog-Copy-Of`. The process that receives the copy, and the session's owner,
refuse it with `in_progress` while they serve a request with that id. The client then keeps waiting, and reports the original's outcome.

Rejected:

- Copying only after a process has left the cluster. A new client does not see a departure that preceded it, so its command would wait without limit again.
- Returning the original's error and dropping the copy. The copy has started by then, and a slow query would still run twice.

**Tests.** `slow_step_keeps_its_outcome_if_its_copies_are_refused` for the client, and `copy_is_refused_only_while_the_owner_serves_the_original` for the server.

**Cost.** Two request headers and an error code. A slow request is sent, and refused, every 10 s. A process of the previous release ignores the headers and runs the copy. So does any process if the copy
arrives between the end of the original and the client's receipt of its reply; the idempotency key still prevents a second commit.
