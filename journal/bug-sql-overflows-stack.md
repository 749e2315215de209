# Long or deep SQL overflowed the stack and ended serving processes

Found by an independent model tester of SQL execution.

**Symptom.** 20,000 statements in one `sql` field, a chain of 150 CTEs, or a chain of generated columns aborted the process. As a workflow, it aborted each
next owner, also after restarts.

**Cause.** rusqlite checks the text after a statement by recursion. SQLite limits one expression to a depth of 1,000, but flattening, views and generated
columns multiply that by up to 1,000. SQL ran on whatever stack its thread had, usually 2 MiB.

**Fix.** Each transaction switches to a stack of 64 MiB that belongs to its thread (`ffi/stack.rs`). SQLite's allocator refuses once 4 MiB of it are in use,
and the step fails with `limit_exceeded`. Every one of these recursions allocates as it descends, even that of generated columns, which copies each
expression. The other 60 MiB are for passes that walk a tree without allocating: such a tree was built within 4 MiB, so their frames may be 15 times as large.
That argument is from reading SQLite 3.55, and the test repeats it for later versions. A text with more than 16 semicolons is prepared without recursion, so that
it still gets "Multiple statements provided". A stored workflow with such SQL now fails by itself, so an affected cluster recovers when it is upgraded.

Rejected:

- Larger thread stacks. An embedding program owns its runtime, the watchdog starts threads of its own, and no size suffices without a check.
- A lower depth limit, which refuses valid SQL and only moves the threshold.
- A check in the authorizer, which SQLite does not call for generated columns or while it flattens.
- A count of crashed owners that pauses a session's workflows. No known input is left for it to catch, and it would pause workflows for crashes that they did not cause.

The mapping has `MAP_GROWSDOWN`, so that the kernel counts it as a stack. Otherwise 48 threads would use up a data limit of 3 GiB.

**Tests.** `crates/cli/tests/end_to_end/resource_limits/recursion.rs` sends each recursive construct, at 400 KiB and at 15 MiB, to a process under a memory cap.

**Cost.** A new dependency, `corosensei`. 64 MiB of address space for each thread that has run SQL, and a stack switch per transaction; not measured. A text with more than 16 semicolons
is not cached.
