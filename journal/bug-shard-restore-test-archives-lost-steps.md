# A shard restore's test archives the steps that it means to lose

**Status.** Fixed. It was a race of the test's fixture.

**Found by** two model developers, once each, at load averages around 180.

**Symptom.** `messages_of_lost_steps_are_delivered_again_or_listed` counted three redelivered messages instead of four. The restore was right for the cut that it found.

**Cause.** `stop_backup` began an outage, and assumed that the stalled upload keeps its contents. After ten attempts, about 3.5 s, the archiver reads the queue again. If the test had taken its steps by then but not yet killed the nodes,
that upload had them, and succeeded when the outage ended. The server's log shows that order in the first failure. The second, of `command_that_is_killed_at_any_time_continues`, was attributed by reading.

**Fix.** `lose_nodes` ends the outage only once each lost shard's archiver has logged a failure after the kill, after which it can read nothing. No assertion changed. The test under load still ends the outage at once, because it pauses
a serving process, and accepts any cut after the start of the outage.
