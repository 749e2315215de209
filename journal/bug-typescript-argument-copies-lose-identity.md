# Copies of a TypeScript transaction's arguments committed wrong values

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** With `Side.DEBIT` as the argument, `side === Side.DEBIT` was false, and +100 was committed instead of -100. Keys of a `Map`, the `groups` of a match and private fields were lost too.

**Cause.** The [snapshot](bug-typescript-arguments-change-before-step.md) passed a copy of all plain data, changed or not.

**What failed.** A second version copied only the objects that had changed, and searched the source of their classes for private state. Three branches that each counted their postings in a shared account then posted -100, +200 and +300
instead of three debits, since `debitAccounts.has(account)` was false for the copy. A changed object cannot have both its earlier contents and its identity, and the SDK cannot know which the function needs.

**Fix.** Nothing is copied, as in 0.4.0.

**Test.** `arguments.test.ts`: "an argument keeps its identity although another branch changes it".

**Cost.** The earlier bug is open again.
