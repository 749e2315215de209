# An ORM inside a step

**Problem.** A step's transaction commits with its journal entry, after the function has returned. But code that uses SQLAlchemy calls `commit` and `rollback` itself, and a `Session` rolls back when it is closed.

| `commit` and `rollback` of the driver | Result |
| --- | --- |
| Do nothing | The first plan. A `rollback` would keep the rows that the code had discarded |
| Are refused | Existing functions cannot be reused, and SQLAlchemy's pool rolls back every connection that it gets back |
| **Release and roll back a savepoint** | Both mean what they say, inside the step |

The three savepoint statements are deferred, so they add no round trip. Each connection has its own savepoint name. With one name, of two interleaved connections the first one's commit would release the second's savepoint, and the second's
rollback would silently undo the first's rows. Now that order fails the step.

`open_session` commits at the end of its block. With SQLAlchemy's own rule, a forgotten `commit` would give a step that succeeds and writes nothing.

The driver outside a step is the same code on a client's transaction. It begins one at the first statement, and not at the first write as `sqlite3` does, because that rule loses updates in `sqlalchemy-libsql`.
