**Status.** Fixed.

# A worker's test engine moved its clock past a workflow that could run

**Symptom.** The TypeScript tutorial's test, which crashes at every commit, once counted one reminder instead of two. A loop of that test failed 2 of 400 times.

**Cause.** The loader found no worker, and then asked whether the test server was still waiting for one. If the worker had reconnected between the two, the workflow recorded a wait for a worker, which has no wake time, and was woken in the next commit.
That is harmless in a cluster. But the test engine took the first commit for idleness, and returned or moved its clock.

**Fix.** The loader places the run again if a worker for it has connected meanwhile.
The loop then failed 0 of 1,600 times. The race needs two threads to interleave, so no test forces it.
