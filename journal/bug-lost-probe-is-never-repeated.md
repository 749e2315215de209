# A probe for the leader that got no response was never repeated

**Found by** the simulator, in one of 600 seeds of the `backup` suite. It was not seen on real processes.

**How it showed.** A serving process had no control leader for 120 s, although one led and all store nodes were ready.

**Cause.** The store client sends a replica no probe while an earlier one is pending, and answered pings keep the link open. The simulator drops single frames between store
nodes, which includes those of a relayed client. TCP drops none, and a node answers each request that it discards, so no real trigger is known.

**Fix.** A link forgets a probe after one to two request timeouts. The failing seed then passed.

Rejected: closing the link, because the control leader takes the end of a heartbeat connection for the process's death; and exempting relayed connections in the simulator, which would weaken it.

**Test.** `a_lost_probe_is_repeated`.

**Cost.** One pass over a link's pending requests every 10 s; not measured. A response that takes longer than that may be ignored.
