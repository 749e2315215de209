# `Some(None)` and `Some(inf)` in a step's result became `None`

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** A closure returned `query_row(..).optional()`. For a row with NULL or an infinity, the workflow got `None`, as for no row.

**Cause.** `serde_json` writes `Some(x)` as `x`, and a float that is not finite as `null`. `encode_result` checked only that the text decodes.

**Fix.** In the result of `transact` and `run`, such a `null` is followed by markers that say what it stands for (`null_markers.rs`). They are JSON whitespace, so other readers of the journal see
the same value, and an entry without them replays as before. They are written only if they restore the value and the plain text does not.

Rejected: failing the step would make the workflow compensate a completed call.

**Tests.** `nested_options_and_infinities_in_step_results_are_preserved`, and those in `null_markers.rs`. `live_result_is_the_decoded_one` relied on the loss of `Some(None)`, and now
uses a `serde(skip)` field.

**Cost.** A result whose text contains `null` is serialized twice. One that needs markers is serialized four times and parsed once more, and each marker adds 4 bytes beyond the size limit.

## Where markers cannot be used

These still became `null`, and now pause the workflow before anything is stored or sent:

| Value | Why it has no markers | Test |
| --- | --- | --- |
| A result before cluster version 4 | 0.2.0 ignores markers, and would replay another value | `result_that_needs_markers_is_rejected_before_cluster_version_4` |
| An output, or the input of `send`, `call` or `continue_as_new` | Clients read and write these as plain JSON, and the sender cannot check how the receiver's type decodes markers | `input_or_output_that_would_become_null_pauses_the_workflow` |
| A result that also has a custom `Deserialize` that adds a `Some`, or a NaN under `skip_deserializing` | Markers apply to the whole result or not at all | `result_that_a_custom_deserializer_keeps_from_being_preserved_pauses_the_workflow`, `skipped_field_needs_no_markers_and_hides_no_loss` |

A replay encodes the input of a message again, so only the executor pauses for it (`recorded_message_whose_input_became_null_still_replays`). `TestEngine` refuses such an input or signal. The Rust client takes a
`serde_json::Value`, which the caller has already converted.

**Cost.** A program that ran on 0.2.0 and ignored the difference pauses, for example one that returns `Some(())`. So do [some that lost nothing](bug-intended-null-pauses-workflow.md).
An input or output whose text contains `null` is serialized twice.

With `serde_json`'s `arbitrary_precision` and `rust_decimal` 1.44, decimals and long numbers beside marked values came back unchanged, in a one-time check.
