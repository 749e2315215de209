# A dataclass field that took its default was dropped

**Found by** an independent model tester. An input `{"cents": 100}` became `Payment(100, "NOK")`. The workflow passed it to `call`, and the callee, whose class had another default, booked 100 EUR. Outputs and step results lacked the field too.

**Cause.** msgspec leaves a plain default in the class when it decodes a dataclass, and encodes only the instance's `__dict__`. `dataclasses` does the same for a field with `init=False`.

**Fix.** `encode_payload` first stores each such field in its instance. The argument hash of 0.4.0 lacked the field too, so the new one has other `names` and [is not compared with it](bug-new-field-pauses-workflows.md).

**Test.** `test_field_that_took_its_default_is_sent_and_returned` in `clients/python/tests/workflows/test_payloads.py`.

**Cost.** Every value is walked before it is encoded. That was done only for JSON that contained `null`.
