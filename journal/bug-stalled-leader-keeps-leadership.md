# A leader with a stalled disk kept its shard down

## Who found it

An independent model tester of the store nodes.

## How it showed

With two healthy replicas, steps got `unavailable` for as long as the leader's stall lasted, and its `/readyz` stayed 200. It took either a blocked
fdatasync of a value file under load, or a blocked log during a membership change.

## Cause

The leader considered a handover only at the end of `reconcile_placement`, which returns early while entries are queued or a membership change is
pending. A stalled disk makes both permanent. A stalled flush was no reason for a handover at all, because the log kept up.

## Fix

Urgent handovers are evaluated before those returns. A flush that has run for 5 s, and blocks proposals, counts as a stalled disk. Such a replica also
refuses to take leadership over, or the preferred leader would get it back as soon as the shard is idle, and replicas that are all slow would pass it
around. `/readyz` fails during either stall.

Rejected: stepping down without a successor. A handover fails only if no follower keeps up, and then an election does not help.

## Test

`leadership_leaves_a_stalled_flush_and_returns_after_it_ends` and `leadership_leaves_a_stalled_log_during_a_membership_change` in
`crates/store/tests/store/scenarios/stalled_disks.rs`. Both fail without the fix.

## Cost

A stalled flush can still block a shard for up to 5 s. A node whose fsync takes over 5 s is unready meanwhile.
