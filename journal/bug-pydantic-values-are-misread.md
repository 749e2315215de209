# Pydantic's values were misread, or refused although they were right

**Found by** an independent model tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A Pydantic dataclass took -5 for `gt=0`, ran no validator, and had a `FieldInfo` as a default | msgspec decoded it as a standard dataclass | Pydantic [validates each such class](bug-pydantic-decoding-regressions.md) in a type |
| The JSON number 100.50 became `Decimal("100.5")` in a model | It passed through a float | It [reaches a `Decimal` field as a string](python-round-trips.md#decimals-in-a-model) |
| `Page(...)` for `-> Page[Decimal]`, a `StrEnum` for `-> str` and a default under `use_enum_values` paused, with the advice to add the annotation | The comparison required the identical class | It accepts those three, and gives that advice only without a type |

**Tests.** `test_pydantic_dataclass_is_validated_wherever_it_is`, `test_model_keeps_the_scale_of_its_decimals_and_gets_no_string_elsewhere` and `test_value_that_matches_its_annotation_is_stored` in `clients/python/tests/workflows/test_round_trips.py`.

**Cost.** A run that decodes one of the first two [records a marker](python-round-trips.md#workflows-that-040-began). A Pydantic dataclass needs Pydantic 2.11.
