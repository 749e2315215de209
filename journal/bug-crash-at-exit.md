**Status.** Fixed.

# A command died of SIGSEGV at its exit

**Symptom.** Once, at a load average of 150, a command that should have printed a refusal printed nothing. The kernel logged a read fault of the main thread in libc, at an address that ends in `9c8`.

**Cause.** With glibc 2.36 a thread's descriptor lies at an address that ends in `6c0`, and its `cancelhandling` field is `0x308` bytes further. `pthread_detach` marks a thread as detached and then reads that field. If the thread exits between the two,
it frees its own stack, which holds the descriptor (glibc's bug 19951). Tokio's `shutdown_background` tells all workers to exit and then drops their handles, so each command ran that race once for each core. An independent check confirmed the instruction. A test would have to delay the C library there, so there is none.

**Fix.** A command leaks its runtime, as a serving process already did. No thread exits before the process does.

**The watchdog's standby** was shut down the same way, up to 1.5 times a second, and its thread exits as soon as it has no work. I first judged that harmless. But with a delay of 300 ms at that instruction and no cache of thread stacks, serving processes died
every few seconds, and with the default cache none did in 313 calls. A SIGSTOP is such a delay, so this may explain two serving processes that vanished around one without a log line. The thread now shuts its own pool down before it exits, under a lock that the other side also takes.
To park the thread until its standby is dropped was rejected: one hung section would keep a whole chain of successors alive.

**Elsewhere.** The heartbeat's and the archivers' runtimes, and a store node's disk threads, were detached when their node ended. `join_in_background` now joins them on a thread whose handle is leaked.
`drop_detaches_no_thread_and_does_not_wait_for_a_task` replaces `pthread_detach` and counts its calls: six before, and none now.
