# A restart moved an acknowledged record behind a collection's cursor

**Found by** an independent model tester of [whole batches](whole-batches.md), who read the code. It was never released.

**How it showed.** In a scripted scenario, a successor opened a session with 5 of its 6 acknowledged records. It takes all of these:

1. A member receives a record without its predecessor, and the record expires while an older batch is still buffered.
2. The owner sends the record again, and that member's vote acknowledges it. The leader lacks it, and the other voter is down.
3. The member's report takes several messages, and it restarts between two of them, with its buffer id unchanged.

**Cause.** The cursor of a report had become an index of the buffer's log, where it was a record's id before. That needs each live record to keep its index
across a restart. An expiry is not stored, so the load found two copies and kept the first, which lay before the cursor.

**Fix.** The load adds the batches in descending order, so the last copy is the live one. That is the index from before the restart, because a copy is
written only while no other is live.

**Rejected.** Starting a report again after a restart: the leader cannot tell that one happened without a new field in the cursor.

**Test.** `member_that_restarts_between_two_reports_reports_a_record_that_once_expired` in `crates/store/tests/store/scenarios/direct_collections.rs`.
Its first round leaves out the expiry, and passed without the fix too.
