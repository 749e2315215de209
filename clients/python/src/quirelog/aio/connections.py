"""One HTTP exchange over aiohttp."""

import asyncio
import socket
import ssl
from functools import cached_property

import aiohttp
from yarl import URL

from ..connections import CONNECT_TIMEOUT_S, IDLE_TIMEOUT_S, enable_keepalive
from ..files import CHUNK_BYTES, create_export_file, open_body, replace_file, sync_export_file
from ..messages import Request, Response, TransportError

CONNECT_ERRORS = (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError, aiohttp.InvalidURL)


async def prevent_resend(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
    """aiohttp resends a PUT or a DELETE after these errors, which would hide that the first one may have committed."""
    try:
        return await send(request)
    except CONNECT_ERRORS:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as cause:
        raise aiohttp.ClientError(repr(cause)) from cause


def create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    connection = socket.socket(*address_info[:3])
    enable_keepalive(connection)
    return connection


class AsyncConnectionPool:
    """The number of connections has no limit: attempts that wait for a silent process could hold them all."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context

    @cached_property
    def _http(self) -> aiohttp.ClientSession:
        """Created by the first request, because it needs a running event loop."""
        connector = aiohttp.TCPConnector(
            ssl=self._tls_context, limit=0, keepalive_timeout=IDLE_TIMEOUT_S, socket_factory=create_socket
        )
        return aiohttp.ClientSession(
            connector=connector,
            cookie_jar=aiohttp.DummyCookieJar(),
            middlewares=[prevent_resend],
            read_bufsize=CHUNK_BYTES,
        )

    async def send_request(self, url: str, request: Request) -> Response:
        # A download may take any time while it makes progress.
        total_s, read_s = (None, request.timeout_s) if request.download else (request.timeout_s, None)
        timeout = aiohttp.ClientTimeout(total=total_s, sock_read=read_s, sock_connect=CONNECT_TIMEOUT_S)
        # A proxy that compresses an export removes Content-Length, which is the only size that release 0.2.0 announces.
        encoding = {"accept-encoding": "identity"} if request.download else {}
        with open_body(request) as (body, headers):
            try:
                async with self._http.request(
                    request.method,
                    URL(url + request.path, encoded=True),
                    data=body,
                    headers={name: value.decode() for name, value in headers.items()} | encoding,
                    timeout=timeout,
                    allow_redirects=False,
                ) as head:
                    return await read_response(url, head, request)
            except (aiohttp.ClientError, TimeoutError) as cause:
                raise TransportError(url, cause, was_connected=not isinstance(cause, CONNECT_ERRORS)) from cause

    async def close(self) -> None:
        await self._http.close()


async def read_response(url: str, head: aiohttp.ClientResponse, request: Request) -> Response:
    headers = {name.lower(): value for name, value in head.headers.items()}
    if request.download is None or head.status != 200:
        return Response(head.status, headers, await head.read())
    with create_export_file(request.download) as file:
        async for chunk in head.content.iter_chunked(CHUNK_BYTES):
            await asyncio.to_thread(file.write, chunk)
        await asyncio.to_thread(sync_export_file, file, url, headers)
        # On this thread, so that a cancelled call cannot replace the file afterwards.
        replace_file(file, request.download)
    return Response(head.status, headers, b"")
