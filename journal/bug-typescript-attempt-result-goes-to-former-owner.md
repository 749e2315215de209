# A TypeScript attempt's result went to a former owner

**Found by** an independent model tester of workers.

**How it showed.** After an owner was paused for 2 s, workflows stayed `running` without a timeout, and their worker could not drain.

**Cause.** An attempt had one receiver, so the former owner's late `start_attempt` replaced the new owner's run.

**Fix.** An attempt answers all runs that have asked for it, as in Python, and is aborted only when the last of them withdraws it.

**Test.** "the late request of a former owner does not take the result from the new owner's run" in `moved-runs.test.ts`.

**Cost.** None.
