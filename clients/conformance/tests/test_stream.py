"""What only the stream does, and the fallback to HTTP."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import pytest

from conformance.cluster import Server
from conformance.driver import Connect, Session, Statement, expect_error
from conformance.proxy import Disconnection, Fault, Forward, Proxy, Reply

pytestmark = pytest.mark.parametrize("transport", ["stream"])


def end_stream(*last_messages: dict[str, Any]) -> Fault:
    async def raise_disconnection(_: Forward) -> Reply:
        raise Disconnection(list(last_messages))

    return raise_disconnection


def test_repeated_statement_is_registered_on_one_stream(session: Session, proxy: Proxy) -> None:
    for number in range(10):
        session.transact(Statement("INSERT INTO t VALUES (?)", [number]))
    assert proxy.handshake_count == 1
    [[statement_id, parameters]] = proxy.frames[-1][-1]["statements"]
    registrations = {item["id"]: item["body"] for frame in proxy.frames for item in frame if item["type"] == "register"}
    assert (registrations[statement_id], parameters) == ({"sql": "INSERT INTO t VALUES (?)"}, [9])


@pytest.mark.parametrize("client_name", ["rust", "asyncio", "typescript"])
def test_requests_that_are_ready_together_share_a_write(session: Session, proxy: Proxy) -> None:
    proxy.frames.clear()
    session.call("query_concurrently", 50)
    assert len(proxy.attempts) == 50
    assert len(proxy.frames) <= 5


@pytest.mark.parametrize("status", [200, 400, 403, 502])
def test_requests_use_http_while_the_upgrade_is_refused(
    proxy: Proxy, connect: Connect, session_id: str, status: int
) -> None:
    proxy.handshake_refusal = status
    session = connect(proxy.url, retry_timeout_s=0).get_session(session_id)
    assert [session.transact("SELECT 1").lsn for _ in range(30)] == list(range(1, 31))
    assert {attempt.transport for attempt in proxy.attempts} == {"http"}
    assert 1 <= proxy.handshake_count < 15


def test_requests_use_http_if_an_accepted_upgrade_carries_no_frames(
    proxy: Proxy, connect: Connect, session_id: str
) -> None:
    proxy.silenced_stream_count = 1_000
    session = connect(proxy.url, retry_timeout_s=0).get_session(session_id)
    assert [session.transact("SELECT 1").lsn for _ in range(3)] == [1, 2, 3]
    assert {attempt.transport for attempt in proxy.attempts} == {"http"}
    assert proxy.handshake_count >= 1


def test_stream_is_used_again_once_the_upgrade_passes(proxy: Proxy, connect: Connect, session_id: str) -> None:
    proxy.handshake_refusal = 502
    session = connect(proxy.url).get_session(session_id)
    session.transact("SELECT 1")
    proxy.handshake_refusal, deadline = None, time.monotonic() + 100
    while proxy.attempts[-1].transport == "http":
        assert time.monotonic() < deadline
        session.query("SELECT 1")


@pytest.mark.parametrize("has_error", [False, True])
def test_request_is_known_not_to_have_run_only_after_a_close_without_an_error(
    proxy: Proxy, connect: Connect, session_id: str, has_error: bool
) -> None:
    problem = {"status": 500, "code": "internal_error", "detail": "", "retryable": False, "outcome": "not_committed"}
    close = {"type": "close", "error": problem} if has_error else {"type": "close"}
    proxy.inject(end_stream({"type": "drain"}, {"type": "unknown_type"}, close))
    session = connect(proxy.url, retry_timeout_s=0).get_session(session_id)
    with expect_error(outcome="unknown" if has_error else "not_committed") as caught:
        session.transact("SELECT 1")
    assert caught.value.retryable
    assert session.transact("SELECT 1").lsn == 1


def test_large_reply_is_joined_from_fragments_that_split_characters(session: Session) -> None:
    assert session.query("SELECT replace(hex(zeroblob(100000)), '0', '😀')") == [("😀" * 200_000,)]


def test_stream_is_replaced_only_if_it_answers_no_ping(
    session: Session, proxy: Proxy, connect: Connect, servers: list[Server]
) -> None:
    """A client closes a stream after 10 s of silence, so the two cases run side by side."""

    async def reply_late(forward: Forward) -> Reply:
        await asyncio.sleep(12)
        return await forward()

    with closing(Proxy(servers[0].url)) as other_proxy, ThreadPoolExecutor() as executor:
        other_session = connect(other_proxy.url, timeout_s=600).get_session(session.id)
        other_session.query("SELECT 1")
        other_proxy.silence_open_streams()
        retried_query = executor.submit(other_session.query, "SELECT 1")
        proxy.inject(reply_late)
        session.query("SELECT 1")
        assert (len(proxy.attempts), retried_query.result()) == (1, [(1,)])


@pytest.mark.parametrize("client_name", ["python", "asyncio", "typescript"])
@pytest.mark.parametrize("expect_changes", [-1, 1.5, True])
def test_repeated_invalid_statement_does_not_end_the_stream(
    session: Session, proxy: Proxy, expect_changes: Any
) -> None:
    for _ in range(3):
        with expect_error("local"):
            session.transact(Statement("SELECT 1", expect_changes=expect_changes))
    session.transact("SELECT 1")
    assert proxy.handshake_count == 1
