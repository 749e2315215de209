**Status.** Ended for the commands. A serving process can still meet the race in principle.

# A command died of SIGSEGV at its exit

**Symptom.** Once, at a load average of 150, a command that should have printed a refusal printed nothing. The kernel logged a read fault of the main thread in libc, at an address that ends in `9c8`.

**Cause.** With glibc 2.36 a thread's descriptor lies at an address that ends in `6c0`, and its `cancelhandling` field is `0x308` bytes further. `pthread_detach` marks a thread as detached and then reads that field. If the thread exits between the two,
it frees its own stack, which holds the descriptor (glibc's bug 19951). Tokio's `shutdown_background` tells all workers to exit and then drops their handles, so each command ran that race once for each core. This is inferred from the address: it was not reproduced, so there is no test.

**Fix.** A command leaks its runtime, as a serving process already did. No thread exits before the process does.

**Elsewhere.** The heartbeat's runtime, the watchdog's standby and a store node's read pool are also shut down that way. The first and the last end with their process, and a standby's thread is normally parked then. Such a crash loses nothing that was acknowledged.
