# The refusal during a Drizzle rollback hit correct statements

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** The statement after a caught failure was refused if a branch had been in a nested transaction, and so was a concurrent `SELECT`. A branch that used `db.execute` still committed after the rollback.

**Cause.** The late rollback of a savepoint that no longer existed prolonged [the refusal](bug-drizzle-statement-after-rollback.md). The refusal was in the driver, and covered every statement.

**Fix.** The driver keeps a stack of savepoints, and sends nothing for one that has ended. `db` itself refuses writes during a rollback. It serves a `SELECT`, and the rollback then lasts until no branch reads any more, so a branch cannot reach a write through reads.

At first it refused whatever did not begin with `SELECT`, which paused a workflow for a `WITH ... SELECT`. Then it read only the first word, so a write that began with `WITH` or a comment committed.
`statement-kind.ts` now skips comments and table expressions to reach the statement's own keyword.

**Test.** `transactions.test.ts`: "keeps nothing of random branches of a failed Drizzle transaction, and serves reads beside it", with 150 seeds, "refuses ... from a branch of a failed Drizzle transaction", and "serves every form of read during a Drizzle rollback".

**Cost.** One more round trip for each read during a rollback. A branch that reads without end keeps the rollback from returning.
