# A process that had missed its drain got the only serving process excluded

**Found by** an independent model tester of the [fix for draining peers](bug-waiting-process-excludes-the-only-server.md).

**Symptom.** One of two serving processes was drained during a pause, and removed as silent. When the other's socket writes were delayed by 80 ms, it left the map too. No session had an owner, and a step got `unavailable`.

**Cause.** The paused process never saw a map with its drain, so its heartbeats did not report one. The control leader remembered the drain and did not register it again, but counted it as a healthy peer.

**Fix.** A process whose drain the leader remembers is nobody's peer.

**Test.** `control_health::removed_server_that_missed_its_drain_does_not_replace_the_only_server`.

**Cost.** None.
