# A rolled-back savepoint started the workflow that came first in it

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** In `with orm.begin_nested()`, a workflow start and then a failing insert rolled back, and the workflow ran.

**Cause.** SQLAlchemy and `NestedConnection` send SAVEPOINT only before their first statement, so [the start](bug-rolled-back-savepoint-kept-its-effects.md) preceded the savepoint.

**Fix.** The client notes how many starts and signals it holds when a transaction begins: at `begin`, `begin_nested`, the ORM's `add`, or `with NestedConnection(db)`. That transaction's rollback discards the later ones.
No SQL changes, so neither do the rows. If a write through another connection precedes the lazy savepoint, the rollback keeps that write, and it is unknown whether a start belongs to it. The enclosing transaction then fails with a `RuntimeError`.

**Open.** A start outside any such transaction is kept, although a statement and `rollback()` follow it. `insert; commit; start; insert; rollback` is a correct program if the start belongs to the first row, and a loop that starts before it inserts makes the same calls.

**Cost.** Four listeners on SQLAlchemy's `Session` class, which return at once for a session outside `open_session` and `open_connection`.

**What failed.** A fix let a start or a signal begin the pending savepoints of all open blocks, and was removed before a release. An outer block's savepoint then began inside an inner one, whose RELEASE ended it, so valid transactions failed with "no such savepoint".
A later `orm.rollback()` also undid a direct write, and `orm.close()` dropped a start that had followed a commit. Beginning every savepoint at the start of its block was not built: it too changes which direct statements a rollback undoes, and it breaks two blocks that take turns.

**Tests.** In `test_dbapi.py`: `test_start_before_its_row_follows_it_through_begun_transactions` and `test_workflow_starts_follow_the_rows_through_orm_blocks` (both seeded), `test_rollback_that_would_separate_a_start_from_a_direct_write_is_refused`,
`test_workflow_start_begins_no_savepoint`, and the expected failure `test_core_rollback_discards_a_start_before_its_first_statement`.
