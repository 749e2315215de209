# A restore failed with the default file limit, and on a slow link

**Found by** an independent model tester of bulk storage, who restored 16 shards.

**How it showed.** Under `ulimit -n 1024` the restore reported that no leader answered. On a link of 5 MB/s it failed with `no response
within 10s` while planning.

**Cause.** Each shard read 64 indexes at once: 1,024 connections, which left no descriptor for the store nodes. They shared the link, but
each had a fixed timeout.

**Fix.** `Bucket` admits 128 reads at a time. Its attempts time out for lack of progress, and the timeout doubles. `backup restore` and
`backup verify` raise their soft limit on open files, as `serve` does.

**Test.** `slow_reads_of_all_shards_succeed_with_bounded_concurrency` in `crates/backup/src/bucket.rs`.

**Cost.** Fewer reads are in flight. The effect on the duration of a restore was not measured.
