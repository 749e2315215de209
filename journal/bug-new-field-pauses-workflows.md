# A new optional field paused every sleeping workflow

**Found by** an independent model tester. A deployment added `currency: str = "EUR"` to an input model. Each workflow that had passed the model to a step paused when it woke, with an error that named no field.

**Cause.** The step's hash covered the decoded value, and its `names`, which decide whether two hashes are compared, covered only captured variables.

**Fix.** `names` now also covers the field names of each record among the arguments, the captured values and a message's input. The engine and the journal are unchanged.

| Option | Result |
| --- | --- |
| Omit the fields that have their default | A changed default pauses a workflow whose input was explicit, and a required field that the code fills still pauses |
| The build id as `names` | A changed amount passes in every deployment |
| **The field names as `names`** | A changed amount pauses unless the same deployment changes the fields |

That missed dictionaries and some lists, so `names` has since become [the shape of the values](bug-hash-names-miss-fields-and-hide-keys.md). Explicit arguments keep the `values` of 0.4.0.

**Test.** `test_deployment_may_add_a_field_but_not_change_an_amount` in `clients/python/tests/workflows/test_argument_hashes.py`, and `production-closures.test.ts` in `clients/typescript/test/worker`. Both have hashes that 0.4.0 computed.

**Cost.** A step is not compared if its records have other fields than it recorded, also within one build, as for `None` in place of a record. Entries that 0.4.0 recorded for a record or a closure are no longer compared.
