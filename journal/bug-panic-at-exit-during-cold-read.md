# SIGTERM during a cold read logged a panic

Found by an independent model tester of request histories, and reproduced by a tester of the clients.

**Symptom.** A serving process got SIGTERM while scans waited for a slow bucket. In one of four exits it logged "A Tokio 1.x context was found, but it is being shutdown". The exit code was 0.

**Cause.** The process shut its runtime down without waiting for blocking threads. One of them then polled a timer of that runtime.

**Fix.** `App::serve` leaves the runtime to the process's exit.

**Test.** `blocking_read_can_wait_for_a_timer_until_the_process_exits`.

**Cost.** A program that continues after `App::serve` keeps the runtime's threads.
