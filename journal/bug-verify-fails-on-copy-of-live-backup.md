# `backup verify --at` failed on an intact copy of a live backup

**Found by** an independent model tester of the [records of the newest objects](bug-verify-misses-newest-objects.md). It was never released.

**How it showed.** A tool listed the prefix of a running cluster and copied those keys 4 s later. For a time that the copy covered, the command reported a missing segment in each shard.

**Cause.** The copied records named objects that were uploaded after the listing. The verification required them whatever state it checked.

**Fix.** Like the latest cut, and as in a restore, those records count only without `--at`.

**Test.** `compatibility::copy_of_a_live_backup_is_intact_at_an_earlier_time`.

**Cost.** With `--at`, the loss of a shard's newest segment or catalog is not reported.
