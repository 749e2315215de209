# A rolled-back savepoint started the workflow that came first in it

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** In `with orm.begin_nested()`, a workflow start and then a failing insert rolled back, and the workflow ran.

**Cause.** SQLAlchemy and `NestedConnection` send SAVEPOINT only before their first statement, so [the start](bug-rolled-back-savepoint-kept-its-effects.md) preceded the savepoint.

**Fix.** Invariant: if an explicit block is rolled back and no write since its begin survives, no start or signal since its begin does. The transaction numbers the statements that may write, and a `ROLLBACK TO` restores the last number.
A block is the ORM's `begin` or `begin_nested`, or a transaction of a Core connection. Unlike the two fixes below, it sends no other SQL, ignores the transactions that the ORM begins by itself, and keeps the start of a direct write that the rollback keeps.

A model tester found two gaps. `close` rolls back without `after_rollback`, so a block now also counts as rolled back if it ends without a commit and its Core transaction has ended. A session that only joined its connection's transaction keeps its starts.
And a direct `WITH ... SELECT`, `VALUES` or `EXPLAIN` counted as a write. A `PRAGMA` still does.

**Open,** for a transaction that begins by itself at its first statement. `write; commit; start; read; rollback` must keep its start, and `write; commit; start; write; rollback` may mean either: the start can belong to the first write or to the second.
The calls are the same, so only an explicit block can say which. An ORM block that is closed without a rollback and without a statement keeps its start too.

**What failed.** A fix let a start or a signal begin the pending savepoints of all open blocks, and was removed before a release. An outer block's savepoint then began inside an inner one, whose RELEASE ended it, so valid transactions failed with "no such savepoint".
A later `orm.rollback()` also undid a direct write, and `orm.close()` dropped a start that had followed a commit. Beginning every savepoint at the start of its block was not built: it too changes which direct statements a rollback undoes, and it breaks two blocks that take turns.

A second fix noted the number of starts at each `begin`, `begin_nested` or `add`, and discarded the later ones if that transaction ended without a commit. It was removed before a release too, after an independent model tester's survey.
The ORM begins a transaction without any SQL for a repeated `add` or an assignment, so `add; commit; add; start; close` committed the payment and silently dropped its workflow. A session that joined its connection's transaction after its own begin lost the start or failed,
although its `close` rolled nothing back. It still kept the start with `join_transaction_mode="create_savepoint"` or `binds`. The ORM's events do not say which rows a start belongs to, and a lost start is no better than a surplus one.

**Tests.** `test_close_after_a_commit_keeps_a_start_although_the_orm_has_begun_again`, `test_workflow_start_begins_no_savepoint`, `test_workflow_starts_follow_the_rows_through_orm_blocks` (seeded), `test_start_is_rolled_back_with_its_explicit_block` (seeded), `test_close_of_an_explicit_block_discards_its_start_with_its_row`, `test_only_a_direct_write_keeps_the_start_of_a_failed_block`, `test_rollback_keeps_the_start_of_a_direct_write_that_it_keeps`, `test_orm_rollback_discards_a_start_before_its_first_statement`, and the expected failure `test_core_rollback_discards_a_start_before_its_first_statement`.
