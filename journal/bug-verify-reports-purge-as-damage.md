# `backup verify` reported a purge as damage

**Found by** an independent model tester of the backup.

**How it showed.** A purge that ran during a verification made it fail with "fails the checksum". The next one passed.

**Cause.** The plan named extents and bulk objects that the purge then erased.

**Fix.** After such a failure the verification reads the purge records, leaves out the sessions that they cover, and checks the rest of the batch.
A restore, which reported the same damage, now names the purge, and continues when it is repeated.

**Tests.** `purge_during_a_verification_is_no_damage` and `restore_names_a_concurrent_purge_and_continues_when_it_is_repeated` in `crates/quirelog/tests/http/backup_verification.rs`.

**Cost.** One listing after each failure.
