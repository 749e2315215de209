# A DELETE that did not take effect made a recreated session refuse new keys

**Found by** an independent model tester of the restore.

**How it showed.** A session whose id had been deleted before had 4,300 keyed steps. Its owner was killed between `RecordDeletedKeys` and `Delete`. The session lived on, and refused 20 of 20 new keys without `Quirelog-Bound-Sequence`.

**Cause.** The shard counted the record of the keys although no delete had followed it.

**Fix.** A record is ignored while its `previous_delete` is the id's tombstone. It then describes the live incarnation, whose journal has the keys. Every delete replaces the tombstone, so the record counts from that moment.
A restore sets `previous_delete` to a value that no tombstone has, so its records always count. So does a record that has lost its hashes: see [the remaining refusals](bug-recreated-session-refuses-new-keys.md).

**Test.** `recorded_keys_count_only_once_their_incarnation_is_deleted` in `crates/state/tests/state/late_copies.rs`.

**Cost.** None.
