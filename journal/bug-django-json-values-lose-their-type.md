# Django's JSON values lost their type

**Found by** a model tester.

**Symptom.** `JSONObject(x=Subquery(...))` of a `JSONField` stored a string, and `Subquery(qs.values("details__n"))` raised `TypeError`. The fix's comparison with PostgreSQL also covers a plain column or a boolean in `JSONObject`,
the string `"12"` as a key's value, a filter on such a subquery, and `update(details=F("details__n"))`.

**Cause.** Django's SQLite backend has two forms of a JSON value. A column is JSON text, which `json_object` takes for a string. A key transform is a bare SQL value, which only its own lookups and its own converter expect.

**Fix** (`json_values.py`). The form changes only where a value leaves an expression: in a result, a column, a container, or a comparison with a constant. There each key transform yields a tagged form, in which a string is a blob.

| Option, not built | Why not |
| --- | --- |
| JSON text from every key transform | `order_by` would put 10 before 9, also inside a subquery, and Django's lookups on keys expect bare values |
| Quoted strings beside bare numbers | `"Ann Lee"` would sort before `"Ann"` |
| Only a converter for numbers | The string `"12"` stays a number |

**Limits.** The application's own SQL, `KT`, `NullIf`, `Greatest`, `Least` and the parts of a union keep SQLite's bare values. A timestamp or a UUID in a container has SQLite's text.

**What failed.** The first version stored SQL's NULL for `Value(None, JSONField())`, and selected 0 for a container with an empty subquery. No release had it.

**Tests.** `test_json_values_match` in `test_django_postgresql.py`, and `test_json_member_that_the_application_extracts_keeps_its_type`.
