# The SQL of a Django product grew exponentially

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** 9 multiplications of an integer were 1.9 MB of SQL, and 10 failed. No release had this bug.

**Cause.** The check for an overflow had its operand three times. The check for a division by zero had the dividend twice.

**Fix.** The first clamps the product with `min` and `max`, and turns either bound into the failure with `nullif` and `coalesce`, so it has its operand once: 10 multiplications are 2.4 kB. The second tests only the dividend's leaves for NULL, which is quadratic.
A subquery would bind any operand once, but a schema may not have one, and an aggregate cannot move into one. Checking only the outermost product would still be exponential through `Coalesce`.

Six scalings of a duration were 515 kB, since each rounding had its operand four times. A product with the least positive float underflows to a multiple of it, with halves to even, so `x * pow(2, -1074) / pow(2, -1074)` rounds with one copy.
The rounding of a decimal and the check of a divisor now use the clamp's `nullif` and `coalesce`.

Still open: `bitxor`, a difference of dates and the parsers of text repeat their operand, so their nesting is exponential.

**Tests.** `test_long_chains_match` and `test_products_near_64_bits_match` in the comparison with PostgreSQL, whose expressions had a depth of at most 3. `test_sql_of_a_repeatedly_scaled_duration_grows_linearly`, `test_float_is_rounded_to_the_nearest_even_integer`, and `test_sql_of_nested_operations_grows_linearly`, whose `bitxor` is an expected failure.

**Cost.** A product of exactly -2**63 is refused, since it equals the float that an overflow can give.
