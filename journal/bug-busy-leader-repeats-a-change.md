# A busy leader made the store client repeat a change that has no sequence

**Found by** a model's reading of [the fix for late copies](bug-late-copy-of-a-write.md), and reproduced against the store client's mock cluster.

**Symptom.** Of two changes in flight, the leader answered the first with `Busy` and admitted the second. It then received the second again. Before cluster version 4, that copy could undo another operator's change.

**Cause.** `Busy` returns a batch and all later ones to the queue. Only a change of the leader or of the connection first failed those that must not be repeated.

**Fix.** `Busy` now fails them too, with the outcome `unknown`. The refused batch itself is still repeated, since the leader did not take it.

**Test.** `a_busy_response_repeats_no_later_change_without_a_sequence`.

**Cost.** Under overload, `set-version` or an earlier change of a setting can fail where it would have waited.
