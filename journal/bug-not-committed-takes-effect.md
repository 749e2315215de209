# A command that was answered `not_committed` took effect

Found by three independent model testers: of the clients, of recorded histories, and of earlier leads.

**Symptom.** With two of three store nodes paused, `POST /purge`, `PUT /v1/cluster/backup` and `POST /v1/cluster/release_workflows`
answered 503 `not_committed`. When the nodes resumed, the backup was erased, or the restored workflows paid.

**Cause.** `Outcome` defaulted to `NotCommitted`, and so did the conversion of a store timeout. Commits have an error type of their own that carries
the outcome. Every other route had to remember to override it, and only the control group's routes and the delete did.

**Fix.** The default is now the safe one. A store timeout, a reply of an unexpected type and a forwarded error without an outcome convert
to `Unknown`. Code that knows that it has sent nothing yet says so with `Error::mark_not_committed`: the open of a session, the lookups of a status
and a tombstone, and the part of a step before its commit. A forgotten call now costs precision instead of a wrong answer.
The types cannot see that a handler sends several commands, so those handlers report `unknown` for every error after their first: the commands for all shards,
`/migrate`, the maintenance routes, and the reservation of memory for the reply of a cluster route.

Rejected: overriding the outcome in the three reported handlers. The test below also failed for the creation and release of a snapshot, a checkpoint and a promotion.

**Test.** `write_routes::no_route_reports_not_committed_after_the_store_applied_its_command` takes the write routes from the OpenAPI document, and fails for one
that has no case.

**Cost.** Some failures without effect now say `unknown`, such as a page read of a step that meets a store outage, or a failed `/migrate`.
