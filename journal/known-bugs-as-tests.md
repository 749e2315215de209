# Other systems' bugs as tests

Bug reports of systems with a similar design were used as a list of scenarios. This table maps each to its tests. A prefix
names the test binary: `owner` is in `crates/pages`, `durability` and `end_to_end` are in `crates/cli`, `http` and
`workflows` are in `crates/quirelog`, and the others are named for their crate. `durability`, `end_to_end` and `harness` run
real processes. Tests marked + were written because this review found the scenario missing, or tested only in one process.

| Report | Failure | Tests |
| --- | --- | --- |
| slatedb 352, 1622 | A stalled writer outlived what fenced it | `owner`: `owner_paused_at_any_request_of_a_promotion_changes_nothing`. `harness`: `owner_paused_at_a_random_point_breaks_no_promise` |
| slatedb 1029 | An upload was collected before its publish | `owner`: `cleanup_between_upload_and_publish_keeps_the_object` |
| slatedb 604, litestream 1270 | A reader's files were deleted | `owner`: `view_keeps_its_packs_until_it_is_dropped`. `durability`: + `slow_export_is_unaffected_by_compactions_and_a_failover`, + `snapshot_keeps_its_objects_through_compactions_and_crashes_until_released` |
| neon 5878 | A delayed DELETE removed a reused key | `durability`: + `late_deletes_spare_a_recreated_session`, + `upload_that_lands_after_its_delete_is_swept` |
| neon 12043 | A failed flush counted as durable | `owner`: + `failure_at_each_request_of_a_checkpoint_loses_no_data`. `store`: `failed_write_stops_the_node_and_acknowledges_nothing` |
| neon 4326 | An interrupted cleanup leaked objects | `durability`: + `crash_at_each_stage_of_a_cleanup_leaks_no_object`, and the same for a promotion and a compaction |
| rivet 4977, libsql 687 | A returning owner trusted its cache | `owner`: `session_that_moves_away_and_back_ignores_its_warm_caches`. `http`: `steps_commit_exactly_once_while_the_session_moves` |
| litestream 1323, celld 150 | Valid checksums, missing pages | `end_to_end`: `random_sql_matches_plain_sqlite_through_maintenance_and_cold_reopens` |
| celld 143 | Opening took too many requests | `durability`: + `reopening_after_many_steps_needs_few_bulk_requests` (20,000 steps; `QUIRELOG_STEP_COUNT` raises that) |
| celld 168 | User SQL destroyed engine tables | `sqlite`: `forbidden_statements_are_sql_errors`, which includes triggers and views |
| libsql 717, 686 | A restore was silently incomplete | `durability`: + `removed_object_is_a_loud_error`, + `upload_that_lands_after_its_delete_is_swept` (a kill during the upload). `end_to_end`: `outage_affects_only_cold_pages_and_an_owner_kill_during_it_loses_nothing` |
| litefs 227, ltx 84 | SQLite's lock-byte page | `sqlite`: `database_crosses_the_lock_byte_page_in_both_directions`. `end_to_end`: `ledger_crosses_one_gib_in_both_directions_in_every_tier` (only with `--ignored`) |
| litestream 875, 1271 | Old pages reappeared after a shrink | `owner`: `random_histories_match_the_model`. `durability`: + `ledger_that_grows_shrinks_and_regrows_reopens_exactly_from_each_tier` |
| litestream 772, 835 | Temporary files and other page sizes | `sqlite`: `large_sort_and_index_build_run_within_a_small_memory_limit`, `every_page_size_journal_mode_encoding_and_vacuum_mode_imports` |
| litefs 144 | Uncommitted spilled pages survived | `sqlite`: `random_steps_match_plain_sqlite`. `owner`: `failed_staging_commits_nothing_and_leaks_nothing` |
| camunda 8991, 14882 | Timers starved other work | `state`: `timers_do_not_crowd_out_maintenance`. `durability`: + `timers_that_expire_together_fire_once_and_let_other_steps_through` |
| restate 4566, inngest 1433 | Early signals, or signals during a failover, were lost | `workflows`: `signals_sent_before_the_wait_are_buffered_in_order`. `durability`: + `signals_arrive_once_across_leader_and_owner_changes` |
| restate 2655, dbos-transact-py 716 | No progress after the faults ended | `store`: `random_faults_lose_no_acknowledged_record` (with partitions). `harness`: `history_survives_random_faults`. `durability`: + `crashes_during_recovery_and_a_bulk_outage_leave_nothing_stuck` |

## What the new tests found

None of the scenarios above exposed a bug. A neighboring one did: flipping a bit in the applied state of a one-node
cluster (`flipped_bit_in_the_only_copy_stops_the_store`). The membership was read from the state that had just failed to
load, so the replica did not know that it was the only copy. It cleared its log and waited forever for peers. The in-memory
scenario had passed because it damaged the state after the load. The log's own record now holds the membership too.

The cache file's test timed out in one of nine runs on a shared machine, waiting for the disk cache to serve a repeated scan.
Reading the code showed a path that explains it: only an inline miss started prefetch, so a query that moved to a blocking
thread before its first miss read bulk storage every time. A blocking source's first miss now starts prefetch too.

Two wrong guesses in the tests themselves:

- A flipped bit inside a log entry was expected to cut the log at recovery and show as a stale stamp. raft-engine recovered
  the log whole and reported the checksum when the entry was read, which rebuilds that one replica.
- Killing a store as soon as a payload appeared in `applied/` often interrupted the flush. The damaged file was then
  discarded unread, and the test proved nothing. It now stops the store with SIGTERM and requires the repair to be counted.
