# `continue_as_new` let the sender's next workflow begin

**Found by** an independent model tester of workflows.

**Symptom.** A session sent a batch job and then a close. The close ran after 2 to 7 of the 20 batches.

**Cause.** Every exit of the function released the next workflow from that sender, including the exit that restarts it.

**Fix.** That exit no longer does. The next run releases it when it ends, pauses, makes an external call or waits.

**Test.** `messages::continue_as_new_does_not_let_the_next_workflow_begin`.

**Cost.** A workflow that restarts without ever waiting holds back its successors, as a loop always did.
