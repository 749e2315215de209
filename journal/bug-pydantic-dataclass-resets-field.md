**Status.** Fixed before any release.

# A Pydantic dataclass lost a field that its constructor does not take

**Found by** an independent model tester of the [validation of such classes](bug-pydantic-values-are-misread.md).

**Symptom.** A field with `init=False` and the default `"new"` arrived as `"new"` although the JSON said `"paid"`. Release 0.4.0 kept it.

**Cause.** Pydantic refuses such a member, so the decoder removed it before the validation, and nothing assigned it afterwards.

**Fix.** The decoder assigns it after the validation, also in nested values. A value that `__post_init__` has computed prevails, as it did in 0.4.0.

**Test.** `test_pydantic_dataclass_keeps_a_field_that_its_constructor_does_not_take`, on every path that stores a value.
