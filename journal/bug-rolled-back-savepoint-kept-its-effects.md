# A rolled-back savepoint kept a write or a workflow start

**Found by** independent model testers of the clients, and of other projects' bug reports.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With autocommit, a write inside a failed `begin_nested` stayed | `SAVEPOINT` ran in a transaction of its own, and so did the write | The driver refuses savepoints then, as PostgreSQL does |
| A payout started although its invoice's block had rolled back | Starts and signals wait in the client until the commit, and knew nothing of savepoints | The Python and TypeScript clients follow the savepoint statements that succeed, and truncate the list. A failed `open_session` block also discards what preceded its first statement |

**Tests.** In `clients/python/tests/test_dbapi.py`, where seeded random savepoints must leave the same starts as rows, and in `clients/typescript/test/transaction.test.ts`.

**Cost.** One anchored regular expression for each statement of an interactive transaction.
