# Intermittent failures of the end-to-end tests

## Problem

One of the 20 end-to-end tests failed once against SeaweedFS, in a run of 122 s on a busy machine. Its name and output were
lost. Every wait in these tests ends after 120 s, so it could have been a hang in the engine.

The suite was then repeated against SeaweedFS 4.18 with every log kept: two copies at once on ten cores, beside other tests.
Of the 32 runs that ended before the bucket was full, four failed, in three tests. None of the three uses SeaweedFS, since all inject bulk faults.

| Test | Failures | Duration of the run | Cause |
| --- | --- | --- | --- |
| `promotion_that_waits_for_bulk_storage_holds_up_no_merge` | 2 | 121, 122 s | A defect in the shard |
| `cold_pages_of_different_statements_are_fetched_at_the_same_time` | 1 | 123 s | Probably a step that started no prefetch |
| `outage_affects_only_cold_pages_and_an_owner_kill_during_it_loses_nothing` | 1 | 34 s | A wrong expectation |

The first two match the lost run. Which of them it was cannot be known.

## Credit made a shard promote small sessions

The test lowers the budget so that use is 70%, and expects the small session to be rewritten while uploads hang. It was known to
fail rarely, and the guess was that it read transient hot bytes. That was wrong: with six copies at once it failed in 17 of 160
runs, and passed and failed runs had the same hot bytes.

The enforced limit of a failed run showed 2.25 MiB of unspent credit in a share of 2.9 MiB. It had been granted under the old budget. A
shard promotes small sessions only when 73% of its share is bytes that nothing else can free, and it counted that credit among
them. So the small session was promoted instead of merged, and its upload held its maintenance lock long after the credit had expired.
In production, lowering a budget could have made small ledgers depend on bulk storage for no reason.

That rule now counts credit only up to the 3% that the current share would grant. The unchanged test then passed 266 of 266 runs
under the same load, and `credit_from_a_larger_budget_promotes_no_small_database` fails without the fix.

## Reads that were in flight for one second

The test polled for three concurrent reads, each of which took one second. It did not fail again in 471 runs under load, so both
possible causes were removed:

- A poll that is delayed for a second misses the reads. They are now held until they have been counted. Without the prefetch the test
  still fails.
- A step that exceeded its inline budget before its first miss started no prefetch, and read its pages one at a time with the session's
  lock held. A new test forces that, and timed out in the same way. The prefetch now starts after either kind of failed run.

The second is the likelier. A new test of the miss counters, with a similar first step, later failed twice in 30 runs of the suite. With
the metrics printed, 1 of 120 such steps had moved to a blocking thread before its first miss. Misses there are not counted, so that test now
repeats its queries until they run inline.

## A slot moved during a request

The test restarts a serving process and expects the next request to fail with the outcome `not_committed`. It got `unknown`. In a new
cluster the restarted process gets its slots at once, and after five seconds gradually. With six seconds more before the restart, the
slot moved during the request in three of six runs, and one of those failed in the same way. `unknown` is right for a forwarded request whose
slot moves, so the test now pins the slot first. Its assertions are unchanged.

## SeaweedFS filled up

After those 32 runs its 30 volumes were full, since some tests leave their objects behind. Every PUT then failed, and so did the tests that use it.
Later runs started with an empty directory.

## Result

With the engine of `718628b` and that last test change, 66 of 66 runs of the 22 tests passed against SeaweedFS: three copies at once on
ten cores, beside the store's process tests. Those ran 203 times, and `single_store_survives_a_kill` passed in each, so its one failure
remains unexplained.

## Three tests that failed on a loaded machine

Each ran in loops beside compilers, partly on two cores at the lowest priority.

| Test | Failures | Cause |
| --- | --- | --- |
| `steps_sent_to_a_paused_owner_...` | 2 of about 610 | A fault of the engine: a query was [refused as deleted](incarnations.md#a-first-attempt-that-is-ordered-after-a-delete). Fixed |
| The same | 2 more, in the same second | Unexplained. At a load average of 114, the resumed process logged nothing and did not rejoin within 120 s. About 500 later runs, set up to dump its threads, never hung |
| `isolation::endless_queries_...`, both | 1 of 19 | The tests. They waited for a timeout that counts CPU time, 4 s for each of several threads on one CPU, with a client that waits 60 s. They now cancel the endless queries, and the timeout has its own test. With one pool key for all sessions, the new test of two ledgers fails |
| `restarted_process_commits_during_a_bulk_outage` | 0 of about 7,000 | Not found. It also passed on tmpfs, and with random delays of up to 20 ms in the disk cache's writer and in its loading of files |
