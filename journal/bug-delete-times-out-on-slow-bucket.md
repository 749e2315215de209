# A delete timed out in the Rust client while the bucket was slow

Found by an independent model tester of [the fix that makes a delete read its keys](bug-delete-in-an-outage-forgets-keys.md), which caused it.

**Symptom.** With 500 ms of latency in the bucket, `quirelog session delete` of a cold 146 MB session failed after 10 s with an unknown outcome, and the session still existed.

**Cause.** The delete now waits for the journal's pages like a cold query, but the client still gave it the attempt timeout of a short request, and may not repeat it.

**Fix.** A delete is a long-running request. It ends after two minutes, because behind a load balancer health checks do not show a paused process and a delete gets no copy.

**Test.** `delete_may_take_longer_than_the_attempt_timeout`.

**Cost.** A delete that a load balancer sends to a paused process fails after two minutes instead of 10 s.
