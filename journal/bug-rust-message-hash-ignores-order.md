# A Rust replay accepts a message in another order

**Found by** a model reviewer, and repeated on real processes by a model tester.

**Symptom.** A workflow sent a `Vec` in the order of a `HashSet`, and stored it after a replay. The two sessions got different orders, without a pause.

**Cause.** The hash of a message ignores the order of arrays, because a `HashSet` is one in JSON.

**Open.** None of these was built:

| Option | Why not |
| --- | --- |
| Hash the order of every array | A message with a `HashSet` would pause in each replay |
| Exempt a `HashSet`, by the type name that `collect_seq` gets | `ids.into_iter().collect::<Vec<_>>()` for a callee that ignores the order would pause. It works on 0.4.0, and makes the same calls to the serializer as the mistake |
| Hash only the order of tuples | The hash needs other `names`, so no entry of 0.4.0 with a tuple would be compared at all, and lists stay unchecked |

**Untried, for tuples** (from a second reader). A replay could compute both hashes, and compare the one whose `names` the entry has. Entries of 0.4.0 would be checked as today, and new ones would tell `(from, to)` from `(to, from)`.

**Test.** The expected failure `known_issue_message_with_a_list_in_another_order_pauses_a_replay`.
