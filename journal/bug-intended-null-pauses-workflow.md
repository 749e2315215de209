# A workflow pauses for a value that was meant to be `null`

**Found by** an independent model reviewer of [the fix for values that became `null`](bug-step-result-becomes-null.md), in a rolling upgrade from 0.2.0.

**Symptom.** Workflows that were correct on 0.2.0 paused: for serde's usual `Option<Option<T>>` patch field in a call's input or an output, for an output of `Some(Value::Null)`, and before
cluster version 4 for a `query_row(..).optional()` on a NULL that the code flattened.

**Cause.** The check sees only the value that is written, and not what its reader does with `null`.

## Open

| Value | Why it still pauses | Expected-failure test |
| --- | --- | --- |
| An output | Its type need not implement `Deserialize`. A patch field and a plain `Option<Option<T>>` make the same calls to the serializer for `Some(None)`, and only the second loses it. Markers cannot help a client, which reads plain JSON | `patch_field_in_an_output_does_not_pause_the_workflow` |
| An input | The check does not know the callee's type | `patch_field_in_the_input_of_an_untyped_callee_does_not_pause_the_workflow` |
| A step's result before cluster version 4 | The engine cannot see that the code flattens it. With markers, 0.2.0 would replay another value than the one that the workflow acted on | `result_that_the_code_flattens_is_accepted_before_cluster_version_4` |

The changelog has the upgrade step, and the error of each pause names a change that keeps the JSON (`raw_value_passes_an_intended_null_as_an_input_and_an_output`).
