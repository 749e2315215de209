# Imported views replaced the engine's tables

**Found by** an independent model tester of [the first fix](bug-imported-file-reached-other-tenants.md).

**How it showed.** A token with a prefix imported views named `_quirelog_workflow*` over its own tables, inserted an outbox row, and ran SQL in another tenant's ledger. No page was shared.

**Cause.** The views' `tbl_name` was in upper case, so the import's `DROP VIEW` left their rows, and nothing checked that it had worked. Their triggers had a NUL in `type`, which hid them from the check of dependents.
The check of the structure compared only rows with a root page.

**Fix.** Every row is matched with a parsed object and rewritten from it, and the reserved objects are checked in the parsed schema. See [the decision](imported-file-structure.md#schema-rows).

**Test.** sqlite `structure::random_schema_is_usable_unless_it_replaces_or_is_attached_to_an_engine_table` (seeded), and quirelog `malformed_files::view_with_the_name_of_the_outbox_survives_no_import_clone_or_upgrade`.

**Cost.** An import reads the schema's rows twice more, and an earlier release's session once more before its first write. That was not measured.
