# An imported call waited without end for a target that a recovery had lost

**Found by** a model reviewer who compared the manual with the code.

**How it showed.** The manual promises `is_outcome_unknown()` if a forced recovery has lost the called session. The call of an imported workflow kept waiting, also if it was made after the import.

**Cause.** An absent target of an imported workflow always counted as one that [may be imported later](bug-call-waits-for-target-without-workflows.md).

**Fix.** An imported session records each target that has acknowledged a call or that a check has found. The absence of such a target is a loss. The next import deletes the records.
A target that was lost before the caller found it cannot be told from one that awaits its import, so that call waits until the target is imported again or created.

A model tester then noticed that a check wrote the record without ordering the two shards' cuts. A restore could have had the record without the target, and ended the call. The check now orders them first.

**Tests.** `imported_call_ends_if_the_shard_has_lost_the_import_of_its_target` and `imported_call_records_its_target_only_after_ordering_the_cuts`.

**Cost.** One row for each session that an imported session calls, and one more statement for each acknowledged batch with a call.
