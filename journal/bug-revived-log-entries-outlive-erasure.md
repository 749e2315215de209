# Deleted data that recovery had revived survived every erasure

## Who found it

An independent model tester of the store nodes.

## How it showed

A node was killed during an erasure, after a session's delete. Three intervals later the session's text was still in its newest `.rewrite` file.

## Cause

The file with the truncation had been purged, but an older copy of the entries had not, so recovery returned them as live. Only the next truncation removed
them, and an idle commit buffer has none. Each erasure copied them forward.

The same tester read that raft-engine ignores files before a gap in the file numbers and never deletes them. A test confirmed it.

## Fix

A start truncates each Raft log to its base and each commit buffer to its retained index, as their records state. The next erasure deletes the files that the
engine ignored. The start itself keeps them, since a gap may also be damage that an operator wants to inspect.

Rejected: storing the truncation index in the log's own key-value data. That would not cover directories that an earlier release wrote.

## Test

`start_truncates_entries_that_recovery_has_revived` in `crates/store/tests/store/scenarios/disk_faults.rs` and
`log_files_before_a_gap_in_the_file_numbers_are_erased` in `crates/store/tests/disk/erasure.rs`. Both fail without the fix.

## Cost

One more record per shard in the first log write of a start.
