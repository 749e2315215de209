"""The clients' TLS connections, against a mock of a serving process."""

import asyncio
import json
import os
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from conftest import BINARY
from websockets.exceptions import ConnectionClosed
from websockets.sync.server import ServerConnection, serve

from quirelog import Client, QuirelogError, connections
from quirelog.aio import AsyncClient
from quirelog.process import get_fork_lock

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


class StatusHandler(BaseHTTPRequestHandler):
    timeout = 60

    def handle(self) -> None:
        # A client that refuses the certificate aborts the connection.
        with suppress(OSError):
            super().handle()

    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Length", "2")
        self.end_headers()
        self.wfile.write(b"{}")


@pytest.fixture
def ca_file(tmp_path: Path) -> str:
    subprocess.run([BINARY, "certificates", "--dir", tmp_path / "tls", "node=127.0.0.1"], check=True)
    return str(tmp_path / "tls/ca.crt")


@pytest.fixture
def context(ca_file: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(Path(ca_file).with_name("node.crt"), Path(ca_file).with_name("node.key"))
    return context


@pytest.fixture
def port(context: ssl.SSLContext) -> Iterator[int]:
    with ThreadingHTTPServer(("127.0.0.1", 0), StatusHandler) as server:
        server.daemon_threads = False
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_port
        server.shutdown()


def read_flag_in_child(flag: threading.Event) -> bool:
    if (pid := os.fork()) == 0:
        os._exit(flag.is_set())
    return os.waitpid(pid, 0)[1] != 0


@pytest.mark.parametrize("message_name", ["CLIENT_HELLO", "CERTIFICATE", "NEWSESSION_TICKET"])
def test_fork_waits_until_openssl_has_processed_a_message(port: int, ca_file: str, message_name: str) -> None:
    has_entered, is_in_openssl = threading.Event(), threading.Event()

    def pause_in_openssl(*arguments: Any) -> None:
        if getattr(arguments[4], "name", None) == message_name and not has_entered.is_set():
            is_in_openssl.set()
            has_entered.set()
            time.sleep(0.3)
            is_in_openssl.clear()

    with Client(f"https://127.0.0.1:{port}", ca_file=ca_file) as client, ThreadPoolExecutor() as executor:
        client._transport._tls_context._msg_callback = pause_in_openssl
        status = executor.submit(client.get_session("a").get_status)
        assert has_entered.wait(60)
        assert not read_flag_in_child(is_in_openssl)
        assert status.result() == {}


def test_handshake_with_a_silent_peer_times_out() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        with Client(url, timeout_s=0.2, retry_timeout_s=0) as client:
            with pytest.raises(QuirelogError, match="TimeoutError") as failure:
                client.get_session("a").transact("SELECT 1")
            assert failure.value.outcome == "not_committed"


def test_certificate_must_match_the_ca_and_the_host(port: int, ca_file: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(connections, "CONNECT_TIMEOUT_S", 60)
    for host, trusted_file in [("127.0.0.1", None), ("localhost", ca_file)]:
        client = Client(f"https://{host}:{port}", ca_file=trusted_file, retry_timeout_s=0)
        with client, pytest.raises(QuirelogError, match="CERTIFICATE_VERIFY_FAILED"):
            client.get_session("a").get_status()


def test_handshakes_of_different_threads_overlap(port: int, ca_file: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(connections, "CONNECT_TIMEOUT_S", 60)
    barrier = threading.Barrier(2)

    def get_status_beside_another_handshake() -> Any:
        has_waited = threading.Event()

        def wait_in_openssl(*_: Any) -> None:
            if not has_waited.is_set():
                has_waited.set()
                barrier.wait(25)

        with Client(f"https://127.0.0.1:{port}", ca_file=ca_file) as client:
            client._transport._tls_context._msg_callback = wait_in_openssl
            return client.get_session("a").get_status()

    with ThreadPoolExecutor() as executor:
        statuses = [executor.submit(get_status_beside_another_handshake) for _ in range(2)]
        assert [status.result() for status in statuses] == [{}, {}]
    assert not barrier.broken


def test_handshake_waits_for_a_pending_fork(port: int, ca_file: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(connections, "CONNECT_TIMEOUT_S", 60)
    has_entered = threading.Event()
    with Client(f"https://127.0.0.1:{port}", ca_file=ca_file) as client, ThreadPoolExecutor() as executor:
        client._transport._tls_context._msg_callback = lambda *_: has_entered.set()
        get_fork_lock().start_fork()
        try:
            status = executor.submit(client.get_session("a").get_status)
            assert not has_entered.wait(0.3)
        finally:
            get_fork_lock().finish_fork()
        assert status.result() == {}


def test_stream_carries_the_token_over_tls(context: ssl.SSLContext, ca_file: str) -> None:
    # The padding spans several TLS records.
    expected_status = {"authorization": "Bearer secret", "padding": "x" * 50_000}

    def answer_requests(connection: ServerConnection) -> None:
        assert connection.request is not None
        body = expected_status | {"authorization": connection.request.headers["authorization"]}
        with suppress(ConnectionClosed):
            for frame in connection:
                # A client sends a ping before its first request.
                replies = [
                    {"type": "pong"}
                    if message["type"] == "ping"
                    else {"type": "reply", "id": message["id"], "status": 200, "body": body}
                    for message in json.loads(frame)
                ]
                connection.send(json.dumps(replies))

    async def get_status_async(url: str) -> Any:
        async with AsyncClient(url, token="secret", ca_file=ca_file) as client:
            return await client.get_session("a").get_status()

    with serve(answer_requests, "127.0.0.1", 0, ssl=context) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"https://127.0.0.1:{server.socket.getsockname()[1]}"
        with Client(url, token="secret", ca_file=ca_file) as client:
            assert [client.get_session("a").get_status() for _ in range(2)] == [expected_status] * 2
        assert asyncio.run(get_status_async(url)) == expected_status
