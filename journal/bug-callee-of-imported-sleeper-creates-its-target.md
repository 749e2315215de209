# The callee of an imported sleeper creates a session that awaits its import (open)

**Found by** the model developer who fixed [the sleeper's own messages](bug-imported-sleeper-creates-its-target.md).

**How it shows.** An imported workflow wakes during a move and messages a session that exists. The workflow that it starts there messages a ledger that is not imported yet. That creates an empty session,
in which the message runs, and the ledger's import gets `already_exists`.

**Cause.** Only a workflow that is marked as imported pauses before a message to an absent session. The sleeper's callee is new, so it has no mark.

**Proposed fix.** Pass the check on to callees, but only until the operator declares the imports complete. Without that limit it would pause ordinary workflows for as long as the sleeper recurs.

**Attempts.** No fix has been tried, for lack of time.

**Test.** `workflow_that_an_imported_sleeper_starts_does_not_create_a_session_that_awaits_its_import`, expected to fail.
