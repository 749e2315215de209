# Two empty disks wait for a voter that died long before

Five replicas lie in zones of two, two and one. The zone of one is down for longer than `--restrict-quorum-after`, and then both machines of another zone return on empty disks. The shard waits for the dead node, although
the two intact replicas hold every step. So it does with two old disks that are known to be superseded. Three replicas resume here, because the survivors have restricted their quorums. Nothing is lost.

Only a bare majority restricts itself, and four of five are none. So the census must assume a quorum of the dead voter and the two lost disks.

## Why a restriction of four voters is no fix

Call the intact voters A and D, the emptied ones B and C, and the dead one E. Two promises conflict:

1. After E's long silence, A and D resume beside B and C on empty disks.
2. Any three of five serve: if A and D fail and E returns, B, C and E do.

Suppose both held. A and D are only cut off when E returns, and B, C and E commit a record. E dies again, B and C are emptied, and the partition ends. A and D have seen exactly what they see in the first case, so they serve
without the record, although E's disk has it. A restriction of four keeps the first promise by giving up the second, so it would trade this wait after three faults for one after two. Three replicas
[make that trade](bug-wait-for-a-third-node.md), which is why they resume here.

**Tests.** `two_empty_disks_wait_for_a_voter_that_has_committed_with_them_unseen` is that run, in `crates/store/tests/store/scenarios/five_replicas.rs`. The expected failure is
`known_issue_two_empty_disks_resume_long_after_one_voter_has_died`. It accepts only a wait that names E, and that E's start ends without a loss.
