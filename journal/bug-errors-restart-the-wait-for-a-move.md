# A move did not finish while a tenth of the bucket's requests failed

**Found by** an independent model tester of the [wait before a move](bug-short-pause-moves-the-prefix.md). That fix caused it, and it was never released.

**Symptom.** Sixteen serving processes started on a complete copy during an outage. Afterwards 10% of the requests failed, and large sessions still got `bulk_unavailable` after 60 s.
Before that fix, the move took 1.6 s.

**Cause.** Each of the six attempts that a move needs sent one request per member, and any error began all six again.

**Fix.** A wait writes or finds each move request once. Such an object states that its process does not use the recorded location, which stays true while its name applies.
A move thus needs as many successful requests as before. At cluster version 3, each attempt still reads the marker.

**Test.** `location::move_that_starts_during_an_outage_finishes_while_requests_to_the_bucket_fail`.

**Cost.** None.
