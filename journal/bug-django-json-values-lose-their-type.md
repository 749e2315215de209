# Django's JSON values lost their type

**Found by** a model tester.

**Symptom.** `JSONObject(x=Subquery(...))` of a `JSONField` stored a string, and `Subquery(qs.values("details__n"))` raised `TypeError`. The fix's comparison with PostgreSQL also covers a plain column or a boolean in `JSONObject`,
the string `"12"` as a key's value, a filter on such a subquery, and `update(details=F("details__n"))`.

**Cause.** Django's SQLite backend has two forms of a JSON value. A column is JSON text, which `json_object` takes for a string. A key transform is a bare SQL value, which only its own lookups and its own converter expect.

**Fix** (`json_values.py`). The form changes only where a value leaves an expression: in a result, a column (also a generated one), a container, a comparison, `ORDER BY` or `GROUP BY`. There it has a tagged form, in which a string is a blob.
A stored array or object keeps its spacing, since Django compares a column's text.

**Invariant.** An expression or a comparison is rewritten only if the form of every operand is known, and then all its operands get the same form. Otherwise it keeps Django's SQL, as in 0.4.0.

| Operand | Form | Rewrite |
| --- | --- | --- |
| A key transform | Bare | Tagged, unless it is compared only with keys and constants by its own lookups |
| A column, a constant, a container, a cast from text | JSON text | Tagged beside a key |
| `Coalesce`, `Case`, a window or a plain subquery | That of its operands | Each operand is tagged, or none |
| An inner query's column of a key | Bare | None. Beside a constant it gets the key's own lookup |
| `NullIf`, `Greatest`, `Least` or a union of a key, the application's SQL | Unknown | None |
| A column that is generated from a key | Bare in a table of 0.4.0, JSON text after its rebuild | Beside a key it is replaced with its expression, or unquoted in an inner query |

**Cost.** A tagged comparison cannot use an index on its column.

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
The third parsed every operand that was no key as JSON text, so the bare string `"12"` of `NullIf`, a union or an inner query became a number. It also stored a generated column as JSON text, and still compared that with a bare key.
A model tester found both, and no release had them. In that tester's 1,804 cases, each result of 0.4.0 that equals PostgreSQL's is now kept.

**Open.** A default is still JSON text beside a key's bare value in `distinct().count()`, in an aggregate's operand, and in the order of a selected annotation of a subquery that is not itself tagged. Untried: tagging the columns of such inner queries, whose outer references would have to be tagged too.
So is a constant or a JSON column beside a form that is not rewritten: a key's default in a filter on a window or in `aggregate` after `distinct`, a slice or a grouping; a key there beside a column or in `range`; and `NullIf` and the other unknown forms.
A key's `exact` with such a form on its right side fails with "malformed JSON", and `gte` and the like between two keys with `JSONDecodeError`, both in Django's own lookups.
As in Django's SQLite backend, a union's string `"12"` is read as a number, a whole column sorts as text, a key's own lookups take the string `"null"` for `null` and order booleans as text, and `startswith` and `iexact` on a default or a subquery ignore the quotes that PostgreSQL matches.
Giving the default the bare form instead would make `has_key` and further keys fail on a string default.

**Generated columns.** A third model tester found that the two stored forms still differed in `JSONObject`, `icontains`, `ORDER BY` and a comparison of two such columns, and that an outer join without a match yielded the expression's default.
Those uses now read the column's expression. In that tester's 1,499 cases, those in which only 0.4.0 agrees with PostgreSQL fell from 33 (new tables) and 53 (upgraded ones) to 6 each. Five of them order values of different types, and the sixth returns rows where PostgreSQL fails.
The cost is the column's index for those uses, and four rare `JSONObject` cases that have 0.4.0's wrong type again. The order has no test in the suite, and nobody else has tested this change.

**Tests.** `test_json_values_match`, `test_json_keys_with_defaults_match` (seeded), `test_json_operands_of_different_forms_match` (seeded, all pairs of forms, with both forms of a generated column), `test_generated_json_keeps_its_type` and the expected failures `test_known_issue_json_*` in `test_django_postgresql.py`, and `test_json_member_that_the_application_extracts_keeps_its_type`.
