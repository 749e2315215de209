# The Rust client could not read a workflow whose output has `1e400`

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** `get_workflow` retried until its timeout and returned a transport error for a completed workflow. So did every other method that returns a `Workflow`.

**Cause.** The reply's conversion failed unless `serde_json::Value` could hold the output. It cannot hold a number beyond the range of a float, an unpaired surrogate, or 128 levels of nesting.

**Fix.** In `Workflow::output` such a part is a string with its JSON text. `output_json` is exact.

**Test.** `workflow_is_readable_if_value_cannot_hold_its_output`.

**Cost.** Such an output is parsed again for each level, up to 32.
