# A restore to the backup's earliest time can be refused

## Who found it

An independent model reader of a test that had failed once with "no complete state at or before that time".

## How it showed

`backup status` calls `earliest_at` the first restorable time, but `search_period` accepts a cut only if it was confirmed by `--at`. So that time itself can be refused, and so can `latest_at` while only one cut exists.

## Fix

Open. It was found by reading, and has no expected failure. The status should report the time at which the first cut was confirmed.
