# A hash's names missed some new fields, and hid a replaced key

**Found by** an independent model tester, in [the fix for new fields](bug-new-field-pauses-workflows.md) and before any release.

| Symptom | Cause |
| --- | --- |
| A new field still paused for `model_dump()`, `asdict()` and the key `"cost-center"` | Such keys counted as data |
| It also paused if its record took the field names of another in the same value | `names` was a set |
| In TypeScript, `{cash: 100}` in a run and `{bank: 100}` in its replay did not pause | Every identifier counted as a name |
| A flat model with `_processed_at = PrivateAttr(default_factory=datetime.now)` paused each replay | Its private attributes were hashed |

**Fix.** No rule can tell a key from a field's name, so the SDKs no longer try. `names` is now the shape of the values: a record's field names, the number of text keys of a dictionary or a TypeScript object, and the sorted shapes of the members, which count once if all are equal.
**Any added field changes it. Another amount, a replaced key and the length of a list of like elements do not.** A model among the arguments is hashed by its fields, and its hash is marked incomplete if it has private attributes.

| Option for `names` | Result |
| --- | --- |
| The set of all key lists | It hides a replaced key, and misses a record that becomes like another |
| The total number of fields | It hides a longer list |
| **The shape** | Chosen. Only it and the first row were built |

**Tests.** `test_new_field_anywhere_changes_the_names_and_a_new_amount_only_the_values` and `test_private_attribute_of_a_model_is_not_hashed` in `test_argument_hashes.py`, and the twin of the first in `production-closures.test.ts`.

**Cost.** These are no longer compared, since a release that adds a field looks the same: a Python dictionary with another number of text keys, and a list of unlike records with another length. Nor is an entry that 0.4.0 recorded for such a dictionary.
In TypeScript a renamed field pauses, as in 0.4.0, since it looks like a replaced key.
