**Status.** Fixed.

# A suite that had passed counted as failed

**Found by** a full run of the tests on a busy machine.

**Symptom.** `tools/run-tests` named two suites as failed whose logs ended with success, after `wait: pid 27836 is not a child of this shell`.

**Cause.** The script asked Bash for each suite's exit status by its process id, minutes after some had ended, and Bash no longer had two of them. The machine's 32,768 ids had wrapped around several times, but that was not shown to be the reason.

**Fix.** A suite that succeeds creates a file, and the script waits for all jobs at once. A suite that fails or is killed creates none. There is no test, since the loss cannot be caused at will.
