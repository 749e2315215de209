# After two losses, a redelivered signal was listed as `(other)`, and credited twice

**Found by** an independent model tester.

**Symptom.** A release delivered a signal again, after a client had signalled another workflow of that session. Then the sender's shard lost the send. The report lacked the signal, and the client's repeat of the sender did not pause.

**Cause.** The report took the inbox rows above the previous state's highest sequence number. A redelivered signal has that of its first arrival.

**Fix.** If the step's journal entry shows an accepted signal and no such row has it, the report looks for the entry's hash among the last signal of each workflow. Comparing both inboxes would read them whole for every state.

A session restore's search of pruned runs makes the same assumption. By the code, it then names that signal as lost and refuses the restore. That was not run.

**Test.** `recovered_messages::redelivered_signal_is_listed_after_the_loss_of_its_sender`.

**Cost.** One scan of the inbox for each such signal. It was not timed.
