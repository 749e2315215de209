# A leader that could not commit kept its leadership

**Found by** a model tester who combined partial partitions with stalled disks. 0.4.0 has the bug too.

**Symptom.** A healthy, connected majority committed nothing, and no handover was logged. No step was lost.

- Five replicas: the leader could not reach two followers, and a third had a stalled disk. It lasted until one fault ended.
- Three replicas: the leader had a stalled disk and could not reach one follower. It lasted 35 to 38 s.

**Cause.** A stalled node answers heartbeats, so the leader heard a majority, and the follower that heard it refused the others' pre-votes. Lag was measured against the commit index, which had stopped too.
Only a waiting *collection* made a leader hand over for an unreachable voter.

**Fix.** A commit index that has waited for 0.8 s does so too. The successor must have stored an uncommitted entry, since a stalled follower shows no lag then, and must reach all voters. Among five, any such follower
will do after 5 s, because the second faulty node may be dead. While a voter lags, leadership no longer returns to a preferred replica that reaches fewer voters than the leader, which would have cost an election every 30 s.

Stepping down was rejected: a group of three with one dead node and one full disk would lose its leader, and gain nothing. A handover is always safe, so the model check is unchanged.

**Cost.** A group of five with two absent voters and a stalled third has no quorum either way, but can now lose its leader too.

**Tests.** The last three of `crates/store/tests/store/scenarios/stalled_disks.rs`.
