# Receipt objects accumulated in a slow bucket

**Found by** an independent model tester of [the sync of receipts](bug-steps-behind-the-marker.md).

**Symptom.** With failed cache disks and slow PUTs, the bucket gained 16 receipt objects a second. The owner of slot 0 deletes them only while every shard answers, so beside a shard that was down they had no bound,
and each process read all of them.

**Cause.** An object replaced its predecessor only if the publisher saw its PUT succeed. A hedged or overdue PUT was dropped, and the bucket stored it all the same. A delete that failed was not repeated.

**Fix.** Each PUT runs to its end in a task (`receipt_objects.rs`). The object of a failed PUT is deleted too, since no reply depends on it, and later writes repeat the deletes that fail.

**Limit.** A process remembers 1,024 objects that it could not delete. Older ones, those of a process that crashed, and one that the bucket stores after the timeout of 30 s wait until every shard answers.

**Tests.** `objects_of_dropped_publications_are_replaced`, `failed_write_is_deleted_and_replaces_no_object` and `failed_deletes_are_repeated`.

**Cost.** A slow PUT keeps its connection for up to 30 s instead of 0.3 s.
