"""What a client does after a refusal by admission control."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from conformance.driver import Session, expect_error
from conformance.proxy import Fault, Forward, Proxy, Reply

PROBLEM = {"code": "overloaded", "detail": "refused by the proxy", "retryable": True, "outcome": "not_committed"}
CALL_COUNT = 100
# Enough to lower the limit below `CALL_COUNT`.
REFUSAL_COUNT = 60


def create_refusal(scope: str | None) -> Fault:
    """Its `Retry-After` exceeds the retry timeout."""
    headers = {"content-type": "application/problem+json", "retry-after": "3600"}
    if scope:
        headers["quirelog-overload-scope"] = scope

    async def refuse_request(_: Forward) -> Reply:
        return Reply(429, headers, json.dumps(PROBLEM).encode())

    return refuse_request


def test_retry_waits_for_retry_after_only_if_the_refusal_has_no_scope(proxy: Proxy, session: Session) -> None:
    proxy.inject(*map(create_refusal, ["process", "shard", "session", None]))
    with expect_error("overloaded", "not_committed"):
        session.transact("INSERT INTO t VALUES (1)")
    assert len(proxy.attempts) == 4


@pytest.mark.parametrize("scope", ["process", "shard", "session"])
def test_calls_that_wait_in_the_throttle_commit_once_each(proxy: Proxy, session: Session, scope: str) -> None:
    proxy.inject(*[create_refusal(scope)] * REFUSAL_COUNT)
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        lsns = executor.map(lambda _: session.transact("INSERT INTO t VALUES (1)").lsn, range(CALL_COUNT))
        assert sorted(lsns) == list(range(2, CALL_COUNT + 2))
