# The backup did not retain the packs of a restored session

**Found by** a developer who read the expiry of deleted sessions. No release had it.

**How it showed.** A replaced bulk pack of a restored session became garbage at once, although the backup named it. An independent model tester then showed it on real processes:
after failed imports into the empty cluster and a restore, past states were `corrupt_data`.

**Cause.** A shard remembers the uid of each removed session, and retains none of its packs once that point has expired. A session that is opened and closed without a commit leaves such an entry in a shard that is still empty.
Without `--await-restore` that can precede a restore, which can then add a live session with the same uid.

**Fix.** A restore removes the entry of each uid that it adds.

**Test.** `backup_retains_the_packs_of_a_restored_session_whose_uid_the_shard_has_used` in `crates/state/tests/state/late_copies.rs`.

**Cost.** None.
