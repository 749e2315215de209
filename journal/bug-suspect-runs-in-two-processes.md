# One suspect ended several processes at once

**Found by** an intermittent failure of the decoder's crash test, which was then changed not to restart its processes.

**Symptom.** An input whose decoder uses up the memory ended three processes instead of two, if the first was restarted at once. Sent to 17 sessions after the first crash, it left too few processes to answer.

**Cause.** The restarted process took its slot back and got the repeated request, while the second was still decoding. Nothing kept a suspect from running in two processes.

**Fix.** From cluster version 6, a process *claims* suspected code before it runs it. The control group grants the claim only if no other process tracks that code, and the process asks every 100 ms until it has it, or the code is blamed.
This covers migrations and workflows too. Asking first and tracking afterwards would have needed no new event, but processes that get the input together would all have passed.

**Cost.** Suspected code starts two round trips later. It waits for up to 30 s while another process runs it, and not at all without the control group. Other code pays nothing.

**Tests.** `start_whose_input_ends_the_process_in_its_decoding_is_refused_in_every_session` restarts its processes again, and `suspected_input_is_decoded_in_one_process_at_a_time` is new, both in the ledger example's `crashes.rs`.
