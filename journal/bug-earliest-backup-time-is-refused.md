# A restore to the backup's earliest time can be refused

## Who found it

An independent model reader of a test that had failed once with "no complete state at or before that time".

## How it showed

`backup status` calls `earliest_at` the first restorable time, but `search_period` accepts a cut only if it was confirmed by `--at`. So that time itself can be refused, and so can `latest_at` while only one cut exists.

## Fix

Open. The status should report the time at which the first cut was confirmed. These options were compared on paper:

| Option | Why not |
| --- | --- |
| The shard stores that time with each span | It needs a new stored field, and a cut's confirmation can be in the segment after its mark. While one cut exists, `earliest_at` would also follow `latest_at` |
| The restore takes a cut at its own time | It would include steps that began after `--at` |
| The status adds a second | A confirmation can take longer |

Nothing is lost, and a time a second later works as a rule. The expected failure is `known_issue_earliest_time_of_the_status_can_be_restored` in `crates/quirelog/tests/http/known_issues.rs`.
