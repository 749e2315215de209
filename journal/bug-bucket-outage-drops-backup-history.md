# In an outage of the bucket, the backup drops acknowledged steps

**Status.** Fixed for a healthy bucket and for the count of 1,024 images. The rest is under "Open".

**Found by** an independent model tester of suspected bugs.

**Symptom.** With a hot budget of 40 MiB, four small sessions each rewrote 200 kB 100 times during an outage of 5 s. No step was refused, and 85 of 100 acknowledged LSNs were in a
listed gap of the backup. With 4 GiB there was none. Eight writers of 1.5 MB caused gaps on a healthy bucket in one of two runs.

**The rule.** A gap is accepted only if the bucket is failing and the free hot budget is used up. The first symptom is that case: refusing those steps would make small ledgers depend on the bucket.
Its expected failure asserted such a refusal, and is deleted; `large_steps_commit_while_the_archiver_is_stopped` asserts the opposite. Three other causes broke the rule.

| Cause | Fix | Test, in `crates/pages/tests/owner/backup_backpressure.rs` |
| --- | --- | --- |
| [The throttle](backup-backpressure.md) starts at half of the room, and a burst can exceed the other half | A commit that is large for its shard reserves room first (`crates/pages/src/backup_room.rs`). Without room it waits for an upload, unless the queue's start has stood still for 4 s | `burst_above_half_of_a_small_budget_leaves_no_gap_on_a_healthy_bucket` |
| A throttled commit proceeded after 4 s, so enough writers exceeded any upload rate | It waits for up to 16 s while the queue's start moves | `writers_that_wait_for_over_four_seconds_leave_no_gap_on_a_healthy_bucket` |
| The shard dropped its queue at 1,024 images of a session | From cluster version 6 it counts none. An acknowledgement removes a session's pins in one update instead of one each, which was quadratic. Each further image of a throttled session waits 1 ms longer, up to 4 s, since every edit visits the pins | `over_a_thousand_images_of_one_session_leave_no_gap_if_the_budget_has_room` |

**Rejected, on paper.** A refusal of credit and of staged blobs in the shard would be exact across processes. But the shard has no clock that tells a failing bucket from a busy one, and a denial of credit fails a step.

**Cost.** A large commit sends two more queries, and a process checks one at a time for each shard. On a shard whose room is below eight such commits, they follow the uploads. In an outage one waits 4 s before the first gap, and again every 30 s.

## Small commits waited behind large ones

A model tester found that the first fix made a commit of 80 kB wait for the fair lock behind every commit of 3 MB that had no room. At a latency of 500 ms, 24 requests were unanswered after 60 s. No release had this.

The holder of the lock now publishes an allowance after each poll, from which later commits reserve without a query. Together they take at most a quarter of the largest room during its wait.
They cannot starve it, because it proceeds once the events before its first poll are uploaded, whatever has passed it. The test is `commits_that_have_room_pass_larger_ones_without_a_gap_or_starvation`.

Two ledgers of 80 kB beside twelve of 3 MB, with a budget of 64 MiB. One run each of a debug build on a loaded machine; none had a gap or an error.

| Bucket latency | Small steps | Their median and maximum | Large steps | Their median and maximum |
| --- | --- | --- | --- | --- |
| None, 20 s, before | 54 | 0.19 s, 21.8 s | 57 | 3.9 s, 10.3 s |
| None, 20 s | 2,601 | 0.06 s, 0.3 s | 112 | 2.4 s, 3.0 s |
| 100 ms, 40 s | 2,025 | 0.10 s, 3.3 s | 70 | 9.5 s, 12.8 s |
| 500 ms, 65 s | 3,018 | 0.54 s, 4.2 s | 68 | 15.0 s, 19.1 s |

In the last run the large steps are at their limit of 16 s, beyond which a step proceeds without room and can leave a gap.

## Open

- A session's pins are one stored value, each with a whole manifest, and a snapshot of the shard sends that value in one frame. So the shard still drops its queue when they reach 48 MiB and 1,024 images.
  By calculation, a session of 10 packs that runs nothing but such transactions takes over two days to get there, and one of 500 packs about 25 minutes. Storing a pin as the difference from the previous one would end it, and was not built.
  The expected failure is `known_issue_images_of_a_session_with_many_packs_leave_no_gap` in `crates/state/tests/state/history.rs`.
- Each process reserves an eighth of the room by itself, and a record counts twice, so bursts of many processes can still exceed the room. A model tester got gaps in 12 of 15 s on a healthy bucket with 8 processes, 16 ledgers of 0.9 MB and a budget of 64 MiB, and none with one process. 0.4.0 has them too.
  A reservation in the shard, or a share that depends on the number of processes, is untried. The expected failure is `known_issue_burst_of_many_processes_leaves_no_gap_on_a_healthy_bucket`.
- Small ledgers must commit in an outage, but staged commits and imports need not. A second model proposed that the serving process refuses those while the queue is stalled and has no room.
  That would keep the history whenever the small steps alone fit. It is untried, and has no test.

**Cost of letting commits pass.** A model tester ran twelve writers of 3 MB beside eight clients of 200 kB, on a budget of 64 MiB at a latency of 1 s. Four of four runs had a gap, and 77 to 196 large steps got `hot_tier_full`.
With the fair lock none of four had one, but the smaller steps waited for up to 60 s. Release 0.4.0 has the gap too. At 500 ms there was none in three runs. Steps of 50 kB, which reserve no room, left a gap in both builds.
