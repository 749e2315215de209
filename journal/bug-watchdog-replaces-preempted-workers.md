# The watchdog replaced workers that only waited for a CPU

**Found by** the month-end benchmark on sixty machines, where the median process replaced 52 workers a second.

**Symptom.** On a saturated machine `quirelog_replaced_workers_total` rose by up to 140 a second, although no code ran long. Each replacement starts a thread, and the section was then paused like a long one.

**Cause.** A section counted as long once two ticks had seen it, whatever its thread had done meanwhile.

**Fix.** A thread that is runnable and has had under half a tick of CPU time keeps its worker. [month-end-waste.md](month-end-waste.md) has the measurements.

**Test.** `worker_that_waits_for_a_cpu_stays_on_its_thread` in `crates/watchdog/tests/preemption.rs`.

**Cost.** The watchdog reads the CPU clock of each thread that is in a section at a tick. Code that spins with under half of a CPU is replaced later, in proportion.
