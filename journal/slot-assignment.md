# Slot assignment and failure detection

## Problem

Every slot that moves costs its sessions a cold open. A failure must move slots at once and evenly; anything else should
move as few as it can. The choices below are checked by tests on a simulated clock. The constants are not tuned under load.

## Decisions

| Case | Choice | Rejected, and why |
| --- | --- | --- |
| A server dies | Its slots, ordered by shard, go round-robin to all survivors | Emptiest server first: one that just joined would take every cold open |
| A server joins | A tenth of its share each second, taken evenly from every shard | A fixed number of slots a second: too slow for 3 servers, or instant for 60 |
| The cluster starts | Each join balances at once, until 5 s pass without one | Gradual moves: the first server would carry most of the load for ten seconds |
| Uneven load | After ten rounds well over the mean, busy slots are swapped for idle ones; [sixty-machines.md](sixty-machines.md) revises the measure and the limits | One-way moves: balancing by count would undo them |
| One slot dominates | It stays, since it exceeds half the gap to the idlest server | Moving it only moves the overload |
| A restart under the same name | The new run registers once the old one is removed | Immediate replacement: two live processes with one name would evict each other forever |
| The leader is new, or saw no tick or no heartbeat at all for 300 ms | Every server gets a full 800 ms timeout | Trusting its clock: it would remove every server whose heartbeats wait in its sockets |

Replica placement is a local search that moves a replica only if that improves node health, zone spread or balance, in
that order. In the test that adds a sixth node to five, every move is onto the new node.
