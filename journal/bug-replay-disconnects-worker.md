# A long replay disconnected its worker

**Found by** an independent model tester. A TypeScript workflow computed for 15 ms before each of 300 steps, and then waited. Each replay lost the worker's stream, and after five the workflow was paused.

**Cause.** The up to 256 activations of one message ran without a pass of the event loop, so no ping left for more than 2.5 s. Python's `start_worker` had the same fault. Its `run_worker` pings from the watchdog.

**Fix.** In TypeScript, a turn ends with a pass of the event loop once 50 ms have gone by without one. A pass after every turn would make [each entry wait for the worker's other I/O](typescript-turns.md#ending-a-turn). Python pings between activations, every 0.1 s.

**Tests.** "the event loop runs between the slow activations of a replay" in `production-closures.test.ts`, and `test_long_replay_keeps_the_streams_of_a_worker_without_a_watchdog` in `test_production_closures.py`.

**Cost.** One read of the clock for each replayed entry.
