# One machine's wrong clock pruned idempotency keys

## Who found it

An independent model tester who checked recorded histories.

## How it showed

A serving process and one of three store nodes shared a machine, as in the Kubernetes manifests. With its clock 46 days ahead for a minute, a key that was a minute
old was pruned, and its retry committed again. With the clock behind, a repeated start ran a workflow again.

## Cause

The reference time was the median of the local clock and the first two answers. The store node on the same machine usually answers first, so that machine had two of three votes.

## Fix

The local clock has no vote. A check waits until a majority of the queried store nodes agree within 5 s. If none does, the reference is the answer that differs
most from the local clock: retention starts at the later of the two and ends by the earlier, so the right time lies between them whichever machine is wrong.

## Test

`store_node_on_the_same_wrong_machine_does_not_confirm_the_local_clock` in `crates/engine/src/clock/checked.rs`. The former median returns the wrong time for its inputs.

## Cost

With five store nodes a check waits for three answers instead of two. While clocks disagree and a node is silent, it waits for that node's timeout.
