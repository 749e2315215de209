**Status.** Fixed.

# Three unusual schemas of imported files were handled badly

**Found by** an independent model tester of [the check of imported files](imported-file-structure.md).

| File | Result | Cause |
| --- | --- | --- |
| A trigger's row has a root page, or a `CREATE VIEW IF NOT EXISTS` row is there twice | It passes `integrity_check`, but is refused, and read-only if 0.4.0 imported it | `SchemaRows::read` refuses such rows instead of rewriting them |
| An index on a user's table has the name of an automatic index of the engine's | Its own session answers "out of memory". Seen once | `check_engine_objects` does not count that name as reserved |

The tester knew of no program that writes such files.

**Fix.** A trigger's root page is cleared. A second row of a view is accepted if it is canonical, since a `DROP` then deletes both. Any other duplicate is still refused. The name of an automatic index of an engine table is reserved.

**Tests.** `root_page_of_a_trigger_is_cleared`, `view_whose_row_is_there_twice_can_be_used_and_dropped` and `object_with_the_name_of_an_automatic_index_of_the_engine_is_refused` in `crates/sqlite/tests/sqlite/structure.rs`.
