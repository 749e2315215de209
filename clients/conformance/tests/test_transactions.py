"""Interactive transactions, and workflows in a commit."""

import asyncio
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest

from conformance.cluster import Server, build_session_url, fail_owner, run_cluster
from conformance.driver import Connect, Session, Step, expect_error
from conformance.proxy import Attempt, Disconnection, Forward, Proxy, Reply, duplicate_request, lose_reply, lose_request

# Appends the number of rows that it has read, which it returns.
APPEND_COUNT = [Step("execute", "SELECT count(*) FROM t"), Step("defer", "INSERT INTO t VALUES (?)")]
SCRIPT = {"steps": [{"signal": "go", "statements": [{"sql": "INSERT INTO t VALUES ('signalled')"}]}]}
WORKFLOWS = {
    "start": [{"id": "w", "name": "sql_script", "input": SCRIPT}],
    "signal": [{"id": "w", "name": "go", "payload": 7}],
}


def insert_competing_row(proxy: Proxy, session_id: str) -> None:
    url = f"{build_session_url(proxy.target_url, session_id)}/transactions"
    httpx.post(url, json={"statements": [{"sql": "INSERT INTO t VALUES ('other')"}]}, timeout=60).raise_for_status()


def move_session(servers: list[Server], session_id: str) -> None:
    url = build_session_url(servers[0].url, session_id)
    owner_name = httpx.get(url, timeout=60).json()["owner"]
    target = next(server for server in servers if server.name != owner_name)
    httpx.post(f"{url}/move", json={"server": target.name}, timeout=60).raise_for_status()


def get_workflow_status(proxy: Proxy, session_id: str) -> str | None:
    url = f"{build_session_url(proxy.target_url, session_id)}/workflows/w?wait_ms=60000"
    response = httpx.get(url, timeout=70)
    return None if response.status_code == 404 else str(response.json()["status"])


def test_read_and_deferred_write_take_two_requests(session: Session, proxy: Proxy, transport: str) -> None:
    assert session.run_transaction(APPEND_COUNT) == (0, 1)
    assert [attempt.transport for attempt in proxy.attempts] == [transport] * 2
    assert session.query("SELECT * FROM t") == [(0,)]


def test_function_runs_again_after_a_conflict(session: Session, proxy: Proxy) -> None:
    async def commit_another_step_first(forward: Forward) -> Reply:
        await asyncio.to_thread(insert_competing_row, proxy, session.id)
        return await forward()

    proxy.inject(commit_another_step_first, when=Attempt.is_commit)
    assert session.run_transaction(APPEND_COUNT) == (1, 2)
    assert session.query("SELECT * FROM t") == [("other",), (1,)]


def test_function_runs_again_after_a_failover_even_if_it_has_caught_the_error(
    session: Session, proxy: Proxy, servers: list[Server]
) -> None:
    async def move_session_first(forward: Forward) -> Reply:
        await asyncio.to_thread(move_session, servers, session.id)
        return await forward()

    proxy.inject(move_session_first, when=lambda attempt: b"transaction_id" in attempt.body)
    steps = [Step("execute", "INSERT INTO t VALUES (1)"), Step("try", "INSERT INTO t VALUES (2)")]
    assert session.run_transaction(steps).run_count == 2
    assert session.query("SELECT * FROM t") == [(1,), (2,)]


def test_each_statement_runs_once_through_lost_messages_and_duplicates(session: Session, proxy: Proxy) -> None:
    async def pass_request(forward: Forward) -> Reply:
        return await forward()

    proxy.inject(lose_reply, pass_request, *[lose_request, lose_reply, duplicate_request] * 2)
    steps = [
        Step("execute", "INSERT INTO t VALUES (0)"),
        Step("execute", "INSERT INTO t VALUES (1)"),
        Step("defer", "INSERT INTO t VALUES (2)"),
    ]
    assert session.run_transaction(steps).run_count == 1
    assert not proxy.has_pending_faults()
    for attempt in proxy.attempts:
        proxy.send_copy(attempt)
    assert session.query("SELECT * FROM t") == [(0,), (1,), (2,)]


@pytest.mark.parametrize("steps", [APPEND_COUNT, [Step("defer", "INSERT INTO t VALUES (0)")]], ids=["read", "no_read"])
def test_commit_whose_reply_is_lost_in_a_failover_is_not_repeated(
    session: Session, proxy: Proxy, servers: list[Server], steps: list[Step]
) -> None:
    async def move_session_and_lose_reply(forward: Forward) -> Reply:
        assert (await forward()).status == 200
        await asyncio.to_thread(move_session, servers, session.id)
        raise Disconnection

    proxy.inject(move_session_and_lose_reply, when=Attempt.is_commit)
    assert session.run_transaction(steps).run_count == 1
    assert session.query("SELECT * FROM t") == [(0,)]


def test_commit_that_is_lost_in_a_failover_runs_the_function_again(
    session: Session, proxy: Proxy, servers: list[Server]
) -> None:
    async def move_session_and_lose_request(_: Forward) -> Reply:
        await asyncio.to_thread(move_session, servers, session.id)
        raise Disconnection

    proxy.inject(move_session_and_lose_request, when=Attempt.is_commit)
    assert session.run_transaction(APPEND_COUNT) == (0, 2)
    assert proxy.send_copy(next(filter(Attempt.is_commit, proxy.attempts))).status == 410
    assert session.query("SELECT * FROM t") == [(0,)]


def test_function_does_not_run_again_after_its_session_was_deleted(session: Session, proxy: Proxy) -> None:
    url = build_session_url(proxy.target_url, session.id)

    async def delete_session_and_lose_reply(forward: Forward) -> Reply:
        assert (await forward()).status == 200
        await asyncio.to_thread(httpx.delete, url, timeout=60)
        raise Disconnection

    proxy.inject(delete_session_and_lose_reply, when=Attempt.is_commit)
    steps = [Step("execute", "SELECT 1"), Step("defer", "CREATE TABLE u AS SELECT ?")]
    with expect_error("session_deleted", "unknown"):
        session.run_transaction(steps)
    assert httpx.get(url, timeout=60).status_code == 404
    assert session.run_transaction(steps) == (1, 1)


def test_key_commits_once_and_returns_the_first_result(session: Session) -> None:
    session.transact("INSERT INTO t VALUES ('first')")
    assert [session.run_transaction(APPEND_COUNT, key="k").value for _ in range(2)] == [1, 1]
    assert session.query("SELECT * FROM t") == [("first",), (1,)]


def test_deferred_statements_beyond_the_limit_of_a_request_commit_together(session: Session) -> None:
    insertions = [Step("defer", f"INSERT INTO t VALUES ('{'x' * 500_000}')")] * 34
    session.run_transaction([*insertions, Step("execute", "SELECT 1"), *insertions])
    assert session.query("SELECT count(*) FROM t") == [(68,)]
    assert session.transact("SELECT 1").lsn == 3


def test_error_of_the_function_rolls_back(session: Session, proxy: Proxy) -> None:
    with expect_error("local"):
        session.run_transaction([Step("execute", "INSERT INTO t VALUES (1)"), Step("fail")], workflows=WORKFLOWS)
    deadline = time.monotonic() + 60
    while b'"rollback"' not in proxy.attempts[-1].body:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert (session.query("SELECT * FROM t"), get_workflow_status(proxy, session.id)) == ([], None)


def test_function_continues_after_an_error_only_if_the_transaction_does(session: Session) -> None:
    session.transact("CREATE UNIQUE INDEX i ON t (a)")
    session.run_transaction([Step("execute", "INSERT INTO t VALUES (1)"), Step("try", "INSERT INTO t VALUES (1)")])
    for failing_steps in (
        [Step("try", "INSERT OR ROLLBACK INTO t VALUES (1)")],
        [Step("defer", "INSERT INTO t VALUES (1)"), Step("try", "SELECT 1")],
        [Step("defer", "INSERT INTO t VALUES (1)")],
    ):
        with expect_error("sql_error", "not_committed"):
            session.run_transaction(
                [Step("execute", "INSERT INTO t VALUES (2)"), *failing_steps, Step("defer", "INSERT INTO t VALUES (3)")]
            )
    assert session.query("SELECT * FROM t") == [(1,)]


@pytest.mark.parametrize("is_interactive", [False, True])
def test_workflow_is_started_and_signalled_only_with_the_commit(
    session: Session, proxy: Proxy, is_interactive: bool
) -> None:
    def commit_statement(sql: str) -> None:
        if is_interactive:
            session.run_transaction([Step("execute", "SELECT 1"), Step("defer", sql)], workflows=WORKFLOWS)
        else:
            session.transact(sql, workflows=WORKFLOWS)

    with expect_error("sql_error", "not_committed"):
        commit_statement("INSERT INTO missing VALUES (1)")
    assert get_workflow_status(proxy, session.id) is None
    proxy.inject(lose_reply, when=lambda attempt: b"workflows" in attempt.body)
    commit_statement("INSERT INTO t VALUES ('invoice')")
    assert get_workflow_status(proxy, session.id) == "completed"
    assert session.query("SELECT * FROM t") == [("invoice",), ("signalled",)]


def test_sixteen_callers_on_one_table_are_serialized_while_the_owner_is_killed(
    connect: Connect, session_id: str, tmp_path: Path
) -> None:
    with run_cluster(tmp_path) as servers, ThreadPoolExecutor(16) as executor:
        session = connect(*(server.url for server in servers), uses_only_given_urls=False).get_session(session_id)
        session.transact("CREATE TABLE t (a)")
        calls = [executor.submit(session.run_transaction, APPEND_COUNT) for _ in range(160)]
        calls[40].result()
        with fail_owner(servers, session_id, signal.SIGKILL):
            assert sorted(call.result().value for call in calls) == list(range(160))
        assert session.query("SELECT a FROM t ORDER BY rowid") == [(count,) for count in range(160)]
