# Running processes failed after a recovery that undid `set-version` or a move

**Found by** an independent model tester of the operator's procedures.

**Symptom.** The store disks were copied during an upgrade, and restored with a forced recovery after `set-version 4`. Serving processes that kept running then failed large steps, clones and promotions with
`internal_error`, and the backup stopped, while `/readyz` succeeded. With disks that preceded a move of the prefix, they refused the new prefix until a restart.

**Cause.** A process kept its last confirmed location for good, and wrapped commands in `AtLocation`, which needs cluster version 4. A process that had read the marker never moved the cluster, so that one that
was paused through a move cannot undo it.

**Fix.** A command is wrapped, and the location is polled, only while the current map has version 4. The other uses of the version in a serving process read the current map each time.
After a lost move a running process still refuses its prefix, which changes nothing. The manual now has the restart as a step.

**Failed attempt.** A running process repeated a move if it had confirmed a later one than the control group had, and no process had used the recorded location since the recovery. A reviewer paused a process
through two recoveries. It then moved the cluster to an abandoned prefix, and a confirmed session answered `corrupt_data` (2 of 2 runs). One that was paused through a second move could win with its stale prefix too.
The attempt only saved a restart, so it was undone.

**Tests.** `crates/cli/tests/durability/recovered_settings.rs`.

**Cost.** One more read of the map for each command that names a bulk object.
