# `sql_script` waited for a signal that cannot be sent

**Found by** an independent model tester of workflows.

**Symptom.** A script with `"signal": ""` was accepted and waited for ever.

**Cause.** Only the route that sends a signal checked its name.

**Fix.** The start checks the names too. A script that was already accepted replays as before.

**Test.** `routes::sql_script_that_waits_for_an_impossible_signal_name_is_refused`. There is no cost.
