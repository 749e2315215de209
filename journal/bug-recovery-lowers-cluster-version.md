# Running processes failed after a recovery that undid `set-version` or a move

**Found by** an independent model tester of the operator's procedures.

**Symptom.** The store disks were copied during an upgrade, and restored with a forced recovery after `set-version 4`. Serving processes that kept running then failed large steps, clones and promotions with
`internal_error`, and the backup stopped, while `/readyz` succeeded. With disks that preceded a move of the prefix, they refused the new prefix until a restart.

**Cause.** A process kept its last confirmed location for good, and wrapped commands in `AtLocation`, which needs cluster version 4. A process that had read the marker never moved the cluster, so that one that
was paused through a move cannot undo it.

**Fix.** A command is wrapped, and the location is polled, only while the current map has version 4. The other uses of the version in a serving process read the current map each time.
A running process repeats a move if it has confirmed a later one than the control group has, and no process has used the recorded location since the recovery. All checks of a move still apply.

**Tests.** `crates/cli/tests/durability/recovered_settings.rs`.

**Cost.** One more read of the map for each command that names a bulk object.
