# A call waited without end for a target that had lost all its workflows

**Found by** an independent model tester of recorded client histories, from the code.

**How it showed.** A waiting caller was imported into a new cluster, and its target with `engine_state=drop`. The call never ended. A forced recovery that loses the target's first workflow, or its creation, leaves the same state.

**Cause.** A session without workflow tables ignored `ResendReply`, and a lost session has no tombstone.

**Fix.** A target that exists creates the tables and answers that the outcome is unknown. For an absent target the caller decides the same, once the call was delivered and is a minute old.
An imported workflow keeps waiting instead [until it has found its target](bug-imported-call-outwaits-lost-target.md), which may be imported later. Any write that creates the target ends that wait at the next check.

**Tests.** `imported_call_ends_once_its_target_is_imported_without_workflows` and `delivered_call_ends_if_the_shard_has_lost_the_creation_of_its_target`.

**Cost.** One more shard query for each check of a call that is over a minute old.
