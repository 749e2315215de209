# One lost reply from the bucket stalled the marker for 30 s

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The bucket lost its replies for 2.2 s. A rehearsal that then started on the live prefix recorded its generation, and the live shards reported a rollback.

**Cause.** A process sent each request for the marker once, and waited 30 s for the reply. A [forced recovery](bug-rehearsal-on-the-live-prefix.md) takes 5 s without an update for a stop of the original.

**Fix.** A read or write of the marker is sent again after each second without a result, and the first result counts. The earlier attempts stay in flight, so a slow bucket still answers.

**Test.** `rehearsal_does_not_take_a_lost_reply_of_the_bucket_for_a_stop_of_the_original`.

**Cost.** One more request each second, per process, while the bucket takes longer than that. A late copy of a write can put the marker back by one update until the next.
