# Crashes that name no code are counted late, or not at all

**Status.** Open. All cases need a crash that [attribution](crash-attribution.md) cannot tie to a thread.

**Several suspects.** A workflow whose spawned thread aborts takes three crashes if another workflow is in progress in the process. Two are possible, because a fatal signal is no machine failure: isolate all inherited code after the
first. That was not built. One abort anywhere in the program, or one `exit` of an embedding program, would then run every workflow that was in progress one at a time, each for the length of its external call.

**Late requests.** A migration or a decoder has no due time unless a workflow waits for it. It is tracked only if its request comes within 1 s of the failover, as the repeat of a forwarder or a client does.
A longer period costs each start and each new session a round trip to the control group, so it is ten minutes only after a crash that was reported without a name, which the control group tells the processes.
After a `SIGKILL`, which looks like a machine's failure, a later request still ends a process each time.

**One suspect in two processes.** A decoder that uses up the memory took three crashes in some runs in which the first process was restarted at once. The last two came within 0.5 s of each other. Probably the restarted process took the slot back
and got the repeated request, while the other was still decoding: nothing keeps a suspect from running in two processes. Without the restart, 18 of 18 runs took two. It depends on timing, so it has no test.

**Tests.** `known_issue_workflow_whose_thread_aborts_beside_another_is_paused_after_two_crashes` and `migration_whose_thread_aborts_fails_although_its_requests_come_late` in the ledger example's `crashes.rs`.
The expected failures for late requests are `known_issue_migration_that_kills_its_process_fails_although_its_requests_come_late` and
`known_issue_input_whose_decoder_kills_its_process_is_refused_although_its_requests_come_late`.
