# At cluster version 3, a refused rehearsal served small sessions

**Found by** independent model testers of the operator's procedures.

**How it showed.** A rehearsal on the live prefix failed `/readyz`, as it should, but acknowledged 54 of 55 steps. The live cluster stayed ready.

**Cause.** The check of a shard's generation treated the refusal of the bucket like an outage, and before cluster version 4 nothing waits for a bucket that is down.

**Fix.** A process that has refused the bucket opens no session of a generation that the marker has not recorded.

**Test.** `refused_rehearsal_opens_no_session_before_set_version`.

**Cost.** None. At version 3, a rehearsal that cannot read the marker still serves small sessions, as [any restored disk does](bug-restored-disks-during-an-outage.md).
