**Status.** Fixed.

# The start of a repaired node stopped a healthy shard for good

**Found by** an independent model tester of the store.

**Symptom.** Three of six nodes failed in turn, and each was repaired before the next. Two came back on empty disks with their ids. When the third started on its own disk, a shard lost its leader,
and the status prescribed a forced recovery although all its replicas were intact.

**Cause.** A group forgot a removed node's incarnation, so the two nodes joined again with incarnation 1. The third still knew their earlier, higher ones. A replica believed any sender, and stored `superseded`. Two of three are a lost majority.

**Fix.** [A group never forgets an incarnation, and only a voter has evidence of a loss](incarnations-of-former-members.md).

**Tests.** `returning_nodes.rs` in `crates/store/tests/store/scenarios`. Its seeded schedule and its three scripts for this bug each failed with a false `superseded` before.
The random schedules had moved replicas, but never let a removed node come back on an empty disk after a reboot had raised its incarnation.
