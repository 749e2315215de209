# While one shard was down, the others expired the last restorable cut

## Who found it

An independent model tester of the fixes of the backup.

## How it showed

With some shards without a quorum for longer than the retention, `backup restore` and `verify` failed for good with "no complete state", just when a restore was needed.

## Cause

A restore needs one cut that all shards have, but each shard expired by itself and kept only its own newest span.

## Fix

A cleanup treats the time as at most a retention after the last cut that all shards have, so the span with that cut stays. The same bound limits the purges after a shorter retention.
A process that has never heard all shards expires nothing. No command changes, so it also holds at cluster version 3.

## Test

`past_states::last_cut_of_all_shards_outlives_the_retention_while_one_shard_is_down` in `crates/quirelog/tests/http`, which fails without the fix.

## Cost

Deleted data stays in the backup for as long as a shard is down, unless it is purged. Each process that cleans up a shard asks all shards for their status once per `--backup-interval`.
