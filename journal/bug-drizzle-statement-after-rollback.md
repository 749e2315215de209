# Half of a transfer committed after Drizzle's rollback

**Found by** an independent model tester, from public reports of other libraries.

**How it showed.** One branch of `Promise.all` in `orm.transaction` violated a constraint. The other's second insert ran after the rollback to the savepoint, and committed with the step, whose function had caught the error.

**Cause.** Drizzle's proxy driver sends the statements of `orm` and of a transaction through one callback, so after the rollback they look the same.

**Fix.** The transaction [refuses writes](bug-drizzle-refusal-hits-correct-statements.md) while a rollback is in progress. Requests run in order, so every branch that awaits a statement continues in that time, and ends with the refusal.

**Still open:** a branch that awaits something else for the whole rollback, such as a timer. Refusing everything after a rollback would stop code that records the failure through `orm`. An `AsyncLocalStorage` that `begin` enters marks the caller's continuation too, since both begin in one synchronous call.
Marking whatever runs while the savepoint is open would also refuse a caller that awaits something else before the transaction. The callback gets no reference to the transaction, so an exact rule needs a wrapper of `orm.transaction` in the application.

**Test.** `transactions.test.ts`: "keeps no statement of a branch that outlasts a failed Drizzle transaction", and `known_issue_late_drizzle_branch` for the open case.

**Cost.** A concurrent write outside the failed transaction is refused too if it arrives during the rollback.
