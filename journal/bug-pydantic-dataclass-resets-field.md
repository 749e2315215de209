**Status.** Fixed before any release.

# A Pydantic dataclass lost a field that its constructor does not take

**Found by** an independent model tester of the [validation of such classes](bug-pydantic-values-are-misread.md).

**Symptom.** A field with `init=False` and the default `"new"` arrived as `"new"` although the JSON said `"paid"`. Release 0.4.0 kept it.

**Cause.** Pydantic refuses such a member, so the decoder removed it before the validation, and nothing assigned it afterwards.

**What failed.** The decoder first assigned it after the validation, by walking the JSON beside the instance. A second tester's `__post_init__` sorted a list, and the wrong order became paid.

**Fix.** For a class that has or contains such a field, Pydantic only checks the value, and msgspec builds the instance as in 0.4.0. Its validators can refuse a value, but not change it.

**Tests.** `test_post_init_of_a_pydantic_dataclass_sees_the_fields_that_its_constructor_does_not_take`, and `test_pydantic_dataclass_keeps_a_field_that_its_constructor_does_not_take`, on every path that stores a value.
