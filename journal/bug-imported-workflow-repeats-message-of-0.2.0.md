**Status.** Ended by [holding an imported session](held-imports.md).

# A resumed import repeats a message that 0.2.0 sent

**Found by** an independent model reviewer of the import fixes.

**How it shows.** 0.2.0 exports a sender before a transfer's `call`, and the target after the deposit. In a new cluster the transfer pauses, and after `resume-all` there are two deposits for one withdrawal.
With this release as the source, the pause is the same and there is one deposit. Under plain load, 2 of 3 moves from 0.2.0 had a double deposit, and none of 6 from this release.

**Cause.** 0.2.0 draws a callee's id at random, so the id that the repeat derives (`derive_callee_id`) matches no workflow in the target. The sender's export precedes the step and has no record of it.

**Fix.** The messages of a workflow whose export names no session carry the end of that export's outbox. If the target has a receipt beyond it, and a workflow of the same name and input that an earlier release started,
the new workflow pauses before its first step, and `resume-all` leaves it out. It is not dropped, because the earlier one may be another payment of the same amount.

**Test.** `resumed_workflow_does_not_repeat_a_message_that_was_sent_with_a_random_callee_id`, on exports that are edited to look like those of 0.2.0.

**A gap in that fix**, found by another model reviewer in 3 of 3 runs: if 0.2.0 sent the message and this release received it, nothing was held, and the ledger had two deposits.
The search took only rows that 0.2.0 had stored, and the test hid that, because the fix had changed it to edit `start_hash` as well as the id. The search now also takes the rows that this release stored,
except those from after the target's import and those whose id the sending workflow derived. `repeat_of_a_message_with_a_random_callee_id_is_held_if_this_release_received_it` shows the fix,
and `equal_messages_after_an_import_do_not_hold_each_other` the exceptions.

**Cost.** After such a receipt, each of these messages reads up to 10,000 workflow rows, and is held if the target has more that could match. The operator decides on each held workflow.
An equal message that this release received from another workflow also matches, since its id cannot be told from a random one. A sender whose export records its id is never held this way.

**Still open** if the repeat comes from a workflow that is not in its session's export, but is started again by a message. That workflow is new, and the export may not even have the origin under which 0.2.0 sent its messages.
Only a search without the receipt's evidence, for every workflow that descends from an imported one, could find the first message. That was not built.
`relay_that_its_export_lacks_does_not_repeat_a_message_that_was_sent_with_a_random_callee_id` is expected to fail.

**Also open** if the sender's export records its id and 0.2.0 runs the sender afterwards, during an upgrade or after a rollback. Such an export looks like one whose source derives its ids.
A search for every imported sender would bring [needless holds](bug-holds-recur-after-a-move.md) to moves that never involved 0.2.0, so it was not built.
`sender_whose_export_records_its_id_does_not_repeat_a_message_with_a_random_callee_id`, the test's first form, is expected to fail.
