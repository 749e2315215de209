# The test of a lost control group failed now and then

## Who found it

A run of the Rust suite on a loaded machine.

## How it showed

`lost_majority_of_only_the_control_group_acknowledges_no_change` timed out waiting for the refusal "no shard answers". With 20 copies at once, 27 of 120 runs failed, and 12 of 60 at `99929255`.

## Cause

The lost nodes acknowledged nothing in any run. In the failing ones every refusal was "shard 0 lacks the history of a forced recovery": the serving process had recorded a shard's new generation before the test killed it.
That check comes first, so the check of the control group, which the test is about, never ran. A forced recovery also recovers a shard whose surviving majority is not intact. A second reader suspects that the kill right after the drain sometimes leaves such a shard, with an unapplied membership change; that is not confirmed.

## Fix

Such a run repeats the setup, up to 20 times. Every attempt still fails on an acknowledged change, and the test passes only after both of its original refusals. 100 of 100 runs passed, with 20 at once.
