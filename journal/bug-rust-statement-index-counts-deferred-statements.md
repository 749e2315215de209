# The Rust client's `statement_index` counts deferred statements

**Status.** Fixed.

**Found by** an independent model tester of suspected bugs.

**Symptom.** An interactive transaction deferred three statements, and then ran a batch of three whose second failed. The error had `statement_index` 4. Python and TypeScript
report 1.

**Cause.** `State::record_reply` (`crates/client/src/transaction.rs`) passes on the server's index, which counts from the first deferred statement.

**Fix.** The client subtracts the request's deferred statements, as the other two do. An error of a deferred statement has no index.

**Test.** `statement_index_counts_only_the_statements_of_its_batch` in `crates/quirelog/tests/http/client_transactions.rs`.
