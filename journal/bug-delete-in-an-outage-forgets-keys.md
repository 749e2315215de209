# A delete during an outage of the bucket forgot the session's keys

**Found by** an independent model tester of request histories, who read the code behind the promise on deleted sessions.

**How it showed.** A large session was deleted while the bucket was down. A plain HTTP client then repeated its last keyed transaction, which ran again and recreated the session.

**Cause.** A delete [records the keys of the last 4,096 journal entries](bug-keyed-retry-after-delete.md). If one of their pages stayed unreadable for 5 s, it recorded none and went on.

**Fix.** The delete waits for the journal like any read, and fails with the read's retryable error and `not_committed`. A damaged journal still does not prevent it.

**A full shard.** Deleting a session must relieve it, also in an outage. So from 70% of the shard's share, a session with bulk packs is deleted although its keys cannot be read.
The shard then refuses every unbound key of that id for the retention (`key_is_refused_after_a_delete_from_a_full_shard_during_an_outage`). A pin from which to read the keys later would keep the bytes that the delete is to free.

**Test.** `incarnations::delete_is_refused_until_it_can_read_the_keys`.

**Cost.** A session whose journal is cold cannot be deleted during an outage, unless its shard is that full. Deleting a session with bulk packs takes one more query of its shard.
