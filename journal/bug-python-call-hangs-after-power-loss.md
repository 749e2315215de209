# Python's long requests hang after a serving process loses power

**Found by** an independent model tester of the promises.

**Symptom.** A connection ended without a FIN or RST during `get_workflow_tree` and `search_workflows`. With `timeout_s=10`, both were still waiting 90 s after the process had
restarted, while other calls had succeeded.

**Cause.** These routes have a timeout of 3,600 s (`clients/python/src/quirelog/retries.py`), and the client's connections had neither TCP keepalive nor a health
check.

**Fix.** Both Python clients send a probe after 2 s of silence, and give up after 10 unanswered ones. A restarted machine answers the first with a reset. Node 20's agent enables keepalive for a request over plain TCP,
but not over TLS, so TypeScript had the same bug there. By its source, `reqwest` enables it by default.

**Tests.** `test_power_loss.py` closes a connection silently with `TCP_REPAIR`. Without the fix, both requests took their whole timeout. In TypeScript, `a request in progress has TCP keepalive`.
