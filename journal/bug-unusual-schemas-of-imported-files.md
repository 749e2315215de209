**Status.** Open.

# Three unusual schemas of imported files are handled badly

**Found by** an independent model tester of [the check of imported files](imported-file-structure.md).

| File | Result | Cause |
| --- | --- | --- |
| A trigger's row has a root page, or a `CREATE VIEW IF NOT EXISTS` row is there twice | It passes `integrity_check`, but is refused, and read-only if 0.4.0 imported it | `SchemaRows::read` refuses such rows instead of rewriting them |
| An index on a user's table has the name of an automatic index of the engine's | Its own session answers "out of memory". Seen once | `check_engine_objects` does not count that name as reserved |

The tester knew of no program that writes such files. No fix has been tried, and there is no expected failure.
