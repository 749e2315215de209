# The test of a shard restore under load failed now and then

## Who found it

A run of CI on a loaded machine.

## How it showed

`other_shards_keep_every_step_and_each_transfer_is_complete_or_reported` failed in a release with `session "ledger-14" has no message or call for "ledger-0"`.

## Cause

This is from reading the code; the failure was not reproduced. The fixture read a held session's targets and listed all of them in `deliver_to`. A held session still receives replies, and the other shards had just been released.
A reply between the two requests ends the call, and the release rightly refuses a name that is no target.

## Fix

The fixture lists only the `unconfirmed` targets, the only ones that need it. Those have a message in the outbox, which a held session does not send. Two tests of `crates/quirelog/tests/http` had the same race.
