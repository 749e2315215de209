# A bound retry committed again in a restored cluster

**Found by** an independent model tester of the backup's fixes. No release had it.

**How it showed.** A session was deleted, created again by a keyed step, deleted and purged. The cluster was restored to before the second delete, and the session created once more. The step's retry
got `session_deleted` with the `Quirelog-Delete-Age-Ms` of the first delete. A client that obeyed it committed the purged step in the new session.

**Cause.** The shard derives that age on the premise that every delete after a recorded one is recorded too. Once a restore [brought the records back](bug-keyed-retry-after-delete.md), it had the first
delete's record, and only the tombstone of the second.

**Fix.** A restored record still refuses its keys, but no sequence binds to it, so it never shows that a key did not commit.

**Rejected.** Doing so only for purged ids: a purge can come between two runs of a restore, after the first has sent the records.

**Test.** `refusal_has_no_age_of_an_earlier_delete_after_a_restore_to_before_a_purged_one` in `crates/quirelog/tests/http/incarnations.rs`.

**Cost.** A write that loses its first reply gets `session_deleted` if its sequence is from before a restored delete, as it did before the records were restored.
