# A rolled-back savepoint started the workflow that came first in it

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** In `with orm.begin_nested()`, a workflow start and then a failing insert rolled back, and the workflow ran.

**Cause.** SQLAlchemy and `NestedConnection` send SAVEPOINT only before their first statement, so [the start](bug-rolled-back-savepoint-kept-its-effects.md) preceded the savepoint.

**Open,** as in 0.4.0. The manual says to start a workflow after its statement.

**What failed.** A fix let a start or a signal begin the pending savepoints of all open blocks, and was removed before a release. An outer block's savepoint then began inside an inner one, whose RELEASE ended it, so valid transactions failed with "no such savepoint".
A later `orm.rollback()` also undid a direct write, and `orm.close()` dropped a start that had followed a commit. Beginning every savepoint at the start of its block was not built: it too changes which direct statements a rollback undoes, and it breaks two blocks that take turns.

A second fix noted the number of starts at each `begin`, `begin_nested` or `add`, and discarded the later ones if that transaction ended without a commit. It was removed before a release too, after an independent model tester's survey.
The ORM begins a transaction without any SQL for a repeated `add` or an assignment, so `add; commit; add; start; close` committed the payment and silently dropped its workflow. A session that joined its connection's transaction after its own begin lost the start or failed,
although its `close` rolled nothing back. It still kept the start with `join_transaction_mode="create_savepoint"` or `binds`. The ORM's events do not say which rows a start belongs to, and a lost start is no better than a surplus one.

**Tests.** `test_close_after_a_commit_keeps_a_start_although_the_orm_has_begun_again`, `test_workflow_start_begins_no_savepoint`, `test_workflow_starts_follow_the_rows_through_orm_blocks` (seeded), and the expected failures `test_orm_rollback_discards_a_start_before_its_first_statement` and `test_core_rollback_discards_a_start_before_its_first_statement`.
