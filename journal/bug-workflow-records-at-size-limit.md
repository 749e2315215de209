# At the size limit, the engine's own records blocked replies, steps and cancellations

**Found by** an independent model tester of workflows.

**Symptoms.** In a database at `--max-database-size`:

- A caller waited although its callee had completed, because a start from the same session was refused ahead of the reply.
- The 55th of 200 updates in place failed with the size limit, so a compensation could fail too.
- Most forced cancellations were refused.

**Cause.** The limit applies to a whole transaction. It was lifted only for a batch of messages without a start, and for transactions without application SQL.

**Fix.** Every batch of messages, cancellation and retry lifts it. A `transact` step that reaches the limit runs once more, and the limit is lifted for its journal entry if its own changes left the database within the limit or no larger.

Rejected: measuring the size in every step, which would slow down all of them.

**Tests.** `http/workflow_limits.rs`.

**Cost.** Messages and journals can grow a database past its limit. The closure of a step that is too large runs twice before it fails.
