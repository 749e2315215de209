# Dropping a parent table before its cascading child is refused

**Status.** Fixed for adjacent drops in a list of statements or a migration script. Open in a Rust closure, in an interactive transaction and for a drop that is rolled back.

**Found by** an independent model tester of public projects' migrations.

**Symptom.** A Drizzle migration of Karakeep drops a parent and then its cascading child. With a child row it fails with "would change rows", although 0.3.0 and SQLite apply it. So
does a `DROP TABLE` that `ROLLBACK TO` then undoes.

**Cause.** `check_actions` (`crates/sqlite/src/foreign_keys/dropped_tables.rs`) fails the statement when it starts, whatever the later statements do.

**Fix.** [Two earlier designs](foreign-keys-from-changed-rows.md) tried to learn afterwards what the later statements had done, and committed wrong rows. For a list or a script the engine knows them beforehand, and the step fails
with any of them. So it announces the `DROP TABLE` statements that follow directly. A drop is allowed if its actions can reach only those tables and fire no trigger. No statement can then see a row that SQLite would have changed.

**Cost.** A migration script is split into statements once more.

**Open.** A closure and an interactive transaction send one statement at a time, and may continue after an error. Allowing their drop and failing a later statement would move the error from a statement that they can handle to
the whole step, in programs that work today.

**Tests.** `sql_edge_cases::parent_can_be_dropped_first_only_if_adjacent_drops_remove_all_that_its_actions_reach`, and for a closure `known_issue_parent_can_be_dropped_before_its_cascading_child` in `crates/sqlite/tests/sqlite/dropped_parents.rs`.
