# The DB-API driver refused a `deque` of parameters

**Found by** an independent model tester. No release had this bug.

**Symptom.** `execute(sql, deque([1]))` raised `TypeError`.

**Cause.** The cursor copied a sequence with a slice, which a `deque` lacks.

**Fix.** It copies it into a list.

**Tests.** `test_parameters_may_be_a_sequence_without_slices`.

**Cost.** None.
