# An upload that finished after a move left a hole in the backup

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The only serving process was paused during an upload. The prefix was copied, a new process moved the cluster, and the old one resumed. `backup verify` then reported missing
segments, and the latest state that it could rebuild was from before the move.

**Cause.** The gate was checked before a request, not after it. The resumed process finished its upload to the old location and acknowledged the segment to the shard before it had the new map.
The manifest edit after the upload of a pack has the same form, but that race was not observed.

**Fix.** Each process asks the control group for the location twice a second. The result of a write to the bucket is used only if such a request began at most a second before the write finished, or later,
and the gate is still open.

If the control group does not answer within 2 s, writes continue, because sessions must not depend on it. A [fence in the shards](bug-stale-copy-of-the-prefix.md) stops a process that is cut off from that group.

**Test.** `segment_that_a_paused_process_uploads_after_a_move_leaves_no_hole_in_the_backup`.

**Cost.** Two requests to the control group each second for each process. When that group fails, writes to the bucket wait once, for up to 2 s.
