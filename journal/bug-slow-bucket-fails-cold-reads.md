# A bucket latency of 1 s failed nearly every cold read

**Found by** an independent model tester of limits and tiers.

**Symptom.** Every request succeeded in 1 s, and one process got 60 wakes a second. 2,696 of 2,700 got `bulk_unavailable`.

**Cause.** Any latency over 500 ms cut the reads in flight to 24. The queue then grew to 14 s, and each read was sent just before its deadline and cancelled in flight.

**Fix.** The limit falls only while more reads in flight take longer, and a read that has queued too long is refused unsent. The first attempt's timeout follows the recent latency. See [the decision](slow-bucket.md).
The tester's script now commits 2,700 of 2,700.

**Tests.** `wakes_take_only_the_latency_of_a_slow_bucket` and `overloaded_bucket_delivers_every_read_that_is_sent` in `crates/pages/tests/reads/slow_bucket.rs`.
`fewer_reads_are_in_flight_while_they_are_slow` asserted the bug. `fewer_reads_are_in_flight_only_while_more_deliver_no_more` replaces it, and still requires a lower limit on a congested link.

**Cost.** The protection against a congestion collapse of many processes is weaker in theory, and was not measured again.
