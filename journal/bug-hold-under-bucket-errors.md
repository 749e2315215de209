# A bucket that failed some requests kept a rebooted cluster down

**Found by** an independent model tester of the fix for [restored disks](bug-restored-disks-during-an-outage.md), which caused it.

**How it showed.** After a reboot of all machines, with 24 serving processes and 30% of the bucket's requests failing, no shard served for the 80 s of the test.

**Cause.** A hold ends once a process has read every published receipt. It had to read all of them in one attempt, and one failure discarded the others.

**Fix.** The objects never change, so a process keeps those that it has read and requests only the rest, 64 at a time. The check of a copy before a move had the same
mistake in its listings, which now repeat a failed page.

**Test.** `rebooted_store_resumes_although_the_bucket_has_many_receipts_and_fails_some_requests`.

**Cost.** None.
