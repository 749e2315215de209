"""Exports through a proxy that compresses replies for the clients that accept it."""

import asyncio
import gzip
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from quirelog import Client
from quirelog.aio import AsyncClient

DATABASE = b"SQLite format 3\0".ljust(4096, b"\0")


class CompressingHandler(BaseHTTPRequestHandler):
    """The serving process behind it is of release 0.2.0, which sends no Quirelog-Size-Bytes."""

    def do_GET(self) -> None:
        is_compressed = "gzip" in self.headers.get("Accept-Encoding", "")
        self.send_response(200)
        self.send_header("Quirelog-Lsn", "7")
        self.send_header(*("Content-Encoding", "gzip") if is_compressed else ("Content-Length", str(len(DATABASE))))
        self.end_headers()
        self.wfile.write(gzip.compress(DATABASE) if is_compressed else DATABASE)

    def log_message(self, format: str, *args: object) -> None:
        pass


@pytest.fixture
def proxy_url() -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), CompressingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_blocking_export_passes_a_compressing_proxy(proxy_url: str, tmp_path: Path) -> None:
    with Client(proxy_url) as client:
        assert client.get_session("a").export_database(tmp_path / "a.db") == 7
    assert (tmp_path / "a.db").read_bytes() == DATABASE


def test_async_export_passes_a_compressing_proxy(proxy_url: str, tmp_path: Path) -> None:
    async def export_database() -> int:
        async with AsyncClient(proxy_url, retry_timeout_s=10) as client:
            return await client.get_session("a").export_database(tmp_path / "a.db")

    assert asyncio.run(export_database()) == 7
    assert (tmp_path / "a.db").read_bytes() == DATABASE
