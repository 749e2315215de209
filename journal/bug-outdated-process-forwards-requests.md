# A 0.2.0 process that missed `set-version` still forwarded requests

**Found by** an independent model tester of the operator's procedures.

**Symptom.** A serving process of 0.2.0 was paused during `set-version 4`, so it was no member. It resumed, and a keyed retry through it created a deleted session again.

**Cause.** It does not mark a key as unbound, so the owner skipped the check of deleted keys. The owner accepted any sender with a protocol version in common.

**Fix.** The owner answers `unavailable` if the sender lacks the cluster version. `set-version` has checked that every member has it, so their requests are unaffected.

The old binary still serves the routes that need no owner. It reports a backup segment with records of version 4 as damaged, which no later release can change.

**Test.** `owner_serves_forwarded_requests_only_from_adjacent_releases`.

**Cost.** None for members.
