# The round-trip check missed two changes, and refused outputs that lose nothing

**Found by** an independent model tester, in [the check](python-round-trips.md) and before any release.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A model's `_fee_cents = 7` came back as 0 | Only fields were compared | A private attribute that returns to its constant default, or becomes unset, is refused |
| `{"line": TaxedLine(...)}` for a parameter with `line: Line` lost its tax | Inside plain JSON, a record was checked only as its own class | It is compared with the record that the reader decodes at its path |
| The outputs `True` for `int`, a `datetime` for `date`, and a dataclass with `note: str = None` paused | An output had to decode by its annotation | A failure to decode changes no value, and pauses a typed caller by itself. So only the models in such an output are checked |
| A `bytearray` for `bytes` paused | The classes differ | Equal contents are accepted |

**Tests.** In `test_round_trips.py`: `test_value_that_would_change_pauses`, `test_subclass_inside_plain_json_pauses` and `test_output_that_its_annotation_cannot_read_needs_only_a_full_json_form`.

**Cost.** A private attribute that caches a result looks like a lost value, and pauses. A `cached_property` does not. The check of an output of 40,000 dataclasses takes 0.3 s of CPU time.

**Open.** The contents of a private attribute with a `default_factory`, such as a list, are still lost without a pause. A cache looks the same, and must not pause.
Watching the reader does not separate them either, since a cache is read too, and storing the attribute would change the JSON that other readers get.
The expected failure is `test_known_issue_lost_contents_of_a_private_list_are_refused`.
