# An import without `engine_state` dropped the keys of workflow starts

**Found by** an independent model tester of SQL and imports.

**How it showed.** The export of a ledger that was used only through workflows was accepted without `engine_state`. The client's retry of a transfer, with the same id and key, then ran again.

**Cause.** The check for keys counted only journal entries with a request hash. The key of a start is in the entry's `reply`, without one.

**Fix.** Those entries count too, so the import is refused until the operator chooses `keep` or `drop`.

**Test.** `file_with_only_the_key_of_a_workflow_start_needs_a_choice` in `crates/quirelog/tests/http/import_choice.rs`.

**Cost.** More imports need the parameter. Starts before cluster version 4 recorded no key, so they do not count.
