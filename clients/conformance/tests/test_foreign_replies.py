"""Replies that are a proxy's own, are incomplete, or come from another cluster."""

import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx
import pytest

from conformance.cluster import Server, run_cluster
from conformance.driver import Connect, expect_error
from conformance.proxy import Proxy

INCOMPLETE_REPLIES = [
    b"",
    b"HTTP/1.1 200 OK\r\nQuirelog-L",
    b"HTTP/1.1 200 OK\r\nQuirelog-Lsn: 1\r\n\r\nSQL",
    b"HTTP/1.1 200 OK\r\nQuirelog-Lsn: 1\r\nContent-Length: 9\r\n\r\nSQL",
    b"HTTP/1.1 200 OK\r\nQuirelog-Lsn: 1\r\nQuirelog-Size-Bytes: 9\r\n\r\nSQL",
    b"HTTP/1.1 200 OK\r\nQuirelog-Lsn: 1\r\nQuirelog-Size-Bytes: 9\r\nContent-Length: 3\r\n\r\nSQL",
    b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: 5\r\n\r\nlogin",
    b"HTTP/1.1 204 No Content\r\n\r\n",
    b"HTTP/1.1 429 Too Many Requests\r\nContent-Type: application/problem+json\r\nRetry",
    b'HTTP/1.1 504 Gateway Timeout\r\nContent-Type: application/problem+json\r\n\r\n{"title": "Timeout"}',
]
REDIRECT = b"HTTP/1.1 303 See Other\r\nLocation: /maintenance\r\nContent-Length: 0\r\n\r\n"


class FixedReplyServer(socketserver.ThreadingTCPServer):
    """Closes each connection after `reply`."""

    daemon_threads = True
    reply = b""
    request_lines: list[bytes]


class FixedReplyHandler(socketserver.StreamRequestHandler):
    server: FixedReplyServer

    def handle(self) -> None:
        self.server.request_lines.append(self.rfile.readline())
        body_bytes = 0
        while line := self.rfile.readline().strip().lower():
            body_bytes = int(line.partition(b":")[2]) if line.startswith(b"content-length:") else body_bytes
        self.rfile.read(body_bytes)
        self.wfile.write(self.server.reply)


@contextmanager
def serve_fixed_reply() -> Iterator[tuple[str, FixedReplyServer]]:
    with FixedReplyServer(("127.0.0.1", 0), FixedReplyHandler) as server:
        server.request_lines = []
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}", server
        finally:
            server.shutdown()


def test_incomplete_reply_or_that_of_a_proxy_is_no_success(connect: Connect, client_name: str, tmp_path: Path) -> None:
    path = tmp_path / "ledger.db"
    path.write_bytes(b"previous")
    with serve_fixed_reply() as (url, server):
        session = connect(url, retry_timeout_s=0.05).get_session("a")
        calls: dict[str, Callable[[], object]] = {
            "transact": lambda: session.transact("SELECT 1"),
            "signal": lambda: session.call("signal_workflow", "w", "go", None),
            "delete": lambda: session.call("delete"),
            "export": lambda: session.call("export_database", str(path)),
        }
        for server.reply in [*INCOMPLETE_REPLIES, REDIRECT]:
            for name, call in calls.items():
                with expect_error() as caught:
                    call()
                error, case = caught.value, (name, server.reply)
                assert error.retryable or server.reply == REDIRECT, case
                if client_name == "rust":
                    # It reports a complete reply that it cannot use as `unavailable`. An export commits nothing.
                    assert error.code in ("transport", "unavailable"), case
                    assert error.outcome == "unknown" or name == "export", case
                else:
                    assert (error.code, error.outcome) == ("transport", "unknown"), case
    assert not any(b"/maintenance" in line for line in server.request_lines)
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [b"previous"]


@pytest.fixture(scope="module")
def other_cluster_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with run_cluster(tmp_path_factory.mktemp("other"), "--servers", "1", "--stores", "1") as [server]:
        yield server.url


def list_sessions(url: str) -> list[object]:
    return list(httpx.get(f"{url}/v1/sessions", timeout=60).json()["sessions"])


def test_no_step_goes_to_a_given_url_of_another_cluster(
    connect: Connect, servers: list[Server], other_cluster_url: str, session_id: str
) -> None:
    session = connect(servers[0].url, other_cluster_url).get_session(session_id)
    assert [session.transact("SELECT 1").lsn for _ in range(30)] == list(range(1, 31))
    assert list_sessions(other_cluster_url) == []


@pytest.mark.parametrize("is_handshake_accepted", [False, True])
def test_no_step_goes_to_a_cluster_that_has_replaced_the_first(
    connect: Connect, proxy: Proxy, other_cluster_url: str, session_id: str, is_handshake_accepted: bool
) -> None:
    session = connect(proxy.url, retry_timeout_s=0.5).get_session(session_id)
    session.transact("SELECT 1")
    proxy.hides_identity_in_handshake = is_handshake_accepted
    proxy.change_target(other_cluster_url)
    with expect_error():
        session.transact("SELECT 1")
    assert list_sessions(other_cluster_url) == []
