**Status.** Ended by [the removal of cluster version 3](bucket-verifier.md).

# `set-version 4` cancelled a pending check for a stale copy

**Found by** an independent model reviewer of the fix for [uploads that hide a stale copy](bug-upload-hides-stale-copy.md).

**How it showed.** An upgraded serving process started while the bucket was down, `set-version 4` succeeded, and the bucket returned as an older copy. The process stayed ready, also after a restart, and a session that was promoted after the copy reported `corrupt_data`.

**Cause.** At version 4 the check compared objects only if the `copy-time` record named another time. The previous release writes no such record, so nothing was compared, and the copy's time became the first.

**Fix.** At version 4, a location that has no such record and that no move has checked must have every pack and segment. The newest ones would prove nothing, because no upload waits for the check at that version.
A remaining `unchecked-since` record is honoured at version 4 too.

**Test.** `compatibility::stale_copy_is_refused_although_set_version_precedes_its_check`.

**Cost.** One more request for each start, and one listing at the first. An original that has lost an object needs `accept-missing-objects` if no check passed before `set-version`.
The refusal of a copy with a new modification time takes 5 s longer, for a listing that lags.
