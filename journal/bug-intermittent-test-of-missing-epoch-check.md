# The test of a planted fencing defect failed now and then

## Who found it

An independent model tester who ran the whole suite repeatedly.

## How it showed

`processes::missing_epoch_check_on_commit_is_caught` failed in one of four full runs. The shard reported "rolled back" although no store node had
stopped, so the harness saw only `Liveness`. A shard that did so without the defect would stop for good, so that had to be ruled out first.

## Cause

A temporary build logged each record that a shard accepted from a former epoch, and each acknowledged record that it found missing. Of 120 runs on a
loaded machine, 13 failed, for two reasons:

- In 12 the shard reported a rollback. Each time it had just accepted a former owner's record, of the same session, at the LSN at which the session then
  stayed. That record displaced one that a quorum had acknowledged, so the owner's later records no longer applied. The report was right, and only the
  planted defect leads to it.
- In one, the harness did catch the defect, as a lost acknowledged step. The test did not list `Durability` among the rules that count.

## Fix

The two defects of fencing on writes switch off the shard's check of its history, as the defects of replication already do, so that the loss reaches the
harness instead of becoming a refusal. Both tests also accept `Durability`.

Rejected: accepting `Liveness`, which any unrelated hang would satisfy.

## Test

With the check switched off, both tests passed 100 of 100 runs on the same loaded machine.

## Cost

None. Release builds have no planted defects.
