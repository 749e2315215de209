# `recover-store` refused a survivor although the quorum was lost

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Node 3 was gone and node 2 had an old disk. On node 1, `--lost-nodes 3` failed with "no group loses its majority with node 3".

**Cause.** The command judged from one disk, which does not show what another survivor has lost.

**Fix.** The command only records the request. The survivors' plan decides from all reports, and leaves a shard with an intact majority unchanged.

**Tests.** `intact_survivor_recovers_beside_one_with_an_old_disk`. `lagging_survivor_resumes_alone_reuses_no_object_key_and_grows_again` asserted the refusal, and now asserts that the command names the node that it awaits.

**Cost.** A needless recovery with one lost node is no longer refused. It loses no step, and removes that node from the map.
