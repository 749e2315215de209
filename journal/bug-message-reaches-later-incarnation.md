# A message from before a DELETE ran in the session's successor

**Found by** an independent model tester, who checked the limits that the manual admitted.

**Symptom.** A `send` completed while the target's shard was paused. The target was deleted and created again, and the message then ran in it.

**Cause.** After 1 s without an answer, the step committed with an unresolved binding. The later lookup bound the message to whatever incarnation existed by then.

**Fix.** The step waits for the lookup.

Rejected: binding to the last sequence number of that shard that the process has seen. That can be minutes old, and a `send` to a session that was recreated since would be dropped without an error.

**Test.** `incarnations::send_does_not_complete_before_its_message_is_bound_to_an_incarnation` replaces a test that required the old behaviour. Unresolved messages that acb5a70 stored are still delivered:
`restore::call_that_an_earlier_release_stored_without_resolving_its_binding_completes`.

**Cost.** Availability. A workflow that sends to a shard without a quorum stops, with all its branches, until that shard answers. Other workflows of its session continue.
