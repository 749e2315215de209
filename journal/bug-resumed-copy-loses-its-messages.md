# A resumed copy's messages were dropped as repeats

## Who found it

An independent model tester of the fix of [restored exports](bug-restored-export-repeats-transfer.md).

## How it showed

An export was imported under two other ids and its workflows were resumed. Three sessions each sent a charge and called for an invoice number. There was one charge, and all three
got number 1. The release before gave three charges, so the fix had caused it.

## Cause

A callee's id was derived from the run, the step, the target and the input, which a copy shares with its source. The receiver took the copy's message for a repeat.

## Fix

The id also covers the sender's session id. A copy pauses before its first message, so whoever resumes it has decided that it acts by itself.

## Test

`restore::resumed_copy_sends_its_own_message_although_the_input_equals_that_of_its_source` in `crates/quirelog/tests/http`, which fails without the fix.

## Cost

A ledger that is restored under a new id and resumed repeats the messages that its source sent after the export, as it did before.
