# A process that waited for a move got the only serving process excluded

**Found by** a run of the whole test suite at a load average of 135, in which `another_endpoint_is_accepted_beside_a_running_process_only_if_it_leads_to_the_same_bucket`
failed again after the fix for [short pauses](bug-short-pause-moves-the-prefix.md).

**Symptom.** Beside a process that had been started on a copy of the prefix, the only serving process left the map for over five seconds. No session had an owner, and the other process moved the cluster.

**Cause.** The waiting process sends heartbeats as a draining one, with a round trip of 0 ms. The control group leaves draining processes out of its comparison of health, but took that state only from the map, which
never has this one. So the real process was slow against a healthy peer, and was excluded for at least 20 s. A process that was removed as silent during its drain counted as a peer too.

**A wrong guess.** I took the first two failures for a stall of the machine. They also came about ten seconds after the start, so this was probably their cause. The fix for short pauses has its own test, and stays.

**Fix.** A process whose heartbeat reports a drain is nobody's peer. A control leader of acb5a70 still has the fault.

**Test.** `control_health::draining_process_outside_the_map_does_not_replace_the_only_server`.

**Cost.** None.
