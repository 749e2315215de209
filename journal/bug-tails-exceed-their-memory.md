# Tails outgrew `--tail-memory` while bulk storage was slow

**Found by** an independent model tester of large fleets.

**How it showed.** Twelve large ledgers with small steps took up to 1.7 GiB against a limit of 512 MiB.

**Cause.** The memory sweep can neither checkpoint nor evict a session while a job replaces its tail, and that job waited for bulk storage. Admission looked only at the session's own limit. Separately, a checkpoint of a reloaded tail rebuilt all its pages outside every budget.

**Fix.** While the tails exceed their limit and what they may borrow, a session with such a job and over 2 MiB of tail takes no step. It requests a checkpoint, which ends a slow promotion of the tail. Rebuilt pages are charged to the budget, and reserve from half of it first. The same case now peaks at 514 MiB, and refuses 204 of 881 steps.

**Test.** `tails_stop_growing_while_their_checkpoints_are_stalled_above_the_budget` and `few_loaded_tails_are_rebuilt_at_once` in `crates/pages/tests/owner/memory_limits.rs`.

**Cost.** Such steps wait for up to 2 s and then get `overloaded`. After a failover, about three checkpoints of 64 MiB run at once.
