# The copy of a called workflow answered its source's caller

## Who found it

An independent model tester of the fix of [restored exports](bug-restored-export-repeats-transfer.md).

## How it showed

A session with a waiting callee was imported under another id. The copy was cancelled, or timed out, and the real caller got that error and refunded, while the real callee credited.

## Cause

A copy paused before a `send`, a `call` and an external call, but not before its reply, and a caller matches a reply only by the callee's id.

## Fix

A copy with a caller pauses instead of finishing, and one that is cancelled by force sends no reply.

Rejected: accepting a reply only from the call's target. A ledger that has moved to a new id could then never answer.

A session whose workflows were all started by an earlier release does not record its id, so nothing in its export tells a copy from a restore. Its workflows count as copies under any id.
The target's tombstone is no evidence, since a new cluster has none and a staging id has one. Recording the id at an export would make a read a write.

## Test

`restore::copy_of_a_called_workflow_does_not_answer_the_caller_of_its_source` in `crates/quirelog/tests/http`, which fails without the fix.
`copy_of_a_workflow_from_an_earlier_release_pauses_before_its_message` covers the earlier releases.

## Cost

One lookup for each reply. The restore of an earlier release's export needs a resume for each workflow that sends, calls or replies.
