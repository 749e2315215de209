"""Serving processes that fall silent or die."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import httpx
import pytest

from conformance.balancer import run_balancer
from conformance.cluster import Server, fail_owner, read_metric, run_cluster
from conformance.driver import Connect, Statement
from conformance.proxy import Proxy

# Only a copy of a stalled attempt can end before a command times out.
LONG_TIMEOUT_S = 600


def test_attempt_at_a_silent_process_is_copied_through_another(
    connect: Connect, proxy: Proxy, servers: list[Server], session_id: str
) -> None:
    with closing(Proxy(servers[1].url)) as other_proxy:
        session = connect(proxy.url, other_proxy.url, timeout_s=LONG_TIMEOUT_S).get_session(session_id)
        while not (proxy.attempts and other_proxy.attempts):
            lsn = session.transact("SELECT 1").lsn
        proxy.is_silent = True
        attempt_count = len(proxy.attempts)
        while len(proxy.attempts) == attempt_count:
            lsn += 1
            assert session.transact("SELECT 1").lsn == lsn
        stalled, copy = proxy.attempts[-1], other_proxy.attempts[-1]
        assert (copy.key, copy.bound_sequence) == (stalled.key, stalled.bound_sequence)
        assert proxy.send_copy(stalled).status == 200
        assert session.transact("SELECT 1").lsn == lsn + 1


@pytest.mark.parametrize("failure", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda failure: failure.name)
def test_steps_commit_once_when_the_owner_fails(
    connect: Connect, session_id: str, tmp_path: Path, failure: signal.Signals
) -> None:
    def insert_row(index: int) -> None:
        session.transact(Statement("INSERT INTO t VALUES (?)", [index]))

    with run_cluster(tmp_path) as servers, ThreadPoolExecutor(8) as executor:
        urls = [server.url for server in servers]
        session = connect(*urls, timeout_s=LONG_TIMEOUT_S, uses_only_given_urls=False).get_session(session_id)
        session.transact("CREATE TABLE t (a)")
        insertions = [executor.submit(insert_row, index) for index in range(300)]
        insertions[50].result()
        with fail_owner(servers, session_id, failure):
            for insertion in insertions:
                insertion.result()
            insert_row(300)
        assert session.query("SELECT a FROM t ORDER BY a") == [(index,) for index in range(301)]


@pytest.mark.parametrize("failure", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda failure: failure.name)
def test_steps_commit_once_when_a_process_leaves_from_behind_a_load_balancer(
    connect: Connect, session_id: str, tmp_path: Path, failure: signal.Signals
) -> None:
    def insert_row(index: int) -> None:
        session.transact(Statement("INSERT INTO t VALUES (?)", [index]))

    with (
        run_cluster(tmp_path, "--no-restart") as [leaving, *others],
        run_balancer([leaving.url]) as balancer,
        ThreadPoolExecutor(8) as executor,
    ):
        session = connect(balancer.url, timeout_s=LONG_TIMEOUT_S).get_session(session_id)
        session.transact("CREATE TABLE t (a)")
        insertions = [executor.submit(insert_row, index) for index in range(300)]
        insertions[50].result()
        balancer.target_urls = [server.url for server in others]
        os.kill(leaving.pid, failure)
        try:
            for insertion in insertions:
                insertion.result()
            assert session.query("SELECT a FROM t ORDER BY a") == [(index,) for index in range(300)]
        finally:
            if failure == signal.SIGSTOP:
                os.kill(leaving.pid, signal.SIGCONT)


def test_requests_go_to_the_owners_once_the_client_knows_them(
    connect: Connect, servers: list[Server], session_id: str
) -> None:
    client = connect(servers[0].url, uses_only_given_urls=False)
    deadline = time.monotonic() + 100

    def count_forwarded_steps(id_prefix: str) -> float:
        with httpx.Client(timeout=60) as http:
            name = "quirelog_forwarded_requests_total"
            previous_count = sum(read_metric(http, server.url, name) for server in servers)
            for index in range(30):
                client.get_session(f"{id_prefix}/{index}").transact("SELECT 1")
            return sum(read_metric(http, server.url, name) for server in servers) - previous_count

    assert count_forwarded_steps(session_id) > 0
    # New sessions in each round, so that only the slot map can name their owners.
    while count_forwarded_steps(f"{session_id}/{time.monotonic_ns()}") > 0:
        assert time.monotonic() < deadline
