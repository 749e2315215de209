# Dropping a parent table before its cascading child is refused

**Status.** Open.

**Found by** an independent model tester of public projects' migrations.

**Symptom.** A Drizzle migration of Karakeep drops a parent and then its cascading child. With a child row it fails with "would change rows", although 0.3.0 and SQLite apply it. So
does a `DROP TABLE` that `ROLLBACK TO` then undoes.

**Cause.** `check_actions` (`crates/sqlite/src/foreign_keys/dropped_tables.rs`) fails the statement when it starts, whatever the later statements do.

**Not fixed.** [The design of the check](foreign-keys-from-changed-rows.md) lists the options, and the two that failed by committing wrong rows. No other has been attempted.

**Test.** `known_issue_parent_can_be_dropped_before_its_cascading_child` in `crates/sqlite/tests/sqlite/dropped_parents.rs`.
