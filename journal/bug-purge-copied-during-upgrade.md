# Clients repeated a purge that a process of the previous release could run late

Found from reading, by an independent model tester who reviewed the fix for [late copies](bug-late-copy-of-a-write.md). It was shown with mock servers only.

**Symptom.** During a rolling upgrade, a purge was sent again after an unknown outcome. Its stalled first attempt could then erase the history of a later incarnation.

**Cause.** The clients repeated a purge whenever they had a sequence for it. An upgraded process returns one, but a process of the previous release ignores it.

**Fix.** A purge is repeated only once the cluster has named itself, which it does from cluster version 4.

**Tests.** `purge_is_repeated_only_in_a_cluster_that_has_finished_its_upgrade`, and Python's `test_purge_is_sent_once_to_a_cluster_that_has_not_finished_its_upgrade`.

**Cost.** At cluster version 3, a purge fails with an unknown outcome if its reply is lost.
