# The fixes for Pydantic's values changed amounts and paused correct workflows

**Found by** an independent model tester, in [the fixes](bug-pydantic-values-are-misread.md) and before any release.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `before` validator got `"100.50"` for the number 100.50, and read it as German text: 10050 | The search for `decimal` in the core schema followed every wrapper | It follows a list of schema types that pass their input on unseen. Any other type keeps numbers as numbers in its whole subtree |
| 10,000 models with 40 fields blocked a worker for 5 s | Each key of each row searched all fields | A tree of `SchemaNode` is built once for each model, and only floats and containers are looked up |
| A refund of -500 passed `msgspec.Meta(gt=0)` beside a Pydantic dataclass. One in a struct, an attrs class or a `TypedDict` paused | One such class gave the whole type to Pydantic | Pydantic gets only that class's part of the JSON. `msgspec.convert` does the rest, and passes the instances through |

Two options for the dataclass were rejected by reasoning. To validate after msgspec has decoded would run `__post_init__` on unvalidated values, and fail for an alias. To give msgspec a substitute type needs a copy of every enclosing class.
A class with `bytes` is validated from Python values, after its base64 is decoded. A class with `msgspec.Meta` is also decoded once by msgspec.

**Tests.** In `test_round_trips.py`: `test_code_that_gets_the_input_of_a_model_gets_a_number_for_a_number` (60 seeds), `test_schema_of_a_model_is_searched_once_for_all_rows`,
`test_constraint_of_msgspec_holds_beside_and_inside_a_pydantic_dataclass`, and 100 more seeds of the random records, inside classes that only msgspec decodes.

**Cost.** A `Decimal` behind a `before` or `wrap` validator loses its trailing zeros, as in 0.4.0.
Decoding 2,800 of those models took 0.04 to 0.05 s of CPU time in 0.4.0, 2.1 to 3.1 s with the bug, and takes 0.05 to 0.07 s (three alternating runs).
