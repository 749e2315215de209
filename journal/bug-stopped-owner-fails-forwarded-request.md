# An owner that had stopped failed a forwarded request

Found through one failure of `unreadable_page_delays_a_step_and_is_not_its_result` on a loaded machine, with `unavailable` and "this process has stopped". I did not see that test fail again; the test below forces the same error.

**Cause.** A `Server` that is dropped stops its engine at once, but its open connections can still serve a request. The engine still had its slot assignment, so its refusal was not marked as a lost ownership,
and the forwarding process passed it to the client instead of retrying on the successor. No data was at risk.

**Fix.** An `unavailable` reply to a forwarded request is marked if the process is no longer the owner. Marking it in `Engine::open_session` was rejected, because the stopped process would then retry its own requests until the failover timeout.

**Test.** `owner_that_has_stopped_tells_the_forwarder_to_retry`.

**Cost.** None for a request that succeeds.
