# Delays that all serving processes had excluded some of them as slow

**Found by** a model developer's runs on sixty machines, in which [24 live processes were removed in 13 minutes](where-the-time-goes.md).

**Cause.** A second counts as slow by its *longest* round trip, and a process with one slow second [sends five times as many heartbeats](unhealthy-servers.md). If 1% of everyone's round trips are slow, a suspect's next
seconds are slow with a probability of 40%, and its peers' with 10%. So the suspicion confirmed itself.

**Fix.** An exclusion also needs a *share* of slow round trips, over the same six seconds, of at least 2% plus four times that of all its peers together, each of which counts with at most 5%. A machine that retransmits far
more than its peers is exempt. The first version compared with the median process's share over the last minute. That lags behind the onset of delays, and left 0, 2, 2 and 9 exclusions in the runs below.

| Sixty equal processes for five minutes, on a simulated clock: share of slow round trips | 0.1% | 0.3% | 1% | 3% |
| --- | --- | --- | --- | --- |
| Exclusions before | 0 | 17 | 23 | 24 |
| Now | 0 | 0 | 0 | 0 |

**Not measured.** The run on sixty machines was not repeated. A host with far more steal time than the others is really slower, and its process is still excluded.

**Cost.** Where 1% of all round trips are slow, a process needs 6% to be excluded. Several processes with few but equal delays excuse each other, unless their machines retransmit.

**What no design removes.** A quiet process is still removed at its first pause above 0.6 s. Until it resumes, the others see what they see of a dead one, so a longer wait slows every failover by as much.

**Tests.** `slow_round_trips_that_all_servers_have_equally_often_exclude_none` and `server_with_far_more_slow_round_trips_than_its_peers_is_excluded` in `crates/state/tests/state/control_health.rs`.
