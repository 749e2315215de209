# Python's long requests hang after a serving process loses power

**Status.** Open.

**Found by** an independent model tester of the promises.

**Symptom.** A connection ended without a FIN or RST during `get_workflow_tree` and `search_workflows`. With `timeout_s=10`, both were still waiting 90 s after the process had
restarted, while other calls had succeeded.

**Cause.** By reading: these routes have a timeout of 3,600 s (`clients/python/src/quirelog/retries.py`), and the client's connections have neither TCP keepalive nor a health
check.

**Not fixed.** Not yet attempted.

**Test.** None yet.
