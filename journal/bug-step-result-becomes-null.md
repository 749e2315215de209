# `Some(None)` and `Some(inf)` in a step's result became `None`

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** A closure returned `query_row(..).optional()`. For a row with NULL or an infinity, the workflow got `None`, as for no row.

**Cause.** `serde_json` writes `Some(x)` as `x`, and a float that is not finite as `null`. `encode_result` checked only that the text decodes.

**Fix.** In the result of `transact` and `run`, such a `null` is followed by markers that say what it stands for (`null_markers.rs`). They are JSON whitespace, so other readers of the journal see
the same value, and an entry without them replays as before. They are written only if they restore the value and the plain text does not.

Rejected: failing the step would make the workflow compensate a completed call. Pausing would stop programs that run on 0.2.0 and ignore the difference.

**Tests.** `nested_options_and_infinities_in_step_results_are_preserved`, and those in `null_markers.rs`. `live_result_is_the_decoded_one` relied on the loss of `Some(None)`, and now
uses a `serde(skip)` field.

**Cost.** A result whose text contains `null` is serialized twice. One that needs markers is serialized four times and parsed once more, and each marker adds 4 bytes beyond the size limit.

**Open.** These still become `null`:

- Results before cluster version 4, because 0.2.0 ignores markers and would replay another value (`nested_option_is_preserved_before_cluster_version_4`).
- A workflow's output, and the input of `send`, `call` and `continue_as_new` (`infinite_output_does_not_become_null`). Clients read and write these as plain JSON. If markers counted there, a client could
  pass a NaN to code that cannot get one today. No fix was tried.
- A result that also has a field whose custom `Deserialize` adds or removes such a level. Markers apply to the whole result or not at all.
