# Django could not rebuild some tables of 0.4.0

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** A generated `Round` of an integer, or a default or a constraint that turns text into a time, failed with "unsafe use of", in the migration or in later inserts. No release had this bug.

**Cause.** [The new conversions](django-value-types.md) called the server's functions where 0.4.0 had not, and no schema may call those.

**Fix.** The compiler knows when it writes a schema. There it parses times with SQLite's own functions, and computes with floats, as 0.4.0 did, unless an operand is declared as a decimal. Those stay refused, since floats would make them inexact.

**Tests.** `test_added_column_has_the_type_of_its_field` and the tests of defaults and generated timestamps in `test_django_conversions.py`.

**Cost.** Unlike in 0.4.0, such a column refuses text that is not ISO 8601 without an offset.
