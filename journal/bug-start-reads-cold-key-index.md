# A start with a random key read a cold page of the key index

Found by an independent model tester of the [keys of starts](bug-keyed-retry-after-delete.md), before any release had them.

**Symptom.** In an outage of bulk storage, a ledger with 500,000 keys committed transactions with version 4 UUIDs, but all eight starts with such keys got `bulk_unavailable`.

**Cause.** A start put its key's hashed position straight into `_quirelog_keys`, bypassing the filters. So each start needed a random page of that index.

**Fix.** A delete needs to know only whether any position is hashed, so one entry at the lowest position stands for all such starts. A repeated start looks for its key in the last 16 journal entries.

**Test.** `key_filters::starts_with_random_keys_write_few_existing_pages`.

**Cost.** A repeated start can add a `workflow_repeated_start` once every 16 entries. No sweep removes the index entry, so a delete that
[lacks hashes](bug-recreated-session-refuses-new-keys.md) refuses hashed keys even if that start is past the retention.
