"""An HTTP client for one thread. It records every request that may have reached a server."""

import http.client
import json
import random
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import IO
from urllib.parse import urlsplit

from audit.record import NO_REPLY, Attempt, Json, RecordWriter

CONNECT_TIMEOUT_S = 1.0
# Above the 30 s after which the documentation says that a request fails.
LONG_TIMEOUT_S = 45.0
AVOIDANCE_S = 2.0
RETRY_TIMEOUT_S = 300.0
MAX_SEQUENCE = 2**64 - 1


@dataclass
class Cluster:
    """The state that the clients of one process share."""

    urls: list[str]
    token: str | None
    tls_context: ssl.SSLContext
    writer: RecordWriter
    owner_urls: dict[str, str] = field(default_factory=dict)
    failure_times: dict[str, float] = field(default_factory=dict)
    retry_timeout_s: float = RETRY_TIMEOUT_S


@dataclass
class Request:
    operation: str
    session: str
    method: str
    path: str
    body: Json = None
    arguments: dict[str, Json] = field(default_factory=dict)
    key: str | None = None
    timeout_s: float = LONG_TIMEOUT_S
    url: str | None = None
    # For a start or a keyed write to an id that may have been deleted. It then runs in whichever incarnation exists.
    accepts_any_incarnation: bool = False
    read_reply: Callable[[IO[bytes]], dict[str, Json]] = json.load


class Client:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.connections: dict[str, http.client.HTTPConnection] = {}

    def send_once(self, request: Request) -> Attempt:
        """Sends `request` exactly once. A failure to connect sends nothing, so another server is tried."""
        deadline = time.monotonic() + self.cluster.retry_timeout_s
        while time.monotonic() < deadline:
            url = request.url or self.choose_url(request.session)
            try:
                connection = self.connections.pop(url, None) or self.open_connection(url)
            except OSError:
                self.cluster.failure_times[url] = time.monotonic()
                time.sleep(0.1)
            else:
                return self.exchange_messages(url, connection, request)
        raise TimeoutError(f"no server accepted a connection for {self.cluster.retry_timeout_s} s")

    def send_until_definite(self, request: Request) -> Attempt:
        """Repeats `request` until its reply is not retryable, or for `retry_timeout_s`."""
        deadline = time.monotonic() + self.cluster.retry_timeout_s
        while (attempt := self.send_once(request)).is_retryable and time.monotonic() < deadline:
            time.sleep(0.3)
        return attempt

    def choose_url(self, session: str) -> str:
        cutoff = time.monotonic() - AVOIDANCE_S
        urls = [url for url in self.cluster.urls if self.cluster.failure_times.get(url, 0) < cutoff]
        owner_url = self.cluster.owner_urls.get(session)
        if owner_url is not None and owner_url in urls and random.random() < 0.5:
            return owner_url
        return random.choice(urls or self.cluster.urls)

    def open_connection(self, url: str) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        connection = (
            http.client.HTTPSConnection(parts.netloc, timeout=CONNECT_TIMEOUT_S, context=self.cluster.tls_context)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=CONNECT_TIMEOUT_S)
        )
        connection.connect()
        return connection

    def exchange_messages(self, url: str, connection: http.client.HTTPConnection, request: Request) -> Attempt:
        headers = {}
        if self.cluster.token and url in self.cluster.urls:
            headers["Authorization"] = f"Bearer {self.cluster.token}"
        if request.key:
            headers["Idempotency-Key"] = request.key
        if request.accepts_any_incarnation:
            headers["Quirelog-Bound-Sequence"] = str(MAX_SEQUENCE)
        body = request.body if isinstance(request.body, bytes | None) else json.dumps(request.body).encode()
        path = f"/v1/sessions/{request.session}{request.path}" if request.session else request.path
        start_time = time.monotonic()
        try:
            connection.sock.settimeout(request.timeout_s)
            connection.request(request.method, path, body, headers)
            response = connection.getresponse()
            status, reply = response.status, read_response(response, request)
            self.cluster.owner_urls[request.session] = response.getheader("Quirelog-Owner", "")
            if connection.sock is not None:
                self.connections[url] = connection
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            self.cluster.failure_times[url] = time.monotonic()
            status, reply = NO_REPLY, {"transport_error": repr(error)}
        arguments = request.arguments
        attempt = Attempt(request.operation, request.session, arguments, start_time, time.monotonic(), status, reply)
        self.cluster.writer.append_attempt(attempt)
        return attempt


def read_response(response: http.client.HTTPResponse, request: Request) -> dict[str, Json]:
    if response.status == 200:
        reply = request.read_reply(response)
        if lsn := response.getheader("Quirelog-Lsn"):
            reply["lsn"] = int(lsn)
        return reply
    body = response.read()
    if response.getheader("Content-Type") != "application/problem+json":
        return {"body": body.decode(errors="replace")}
    return {**json.loads(body), "retry_after": response.getheader("Retry-After")}
