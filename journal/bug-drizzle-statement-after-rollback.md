# Half of a transfer committed after Drizzle's rollback

**Found by** an independent model tester, from public reports of other libraries.

**How it showed.** One branch of `Promise.all` in `orm.transaction` violated a constraint. The other's second insert ran after the rollback to the savepoint, and committed with the step, whose function had caught the error.

**Cause.** Drizzle's proxy driver sends the statements of `orm` and of a transaction through one callback, so after the rollback they look the same.

**Fix.** The transaction [refuses writes](bug-drizzle-refusal-hits-correct-statements.md) while a rollback is in progress. Requests run in order, so every branch that awaits a statement continues in that time, and ends with the refusal.

**A branch that awaits something else** for the whole rollback, such as a timer, still committed. Refusing everything after a rollback would stop code that records the failure through `orm`. An `AsyncLocalStorage` that `begin` enters marks the caller's continuation too, since both begin in one synchronous call.
Marking whatever runs while the savepoint is open would also refuse a caller that awaits something else before the transaction.

The driver now answers `begin` in a task of its own (`savepoint-scope.ts`). The microtasks that follow are then exactly Drizzle's chain of `await`s, which ends in the call of the callback. A promise hook enters a scope in each, and stops at the first new promise,
so code that the callback merely wakes stays outside. After the rollback, writes and savepoints from that scope are refused for good, and reads are served.

If a later Drizzle, or a wrapper of the driver, creates a promise inside that chain, the callback has no scope and only the first rule applies. The tests would show that for Drizzle.

**Test.** `transactions.test.ts`: "keeps no statement of a branch that outlasts a failed Drizzle transaction" and "refuses the writes of a branch that continues after its Drizzle rollback". `transaction.test.ts` has the same for the client. They pass on Node 20 and 24.

**Cost.** A concurrent write outside the failed transaction is refused too if it arrives during the rollback. So is a later write through `orm` by code that the failed callback has started, which the driver cannot tell from one through the transaction.
Each `orm.transaction` takes one more turn of the event loop, and the first one enables an `AsyncLocalStorage` in the process. Neither was timed.

**Breaking change.** A model tester showed that a correct write is refused too if the callback itself registers it, as in `audit = posting.catch(() => orm.insert(...))`. It has the same async context as a late branch.
The refusal stays, since half a transfer is worse than a pause. `late-branches.ts` has this case.
