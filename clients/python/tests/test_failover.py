"""Routing and failover, with serving processes that are paused or behind a load balancer."""

import itertools
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from urllib.parse import urlsplit

import pytest

from quirelog import Client
from quirelog.connections import Connection, Stream
from quirelog.messages import Request, Response
from quirelog.router import Attempt, Router, compute_slot

Servers = list[dict[str, Any]]

# A step that returns sooner was sent again because its stall was detected.
ATTEMPT_TIMEOUT_S = 60
SLOW_STEP = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r LIMIT 3000000) SELECT count(*) FROM r"
SESSION_IDS = (f"ledger-{index}" for index in itertools.count())


@pytest.fixture
def sent_urls(monkeypatch: pytest.MonkeyPatch) -> list[str]:
    """The URL of every request that a client sends."""
    urls: list[str] = []
    originals: dict[type, Any] = {Connection: Connection.write_request, Stream: Stream.write_request}

    def record_and_write(connection: Connection, request: Request) -> None:
        urls.append(connection.url + request.path)
        originals[type(connection)](connection, request)

    for connection_type in originals:
        monkeypatch.setattr(connection_type, "write_request", record_and_write)
    return urls


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "the condition is not met within 60 s"
        time.sleep(0.01)


@contextmanager
def pause_process(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def are_new_sessions_routed(client: Client, sent_urls: list[str]) -> bool:
    """Returns whether the first requests of 20 sessions go straight to their owners."""
    slot_map, session_ids = client.get_slot_map(), list(itertools.islice(SESSION_IDS, 20))
    for session_id in session_ids:
        client.get_session(session_id).transact("SELECT 1")
    owner_urls = [slot_map["urls"][slot_map["owners"][compute_slot(session_id)]] for session_id in session_ids]
    return all(f"{url}/v1/sessions/{name}/transactions" in sent_urls for url, name in zip(owner_urls, session_ids))


def test_first_request_of_a_session_goes_to_its_owner(servers: Servers, sent_urls: list[str]) -> None:
    with Client(servers[0]["url"]) as client:
        wait_until(lambda: are_new_sessions_routed(client, sent_urls))
        session = client.get_session("blåbær/1")
        session.transact("SELECT 1")
        assert session.get_status()["slot"] == compute_slot(session.id)


@pytest.mark.parametrize("uses_stream", [False, True])
def test_prompt_step_stays_on_the_calling_thread(
    servers: Servers, uses_stream: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    reading_threads: list[threading.Thread] = []
    record_response = Router.record_response

    def record_thread(router: Router, attempt: Attempt, response: Response) -> None:
        reading_threads.append(threading.current_thread())
        record_response(router, attempt, response)

    def run_step() -> bool:
        session.transact("SELECT 1")
        return threading.current_thread() in reading_threads

    monkeypatch.setattr(Router, "record_response", record_thread)
    with Client(servers[0]["url"], uses_stream=uses_stream) as client:
        session = client.get_session("inline")
        wait_until(run_step)


def test_slow_step_is_sent_once(servers: Servers, sent_urls: list[str]) -> None:
    with Client([server["url"] for server in servers]) as client:
        client.get_session("slow").transact(SLOW_STEP)
    assert sum(url.endswith("/slow/transactions") for url in sent_urls) == 1


@pytest.mark.parametrize("uses_only_given_urls", [False, True])
def test_no_step_goes_to_an_owner_that_is_unreachable_or_not_given(
    servers: Servers, sent_urls: list[str], monkeypatch: pytest.MonkeyPatch, uses_only_given_urls: bool
) -> None:
    balancer_url, write_request = servers[0]["url"], Connection.write_request

    def drop_other_packets(connection: Connection, request: Request) -> None:
        if connection.url != balancer_url:
            sent_urls.append(connection.url + request.path)
            raise TimeoutError("the address is unreachable")
        write_request(connection, request)

    monkeypatch.setattr(Connection, "write_request", drop_other_packets)
    with Client(balancer_url, uses_only_given_urls=uses_only_given_urls) as client:
        for session_id in list(itertools.islice(SESSION_IDS, 20)) * 2:
            client.get_session(session_id).transact("SELECT 1")
    other_paths = {urlsplit(url).path for url in sent_urls if not url.startswith(balancer_url + "/")}
    assert other_paths == (set() if uses_only_given_urls else {"/healthz"})


def test_step_sent_to_a_paused_owner_commits_once_through_another_process(
    servers: Servers, sent_urls: list[str]
) -> None:
    with Client([server["url"] for server in servers], timeout_s=ATTEMPT_TIMEOUT_S) as client:
        session = client.get_session("paused")
        session.transact("CREATE TABLE t (a)")
        [owner] = [server for server in servers if server["name"] == session.get_status()["owner"]]
        sent_urls.clear()
        with pause_process(owner["pid"]):
            started_at = time.monotonic()
            assert session.transact("INSERT INTO t VALUES (1)").lsn == 2
            assert time.monotonic() - started_at < ATTEMPT_TIMEOUT_S
        assert f"{owner['url']}/v1/sessions/paused/transactions" in sent_urls
        wait_until(lambda: owner["url"] in client.get_slot_map()["urls"])
        assert session.query("SELECT count(*) FROM t").results[0].rows == [(1,)]
