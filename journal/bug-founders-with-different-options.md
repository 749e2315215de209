**Status.** Ended by [the comparison of replicas](state-hashes.md).

# Founding nodes with different options lost acknowledged steps

**Found by** an independent model tester of the operator's tools.

**How it showed.** One of three founders was formatted with a smaller `--hot-budget`; the manual asked only for the same `--members`. All nodes became ready. Once a shard had passed the smaller budget and
its leader had changed, queries returned 200 without acknowledged rows (4 of 5 runs). A different `--backup-retention` made the backup flip with the leader, and `--await-restore` on one node caused false reports of a rollback.

**Cause.** `init-store` writes its options into each replica's initial state at term 1, index 1, so Raft takes the states for equal. The replicas then accept and reject different entries of one log.

**Fix.** `init-store` records its options in `identity.json`. Before a node that has such a record sends a peer anything, it asks for the peer's (`GetFoundingOptions`). If they differ, both log the two sets and stay silent.
A group's first start needs all its voters, so one with unequal replicas acknowledges no step. With five founders, a reviewer saw the groups with equal replicas start and commit, with no wrong answer.

**Rejected.** Hashing the options into the default cluster id misses `--cluster-id`, which every restore uses. Exiting at a conflict would let one wrongly formatted disk stop the healthy nodes of a running cluster.

**Open.** Releases 0.1.0 and 0.2.0 recorded no options, and their initial states have been overwritten. Finding the difference now would take a comparison of the replicas' states at one log index, and the node
could still not tell which is right. That was not built. A founder that one of those releases formatted also passes the check of a new one. The changelog has the operator replace the disk of the node that differs, which then copies its replicas from the others.

**Test.** `founders_with_different_options_start_only_after_a_new_format`, for each of six options. `founders_that_an_earlier_release_formatted_with_different_options_do_not_start` is expected to fail. It runs the
same check without the record, which also shows that the first test fails without the fix.

**Cost.** One more connection and request per peer when a founding node starts. A new request in protocol 4, and an optional field in `identity.json`.
