# After a shard's restore, a transfer was credited twice

**Found by** an independent model tester.

**Symptom.** The repeated debit got another rowid, which was part of the message's input. In another case the target had been deleted since, and the sender refunded a paid call or ran it in a
successor.

**Cause.** A callee's id covers its input. A session restore records the undone messages, so that a rerun pauses before a changed one. The shard's settlement only listed them.

**Fix.** The release writes the same rows for each listed start whose parent was restored. A later fix added signals, whose receipt in the target's outbox names the sending workflow,
and passes the unrepeated rows to the next run, for a lost `continue_as_new`.

A client's repeat of a lost start still sent the message a second time, as a new workflow with other ids. The rows now wait in the session under the sender's workflow id for `--retention`, and the next workflow with that id takes them.
A signal and its receipt carry that id, so the report also names the sender of a signal that is lost or started again by a message. The receipt's target gives its session.

| Option for the repeated start | Result |
| --- | --- |
| Give its message the listed id, if the target and the input are equal | No pause, but a debit without a credit if the operator has reversed the first one, as the manual offers |
| Pause any new workflow that sends such a message | It pauses unrelated transfers to one target |
| **Pause the workflow that has the sender's id** | The id is the client's own statement that it is the same one |

**Still open.** The rows need the session, so a sender whose creation is repeated only after the release does not pause. Creating it at the release would keep its export from being imported. Messages of 0.3.0, and signals of 0.4.0, name no workflow.
[A lost child of the repeated workflow](bug-lost-parent-repeats-message-of-child.md) gets another id. The report lists all of these.

**Test.** ledger `shard_restore::restored_sender_pauses_if_it_cannot_repeat_its_lost_message`, `recovered_messages::recovered_sender_pauses_unless_it_repeats_its_listed_messages` and `repeated_start_of_a_lost_sender_pauses_before_its_message`.
The open case is `known_issue_lost_sender_whose_session_is_created_after_the_release_pauses`.

**Cost.** A signal and its receipt are longer by the sender's id. Each load of a workflow, and each start in a restored shard, makes one more indexed lookup. Neither was timed.
Messages within the restored shards are not listed. [The first version paused for them](bug-restored-shard-pauses-unchanged-sender.md).
