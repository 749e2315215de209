"""A long request ends after its serving process has lost the connection without sending a FIN or a reset."""

import asyncio
import socket
import ssl
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from quirelog.aio.connections import AsyncConnectionPool
from quirelog.connections import ConnectionPool
from quirelog.messages import Request, TransportError
from quirelog.stream_policy import StreamPolicy

TCP_REPAIR = 19
"""Linux closes a socket in this mode silently."""
REQUEST = Request("GET", "/v1/workflows", 120, {})


@pytest.fixture
def url() -> Iterator[str]:
    with socket.socket() as probe:
        try:
            probe.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except OSError:
            pytest.skip("TCP_REPAIR needs Linux and CAP_NET_ADMIN")

    def lose_connection() -> None:
        with listener.accept()[0] as connection, connection.makefile("rb") as request:
            while request.readline().strip():
                pass
            # It acknowledges the request, whose retransmission would get a reset.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as threads:
        listener.settimeout(REQUEST.timeout_s)
        threads.submit(lose_connection)
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_request_fails_with_a_reset_instead_of_its_timeout(url: str) -> None:
    with pytest.raises(TransportError, match="reset"):
        ConnectionPool(ssl.create_default_context(), StreamPolicy(uses_stream=False)).send_request(url, REQUEST)


def test_asynchronous_request_fails_with_a_reset_instead_of_its_timeout(url: str) -> None:
    async def send_request() -> None:
        pool = AsyncConnectionPool(ssl.create_default_context())
        try:
            await pool.send_request(url, REQUEST)
        finally:
            await pool.close()

    with pytest.raises(TransportError, match="reset"):
        asyncio.run(send_request())
