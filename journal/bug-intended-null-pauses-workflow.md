# A workflow pauses for a value that was meant to be `null`

**Found by** an independent model reviewer of [the fix for values that became `null`](bug-step-result-becomes-null.md), in a rolling upgrade from 0.2.0.

**Symptom.** Workflows that were correct on 0.2.0 paused: for serde's usual `Option<Option<T>>` patch field in a call's input or an output, for an output of `Some(Value::Null)`, and before
cluster version 4 for a `query_row(..).optional()` on a NULL that the code flattened.

**Cause.** The check sees only the value that is written, and not what its reader does with `null`.

**Fix for `send` and `call`.** Before it pauses, the sender decodes the input with the callee's registered type, once for each marked `null` (`null_markers/probe.rs`). If the type rejects a `Some` at
every one, `null` is its only form of the value, and the message is sent. Its text, and so the callee's id, is that of 0.2.0, at every cluster version.

**Fix for `continue_as_new`.** The same probe, with the workflow's own input type. The test is `patch_field_reaches_the_next_run_without_a_pause`.

**Tests.** `patch_field_reaches_a_typed_callee_without_a_pause` fails without the fix. `input_that_loses_a_value_beside_a_patch_field_pauses_the_workflow` and those in `probe.rs` check that a loss still pauses.

**Cost.** An input that would have paused is parsed once more for each marked `null`, also in a replay, up to 16 MiB in all. During a deployment that changes the callee's input type, the check uses the sender's version of it.

**Rejected on reading the decoder, not built:** markers in messages, with plain decoding where they do not fit. One patch field would discard the markers of the whole input, and silently lose a `Some(())` beside it.
In a patch field of type `Option<Option<Value>>` they fit, and would turn `Some(None)` into `Some(Some(Value::Null))`.

## Open

| Value | Why it still pauses | Expected-failure test |
| --- | --- | --- |
| An output | Its type need not implement `Deserialize`. A patch field and a plain `Option<Option<T>>` make the same calls to the serializer for `Some(None)`, and only the second loses it. Markers cannot help a client, which reads plain JSON | `known_issue_patch_field_in_an_output_does_not_pause_the_workflow` |
| An input that the callee ignores or reads as a type that can be `null`, such as `Value`, or one above the limit | The probe cannot tell that from a type that loses the `Some` | `known_issue_patch_field_in_the_input_of_an_untyped_callee_does_not_pause_the_workflow` |
| A step's result before cluster version 4 | The engine cannot see that the code flattens it. With markers, 0.2.0 would replay another value than the one that the workflow acted on | `result_that_the_code_flattens_is_accepted_before_cluster_version_4` |

The changelog has the upgrade step, and the error of each pause names a change that keeps the JSON (`raw_value_passes_an_intended_null_as_an_input_and_an_output`).
