# A text literal in a Django filter matched nothing

**Found by** an independent model tester, in a comparison with PostgreSQL.

**Symptom.** `filter(flag=Value("true"))`, a UUID's text with dashes, and `Value("5")` beside a computed number matched no row.

**Cause.** A comparison converted its operands only for dates, times and durations. Otherwise it relied on affinity, which only a numeric column has.

**Fix.** The literal is parsed as the other operand's type. Still open from the same comparison: `Sqrt` of a negative number and a scalar subquery with several rows do not fail.

**Tests.** `test_text_literal_takes_the_type_that_it_is_compared_with`, and the expected failure `test_update_without_a_defined_value_is_refused`.

**Cost.** A literal that is invalid for that type is now a `DataError`, as in PostgreSQL.
