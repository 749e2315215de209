# A rolled-back savepoint started the workflow that came first in it

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** In `with orm.begin_nested()`, a workflow start and then a failing insert rolled back, and the workflow ran.

**Cause.** SQLAlchemy and `NestedConnection` send SAVEPOINT only before their first statement, so [the start](bug-rolled-back-savepoint-kept-its-effects.md) preceded the savepoint.

**Fix.** A start or a signal first runs the hooks of the open blocks, which begin their pending savepoints. Beginning every savepoint at the start of its block was rejected: it would change which direct statements a rollback undoes, in steps too, and break two blocks that take turns.

Still open: with Core, a start before both `begin()` and the first statement survives `rollback()`. Core's events do not tell an implicit `begin` from an explicit one, whose rollback must keep an earlier start.

**Tests.** `test_workflow_starts_follow_the_rows_through_orm_blocks` (seeded), and the expected failure `test_core_rollback_discards_a_start_before_its_first_statement`.

**Cost.** A `begin_nested` block with only a start now sends its savepoint.
