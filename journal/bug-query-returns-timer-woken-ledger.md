# A query returned a timer-woken ledger to the hot tier

**Found by** a model tester of the tiers, before the release of 0.5.0.

**Symptom.** After one timer had fired in each of 300 offloaded ledgers, `query-all` brought 12 to 26 of them back to the hot tier and left them open, at a bucket latency of 200 to 500 ms.

**Cause.** Such a ledger is [closed with a tail](month-end-waste.md). The shard listed every open, offloaded session with a tail for a return, and took the tail for a commit of the open epoch.

**Fix.** The shard lists a session only once its LSN has passed the one at which its epoch began. The list is derived state, so no format changes. An exception for visits in the serving process was rejected:
the shard would have gone on listing those sessions on every poll, and a plain query would still have returned them. The tester's script now leaves all 300 offloaded and closed (one run, at 500 ms).

**Test.** `offloaded_session_with_the_tail_of_an_earlier_epoch_returns_only_after_another_commit`, in the state crate.

**Cost.** A session that moves between its step and its return stays offloaded until its next step.

## A move before the return

This is open. A model tester wrote 24 offloaded ledgers, stopped one of two serving processes, and queried them all. 8 s later 9 to 11 were still in the bucket (four runs), against 3, 3 and 9 before this fix, and none without the stop. No row was lost.
After another write all had returned within 5 s in two runs. In two others 3 and 7 had not; the tester did not wait longer.

The shard cannot tell a tail that a request wrote from one that a timer wrote. Untried: record at a close that the session is to stay offloaded, and list every other tail. That changes replicated state, and has no test.
