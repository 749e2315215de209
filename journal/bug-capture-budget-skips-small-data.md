# The budget of a closure skipped a small invoice

**Found by** an independent model tester, in [the bounded checks](bounded-closure-checks.md) and before any release. A step set the tax of 14 captured lines, about 50 values. Nothing paused, and a replay completed with a tax of 0, in Python and TypeScript.

**Cause.** Each object divided its budget equally among its members, and an unused share was lost. After three levels the lines had none.

**Fix.** One counter is spent breadth first, and the hash and the check for changes read the same selection. **Data within the budget is read in full, whatever its shape.**

- A container gives 16 elements at first, and twice as many whenever nothing else is left. The first version continued at the end of the same queue, and two lists of 200 lines hid a value at depth 6.
- A container that the budget cannot finish keeps its length and its first elements.
- The selection must be equal in every process. So a Python set is read last, in full or not at all, unless it is small and flat. TypeScript visits fields in the order of their names.
- A second tester then hid `state.totals` behind 20 rows of 35 fields at the same depth. The order is now by share: each object divides its share among its members, and the largest is read first.
  Unlike in the first version, a share only orders the reads, so none is lost (`test_wide_rows_hide_no_small_value_beside_them`).

**Tests.** `test_any_change_to_random_data_within_the_budget_is_noticed` in `test_production_closures.py` and its twin in `production-closures.test.ts`, and the tests of long lists and of order beside them.

**Cost.** Data just within the budget is now really read, three times for each step.

| CPU time of a Python test engine's process, for n `run` steps that capture n dataclasses. Three alternating runs | 0.4.0 | With the bug | Now |
| --- | --- | --- | --- |
| 150 | 0.53, 0.47, 0.49 s | 0.40, 0.43, 0.61 s | 0.95, 0.73, 1.24 s |
| 1,000 | 18.5, 17.5, 19.4 s | 3.7, 2.6, 4.0 s | 1.6, 1.5, 2.6 s |
