# Equal concurrent changes failed with `superseded`

Found by an independent model tester who reviewed the fix for [late copies](bug-late-copy-of-a-write.md).

**Symptom.** Three programs set the same retention, hot budget or owner at once, and 40 of 360 calls failed, although the value was in force.

**Cause.** The state machines accepted a change without a higher sequence only as a repeat, with the same sequence and command.

**Fix.** A change that equals the last one succeeds without effect, whatever its lower sequence. It is ordered just before that change, and the value that it asks for is in force.
Success for a different value was rejected again: the command has not been validated, and a removal that a drain overtook has not happened.

The simulator and the fault harness accepted any `superseded`. The simulator now requires a concurrent move of the same slot to another server, and the harness a concurrent move.

**Tests.** `control_group_applies_each_change_once_and_in_sequence` and `shard_applies_each_retention_once_and_in_sequence`.

**Cost.** None.
