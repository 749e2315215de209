"""Lost requests, lost replies, duplicates and delays."""

import asyncio
import json
import time
from contextlib import closing
from pathlib import Path

import httpx
import pytest

from conformance.cluster import Server, build_session_url
from conformance.driver import Connect, Session, expect_error
from conformance.proxy import Disconnection, Forward, Proxy, Reply, duplicate_request, lose_reply, lose_request

INSERT = "INSERT INTO t VALUES (1)"
SCRIPT = {"steps": [{"signal": "go", "statements": [{"sql": INSERT}]}] * 2}


def recreate_session(url: str) -> None:
    httpx.delete(url, timeout=60).raise_for_status()
    httpx.post(
        f"{url}/transactions", json={"statements": [{"sql": "CREATE TABLE t (a)"}]}, timeout=60
    ).raise_for_status()


def test_step_commits_once_through_lost_messages_and_duplicates(session: Session, proxy: Proxy, transport: str) -> None:
    proxy.inject(lose_request, lose_reply, lose_reply, duplicate_request)
    assert session.transact(INSERT).lsn == 2
    first = proxy.attempts[0]
    assert first.key and first.bound_sequence and first.transport == transport
    assert [(attempt.key, attempt.bound_sequence) for attempt in proxy.attempts] == [
        (first.key, first.bound_sequence)
    ] * 4
    assert json.loads(proxy.send_copy(first).body)["lsn"] == 2
    assert session.query("SELECT * FROM t") == [(1,)]


def test_attempts_of_a_start_share_one_key(session: Session, proxy: Proxy) -> None:
    proxy.inject(lose_reply)
    assert session.call("start_workflow", "w", "sql_script", SCRIPT)["is_started"] is True
    first, second = proxy.attempts
    assert first.key is not None and first.key == second.key
    assert session.call("start_workflow", "w", "sql_script", SCRIPT)["is_started"] is False
    assert session.call("cancel_workflow", "w")["is_started"] is None
    assert session.call("start_workflow", "w", "sql_script", SCRIPT)["is_started"] is False


def test_signal_is_delivered_once(session: Session, proxy: Proxy) -> None:
    session.call("start_workflow", "w", "sql_script", SCRIPT)
    proxy.inject(lose_reply, duplicate_request)
    session.call("signal_workflow", "w", "go", 1)
    # The workflow would have ended after a second delivery, and would refuse this signal or not journal it.
    session.call("signal_workflow", "w", "go", 2)
    url = f"{build_session_url(proxy.target_url, session.id)}/workflows/w"
    assert httpx.get(f"{url}?wait_ms=60000", timeout=70).json()["status"] == "completed"
    entries = httpx.get(f"{url}/journal", timeout=60).json()["entries"]
    assert [entry["output"] for entry in entries if entry["kind"] == "signal"] == [1, 2]


def test_late_copy_of_a_refused_signal_is_refused(session: Session, proxy: Proxy) -> None:
    with expect_error("not_found", "not_committed"):
        session.call("signal_workflow", "w", "go", None)
    session.call("start_workflow", "w", "sql_script", SCRIPT)
    assert proxy.send_copy(proxy.attempts[0]).status == 404


def test_snapshot_is_created_once(session: Session, proxy: Proxy) -> None:
    proxy.inject(lose_reply, duplicate_request)
    session.call("create_snapshot")
    copy_reply = json.loads(proxy.send_copy(proxy.attempts[0]).body)
    page = httpx.get(f"{build_session_url(proxy.target_url, session.id)}/snapshots", timeout=60).json()
    assert [snapshot["snapshot_id"] for snapshot in page["snapshots"]] == [copy_reply["snapshot_id"]]


def test_write_without_a_key_is_not_repeated_after_a_lost_reply(session: Session, proxy: Proxy, tmp_path: Path) -> None:
    path = tmp_path / "empty.db"
    path.touch()
    for call in (["clone_to", f"{session.id}-copy"], ["import_database", str(path)], ["delete"]):
        proxy.inject(lose_reply)
        with expect_error("transport", "unknown"):
            session.call(*call)
    assert len(proxy.attempts) == 3


def test_outcome_stays_unknown_after_a_later_refusal(session: Session, proxy: Proxy) -> None:
    async def refuse_request(_: Forward) -> Reply:
        problem = {"status": 403, "code": "forbidden", "detail": "", "retryable": False, "outcome": "not_committed"}
        return Reply(403, {"content-type": "application/problem+json"}, json.dumps(problem).encode())

    proxy.inject(refuse_request, lose_reply, refuse_request)
    with expect_error("forbidden", "not_committed"):
        session.transact(INSERT, key="k")
    with expect_error("forbidden", "unknown"):
        session.transact(INSERT, key="k")
    assert session.transact(INSERT, key="k").lsn == 2


def test_attempt_without_a_reply_times_out_and_is_repeated(proxy: Proxy, connect: Connect, session_id: str) -> None:
    async def withhold_reply(forward: Forward) -> Reply:
        await forward()
        return await asyncio.Future()

    proxy.inject(withhold_reply)
    assert connect(proxy.url, timeout_s=1).get_session(session_id).transact("CREATE TABLE t (a)").lsn == 1
    assert len(proxy.attempts) > 1


def test_slow_step_of_a_live_process_is_sent_once(proxy: Proxy, connect: Connect, session_id: str) -> None:
    async def delay_request(forward: Forward) -> Reply:
        await asyncio.sleep(1)
        return await forward()

    proxy.inject(delay_request)
    connect(proxy.url).get_session(session_id).transact("SELECT 1")
    assert len(proxy.attempts) == 1


@pytest.mark.parametrize("is_created_again", [False, True])
def test_retry_does_not_run_after_a_delete(session: Session, proxy: Proxy, is_created_again: bool) -> None:
    url = build_session_url(proxy.target_url, session.id)

    async def delete_session_and_lose_reply(forward: Forward) -> Reply:
        assert (await forward()).status == 200
        await asyncio.to_thread(lambda: recreate_session(url) if is_created_again else httpx.delete(url, timeout=60))
        raise Disconnection

    proxy.inject(delete_session_and_lose_reply)
    with expect_error("session_deleted", "unknown"):
        session.transact("SELECT 1")
    assert httpx.get(url, timeout=60).json().get("lsn") == (1 if is_created_again else None)
    assert session.transact("SELECT 1").lsn == (2 if is_created_again else 1)


def recreate_session_and_wait(server: Server, session_id: str) -> None:
    """Returns once `server` knows a sequence from after the delete."""
    url = build_session_url(server.url, session_id)
    recreate_session(url)
    status, deadline = httpx.get(url, timeout=60).json(), time.monotonic() + 60
    # Each process polls the sequence, and the uid is one of its values.
    while httpx.get(f"{server.url}/v1/slots").json()["sequences"][status["shard"]] < int(status["uid"], 16) % 2**48:
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_write_that_meets_a_silent_process_succeeds_in_a_session_that_was_created_again_earlier(
    proxy: Proxy, connect: Connect, servers: list[Server], session_id: str
) -> None:
    connect(servers[1].url).get_session(session_id).transact("CREATE TABLE t (a)")
    recreate_session_and_wait(servers[1], session_id)
    proxy.is_silent = True
    with closing(Proxy(servers[1].url)) as other_proxy:
        # A new client asks its first URL for the sequences.
        assert connect(proxy.url, other_proxy.url).get_session(session_id).transact(INSERT).lsn == 2
        assert "0" not in {attempt.bound_sequence for attempt in proxy.attempts + other_proxy.attempts}


def test_lost_reply_is_retried_in_a_session_that_was_created_again_earlier(
    session: Session, proxy: Proxy, connect: Connect, servers: list[Server]
) -> None:
    recreate_session_and_wait(servers[0], session.id)
    client, deadline = connect(proxy.url), time.monotonic() + 60
    # The client waits only briefly for the sequences, so on a loaded machine it may need another fetch.
    while not proxy.attempts or proxy.attempts[-1].bound_sequence == "0":
        assert time.monotonic() < deadline
        client.get_session(f"{session.id}-other").transact("SELECT 1")
    proxy.inject(lose_reply)
    assert client.get_session(session.id).transact(INSERT).lsn == 2
    assert not proxy.has_pending_faults()
