# Django's JSON values lost their type

**Found by** a model tester.

**Symptom.** `JSONObject(x=Subquery(...))` of a `JSONField` stored a string, and `Subquery(qs.values("details__n"))` raised `TypeError`. The fix's comparison with PostgreSQL also covers a plain column or a boolean in `JSONObject`,
the string `"12"` as a key's value, a filter on such a subquery, and `update(details=F("details__n"))`.

**Cause.** Django's SQLite backend has two forms of a JSON value. A column is JSON text, which `json_object` takes for a string. A key transform is a bare SQL value, which only its own lookups and its own converter expect.

**Fix** (`json_values.py`). The form changes only where a value leaves an expression: in a result, a column (also a generated one), a container, a comparison, `ORDER BY` or `GROUP BY`. There it has a tagged form, in which a string is a blob.
Invariant: if an expression can yield a key's value, every operand that it can yield is tagged, and so is whatever it is compared with. A stored array or object keeps its spacing, since Django compares a column's text.

| Option, not built | Why not |
| --- | --- |
| JSON text from every key transform | `order_by` would put 10 before 9, also inside a subquery, and Django's lookups on keys expect bare values |
| Quoted strings beside bare numbers | `"Ann Lee"` would sort before `"Ann"` |
| Only a converter for numbers | The string `"12"` stays a number |

**Limits.** The application's own SQL, `KT`, `NullIf`, `Greatest`, `Least` and the parts of a union keep SQLite's bare values. A timestamp or a UUID in a container has SQLite's text.

**What failed.** The first version stored SQL's NULL for `Value(None, JSONField())`, and selected 0 for a container with an empty subquery. No release had it.
The second tagged only the key transforms. A model tester found that `Coalesce("details__code", Value("none", JSONField()))` then never equalled `"none"`, so `exclude` returned the rows to keep. No release had that either.
It gave another result than PostgreSQL in 415 of the 709 cases of the seeded test, and now none differs.
A member that is a condition without any match, such as `Q(pk__in=[])`, still made its container 0. It is now `false`.

**Open.** A default is still JSON text beside a key's bare value in `distinct().count()`, in an aggregate's operand, and in the order of a selected annotation of a subquery that is not itself tagged. Untried: tagging the columns of such inner queries, whose outer references would have to be tagged too.
Giving the default the bare form instead would make `has_key` and further keys fail on a string default.

**Tests.** `test_json_values_match`, `test_json_keys_with_defaults_match` (seeded), `test_generated_json_keeps_its_type` and the expected failure `test_known_issue_json_default_equals_a_key_in_a_count_of_distinct_values` in `test_django_postgresql.py`, and `test_json_member_that_the_application_extracts_keeps_its_type`.
