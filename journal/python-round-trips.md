# One round-trip check for Python's values

**Invariant.** A value that a workflow or a client stores or sends comes back equal for its reader, or is refused before it leaves. Only step results were checked.

## Who the reader is

| Path | The value is decoded as | Besides equal values, it accepts |
| --- | --- | --- |
| A step's result | The declared type, or plain JSON | A `StrEnum` for a declared `str` |
| A message to a registered function, `continue_as_new` | Its parameter's type | Also plain JSON that the sender wrote for that type, outside a record |
| An output | The return annotation | Also the JSON form of a value whose declared type is `Any` |
| A message by name, a signal, a client's input or keyed result, and any path without a usable annotation | Each record as its own class | As for an output |

| Option | Result |
| --- | --- |
| The check of results on every path | It refuses `return {"total": Decimal("1.10")}`, whose JSON has every digit, and every dataclass in a message by name |
| A check only where the reader's type is known | Signals and clients stay unchecked |
| Accept any plain JSON in place of a typed value | An excluded `Decimal` field whose default is `0` passes. So the decoded value must equal the JSON form |
| Decode by the return annotation whenever there is one | The first version did. 21 existing tests failed, since `-> object` cannot be decoded |
| Dump models by field name, with excluded fields and secrets | It changes the JSON that 0.4.0's readers get, and stores secrets that were masked on purpose |

A replay does not check a message, which has been sent already. A paused workflow's last activation is no replay, so a resume checks it again.

## Workflows that 0.4.0 began

Three fixes change what workflow code sees for the same journal: a model's `Decimal("100.5")` becomes `100.50`, a Pydantic dataclass's validators run, and the worker's rounding applies.
A sleeping workflow would then pause on its argument hashes, or silently continue with another amount than it has posted. No hash can hide that, because the code derives other values from them.

So the SDK passes a version marker of its own at the first such value, and a replay without it decodes as 0.4.0 did. It passes each recorded one again by itself, so a later build need not reach the same point.
Most workflows record none. One that has recorded it pauses on a worker of 0.4.0, until a newer worker takes it.

## Decimals in a model

Pydantic parses a JSON number as a float, and keeps the scale only of a string.

| Option | Result |
| --- | --- |
| A string for every number with trailing zeros | A field of type `Any` gets a string, and a strict `float` fails |
| Validate Python objects instead of JSON | A strict model refuses the strings of dates and UUIDs |
| A string wherever the model's core schema has a `decimal` | The first version. It [gave strings to validators](bug-pydantic-decoding-regressions.md) |
| **A string where only listed types of schema lead to a `decimal`** | It follows aliases, unions and references. Behind a validator that gets the input, and in a union with `float` or `str`, the number stays a number |

## What remains

- Every field is encoded, so `model_fields_set` is not preserved. Omitting unset fields is the bug that turned 100 NOK into 100 EUR. A list of them would be a key that other readers refuse, the order of keys would misread other senders,
  and whitespace markers would change the text that recorded messages are known by. None was built. The expected failure is `test_known_issue_unset_field_of_a_model_stays_unset`.
- A number with more digits than a float still reaches a model's `Any` field as a string, which keeps its digits. A Python sender's check refuses it.
- A `Decimal` behind a `before` or `wrap` validator is equal, but loses its trailing zeros, as in 0.4.0.
- A private attribute that a factory or a validator sets is not compared, since a time of creation looks the same as a lost value.
- An output that its annotation cannot decode is stored, as in 0.4.0, if its models come back equal. A typed caller pauses on it.
- A subclass that is sent by name arrives as the class that the callee declares, since the sender does not know that.
- TypeScript's worker refuses every value that is not plain JSON. It does not check that a `schema` with a transformation accepts its own output unchanged.
- Rust has the same fault for `#[serde(skip)]`, and for a field with a default whose names for writing and reading differ. Its values need not implement `PartialEq`, and a message's not even `Deserialize`. A skipped field makes no call to the serializer, and is usually a cache.
  Encoding the decoded value again would show the second case, but would pause for `skip_deserializing`. The expected failure is `known_issue_result_with_a_skipped_field_is_kept_or_pauses`.

**Test.** `clients/python/tests/workflows/test_round_trips.py` sends 300 seeded records, nested from dataclasses, models, Pydantic dataclasses, structs, attrs classes and typed dictionaries, over seven paths.

**Cost.** The SDK's CPU time for a one-step workflow with a dataclass, alone in a loop, was 18, 27 and 17 us in 0.4.0, and is 25, 36 and 36 us. The runs alternated, at a load average of 42. A whole worker took [about 650 us](closures-and-replay.md#cost).
