**Status.** Fixed. No independent tester has tried this fix.

# After a session's restore, a step took the key of another function

**Found by** an independent model tester of [the checks of restored workflows](one-mark-for-every-restore.md). Release 0.4.0 does the same.

**Symptom.** Two closures shared the step name `pay`, and the rerun took a branch that added or left out the first. The fee took the supplier's key, so the supplier was paid twice and the fee never. Nothing paused.

**Cause.** A step in order took the next undone step's key unless their hashes conflicted. As in a replay, hashes of functions that capture other variables never conflict.

**Fix.** After a restore, other values pause the step whatever their names are.

**Cost.** A rerun also pauses once if a deployment since the undone step has added a field to its values, or if a worker of 0.4.0 hashed its closure.

**Test.** `ordered_step_does_not_take_the_key_of_a_function_with_other_values`.
