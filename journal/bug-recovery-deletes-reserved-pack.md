# A forced recovery deleted a pack that the backup named

**Found by** an independent model tester of the operator's tools.

**How it showed.** A store node stopped while a promotion uploaded its pack. The other two published the pack, and the backup took an image that named it. After a forced recovery from the first node,
that past state was `corrupt_data`, and `backup verify --all-history` failed.

**Cause.** The recovery closes every epoch, which aborts its reservations and puts them on the garbage list. The survivor cannot know whether the lost history published them.

**Fix.** `start_generation` takes those packs off the garbage list, whichever operation had reserved them. They are then [like the other packs of a lost history](bug-purge-keeps-packs-of-a-lost-history.md).

**Test.** `forced_recovery_keeps_the_objects_of_reservations_that_the_lost_history_may_have_published` in `crates/state/tests/state/history.rs`.

**Cost.** An upload that was never published also stays until its session is deleted, and for good if it belonged to an unfinished import or clone.
