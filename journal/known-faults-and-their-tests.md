# The known faults of 0.1.0, and the test of each

Independent checks of 0b37a27 found nine kinds of wrong answers and losses. After the fixes, a reader who had written none of them
looked for the test of each finding. Many tests had never run against the old code, so they were copied into a checkout of 0b37a27,
with only the changes that it needed to compile them.

In the last column, "old" means that the test was seen to fail in that checkout. A name such as `no_history_check` is a deliberate
defect that restores the old behaviour and that a test or the simulator detects.

| Finding | Test | Evidence |
| --- | --- | --- |
| **Deletes** ([incarnations.md](incarnations.md)) | | |
| A long poll restarts its workflow | `long_poll_does_not_restart_its_workflow_after_a_delete` | Old |
| A forwarded retry commits again | `retry_does_not_recreate_a_deleted_session`, `retry_does_not_reach_a_recreated_session` | Old |
| A transfer is deposited and refunded | `call_ends_with_an_unknown_outcome_if_its_target_is_deleted_meanwhile`, `transfer_creates_no_money_...` | Old, for the first |
| A call recreates a ledger | `new_message_does_not_recreate_a_deleted_target` | Old |
| **History** ([history-and-identity.md](history-and-identity.md), [old-disks.md](old-disks.md)) | | |
| Rows of another session after a restore | `reused_pack_id_gets_no_cached_page_...`, `restored_stores_are_refused_until_a_forced_recovery` | `no_history_check`, for the second |
| A process without evidence commits on a restored shard first | `process_without_evidence_gets_nothing_before_a_later_one_with_evidence` | Fails without the hold |
| The process with the evidence has stopped | `process_that_stopped_in_order_leaves_evidence_...`, `process_that_lost_contact_with_the_store_...` | Fail if published receipts are not presented |
| A process keeps a lost cluster map | `watcher_of_a_lost_map_gets_the_current_one_...` | Fail without `SkipVersions` |
| Two lost disks and a lagging one | `two_lost_disks_of_any_kind_elect_no_leader_...` | `ignore_evidence_of_loss` |
| One store with a zeroed sector | `single_store_with_a_zeroed_log_sector_...` | Old: `/readyz` is 200 |
| A restored founder; both sides of a forced recovery | `founder_restored_from_before_the_growth_...`, `nodes_that_a_forced_recovery_declared_lost_...` | `no_history_check` |
| A survivor names deleted objects | `dead_pack_is_withheld_until_every_voter_holds_its_release` | `delete_before_all_replicas` |
| Two processes with one node id | `replaced_process_does_not_vote_until_it_has_caught_up` | `no_incarnation_check` |
| **The bucket** | | |
| A second cluster on one prefix | `second_cluster_with_the_same_id_and_prefix_is_refused` | Old, with equal ids: it keeps running |
| A mistyped prefix, also during an outage | `server_with_another_prefix_is_refused_...`, `server_that_starts_during_an_outage_...` | Old |
| **Error classes** ([error-classes.md](error-classes.md)) | | |
| A pause fails a step | `pause_of_the_process_does_not_time_out_an_attempt`, `time_off_the_cpu_is_not_execution_time` | Old, for the first |
| A shutdown is reported as damage | `scan_that_outlives_the_runtime_is_interrupted` | `lost_read_ahead_ends_scan` |
| The same for an import, suspected | `shutdown_during_an_export_a_clone_and_an_import_...`, new | Passes on the old code too, where these transfers end with the runtime |
| A malformed import is reported as damage | `table_that_was_imported_malformed_is_not_reported_as_damage` | Old |
| An error of the engine's own SQL fails a step | `error_in_the_sql_of_the_engine_is_not_the_result_of_a_step`, new | Fails when the executor records errors that are not retryable |
| The 1,025th snapshot; a missing bucket | `snapshot_beyond_the_limit_is_refused_...`, `packs_round_trip_through_the_s3_api` | Old, both. It accepts the 1,001st snapshot, and with the count raised to 1,024 answers `corrupt_data` |
| A snapshot expires in use | `short_snapshot_lasts_while_another_process_reads_it` | Old, with `create_pin` for `create_snapshot`: `PinExpired` |
| A call repeats at the size limit | `result_of_an_external_call_is_journaled_at_the_size_limit` | Old |
| **SQL** ([table-rebuilds.md](table-rebuilds.md)) | | |
| A rebuild empties the child table | `rebuild_with_foreign_keys_off_keeps_child_rows`, `rebuild_without_the_pragma_...` | Old |
| `defer_foreign_keys` commits an orphan | `step_that_leaves_a_new_violation_fails` | Old |
| Upper-case functions in defaults | `function_names_in_defaults_ignore_letter_case` | Old |
| Dumps; a pragma on a new session | `a_dump_and_a_migration_load_whole_or_not_at_all`, `a_pragma_that_writes_creates_the_session` | Old |
| A file of comments | `an_input_is_one_transaction_and_a_query_commits_nothing` | Its old version asserted the refusal |
| The quadratic splitter | None, since tests hold no speed targets | Timed in table-rebuilds.md |
| **Import and export** ([restoring-exports.md](restoring-exports.md)) | | |
| Keys and workflows are dropped | `restored_keys_commit_once_...`, `file_with_keys_or_unfinished_workflows_needs_a_choice`, and the rest of `restore.rs` | Old. Two of the six fail there only for lack of the table of calls |
| A hot journal | `a_file_with_a_hot_journal_is_refused` | Old |
| Rolled-back bytes | `rolled_back_rows_leave_no_bytes_in_free_pages` | Old |
| A column name that is not UTF-8 | `column_name_that_is_not_utf8_is_readable` | Old, with the call that the old code made: it panics |
| An unknown collation or function | `file_with_a_table_that_cannot_be_written_is_refused` | Old |
| `VACUUM` renumbers rowids | None: SQLite does too | The examples use `INTEGER PRIMARY KEY` |
| **Keys and values** ([keys-and-values.md](keys-and-values.md), [wrong-clocks.md](wrong-clocks.md)) | | |
| Spellings of a key | `every_spelling_of_a_key_commits_once_on_every_path` | Old |
| A wrong clock prunes keys | `wrong_clock_prunes_no_key_early`, `wrong_clock_prunes_no_finished_workflow_early` | Old: the key commits again at LSN 262 |
| Rounded numbers, infinity, `blåbær`, a BOM | `commands/values.rs`, `tokens_and_certificates_are_read_as_windows_saves_them` | Old, all five, less the assertion on `output_json`. The test of numbers fails at its UTF-16 file, and with a plain one at `123456789012345.67` |
| Ignored query parameters | `unknown_query_parameter_is_refused_on_every_route` | Old |
| **Workflows** | | |
| Replies fill the inbox | `replies_to_lost_races_do_not_displace_signals`, `continue_as_new_keeps_no_reply_...` | Old |
| A cancellation reaches the next run | `repeated_cancel_request_spares_the_next_run` | Old |
| Cron lists and daylight saving | `listed_times_occur_once_...` | Old |
| **Outside services** | | |
| A 403 fires no alert; `SlowDown` | `each_denied_request_counts_for_the_alert`, `retries_outlast_a_request_to_slow_down` | Old, both: the alert's numerator is 0 after three denials, and the uploads fail |
| The last part is the largest | `parts_have_one_size_except_for_a_smaller_last_one` | Old: a last part of 2,517 bytes after parts of 2,500 |
| A dead nameserver; no CA store | `neither_a_slow_lookup_nor_a_silent_first_address_...`, `serving_process_with_an_http_bulk_endpoint_...` | Old, both. The old transport has no `resolve`, so the mock's 5 s lookup moved into its `connect`, as in `TcpStream::connect` |
| `HEAD` | `head_returns_the_headers_of_get_without_a_body` | Old |
| RUSTSEC-2024-0437 | `deeply_nested_groups_are_an_error_and_no_stack_overflow` | Not a fault: it passes on the old code, whose protobuf 2.28 does not recurse. With `skip_group` patched to recurse, it overflows the stack |

The checks' own 19 reproductions on real processes, in all 25 of their variants, pass at 790ffa9, and again with direct commits and the
fixes below.

## What the review added

Each of these tests failed before its fix.

| Fault | Test | Journal |
| --- | --- | --- |
| A callee that was cancelled by force, or had too large an output, looked like a plain failure | `callee_that_is_cancelled_by_force_...`, `callee_whose_output_is_too_large_...` | [incarnations.md](incarnations.md#failures-that-the-callee-did-not-choose) |
| A restored call waited for ever | `restored_call_ends_although_its_reply_arrived_after_the_export` | [restoring-exports.md](restoring-exports.md#replies-that-arrived-after-the-export) |
| A damaged `.rewrite` file rolled a group back unnoticed | `older_record_from_a_damaged_rewrite_file_is_a_loss` | [old-disks.md](old-disks.md#second-review-restrictions-and-incarnations) |
| A `DELETE` after a failed `DROP TABLE` committed orphans | `drop_whose_error_the_step_ignores_lets_no_violation_commit` | [table-rebuilds.md](table-rebuilds.md#options) |

## Left as it is

| Observation | Why |
| --- | --- |
| A blocking thread that starts a timer after the runtime's shutdown panics | The process is exiting, nothing can commit any more, and the VFS catches the panic. The client sees a closed connection |
| Rust's `Workflow::output` rounds a number beyond 64 bits | It is a `serde_json::Value`, which is exact for every 64-bit integer and `f64`. `output_json` has all digits. `arbitrary_precision` would change `serde_json` for the user's whole program |
| Tombstones are never pruned | Pruning is what could give a wrong answer. A million deleted ids cost some tens of MB |
| The authorizer changes a connection flag | SQLite is bundled, and tests pin the order of its calls. The one fault found is fixed |
| A restored outbox creates a target that has not been imported yet | That import is then refused with `already_exists`, so nothing is lost silently |
