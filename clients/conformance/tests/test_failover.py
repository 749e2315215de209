"""Serving processes that fall silent or die."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from conformance.cluster import Server, fail_owner, run_cluster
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
